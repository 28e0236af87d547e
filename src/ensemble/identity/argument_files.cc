#include "ensemble/identity/argument_files.h"

#include <elf.h>
#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <set>
#include <sstream>
#include <utility>

#include "base/error.h"
#include "base/files/file_system.h"
#include "base/serialization.h"
#include "ensemble/identity/code_pin.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;

constexpr const char* kRecordFile = "argument_files";
// Larger files are compared by size and modification time, so that a launch does not wait for them.
constexpr uint64_t kMaxDigestedSize = uint64_t{64} << 20;

struct ArgumentFile {
  std::string path;               // Absolute.
  std::string digest;             // Empty unless it is a regular file with contents.
  int64_t modification_time = 0;  // When `digest` was last confirmed.
  METACOMM_FIELDS(path, digest, modification_time)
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

// Returns 0 if the file does not exist.
int64_t GetModificationTime(const fs::path& path) {
  std::error_code error;
  const fs::file_time_type time = fs::last_write_time(path, error);
  return error ? 0 : time.time_since_epoch().count();
}

void InsertWords(std::string text, std::set<std::string>& words) {
  constexpr std::string_view kDelimiters = "\"'`;,&|()<>=";
  std::ranges::replace_if(
      text, [&](char byte) { return kDelimiters.find(byte) != std::string_view::npos; }, ' ');
  std::istringstream stream(text);
  for (std::string word; stream >> word;) words.insert(word);
}

// Returns the arguments, their words, and those of a shell script that starts the program.
std::set<std::string> ListCandidateNames(const std::vector<std::string>& command,
                                         const fs::path& working_directory) {
  const ScriptArgument code = FindCode(command, working_directory).value_or(ScriptArgument());
  std::set<std::string> names;
  for (const std::string& argument : std::span(command).subspan(code.index + 1)) {
    names.insert({argument, argument.substr(argument.find('=') + 1)});
    InsertWords(argument, names);
  }
  std::ifstream script(code.path);
  std::string line;
  const bool is_shell_script = (code.index > 0 && command[code.index - 1].ends_with("sh")) ||
                               (script.peek() == '#' && std::getline(script, line) &&
                                line.starts_with("#!") && (line + " ").find("sh ") != std::string::npos);
  while (is_shell_script && std::getline(script, line)) InsertWords(line.substr(0, line.find('#')), names);
  return names;
}

}  // namespace

bool IsElfFile(const fs::path& path) {
  std::error_code error;
  std::string magic(SELFMAG, 0);
  return fs::is_regular_file(path, error) && std::ifstream(path).read(magic.data(), SELFMAG) &&
         magic == ELFMAG;
}

void RecordArgumentFiles(const fs::path& output_directory, const std::vector<std::string>& command,
                         const fs::path& working_directory) {
  const LaunchRecord previous = ReadRecord(output_directory);
  LaunchRecord record{.excluded_names = previous.excluded_names};
  for (const std::string& name : ListCandidateNames(command, working_directory)) {
    const fs::path path = fs::current_path() / working_directory / name;
    if (record.excluded_names.contains(name) || IsElfFile(path)) continue;
    const int64_t modification_time = GetModificationTime(path);
    ArgumentFile file{path, DescribeContents(path), modification_time};
    const auto earlier = previous.files.find(name);
    const bool is_from_killed_launch = !previous.has_ended && earlier != previous.files.end() &&
                                       earlier->second.digest.empty() && !file.digest.empty();
    if (is_from_killed_launch) {
      record.excluded_names.insert(name);
    } else {
      record.files[name] = std::move(file);
    }
  }
  WriteRecord(output_directory, record);
}

std::vector<std::string> ExcludeChangedArgumentFiles(const fs::path& output_directory, bool has_ended) {
  try {
    LaunchRecord record = ReadRecord(output_directory);
    if (record.files.empty() || record.has_ended) return {};
    std::vector<std::string> warnings;
    bool is_modified = record.has_ended = has_ended;
    for (auto& [name, file] : record.files) {
      if (record.excluded_names.contains(name) || (file.digest.empty() && !has_ended)) continue;
      const int64_t time = GetModificationTime(file.path);
      // A write may have the same time as an earlier one, so the last check reads the file in any case.
      if (time == 0 || (std::exchange(file.modification_time, time) == time && !has_ended)) continue;
      is_modified = true;
      if (DescribeContents(file.path) == file.digest) continue;
      record.excluded_names.insert(name);
      if (file.digest.empty()) continue;
      warnings.push_back(fmt::format(
          "warning: {} changed while the job was running, and is no longer compared at a resume. If you "
          "edited it, the results may mix both versions: use another --output, or `metacomm retry --units`",
          name));
    }
    if (is_modified) WriteRecord(output_directory, record);
    return warnings;
  } catch (const Error&) {
    return {};  // The next check repeats this one.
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
