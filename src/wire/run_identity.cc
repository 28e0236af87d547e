#include "wire/run_identity.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <sstream>

#include "base/files/file_system.h"
#include "base/files/pinned_directory.h"
#include "wire/directory_layout.h"

namespace metacomm {
namespace {

constexpr int kRunFileVersion = 1;

std::string GetRunFilePath(const std::string& directory) { return directory + "/run_id.json"; }

bool IsAvailableToRun(const std::string& directory, const RunFile& file) {
  if (const auto stored = ReadRunFile(directory)) return stored->run.id == file.run.id;
  // Release 0.1.0 wrote no run files, and its run id is the job id.
  return file.run.id == file.job_id ||
         std::ranges::all_of(GetPosixFileSystem().ListDirectory(directory), IsTemporaryPath);
}

}  // namespace

std::string FormatRunIdentity(const RunIdentity& run) {
  return fmt::format("{:016x}:{:016x}", run.id, run.command_digest);
}

RunIdentity ParseRunIdentity(const std::string& text) {
  RunIdentity run;
  char separator = 0;
  std::istringstream(text) >> std::hex >> run.id >> separator >> run.command_digest;
  if (FormatRunIdentity(run) != text)
    throw Error(ErrorCode::kInvalidArgument, "invalid run identity: " + text);
  return run;
}

std::optional<RunFile> ReadRunFile(const std::string& directory) {
  const std::string path = GetRunFilePath(directory);
  try {
    const auto document = nlohmann::json::parse(ReadFileIfExists(path).value_or(""));
    if (document.at("version") != kRunFileVersion) {
      throw Error(ErrorCode::kInvalidArgument, fmt::format("{} has version {}, expected {}", path,
                                                           document.at("version").dump(), kRunFileVersion));
    }
    return RunFile{document.at("job_id"), {document.at("run_id"), document.at("command_digest")}};
  } catch (const nlohmann::json::exception&) {
    return std::nullopt;
  }
}

void WriteRunFile(const std::string& directory, const RunFile& file) {
  if (ReadRunFile(directory) == file) return;
  const nlohmann::json document = {{"version", kRunFileVersion},
                                   {"job_id", file.job_id},
                                   {"run_id", file.run.id},
                                   {"command_digest", file.run.command_digest}};
  ReplaceFile(GetRunFilePath(directory), document.dump() + "\n");
}

std::string ClaimDataDirectory(const std::string& preferred_directory, const RunFile& file) {
  std::string directory = fmt::format("{}-{:016x}", preferred_directory, file.run.id);
  if (!ReadRunFile(directory) && IsAvailableToRun(preferred_directory, file)) directory = preferred_directory;
  GetPosixFileSystem().CreateDirectories(directory);
  WriteRunFile(directory, file);
  return directory;
}

bool HasLostOutputDirectory(const std::string& output_directory, uint64_t run_id) {
  try {
    const std::optional<RunFile> file = ReadRunFile(output_directory);
    return !file || file->run.id != run_id;
  } catch (const Error&) {
    return false;  // An outage of the file system is no removal.
  }
}

void PinOutputDirectory(const std::string& output_directory, uint64_t run_id) {
  PinDirectory(output_directory);
  if (HasLostOutputDirectory(output_directory, run_id)) {
    throw Error(ErrorCode::kFenced,
                fmt::format("{} is no longer the output directory of run {:016x}", output_directory, run_id));
  }
  // `rm -r DIR/*` leaves the directory itself in place.
  for (const char* name : {kRunDirectory, kLogsDirectory}) PinDirectory(output_directory + "/" + name);
}

}  // namespace metacomm
