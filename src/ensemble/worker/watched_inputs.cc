#include "ensemble/worker/watched_inputs.h"

#include <filesystem>
#include <fstream>

#include "base/text.h"
#include "ensemble/identity/argument_files.h"
#include "ensemble/identity/code_pin.h"
#include "ensemble/observer/observer.h"
#include "wire/directory_layout.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;

// The user may open any file during one or two attempts.
constexpr int kMinAttemptCount = 3;
constexpr int kMaxScannedEntryCount = 1000;

std::vector<std::string> ReadArguments() {
  std::vector<std::string> arguments;
  std::ifstream command_line("/proc/self/cmdline");
  for (std::string argument; std::getline(command_line, argument, '\0');) arguments.push_back(argument);
  return arguments;
}

}  // namespace

WatchedInputs::WatchedInputs(const std::string& working_directory)
    : versions_(GetFileTableDirectory(GetEnvironmentVariable("METACOMM_DATA_DIRECTORY"), false)) {
  std::error_code error;
  const std::string data_directory =
      fs::weakly_canonical(GetEnvironmentVariable("METACOMM_DATA_DIRECTORY"), error);
  const auto watch_directory = [&](const fs::path& path) {
    if (const fs::path directory = fs::canonical(path, error);
        fs::is_directory(directory, error) && !data_directory.starts_with((directory / "").native()) &&
        !fs::exists(directory / kJobFile, error))
      watcher_.WatchDirectory(directory);
  };
  watcher_.WatchDirectory(working_directory);
  for (const std::string& word : ListWords(ReadArguments())) {
    const fs::path path = fs::canonical(fs::path(working_directory) / word, error);
    named_paths_.insert(path);
    watch_directory(fs::is_regular_file(path, error) ? path.parent_path() : path);
  }
  int entry_count = 0;
  for (fs::directory_iterator entry(working_directory, error), end;
       entry != end && ++entry_count <= kMaxScannedEntryCount; entry.increment(error)) {
    if (entry->is_directory(error) && !entry->path().filename().native().starts_with('.'))
      watch_directory(*entry);
  }
}

std::vector<ObservedFile> WatchedInputs::TakeFiles() {
  const FileWatcher::Events events = watcher_.TakeEvents();
  std::erase_if(candidates_,
                [&](const auto& entry) { return !entry.second.digest && !events.contains(entry.first); });
  std::vector<ObservedFile> files;
  for (const auto& [path, use] : events) {
    Candidate& candidate = candidates_[path];
    // Units that open it for writing may update it later.
    if (!candidate.digest && use.write_count > 0) named_paths_.erase(path);
    if (!candidate.digest && (!use.was_read || ++candidate.attempt_count < kMinAttemptCount)) continue;
    const FileState state = ReadFileState(path, false);
    if (state.type != FileState::Type::kRegular || std::exchange(candidate.stamp, state.stamp) == state.stamp)
      continue;
    // Other workers open their executable and libraries as they start. Those are pinned.
    if (!candidate.digest && IsElfFile(path)) continue;
    ObservedFile file = versions_.DescribeFile(path, state, start_time_);
    if (std::exchange(candidate.digest, file.digest).value_or(file.digest) != file.digest &&
        !named_paths_.contains(path))
      file = {ObservedFile::Kind::kOutput, path};
    files.push_back(std::move(file));
  }
  return files;
}

}  // namespace metacomm
