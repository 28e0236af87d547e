#pragma once

#include <filesystem>

#include "ensemble/checkpoint/checkpoint_session.h"
#include "ensemble/worker/resources/node_state.h"
#include "table/member/checkpoint_archive.h"
#include "table/member/checkpoint_files.h"
#include "table/member/checkpoint_options.h"
#include "table/member/node_commit.h"
#include "table/member/process/command_runner.h"
#include "table/member/staging/scratch_directory.h"

namespace metacomm {

// Turns the files that --checkpoint names into the checkpoints of one attempt of a member, and sends
// --checkpoint-signal. The member's processes are the descendants of this one, and of its further nodes'
// workers.
class CheckpointWatcher {
 public:
  // Call when the member's files are staged. Puts the unit's checkpoint in their place, if it has one from
  // the same `model_identity`. `is_attempt_intact` tells whether the member's data can still be trusted.
  CheckpointWatcher(CheckpointSession& session, const CheckpointOptions& options,
                    const ScratchDirectory& scratch, const std::string& model_identity,
                    std::function<bool()> is_attempt_intact);

  // Call after at most GetPollInterval() while the command runs. Returns whether it must be killed.
  bool PollMember();
  Duration GetPollInterval() const;
  // Call when the command has ended. Returns whether it has got --checkpoint-signal, or was killed in its
  // place, so that its outputs may be incomplete whatever its exit status.
  bool FinishSignal();
  // Call when the command has been interrupted. Saves what it has completed since the latest checkpoint.
  void SaveFinalCheckpoint(const CommandOutcome& outcome);
  // Call when the command has succeeded. Warns if it has written checkpoint files, and never a commit file.
  void CheckCommitUse();
  // Returns why the run must end, if the only path of the options has turned out to be a directory.
  std::optional<std::string> FindRefusal() const;

  bool is_restored() const { return is_restored_; }
  bool has_saved() const { return has_saved_; }
  // It has got that signal, or was killed, because one of its hosts is about to end.
  bool is_preempted() const { return is_preempted_; }

 private:
  CheckpointEntries ListEntries() const { return ListCheckpointEntries(scratch_path_, options_.patterns); }
  ArchivePaths SelectArchivePaths(const CheckpointEntries& entries) const;
  // Sends the signal if a host is about to end. Returns whether the command must be killed.
  bool PollSignal();
  bool NamesDirectory() const;
  bool IsSingleFile() const { return options_.HasSinglePath() && !NamesDirectory(); }
  CommitStatus QueryCommit(bool should_hold);
  // Warns, or saves the single file of an unobserved member.
  void HandleMissingCommit(const CommitStatus& status);
  void PollCommit();
  void PollNodeCommit();
  // These return whether the gateways have, or will get, the current state.
  bool SaveCommit(const CommitStatus& status, bool is_final);
  // `is_unchanged` is called once the files are copied.
  bool SaveFiles(bool is_final, const std::function<bool(const CheckpointEntries&)>& is_unchanged);
  // Returns nullopt if no state can tell the incomplete files.
  std::optional<NodeState> QueryFiles(bool is_final);
  // Returns the complete outputs that are not among `entries`, or nullopt if one is still growing.
  std::optional<FileVersions> ListOtherOutputs(const CheckpointEntries& entries, const NodeState& state);
  void ReportWarning(const std::string& warning);
  void ReportCommitWarning(std::string_view cause);

  CheckpointSession& session_;
  const CheckpointOptions& options_;
  const ScratchDirectory& scratch_;
  const std::filesystem::path scratch_path_;
  const std::function<bool()> is_attempt_intact_;
  const CheckpointEntries staged_entries_;
  FileVersions initial_files_;  // As the attempt has found them.
  FileVersions saved_files_;    // Of the latest checkpoint, or as the attempt found them.
  TimePoint poll_time_;
  uint64_t saved_serial_ = 0;  // See CommitStatus.
  bool is_holding_enabled_ = false;
  TimePoint next_hold_time_, next_warning_time_;
  std::optional<NodeCommit> node_commit_;         // With a commit file and several nodes.
  std::optional<TimePoint> termination_time_;     // When the observer has first withheld a SIGTERM.
  std::optional<TimePoint> growing_output_time_;  // Since when an output has prevented each checkpoint.
  bool is_restored_ = false, has_saved_ = false, has_signaled_ = false, is_preempted_ = false;
  bool lists_other_processes_ = false;  // See NodeQuery.
  bool is_ended_cleanly_ =
      false;  // The command has exited so that no unobserved writer can have been killed.
};

}  // namespace metacomm
