#include "table/member/presumed_inputs.h"

#include <algorithm>

#include "base/files/file_system.h"
#include "ensemble/identity/argument_files.h"
#include "ensemble/identity/code_pin.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxScriptCount = 1000;
constexpr uint64_t kMaxScriptSize = 1 << 20;
constexpr char kOutputPrefix = '>';

bool IsHostPath(const std::string& path) {
  return IsSystemPath(path) ||
         std::ranges::any_of(std::array{"/proc/", "/sys/", "/dev/", "/etc/", "/var/log/"},
                             [&](const char* prefix) { return path.starts_with(prefix); });
}

// A word that follows ">" or "tee" anywhere in `texts` gets kOutputPrefix. One that follows ">>" is left out.
std::set<std::string> ListInputWords(const std::vector<std::string>& texts) {
  std::set<std::string> words = ListWords(texts);
  for (const std::string& text : texts) {
    for (const std::string_view prefix : {">", " tee "}) {
      for (size_t offset = text.find(prefix); offset != std::string::npos;
           offset = text.find(prefix, offset + 1)) {
        const size_t begin = std::min(text.find_first_not_of(" \t\"'", offset + prefix.size()), text.size());
        const std::string word = text.substr(begin, text.find_first_of(" \t\n\"';)|&", begin) - begin);
        if (words.erase(word) > 0 && (offset == 0 || text[offset - 1] != '>'))
          words.insert(kOutputPrefix + word);
      }
    }
  }
  return words;
}

std::set<std::string> ListScriptWords(const FileState& file) {
  if (file.type != FileState::Type::kRegular || file.size > kMaxScriptSize || !IsScript(file.path)) return {};
  return ListInputWords({ReadFileIfExists(file.path).value_or("")});
}

bool StartsRemoteTasks(const fs::path& word) {
  constexpr std::array kLaunchers = {"srun", "mpirun", "mpiexec", "aprun", "jsrun", "ibrun", "ssh"};
  return std::ranges::count(kLaunchers, word.stem().native()) > 0;
}

}  // namespace

std::set<std::string> PresumedInputs::VisitPaths(
    const SpawnRequest& process, const std::function<bool(const std::string&, const FileState&)>& visit) {
  if (script_words_.size() > kMaxScriptCount) script_words_.clear();
  std::vector<std::string> arguments = process.arguments;
  arguments.front() = process.executable;
  std::set<std::string> words = ListInputWords(arguments), visited_words;
  while (!words.empty()) {
    const std::string word = words.extract(words.begin()).value();
    if (!visited_words.insert(word).second) continue;
    const bool is_output = word.starts_with(kOutputPrefix);
    const std::string path =
        (fs::path(process.working_directory) / word.substr(is_output ? 1 : 0)).lexically_normal();
    if (path.starts_with(private_directory_)) {
      words.merge(ListScriptWords(ReadFileState(path, true)));
    } else if (!IsHostPath(path)) {
      const FileState state = versions_.ReadState(path);
      if (state.type == FileState::Type::kMissing && !is_output) continue;
      watcher_.WatchDirectory(state.type == FileState::Type::kDirectory ? state.path
                                                                        : GetParentDirectory(state.path));
      if (is_output || state.type != FileState::Type::kRegular || !visit(path, state)) continue;
      const auto [script, is_new] = script_words_.try_emplace(state.stamp);
      if (is_new) script->second = ListScriptWords(state);
      words.insert(script->second.begin(), script->second.end());
    }
  }
  may_read_remotely_ |= std::ranges::any_of(visited_words, StartsRemoteTasks);
  return visited_words;
}

// Other workers would take a read of a data file here for a member's.
void PresumedInputs::BeginAttempt(const SpawnRequest& process) {
  if (!std::exchange(has_begun_, true)) {
    VisitPaths(process, [](const std::string& path, const FileState&) {
      return HasScriptExtension(path) || access(path.c_str(), X_OK) == 0;
    });
  }
  watcher_.TakeEvents();
}

std::string PresumedInputs::ReportFiles(const SpawnRequest& process, Duration start_time,
                                        std::vector<ObservedFile>& files) {
  FileWatcher::Events events = watcher_.TakeEvents();
  const std::set<std::string> words =
      VisitPaths(process, [&](const std::string& path, const FileState& state) {
        // A read through another hard link causes no event in this directory.
        if (std::error_code error; !may_read_remotely_ && watcher_.HasAllEventsOf(state.path) &&
                                   !events[state.path].was_read && fs::hard_link_count(path, error) == 1)
          return false;
        const ObservedFile file = versions_.DescribeFile(path, state, start_time);
        // The executable is pinned, and is part of the worker's fingerprint.
        if (path != fs::path(process.executable).lexically_normal()) files.push_back(file);
        return file.is_input();
      });
  const auto has_name = [&](const fs::path& path) {
    return std::ranges::any_of(words, [&](const fs::path& word) {
      return word.filename() == path.filename() || word == kOutputPrefix + path.filename().native();
    });
  };
  for (const auto& [path, use] : events) {
    if (use.was_read_after_two_writes && has_name(path) && !has_name("flock") &&
        ReadFileState(path, false).change_time + kMaxClockLag >= start_time)
      return path;
  }
  return "";
}

}  // namespace metacomm
