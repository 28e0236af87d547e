#include "ensemble/observer/commit_gate.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <fnmatch.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <utility>

#include "base/system/process_status.h"
#include "ensemble/observer/tracer_process.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;

// A commit after which more unrelated paths change is given up.
constexpr size_t kMaxOtherPathCount = 10'000;

// Whether each component that both have matches, as it does for glob(3) or literally.
bool MatchesCommonComponents(const fs::path& pattern, const fs::path& path) {
  const auto [pattern_end, path_end] =
      std::ranges::mismatch(pattern, path, [](const fs::path& glob, const fs::path& name) {
        return glob == name || fnmatch(glob.c_str(), name.c_str(), FNM_PERIOD) == 0;
      });
  return pattern_end == pattern.end() || path_end == path.end();
}

}  // namespace

std::set<std::string> ListWritableFiles(pid_t thread_id) {
  std::set<std::string> paths = ListFilesOpenForWriting(thread_id);
  std::ifstream mappings(fmt::format("/proc/{}/maps", thread_id));
  for (std::string line; std::getline(mappings, line);) {
    const std::string permissions = line.substr(line.find(' ') + 1, 4);
    if (const size_t offset = line.find('/');
        offset != std::string::npos && permissions[1] == 'w' && permissions[3] == 's')
      paths.insert(line.substr(offset));
  }
  return paths;
}

bool ArePathsNested(const std::string& first, const std::string& second) {
  return (first + '/').starts_with(second + '/') || (second + '/').starts_with(first + '/');
}

std::set<std::string> CommitGate::ListRelativePaths(const std::string& path, bool follows_link) const {
  std::set<std::string> names = {path}, relative_paths;
  std::error_code error;
  fs::path name = path;
  // open(2) also creates the missing target of a link. The limit is that of path_resolution(7).
  for (int link_count = 0; link_count < 40; ++link_count) {
    name = fs::weakly_canonical(name.parent_path(), error) / name.filename();
    names.insert(name);
    if (!follows_link || !fs::is_symlink(name, error)) break;
    name = name.parent_path() / fs::read_symlink(name, error);
  }
  for (const std::string& absolute_path : names) {
    for (const std::string& scratch_path : rule_->scratch_paths) {
      if (absolute_path.starts_with(scratch_path))
        relative_paths.insert(absolute_path.substr(scratch_path.size()));
    }
  }
  return relative_paths;
}

bool CommitGate::IsCheckpointPath(const std::string& path) const {
  return std::ranges::any_of(rule_->patterns,
                             [&](const std::string& glob) { return MatchesCommonComponents(glob, path); });
}

bool CommitGate::IsCommitPath(const std::string& path) const {
  return path == rule_->commit_pattern ||
         fnmatch(rule_->commit_pattern.c_str(), path.c_str(), FNM_PATHNAME | FNM_PERIOD) == 0;
}

CommitGate::OpenFiles CommitGate::FindOpenFiles() const {
  OpenFiles files;
  for (const pid_t thread_id : callbacks_.list_threads()) {
    for (const std::string& open_path : ListWritableFiles(thread_id)) {
      if (open_path.ends_with(" (deleted)")) continue;
      for (const std::string& path :
           ListRelativePaths(callbacks_.find_host_path(thread_id, open_path), false)) {
        if (IsCommitPath(path)) {
          files.has_commit_file = true;
        } else if (IsCheckpointPath(path)) {
          files.other_path = path;
        }
      }
    }
  }
  return files;
}

bool CommitGate::IsCommitComplete() const {
  if (!is_committed_) return false;
  const OpenFiles files = FindOpenFiles();
  const auto& unwritten_file = commit_.unwritten_file;
  return !files.has_commit_file && files.other_path.empty() &&
         !(unwritten_file && ReadFileVersion(unwritten_file->first) == unwritten_file->second);
}

CommitStatus CommitGate::AnswerRequest(const CommitRequest& request) {
  if (request.rule) {
    EndAttempt();
    rule_ = request.rule;
  }
  if (!rule_) return {};
  if (!request.is_query) {
    should_hold_ = request.should_hold;
    handled_serial_ = request.handled_serial;
    holds_commit_ = request.holds_commit;
    is_frozen_ = request.is_frozen;
    ReleaseThreads();
  }
  CommitStatus status{.is_holding = !held_calls_.empty(),
                      .has_committed = serial_ > 0,
                      .is_observed = is_observed_,
                      .open_path = open_path_,
                      .latest_serial = serial_,
                      .is_at_commit = std::ranges::any_of(
                          held_calls_, [](const auto& call) { return call.second.is_commit; }),
                      .answer = GetAnswer(),
                      .has_deferred_termination = has_deferred_termination_};
  if (request.is_query) return status;
  if (is_frozen_ && running_calls_.empty()) {
    const OpenFiles files = FindOpenFiles();
    status.is_idle = !files.has_commit_file && files.other_path.empty();
  }
  if (serial_ > handled_serial_ && IsCommitComplete()) {
    status.serial = serial_;
    status.other_paths = other_paths_;
  }
  return status;
}

