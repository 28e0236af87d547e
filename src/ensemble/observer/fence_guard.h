// The observer process's side of the fences (docs/internals/fences.md).
#pragma once

#include <atomic>
#include <functional>
#include <set>

#include "ensemble/observer/fence_directory.h"
#include "ensemble/observer/fence_links.h"
#include "ensemble/observer/fence_status.h"
#include "ensemble/observer/file_rules.h"
#include "ensemble/observer/system_calls.h"

namespace metacomm {

// The part of the ObserverPage that concerns the fence of the running execution.
struct FencePage {
  // From the rank.
  std::atomic<bool> is_enabled;
  FenceExecution execution;  // It changes only while the execution has no process.
  std::atomic<uint32_t> granted_epoch;
  // From the observer.
  std::atomic<bool> is_used;                          // The execution must end in FenceGuard::EndExecution.
  std::atomic<bool> is_waiting;                       // A mutation is not admitted yet.
  std::atomic<uint32_t> blocker_epoch, blocker_site;  // The epoch is 0 without a blocker.
  std::atomic<uint32_t> epoch;                        // As in FenceStatus.
};

// Decides whether a thread may perform the system call at which it is stopped. Paths are absolute.
class FenceGuard {
 public:
  // The references must outlive the guard. `temporary_directory` ends with a slash.
  FenceGuard(FencePage& page, FileEnvironment& files, const FileRules& rules, uint64_t run_id,
             std::string temporary_directory);

  // Of the calls that follow.
  void SetUnit(uint64_t unit_id) { unit_id_ = unit_id; }

  // If one of these returns false, the thread must stay stopped, and the call be repeated after Poll.
  // `read_path` returns the path argument with an index, as this process names it.
  bool AdmitPathCall(pid_t thread_id, const SystemCallStop& stop, const FilteredCall& call,
                     const std::function<std::string(size_t)>& read_path);
  bool AdmitDescriptorWrite(const std::string& resolved_path);

  // The execution continues a checkpoint with these AttemptSnapshot::token_indices.
  void InheritTokens(std::map<std::string, uint32_t> indices);
  std::map<std::string, uint32_t> ListTokenIndices() const;
  // Whether another site may have overwritten the files of the attempts that the execution continues.
  bool HasLostInheritedFiles();
  // For units with checkpoints, which must learn of every other execution.
  void KeepReleasedTokens() { keeps_released_tokens_ = true; }

  // Calls `wait`, which a signal interrupts when Poll is due. All signals must be blocked.
  void WaitWithTimer(const std::function<void()>& wait) const;
  // Returns false if it is not due.
  bool Poll();
  // As of the latest Poll. All processes of the execution must be killed at once.
  bool is_outranked() const { return is_outranked_; }
  // Returns the value of UnitFence::Finish.
  std::optional<uint32_t> EndExecution(FenceEnding ending);
  // See FenceLinks::EndLaunch.
  void EndLaunch();

 private:
  // Returns nullopt if no other execution can use the path.
  std::optional<FileState> FindSharedFile(const std::string& path, bool follows_link);
  bool AdmitOpen(const std::string& path, int flags);
  bool AdmitCreation(const std::string& path);
  bool AdmitRemoval(const std::string& path);
  bool AdmitRename(const std::string& old_path, const std::string& new_path);
  bool AdmitNewEntry(const std::string& resolved_path);
  bool AdmitAccess(const std::string& resolved_path, FileAccess access);

  uint64_t GetUnitKey() const {
    return page_.execution.member_key != 0 ? page_.execution.member_key : unit_id_;
  }

  FencePage& page_;
  FileEnvironment& files_;
  const FileRules& rules_;
  FenceDirectoryCache fence_directories_;
  std::map<std::string, uint32_t> inherited_indices_;
  bool keeps_released_tokens_ = false;
  const std::string temporary_directory_;
  FenceLinks links_;
  std::set<std::string> used_directories_;
  uint64_t unit_id_ = 0;

  // Of the running execution.
  std::optional<UnitFence> fence_;
  std::set<std::string> new_paths_;  // It has created them exclusively.
  TimePoint poll_time_;
  bool is_blocked_ = false;  // Since the latest Poll.
  bool is_outranked_ = false;
};

}  // namespace metacomm
