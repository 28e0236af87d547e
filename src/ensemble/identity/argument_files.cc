#include "ensemble/identity/argument_files.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <utility>

#include "base/files/file_system.h"
#include "base/system/executable.h"
#include "base/text.h"
#include "ensemble/identity/process_code.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;

constexpr const char* kRecordFile = "argument_files";
// A larger file is identified by its size and modification time, so that a launch does not wait for it.
constexpr uint64_t kMaxDigestedSize = uint64_t{64} << 20;

// Release 0.2.0 has the same record and digests.
struct LaunchRecord {
  ArgumentFiles files;
  std::set<std::string> modified_names;
  bool has_ended = false;  // Unused.
  METACOMM_FIELDS(files, modified_names, has_ended)
};

LaunchRecord ReadRecord(const fs::path& output_directory) {
  const std::string contents = ReadFileIfExists(output_directory / kRecordFile).value_or("");
  return contents.empty() ? LaunchRecord() : Deserialize<LaunchRecord>(SharedBytes::Copy(AsBytes(contents)));
}

}  // namespace

std::set<std::string> ListWords(const std::vector<std::string>& arguments) {
  std::set<std::string> words;
  for (std::string argument : arguments) {
    words.insert({argument, argument.substr(argument.find('=') + 1)});
    std::ranges::replace_if(
        argument,
        [](char byte) { return std::string_view("\t\n\"'`;,&|()<>=").find(byte) != std::string::npos; }, ' ');
    for (const std::string_view word : SplitText(argument, ' ')) words.emplace(word);
  }
  return words;
}

std::string GetComponentName(const std::string& argument) { return "file " + argument; }

bool ArgumentFile::IsModified() const {
  std::error_code is_missing;
  return fs::last_write_time(path, is_missing).time_since_epoch().count() != modification_time && !is_missing;
}

ArgumentFiles RecordArgumentFiles(const fs::path& output_directory, const CommandArguments& command,
                                  const Fingerprint& stored) {
  LaunchRecord record = ReadRecord(output_directory);
  std::set<std::string> names = ListWords(command.arguments);
  // Release 0.2.0 has also taken the words of a wrapper script.
  for (const auto& [name, file] : std::exchange(record.files, {})) {
    if (!file.digest.empty() && stored.contains(GetComponentName(name))) names.insert(name);
  }
  for (const std::string& name : names) {
    const bool is_searched = command.are_staged && !name.starts_with('/');
    if (is_searched && name.find('/') != std::string::npos) continue;
    const fs::path path =
        is_searched ? fs::path(FindExecutable(name).value_or("")) : command.working_directory / name;
    std::error_code error;
    const uint64_t size = fs::file_size(path, error);
    if (error || size == 0 || IsSystemPath(path)) continue;
    const fs::file_time_type time = fs::last_write_time(path, error);
    const auto component = stored.find(GetComponentName(name));
    std::string digest = kModifiedFileValue;
    if (!record.modified_names.contains(name) && (component == stored.end() || component->second != digest) &&
        !WasWrittenSinceStart(path)) {
      const std::chrono::duration<double> seconds = std::chrono::file_clock::to_sys(time).time_since_epoch();
      digest = size <= kMaxDigestedSize ? ComputeFileDigest(path)
                                        : fmt::format("{} bytes of Unix time {:.6f}", size, seconds.count());
    }
    record.files[name] = {path, digest, time.time_since_epoch().count()};
  }
  if (!record.files.empty()) ReplaceFile(output_directory / kRecordFile, AsText(Serialize(record)));
  return record.files;
}

void RecordModifiedArgumentFiles(const fs::path& output_directory, fs::file_time_type start_time) {
  try {
    LaunchRecord record = ReadRecord(output_directory);
    const size_t modified_count = record.modified_names.size();
    for (const auto& [name, file] : record.files) {
      // The record is that of an earlier launch if no master has started.
      std::error_code is_missing;
      if (file.IsModified() && fs::last_write_time(file.path, is_missing) >= start_time)
        record.modified_names.insert(name);
    }
    if (record.modified_names.size() > modified_count)
      ReplaceFile(output_directory / kRecordFile, AsText(Serialize(record)));
  } catch (const Error& error) {
    LogMessage(error.what());
  }
}

}  // namespace metacomm
