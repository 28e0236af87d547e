#include "ensemble/identity/legacy_files.h"

#include <fmt/format.h>

#include <set>

#include "base/files/file_system.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;

constexpr const char* kLegacyCodeFile = "legacy_code";
constexpr uint64_t kMaxDigestedSize = uint64_t{64} << 20;

struct ArgumentFile {
  std::string path, digest;  // At the start of the last launch. A missing or empty file has no digest.
  int64_t modification_time = 0;
  METACOMM_FIELDS(path, digest, modification_time)
};

struct LaunchRecord {
  std::map<std::string, ArgumentFile> files;  // By the argument's text.
  std::set<std::string> excluded_names;       // The files that changed during a launch.
  bool has_ended = false;
  METACOMM_FIELDS(files, excluded_names, has_ended)
};

template <typename Record>
Record ReadRecordIfExists(const fs::path& path) {
  const std::string contents = ReadFileIfExists(path).value_or("");
  return contents.empty() ? Record() : Deserialize<Record>(SharedBytes::Copy(AsBytes(contents)));
}

}  // namespace

Fingerprint DigestLegacyArgumentFiles(const fs::path& output_directory, const fs::path& working_directory) {
  const auto record = ReadRecordIfExists<LaunchRecord>(output_directory / "argument_files");
  Fingerprint digests;
  for (const auto& [name, file] : record.files) {
    // A killed launch may have created the file.
    if (record.excluded_names.contains(name) || (!record.has_ended && file.digest.empty())) continue;
    const fs::path path = working_directory / name;
    std::error_code error;
    const uint64_t size = fs::file_size(path, error);
    if (error || size == 0) continue;
    const auto time = std::chrono::file_clock::to_sys(fs::last_write_time(path, error));
    digests["file " + name] =
        size <= kMaxDigestedSize
            ? ComputeFileDigest(path)
            : fmt::format("{} bytes of Unix time {:.6f}", size,
                          std::chrono::duration<double>(time.time_since_epoch()).count());
  }
  return digests;
}

LegacyCode ReadLegacyCode(const fs::path& output_directory) {
  return ReadRecordIfExists<LegacyCode>(output_directory / kLegacyCodeFile);
}

void WriteLegacyCode(const fs::path& output_directory, const LegacyCode& code) {
  ReplaceFile(output_directory / kLegacyCodeFile, AsText(Serialize(code)));
}

}  // namespace metacomm