void CommitGate::EndAttempt() {
  if (!rule_) return;
  should_hold_ = holds_commit_ = is_frozen_ = false;
  is_signaled_ = has_failed_answer_ = has_deferred_termination_ = false;
  has_death_by_signal_ = has_answering_mutation_ = false;
  unsignaled_threads_.clear();
  answering_programs_.clear();
  answered_programs_.clear();
  ReleaseThreads();
  rule_.reset();
  is_committed_ = may_commit_file_be_open_ = is_terminated_ = false;
  is_observed_ = true;
  handled_serial_ = serial_ = 0;
  open_path_.clear();
  running_calls_.clear();
  closing_threads_.clear();
}

SignalAnswer CommitGate::GetAnswer() const {
  if (!is_signaled_) return SignalAnswer::kNone;
  if (!answering_programs_.empty()) return SignalAnswer::kPending;
  if (has_failed_answer_) return SignalAnswer::kFailed;
  if (has_answering_mutation_) return SignalAnswer::kComplete;
  return has_death_by_signal_ ? SignalAnswer::kEmpty : SignalAnswer::kUnchanged;
}

bool CommitGate::IsRepeatedProgram(pid_t thread_id) const {
  return !answering_programs_.empty() && answered_programs_.contains(ReadProcessLink(thread_id, "exe")) &&
         HasSignalHandler(thread_id, rule_->signal_number) &&
         std::ranges::none_of(answering_programs_,
                              [&](const auto& entry) { return IsThreadOf(entry.first, thread_id); });
}

// A script that has not got the signal would take the model's exit for the end of its step.
bool CommitGate::ShouldHold(const Mutation& mutation) const {
  return is_frozen_ || (holds_commit_ && mutation.is_commit) ||
         (is_signaled_ && answering_programs_.empty()) ||
         (should_hold_ && serial_ > handled_serial_ && IsCommitComplete());
}

void CommitGate::ReleaseThreads() {
  for (auto& [thread_id, mutation] : std::exchange(held_calls_, {})) {
    if (ShouldHold(mutation)) {
      held_calls_[thread_id] = std::move(mutation);
      continue;
    }
    StartMutation(thread_id, std::move(mutation));
    callbacks_.continue_thread(thread_id);
  }
}

void CommitGate::BeginCall(pid_t thread_id, const SystemCallStop& stop, const FilteredCall& call) {
  using enum Operation;
  const Operation operation = call.operation;
  if (!rule_ || operation == kExecute || operation == kChangeDirectory || operation == kReadStatus) return;
  const bool is_open = operation == kOpen || operation == kOpenWithStructure;
  uint64_t flags = is_open ? stop.arguments[call.argument_index + 1] : O_WRONLY;
  if (operation == kOpenWithStructure && !ReadTraceeMemory(thread_id, flags, &flags, sizeof flags)) return;
  if ((flags & (O_ACCMODE | O_CREAT | O_TRUNC)) == O_RDONLY) return;

  std::optional<Mutation> mutation;
  const size_t target_index = operation == kRename || operation == kLink ? 1 : 0;
  for (size_t index = operation == kLink ? 1 : 0; index <= target_index; ++index) {
    const std::string path =
        callbacks_.find_host_path(thread_id, ReadPathArgument(thread_id, stop, call, index));
    if (path.empty()) continue;
    for (const std::string& name : ListRelativePaths(path, is_open || operation == kTruncate)) {
      if (!IsCheckpointPath(name)) {
        if (is_committed_) other_paths_.insert(name);
        continue;
      }
      if (!mutation) mutation.emplace();
      if (index != target_index || operation == kRemove || operation == kCreateDirectory) continue;
      mutation->writes_file = true;
      if (!IsCommitPath(name)) continue;
      mutation->is_commit = true;
      if ((flags & (O_ACCMODE | O_TRUNC)) != O_WRONLY && (flags & O_TRUNC) == 0)
        mutation->unwritten_file.emplace(path, ReadFileVersion(path));
    }
  }
  if (other_paths_.size() > kMaxOtherPathCount) is_committed_ = false;
  if (!mutation) return;
  if (IsRepeatedProgram(thread_id)) {
    has_failed_answer_ = true;
    answering_programs_.clear();
  }
  if (ShouldHold(*mutation)) {
    held_calls_[thread_id] = *std::move(mutation);
  } else {
    StartMutation(thread_id, *std::move(mutation));
  }
}

