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
constexpr char kWorkFilePrefix = '>';
// The user may read any file during one or two members.
constexpr int kMinContendedMemberCount = 3;

bool IsHostPath(const std::string& path) {
  return IsSystemPath(path) ||
         std::ranges::any_of(std::array{"/proc/", "/sys/", "/dev/", "/etc/", "/var/log/"},
                             [&](const char* prefix) { return path.starts_with(prefix); });
}

// Leaves out the words that follow ">" or "tee" anywhere in `texts`. One that also occurs elsewhere, and
// never after ">>", gets kWorkFilePrefix instead.
std::set<std::string> ListInputWords(const std::vector<std::string>& texts) {
  std::set<std::string> words = ListWords(texts);
  std::map<std::string, size_t> write_counts;
  for (const std::string& text : texts) {
    for (const std::string_view prefix : {">", " tee "}) {
      for (size_t offset = text.find(prefix); offset != std::string::npos;
           offset = text.find(prefix, offset + 1)) {
        const size_t begin = std::min(text.find_first_not_of(" \t\"'", offset + prefix.size()), text.size());
        const std::string word = text.substr(begin, text.find_first_of(" \t\n\"';)|&", begin) - begin);
        if (words.erase(word) > 0 || write_counts.contains(word)) ++write_counts[word];
        if (offset > 0 && text[offset - 1] == '>') write_counts.erase(word);
      }
    }
  }
  for (const auto& [word, write_count] : write_counts) {
    size_t count = 0;
    for (const std::string& text : texts) {
      for (size_t offset = text.find(word); offset != std::string::npos; offset = text.find(word, offset + 1))
        ++count;
    }
    if (count > write_count && !word.empty()) words.insert(kWorkFilePrefix + word);
  }
  return words;
}

std::set<std::string> ListScriptWords(const FileState& file) {
  if (file.type != FileState::Type::kRegular || file.size > kMaxScriptSize || !IsScript(file.path)) return {};
  return ListInputWords({ReadFileIfExists(file.path).value_or("")});
}

bool MentionsLock(const std::string& word) {
  return word.find("lock") != std::string::npos || word.find("LOCK") != std::string::npos ||
         word.ends_with(".lck");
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
    const bool is_output = word.starts_with(kWorkFilePrefix);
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
  return FindConflict(words, events);
}

// The events name no process, so the scripts must show that each member overwrites the file and reads it.
std::string PresumedInputs::FindConflict(const std::set<std::string>& words,
                                         const FileWatcher::Events& events) {
  const std::map<std::string, int> previous_counts = std::exchange(contention_counts_, {});
  if (std::ranges::any_of(words, MentionsLock)) return "";
  for (const auto& [path, use] : events) {
    const auto names_file = [name = fs::path(path).filename()](const std::string& word) {
      return word.starts_with(kWorkFilePrefix) && fs::path(word.substr(1)).filename() == name;
    };
    if (!use.was_read_after_two_writes || std::ranges::none_of(words, names_file)) continue;
    // One member may write it twice. The mark tells whether another worker has seen the same meanwhile.
    const std::optional<WriterMark> mark = marks_.UpdateMark(
        path + " (contended)", [&](const std::optional<WriterMark>&) { return WriterMark{worker_id_}; });
    const int count = contention_counts_[path] =
        previous_counts.contains(path) ? previous_counts.at(path) + 1 : 1;
    if (count >= kMinContendedMemberCount && mark && mark->attempt_id != worker_id_)
      return DescribeConflict(path) + ", and add --recompute";
  }
  return "";
}

}  // namespace metacomm
