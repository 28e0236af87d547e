// Decides in the observer process when the files of a table member are a checkpoint
// (docs/internals/checkpoints.md).
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>

#include "base/files/file_version.h"
#include "ensemble/observer/system_calls.h"

namespace metacomm {

struct CommitRule {
  std::vector<std::string> scratch_paths;  // The names of the scratch directory. Each ends with a slash.
  std::vector<std::string> patterns;       // Relative to it. They include commit_pattern.
  std::string commit_pattern;              // Empty if no file commits.
  int signal_number = 0;                   // Of --checkpoint-signal.
  METACOMM_FIELDS(scratch_paths, patterns, commit_pattern, signal_number)
};

struct CommitRequest {
  std::optional<CommitRule> rule;  // Begins an attempt.
  // Whether a commit with a higher serial than handled_serial stops the threads that would change its files.
  bool should_hold = false;
  uint64_t handled_serial = 0;
  // For a member of several nodes; see NodeCommit.
  bool holds_commit = false;  // Stops the threads that would write the commit file.
  bool is_frozen = false;     // Stops those that would change any file of the checkpoint.
  bool is_query = false;      // The other members have no effect, and the status has no serial.
  METACOMM_FIELDS(rule, should_hold, handled_serial, holds_commit, is_frozen, is_query)
};

// How far the processes that handle --checkpoint-signal have answered it. A later value dominates among
// nodes.
enum class SignalAnswer : uint8_t {
  kNone,
  kUnchanged,  // Like kComplete, but none has written a checkpoint file.
  kEmpty,      // Like kUnchanged, but the signal itself has ended one.
  kComplete,   // All have exited, and no file of the checkpoint can change any more.
  kFailed,     // Likewise, but one has a failure's status, was ended by another signal, or was started again.
  kPending,
};

// Paths are relative to the scratch directory.
struct CommitStatus {
  uint64_t serial = 0;  // Of the commit whose state the files have now, from 1; 0 if they have none.
  bool is_holding = false;
  bool has_committed = false;         // At any time in this attempt.
  bool is_observed = false;           // False once a process may write without the observer's knowledge.
  std::set<std::string> other_paths;  // Changed since the commit, and matched by no pattern.
  std::string open_path;              // Was open for writing at the latest close of the commit file.
  uint64_t latest_serial = 0;
  bool is_at_commit = false;  // A thread that would write the commit file is held.
  bool is_idle = false;       // With is_frozen: no file of the checkpoint is open or changing.
  SignalAnswer answer = SignalAnswer::kNone;
  bool has_deferred_termination = false;  // See CommitGate::DeferTermination.
  METACOMM_FIELDS(serial, is_holding, has_committed, is_observed, other_paths, open_path, latest_serial,
                  is_at_commit, is_idle, answer, has_deferred_termination)
};

// The files are a checkpoint exactly when their latest mutation was the write or rename of the commit file,
// and none is open for writing. Without a rule, no method has an effect.
class CommitGate {
 public:
  struct Callbacks {
    std::function<std::vector<pid_t>()> list_threads;  // Of the member.
    std::function<std::string(pid_t, std::string)> find_host_path;
    std::function<void(pid_t)> continue_thread;  // One for which IsHeld was true.
  };
  explicit CommitGate(Callbacks callbacks) : callbacks_(std::move(callbacks)) {}

  CommitStatus AnswerRequest(const CommitRequest& request);
  void EndAttempt();

  // Call at the filter's stop before a call with a path.
  void BeginCall(pid_t thread_id, const SystemCallStop& stop, const FilteredCall& call);
  // The thread must stay at that stop.
  bool IsHeld(pid_t thread_id) const { return held_calls_.contains(thread_id); }
  // The thread must stop at both ends of each call, and HandleStep must get those stops.
  bool NeedsSteps(pid_t thread_id) const {
    return running_calls_.contains(thread_id) || closing_threads_.contains(thread_id);
  }
  void HandleStep(pid_t thread_id, const SystemCallStop& stop);
  // Call when the thread begins to exit, and when it has exited.
  void RemoveThread(pid_t thread_id);
  // A signal from outside the job has ended a process, so the others may go on with a wrong state.
  void RecordTermination();
  // A daemon starts processes for the member.
  void RecordUnobserved();

  // Whether the model must get --checkpoint-signal in place of a SIGTERM from outside.
  bool DefersTermination() const;
  // Such a SIGTERM was withheld.
  void DeferTermination() { has_deferred_termination_ = true; }
  // A thread is about to get a signal from its worker, or from outside the job.
  void RecordSignal(int signal_number);
  // `status` is that of waitpid(2).
  void RecordExit(pid_t thread_id, int status);

 private:
  struct Mutation {
    bool is_commit = false;
    bool writes_file = false;  // It does more than remove a file, or create a directory.
    // For O_RDWR, with which Fortran also opens what it only reads: the path, and its version until a write.
    std::optional<std::pair<std::string, FileVersion>> unwritten_file;
  };
  struct OpenFiles {
    bool has_commit_file = false;
    std::string other_path;
  };

  // Returns the names of the absolute `path` below the scratch directory, with and without its links.
  std::set<std::string> ListRelativePaths(const std::string& path, bool follows_link) const;
  bool IsCheckpointPath(const std::string& path) const;
  bool IsCommitPath(const std::string& path) const;
  OpenFiles FindOpenFiles() const;
  bool IsCommitComplete() const;
  void StartMutation(pid_t thread_id, Mutation mutation);
  void UpdateCommit(std::optional<pid_t> stopped_thread_id, bool has_written_commit_file);
  SignalAnswer GetAnswer() const;
  // Whether the thread is of a program that has answered the signal, and was started again.
  bool IsRepeatedProgram(pid_t thread_id) const;
  bool ShouldHold(const Mutation& mutation) const;
  // Continues the threads that need not be held any longer.
  void ReleaseThreads();

  const Callbacks callbacks_;
  std::optional<CommitRule> rule_;
  bool should_hold_ = false, holds_commit_ = false, is_frozen_ = false;
  bool is_signaled_ = false, has_failed_answer_ = false, has_deferred_termination_ = false;
  bool has_death_by_signal_ = false, has_answering_mutation_ = false;  // See SignalAnswer::kEmpty.
  std::set<pid_t>
      unsignaled_threads_;  // Those that ran when the signal came, in processes without a handler.
  std::map<pid_t, std::string> answering_programs_;  // By process id.
  std::set<std::string> answered_programs_;          // Of those that have exited.
  uint64_t handled_serial_ = 0, serial_ = 0;
  bool is_committed_ = false;  // Apart from the commit file, which may still be open.
  bool may_commit_file_be_open_ = false;
  bool is_terminated_ = false, is_observed_ = true;
  Mutation commit_;  // The latest of the commit file.
  std::set<std::string> other_paths_;
  std::string open_path_;
  std::map<pid_t, Mutation> held_calls_, running_calls_;
  // While the commit file and another one are open, the order of their closes decides. The value is whether
  // the thread's current call may close a descriptor.
  std::map<pid_t, bool> closing_threads_;
};

// Returns the files that the thread has open for writing, or in a writable mapping, which outlives its
// descriptor.
std::set<std::string> ListWritableFiles(pid_t thread_id);
// Whether one of two relative paths is the other, or is below it.
bool ArePathsNested(const std::string& first, const std::string& second);

}  // namespace metacomm
