#include "ensemble/identity/legacy_files.h"

#include "base/files/file_system.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;

constexpr const char* kLegacyCodeFile = "legacy_code";

}  // namespace

LegacyCode ReadLegacyCode(const fs::path& output_directory) {
  const std::string contents = ReadFileIfExists(output_directory / kLegacyCodeFile).value_or("");
  return contents.empty() ? LegacyCode() : Deserialize<LegacyCode>(SharedBytes::Copy(AsBytes(contents)));
}

void WriteLegacyCode(const fs::path& output_directory, const LegacyCode& code) {
  ReplaceFile(output_directory / kLegacyCodeFile, AsText(Serialize(code)));
}

}  // namespace metacomm
