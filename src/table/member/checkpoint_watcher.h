#pragma once

#include <filesystem>

#include "ensemble/checkpoint/checkpoint_session.h"
#include "table/member/checkpoint_archive.h"
#include "table/member/checkpoint_history.h"
#include "table/member/checkpoint_options.h"
#include "table/member/process/command_runner.h"
#include "table/member/staging/scratch_directory.h"

namespace metacomm {

// Returns by how much the modification times of `files` differ. Where a model has added a file to a series,
// whose names differ only in their digits, the older ones of that series do not count.
Duration MeasureTimeSpread(const FileVersions& files, const FileVersions& saved_files);

// Turns the files that --checkpoint names into the checkpoints of one attempt of a member, and sends
// --checkpoint-signal. The member's processes are the descendants of this one.
class CheckpointWatcher {
 public:
  // Call when the member's files are staged. Puts the unit's checkpoint in their place, if it has one from
  // the same `model_identity`. `is_attempt_intact` tells whether the member's data can still be trusted.
  CheckpointWatcher(CheckpointSession& session, const CheckpointOptions& options,
                    const ScratchDirectory& scratch, const std::string& model_identity,
                    std::function<bool()> is_attempt_intact);

  // Call after at most GetPollInterval() while the command runs.
  void PollMember();
  Duration GetPollInterval() const;
  // Call when the command has been interrupted. Saves what it has completed since the latest checkpoint.
  void SaveFinalCheckpoint(const CommandOutcome& outcome);

  bool is_restored() const { return is_restored_; }
  bool has_saved() const { return has_saved_; }
  // The member has got --checkpoint-signal, so its outputs may be incomplete whatever its exit status.
  bool has_signaled() const { return has_signaled_; }

 private:
  CheckpointEntries ListEntries() const { return ListCheckpointEntries(scratch_path_, options_.patterns); }
  // `files` are those of `entries` that are complete.
  ArchivePaths SelectArchivePaths(const CheckpointEntries& entries, const FileVersions& files) const;
  void SendSignal();
  enum class MemberState : uint8_t { kRunning, kExited, kKilled };
  void SaveChangedFiles(MemberState state);
  // Whether the model may have replaced only some of the files of one checkpoint so far.
  bool MayBeMixed(const FileVersions& files, MemberState state);
  // Whether the attempt's earlier writes show that one of its files has yet to come.
  bool HasOutdatedFile(const FileVersions& files);
  void RecordVersions(FileVersions files);
  // Returns false if the files that remain are no checkpoint.
  bool RemoveIncompleteFiles(FileVersions& files, bool is_final);

  CheckpointSession& session_;
  const CheckpointOptions& options_;
  const ScratchDirectory& scratch_;
  const std::filesystem::path scratch_path_;
  const std::function<bool()> is_attempt_intact_;
  const CheckpointEntries staged_entries_;
  FileVersions saved_files_;                   // Of the latest checkpoint, or as the attempt found them.
  std::optional<TimePoint> incomplete_since_;  // Some file has been open at each poll since then.
  std::optional<TimePoint> mixed_since_;       // MayBeMixed has been true since then.
  FileVersions polled_files_;                  // Unchanged since change_time_.
  TimePoint poll_time_, change_time_;
  CheckpointHistory history_{{}, {}};
  FileVersions recorded_files_;  // The latest that history_ has got.
  FileVersions refused_files_;   // The latest that had an outdated file.
  size_t refusal_count_ = 0;     // Of such sets since the latest checkpoint.
  bool is_restored_ = false, has_saved_ = false, has_signaled_ = false;
};

}  // namespace metacomm
