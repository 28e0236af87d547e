#include "upgrade/unobserved_results.h"

#include <fmt/format.h>
#include <unistd.h>

#include <set>

#include "base/files/file_system.h"

namespace metacomm::upgrade {
namespace {

namespace fs = std::filesystem;

constexpr const char* kInstalledCodeFile = "legacy_code";
constexpr const char* kArgumentRecordFile = "argument_files";
// A larger file was identified by its size and modification time.
constexpr uint64_t kMaxDigestedArgumentSize = uint64_t{64} << 20;

struct ArgumentFile {
  std::string path, digest;
  int64_t modification_time = 0;
  METACOMM_FIELDS(path, digest, modification_time)
};

struct ArgumentRecord {
  std::map<std::string, ArgumentFile> files;  // By the text that names the file.
  std::set<std::string> modified_names;
  bool has_ended = false;
  METACOMM_FIELDS(files, modified_names, has_ended)
};

// Both maps are by component name.
struct InstalledCode {
  std::map<std::string, std::string> paths;
  Components digests;
  METACOMM_FIELDS(paths, digests)
};

InstalledCode ReadInstalledCode(const fs::path& output_directory) {
  const std::string contents = ReadFileIfExists(output_directory / kInstalledCodeFile).value_or("");
  return contents.empty() ? InstalledCode()
                          : Deserialize<InstalledCode>(SharedBytes::Copy(AsBytes(contents)));
}

}  // namespace

bool HasOnlyUnobservedResults(const LogState& state) {
  return state.observation_position == 0 && !state.saved_units.empty();
}

bool NeedsUnobservedRecord(const LogState& state) {
  return HasOnlyUnobservedResults(state) &&
         !state.generations.SelectUnitsOfRevision(state.saved_units, state.generations.GetRevision()).empty();
}

bool HasUnobservedResults(const LogState& state, const std::map<std::string, std::string>& unobserved_sites) {
  const auto reason = unobserved_sites.find("");
  return HasOnlyUnobservedResults(state) ||
         (reason != unobserved_sites.end() && reason->second == kUnobservedReason);
}

void UpdateInstalledCode(const fs::path& output_directory,
                         const std::map<std::string, std::string>& added_paths,
                         const FileDigestFunction& compute_digest) {
  InstalledCode code{.paths = ReadInstalledCode(output_directory).paths};
  for (const auto& [name, path] : added_paths) code.paths[name] = path;
  for (const auto& [name, path] : code.paths) {
    if (access(path.c_str(), R_OK) == 0) code.digests[name] = compute_digest(path);
  }
  if (!code.paths.empty()) ReplaceFile(output_directory / kInstalledCodeFile, AsText(Serialize(code)));
}

Components ReadInstalledCodeDigests(const fs::path& output_directory) {
  return ReadInstalledCode(output_directory).digests;
}

Components DigestArgumentFiles(const fs::path& output_directory, const Components& stored,
                               const FileDigestFunction& compute_digest) {
  const std::string contents = ReadFileIfExists(output_directory / kArgumentRecordFile).value_or("");
  if (contents.empty()) return {};
  const auto record = Deserialize<ArgumentRecord>(SharedBytes::Copy(AsBytes(contents)));
  Components digests;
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
                                    ? compute_digest(path)
                                    : fmt::format("{} bytes of Unix time {:.6f}", size, seconds.count());
  }
  return digests;
}

}  // namespace metacomm::upgrade
