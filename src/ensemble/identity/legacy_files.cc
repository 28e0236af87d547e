#include "ensemble/identity/legacy_files.h"

#include <fmt/format.h>

#include <set>

#include "base/files/file_system.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;

constexpr const char* kLegacyCodeFile = "legacy_code";
constexpr const char* kArgumentRecordFile = "argument_files";
// A larger file was identified by its size and modification time.
constexpr uint64_t kMaxDigestedArgumentSize = uint64_t{64} << 20;

struct LegacyArgumentFile {
  std::string path, digest;
  int64_t modification_time = 0;
  METACOMM_FIELDS(path, digest, modification_time)
};

struct LegacyArgumentRecord {
  std::map<std::string, LegacyArgumentFile> files;  // By the text that names the file.
  std::set<std::string> modified_names;
  bool has_ended = false;
  METACOMM_FIELDS(files, modified_names, has_ended)
};

}  // namespace

LegacyCode ReadLegacyCode(const fs::path& output_directory) {
  const std::string contents = ReadFileIfExists(output_directory / kLegacyCodeFile).value_or("");
  return contents.empty() ? LegacyCode() : Deserialize<LegacyCode>(SharedBytes::Copy(AsBytes(contents)));
}

void WriteLegacyCode(const fs::path& output_directory, const LegacyCode& code) {
  ReplaceFile(output_directory / kLegacyCodeFile, AsText(Serialize(code)));
}

Fingerprint DigestLegacyArgumentFiles(const fs::path& output_directory, const Fingerprint& stored) {
  const std::string contents = ReadFileIfExists(output_directory / kArgumentRecordFile).value_or("");
  if (contents.empty()) return {};
  const auto record = Deserialize<LegacyArgumentRecord>(SharedBytes::Copy(AsBytes(contents)));
  Fingerprint digests;
  for (const auto& [name, file] : record.files) {
    const auto component = stored.find("file " + name);
    // The job may have moved.
    const fs::path path = name.find('/') != std::string::npos || fs::exists(name) ? name : file.path;
    std::error_code error;
    const uint64_t size = fs::file_size(path, error);
    if (error || component == stored.end() || component->second == "modified" ||
        record.modified_names.contains(name))
      continue;
    const std::chrono::duration<double> seconds =
        std::chrono::file_clock::to_sys(fs::last_write_time(path, error)).time_since_epoch();
    digests[component->first] = size <= kMaxDigestedArgumentSize
                                    ? ComputeFileDigest(path)
                                    : fmt::format("{} bytes of Unix time {:.6f}", size, seconds.count());
  }
  return digests;
}

}  // namespace metacomm
