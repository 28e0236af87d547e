#include "ensemble/identity/argument_files.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/clock.h"
#include "base/error.h"
#include "base/file_system.h"
#include "base/serialization.h"
#include "ensemble/identity/code_pin.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;

constexpr const char* kRecordFile = "argument_files";
// Larger files are compared by size and modification time, so that a launch does not wait for them.
constexpr uint64_t kMaxDigestedSize = uint64_t{64} << 20;
// The processes of a killed launch may have written for this long after its latest sign of activity.
constexpr Duration kKilledLaunchMargin = 10s;

struct ArgumentFile {
  std::string path;    // Absolute.
  std::string digest;  // Empty unless it is a regular file with contents.
  METACOMM_FIELDS(path, digest)
};

struct LaunchRecord {
  std::map<std::string, ArgumentFile> files;  // By the argument's text.
  std::set<std::string> excluded_names;
  bool has_ended = false;
  METACOMM_FIELDS(files, excluded_names, has_ended)
};

LaunchRecord ReadRecord(const fs::path& output_directory) {
  const std::string contents = ReadFileIfExists(output_directory / kRecordFile).value_or("");
  // A record that was not synced may be empty after a power loss.
  return contents.empty() ? LaunchRecord() : Deserialize<LaunchRecord>(SharedBytes::Copy(AsBytes(contents)));
}

void WriteRecord(const fs::path& output_directory, const LaunchRecord& record) {
  // Most commands name no file, and should not wait for a sync.
  const bool names_file =
      !record.excluded_names.empty() ||
      std::ranges::any_of(record.files, [](const auto& entry) { return !entry.second.digest.empty(); });
  ReplaceFile(output_directory / kRecordFile, AsText(Serialize(record)), {.is_durable = names_file});
}

std::string DescribeContents(const fs::path& path) {
  std::error_code error;
  const uint64_t size = fs::file_size(path, error);
  if (error || size == 0) return "";
  if (size <= kMaxDigestedSize) return ComputeFileDigest(path);
  const auto time = std::chrono::file_clock::to_sys(fs::last_write_time(path, error));
  return fmt::format("{} bytes of Unix time {:.6f}", size,
                     std::chrono::duration<double>(time.time_since_epoch()).count());
}

// Excludes the files that were changed before `end_time`, and returns the warnings.
std::vector<std::string> ExcludeChangedFiles(LaunchRecord& record, fs::file_time_type end_time) {
  std::vector<std::string> warnings;
  for (const auto& [name, file] : record.files) {
    std::error_code error;
    if (fs::last_write_time(file.path, error) > end_time || DescribeContents(file.path) == file.digest)
      continue;
    record.excluded_names.insert(name);
    if (file.digest.empty()) continue;
    warnings.push_back(fmt::format(
        "warning: {} changed while the job was running, and is no longer compared at a resume. If you edited "
        "it, "
        "the results may be a mixture of both versions: use another --output, or `metacomm retry --units`",
        name));
  }
  record.has_ended = true;
  return warnings;
}

}  // namespace

void RecordArgumentFiles(const fs::path& output_directory, const std::vector<std::string>& command,
                         const fs::path& working_directory, const fs::path& previous_activity_file) {
  LaunchRecord previous = ReadRecord(output_directory);
  if (!previous.has_ended) {
    std::error_code error;
    const fs::file_time_type activity_time = fs::last_write_time(previous_activity_file, error);
    for (const std::string& warning : ExcludeChangedFiles(
             previous, error ? fs::file_time_type::max() : activity_time + kKilledLaunchMargin))
      LogMessage(warning);
  }
  LaunchRecord record{.excluded_names = std::move(previous.excluded_names)};
  const size_t code_index = FindCode(command, working_directory).value_or(ScriptArgument()).index;
  for (size_t index = code_index + 1; index < command.size(); ++index) {
    const std::string& argument = command[index];
    for (const std::string& name : {argument, argument.substr(argument.find('=') + 1)}) {
      if (record.excluded_names.contains(name) || record.files.contains(name)) continue;
      const fs::path path = fs::current_path() / working_directory / name;
      record.files[name] = {path, DescribeContents(path)};
    }
  }
  WriteRecord(output_directory, record);
}

std::vector<std::string> ExcludeChangedArgumentFiles(const fs::path& output_directory) {
  try {
    LaunchRecord record = ReadRecord(output_directory);
    if (record.files.empty() || record.has_ended) return {};
    std::vector<std::string> warnings = ExcludeChangedFiles(record, fs::file_time_type::max());
    WriteRecord(output_directory, record);
    return warnings;
  } catch (const Error&) {
    return {};  // The next launch treats this one as killed.
  }
}

Fingerprint ReadArgumentFileDigests(const fs::path& output_directory) {
  Fingerprint digests;
  for (const auto& [name, file] : ReadRecord(output_directory).files) {
    if (!file.digest.empty()) digests["file " + name] = file.digest;
  }
  return digests;
}

}  // namespace metacomm