void CommitGate::StartMutation(pid_t thread_id, Mutation mutation) {
  is_committed_ = false;
  has_answering_mutation_ |= mutation.writes_file && is_signaled_ && !unsignaled_threads_.contains(thread_id);
  running_calls_[thread_id] = std::move(mutation);
}

void CommitGate::HandleStep(pid_t thread_id, const SystemCallStop& stop) {
  const bool is_entry = stop.phase == SystemCallStop::Phase::kEntry;
  if (const auto call = running_calls_.find(thread_id); call != running_calls_.end()) {
    if (is_entry) return;
    const bool is_commit = call->second.is_commit && static_cast<int>(stop.number_or_result) >= 0;
    if (is_commit) commit_ = std::move(call->second);
    running_calls_.erase(call);
    return UpdateCommit(thread_id, is_commit);
  }
  const auto thread = closing_threads_.find(thread_id);
  if (thread == closing_threads_.end()) return;
  if (is_entry) {
    // A shell closes a redirection with dup2.
    const DescriptorUse use = FindDescriptorUse(stop, static_cast<int>(stop.arguments[0]));
    thread->second = use == DescriptorUse::kClose || use == DescriptorUse::kDuplicate;
  }
  if (thread->second) UpdateCommit(thread_id, false);
}

// A commit needs an instant at which no other file can change any more, and the commit file still can.
void CommitGate::UpdateCommit(std::optional<pid_t> stopped_thread_id, bool has_written_commit_file) {
  if (!has_written_commit_file && !may_commit_file_be_open_) return;
  const OpenFiles files = FindOpenFiles();
  may_commit_file_be_open_ = files.has_commit_file;
  const bool is_prevented = is_terminated_ || !is_observed_;
  if ((has_written_commit_file || files.has_commit_file) && files.other_path.empty() &&
      running_calls_.empty() && !is_prevented) {
    is_committed_ = true;
    ++serial_;
    other_paths_.clear();
    open_path_.clear();
  } else if (!files.has_commit_file && (has_written_commit_file || !closing_threads_.empty())) {
    open_path_ = files.other_path;
  }
  if (is_committed_ || !files.has_commit_file || is_prevented) {
    closing_threads_.clear();
  } else if (stopped_thread_id) {
    closing_threads_.try_emplace(*stopped_thread_id, false);
  }
}

void CommitGate::RemoveThread(pid_t thread_id) {
  held_calls_.erase(thread_id);
  running_calls_.erase(thread_id);
  if (rule_ && !is_committed_) UpdateCommit(std::nullopt, false);
  closing_threads_.erase(thread_id);
}

void CommitGate::RecordTermination() {
  if (!rule_ || rule_->signal_number != 0) return;
  is_terminated_ = true;
  is_committed_ = IsCommitComplete();
}

bool CommitGate::DefersTermination() const {
  return rule_ && rule_->signal_number != 0 && rule_->signal_number != SIGTERM;
}

// The other processes are about to get it too.
void CommitGate::RecordSignal(int signal_number) {
  if (!rule_ || signal_number != rule_->signal_number || is_signaled_) return;
  unsignaled_threads_.clear();
  for (const pid_t thread_id : callbacks_.list_threads()) {
    if (!HasSignalHandler(thread_id, signal_number)) {
      unsignaled_threads_.insert(thread_id);
    } else if (IsThreadOf(thread_id, thread_id)) {
      answering_programs_[thread_id] = ReadProcessLink(thread_id, "exe");
    }
  }
  is_signaled_ = !answering_programs_.empty();
}

// A model may answer with the status 128 plus the signal's number. A death by the signal is no answer by
// itself: bash and some runtime libraries catch it only to clean up. Another's exit does not make it one,
// since a child has its parent's handlers between fork and exec.
void CommitGate::RecordExit(pid_t thread_id, int status) {
  const auto program = answering_programs_.extract(thread_id);
  if (!program) return;
  answered_programs_.insert(program.mapped());
  const int code = WIFSIGNALED(status) ? 128 + WTERMSIG(status) : WEXITSTATUS(status);
  has_death_by_signal_ |= WIFSIGNALED(status);
  has_failed_answer_ |= code != 0 && code != 128 + rule_->signal_number;
}

void CommitGate::RecordUnobserved() {
  if (rule_) is_committed_ = is_observed_ = false;
}

}  // namespace metacomm
