// Decides what each file operation of an MPI worker and its children does: during a replay it acts on a
// FileOverlay, and afterwards on the real files, with a record in the FileHistory.
#pragma once

#include <memory>

#include "launcher/process/file_calls.h"
#include "launcher/process/file_handover.h"
#include "launcher/process/repeated_update_check.h"

namespace metacomm {

// What the tracer has to do about one system call.
struct CallPlan {
  std::map<size_t, std::string> redirected_paths;  // By the index of the argument.
  std::optional<int64_t> result;  // If set, the call is already performed. Its argument 0 is a descriptor.
  // After a success, the inode number is stored at the address.
  std::optional<std::pair<uint64_t, uint64_t>> inode_patch;
  std::vector<FileChange> changes;
  std::string exclusive_path;
  std::string appended_text;  // To the path of the only change.

  bool IsAltered() const { return !redirected_paths.empty() || result || inode_patch; }
};

// The methods throw if the files cannot become those of a run without a death.
class RankFiles {
 public:
  // `output_inode` is that of the pipe that is the rank's standard output.
  RankFiles(FileOverlay::Options options, FileHistory history, bool is_restart, uint64_t output_inode);

  // Precedes a native call. `path_call` is its DecodePathCall.
  CallPlan BeginCall(pid_t thread_id, const SystemCallStop& stop, const std::optional<PathCall>& path_call);
  // `result` is unknown if the thread has died in the call.
  void EndCall(pid_t thread_id, const CallPlan& plan, std::optional<int64_t> result);

  // As in ProcessRecord.
  void SetEventCounts(std::pair<uint32_t, uint32_t> counts);
  // No altered call may be in progress. `thread_ids` are all tracees.
  void EndReplay(pid_t rank_thread_id, const std::vector<pid_t>& thread_ids, bool has_moved);
  void EndUpdateCheck() { update_check_.reset(); }
  // Some process is no longer traced.
  void MarkHistoryIncomplete() { history_.is_complete = false; }
  // For the rank's next process.
  FileHistory TakeHistory(bool was_killed);

  // Otherwise the calls that InstallFileCallFilter stops at suffice.
  bool NeedsAllCalls() const {
    return (is_replaying_ && overlay_.has_lost_input()) || update_check_ || HasEarlySignal() ||
           !listings_.empty();
  }
  bool is_replaying() const { return is_replaying_; }

 private:
  using Path = std::filesystem::path;
  using Listing = std::vector<std::pair<std::string, Path>>;

  bool HasEarlySignal() const { return !signals_.empty() && !undone_changes_.empty(); }
  void RedirectPaths(const PathCall& call, CallPlan& plan);
  void PatchInode(pid_t thread_id, const SystemCallStop& stop, CallPlan& plan) const;
  void ListDirectory(pid_t thread_id, const SystemCallStop& stop, CallPlan& plan);
  void RecordPathCall(const PathCall& call, CallPlan& plan);
  void RecordClose(pid_t thread_id, int descriptor);
  void CheckPathCall(const PathCall& call);
  void BeginWrite(pid_t thread_id, const SystemCallStop& stop, const WriteCall& call, CallPlan& plan);
  void CheckWrite(const WriteCall& call, uint64_t checksum);
  // The tracer performs a write that it may shorten, and each one to standard output, of which it could not
  // tell after a death whether it has happened.
  void WriteStream(const WriteCall& call, std::string text, CallPlan& plan);
  // Precedes a use of `path`, or with `is_listing` of its entries. The program may skip work for a signal, so
  // one goes while an earlier change that was taken back is still to be repeated. An empty path stands for
  // all.
  void RemoveEarlySignals(const Path& path, bool is_listing);
  // `key` is as in FileHistory::streams. Returns 0 or a negative errno value.
  int AppendText(const std::string& key, const std::string& descriptor_path, std::string_view text);
  StreamFilter& GetStream(const std::string& key);
  RepeatedUpdateCheck::Suspicion FindSuspicion(const Path& path) const;

  FileHistory history_;
  FileOverlay overlay_;  // After the replay, it only keeps the copies that are still open.
  const FileOverlay empty_overlay_;
  const uint64_t output_inode_;
  const Duration start_time_ = std::chrono::system_clock::now().time_since_epoch();
  bool is_replaying_;
  uint64_t event_count_ = 0, program_event_count_ = 0;
  std::map<std::string, StreamFilter> streams_;
  std::map<std::pair<pid_t, int>, Listing> listings_;  // The remaining entries, by thread and descriptor.
  std::map<std::pair<pid_t, int>, std::string> created_paths_;  // Of open files, with the same keys.
  std::vector<std::string> latest_creations_;  // The exclusive ones since the latest event of the program.
  std::map<std::string, uint64_t> undone_changes_,
      signals_;  // As in HandoverResult, until they are repeated.
  std::optional<RepeatedUpdateCheck> update_check_;
  std::map<Path, RepeatedUpdateCheck::Suspicion> suspicions_;  // From the history.
  std::map<Path, uint64_t> rewritten_sizes_;  // From the start of each file, during the check.
};

}  // namespace metacomm
