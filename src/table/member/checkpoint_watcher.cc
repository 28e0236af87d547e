#include "table/member/checkpoint_watcher.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <csignal>

#include "ensemble/observer/observer.h"
#include "ensemble/worker/drain_signal.h"
#include "table/member/interruption.h"
#include "table/output/file_set.h"
#include "table/output/output_declaration.h"

namespace metacomm {
namespace {

// The scratch directory may be on a file server, which thousands of workers share.
constexpr int kPollsPerInterval = 40;
constexpr Duration kMinPollInterval = 20ms, kMaxPollInterval = 1s;
// For a model to answer --checkpoint-signal, beyond the reserve of CheckpointSchedule.
constexpr Duration kMinWriteTime = 500ms;
// A model waits for up to this long before the copy of its files begins.
constexpr Duration kMaxHoldPollInterval = 100ms;
// A model that has waited in vain does not wait again for this part of the interval.
constexpr int kHoldRetryDivisor = 4;
constexpr Duration kWarningInterval = 30s;
// A model may answer --checkpoint-signal for this long after a SIGTERM from outside, as by Slurm's default.
constexpr Duration kTerminationGracePeriod = 30s;
constexpr Duration kMinNodeCommitTimeout = 2s;

// Whether a file is open for writing, or was when its writer was killed or failed.
bool IsIncomplete(const NodeState& state, const FileVersion& version) {
  return state.open_inode_numbers.contains(version.inode_number) ||
         state.snapshot.abandoned_versions.contains(version) ||
         (state.may_be_truncating && version.size == 0);
}

CommitStatus QueryAllGates() {
  return QueryAllNodes({.commit = CommitRequest{.is_query = true}}).value_or(NodeState()).commit;
}

// A script may go on after a signal from outside has ended one of its steps. With --checkpoint-signal,
// that may be the wait which the script's trap interrupts.
bool IsWrittenAfterTermination(const std::vector<FileVersion>& versions, Duration time) {
  return time > 0s && std::ranges::any_of(versions, [&](const FileVersion& version) {
           // Some file systems keep only seconds.
           const bool is_rounded = version.modification_time % 1s == 0s;
           return version.modification_time >=
                  (is_rounded ? std::chrono::floor<std::chrono::seconds>(time) : time);
         });
}

// What a link names is part of a checkpoint, although no pattern may match it.
bool HasChangedLinkTarget(const CheckpointEntries& entries, const CommitStatus& status) {
  return std::ranges::any_of(entries.link_targets, [&](const std::string& target) {
    return std::ranges::any_of(status.other_paths, std::bind_front(ArePathsNested, target));
  });
}

}  // namespace

CheckpointWatcher::CheckpointWatcher(CheckpointSession& session, const CheckpointOptions& options,
                                     const ScratchDirectory& scratch, const std::string& model_identity,
                                     std::function<bool()> is_attempt_intact)
    : session_(session),
      options_(options),
      scratch_(scratch),
      scratch_path_(scratch.path()),
      is_attempt_intact_(std::move(is_attempt_intact)),
      staged_entries_(ListEntries()) {
  session_.SetStateChecksum(ComputeArchiveChecksum);
  const std::string& commit_pattern = options_.commit_pattern;
  session_.SetFormat(fmt::format("{} {}{}", model_identity, options_.patterns, commit_pattern));
  is_restored_ = session_.LoadCheckpoint(
      [&](const SharedBytes& archive) { UnpackCheckpointFiles(archive, scratch_path_); }, IsArchiveCommitted);
  initial_files_ = saved_files_ = ListEntries().files;
  NodeQuery query{.records_abandoned_files = true};
  if (!commit_pattern.empty() || options_.signal_number != 0) {
    query.commit = {CommitRule{{scratch_path_ / "", std::filesystem::weakly_canonical(scratch_path_) / ""},
                               options_.patterns,
                               commit_pattern,
                               options_.signal_number}};
    is_holding_enabled_ = !commit_pattern.empty() && session_.IsCheckpointDue();
    (CountAttemptNodes() > 1 ? query.commit->holds_commit : query.commit->should_hold) = is_holding_enabled_;
  }
  QueryAllNodes(query);
  if (commit_pattern.empty() || CountAttemptNodes() == 1) return;
  node_commit_.emplace(CountAttemptNodes(),
                       std::max(session_.interval() / kHoldRetryDivisor, kMinNodeCommitTimeout),
                       [](size_t node_index, const CommitRequest& request) {
                         const std::optional<NodeState> state = QueryNode(node_index, {.commit = request});
                         return state ? std::optional(state->commit) : std::nullopt;
                       });
}

// The next attempt is staged as this one was.
ArchivePaths CheckpointWatcher::SelectArchivePaths(const CheckpointEntries& entries) const {
  ArchivePaths paths{.directories = entries.directories};
  const std::filesystem::path resolved_path = std::filesystem::weakly_canonical(scratch_path_);
  for (const auto& [path, version] : entries.files) {
    // A staged link may lead to this host's cache, and a staged file that matches an output is known by its
    // time.
    const auto staged = staged_entries_.files.find(path);
    if (staged == staged_entries_.files.end() || staged->second != version ||
        (!std::filesystem::is_symlink(scratch_path_ / path) && !scratch_.IsOutput(resolved_path / path)))
      paths.files.push_back(path);
  }
  // One that only a link had selected may still exist.
  const auto is_missing = [&](const std::string& path) {
    return !std::filesystem::exists(std::filesystem::symlink_status(scratch_path_ / path));
  };
  for (const auto& [path, version] : staged_entries_.files) {
    if (!entries.files.contains(path) && (entries.directories.contains(path) || is_missing(path)))
      paths.removed_paths.push_back(path);
  }
  for (const std::string& path : staged_entries_.directories) {
    if (!entries.directories.contains(path) && (entries.files.contains(path) || is_missing(path)))
      paths.removed_paths.push_back(path);
  }
  return paths;
}

Duration CheckpointWatcher::GetPollInterval() const {
  if (has_signaled_ || session_.IsHostEnding(2 * kMaxPollInterval + kMinWriteTime)) return kMinPollInterval;
  return std::clamp(session_.interval() / kPollsPerInterval, kMinPollInterval,
                    is_holding_enabled_ ? kMaxHoldPollInterval : kMaxPollInterval);
}

bool CheckpointWatcher::PollMember() {
  const bool is_terminated = WasTerminatedFromOutside();
  if (GetMonotonicTime() - poll_time_ >= GetPollInterval() || (is_terminated && !has_signaled_)) {
    poll_time_ = GetMonotonicTime();
    if (options_.signal_number != 0 && PollSignal()) return true;
    if (node_commit_) {
      PollNodeCommit();
    } else if (!options_.commit_pattern.empty()) {
      PollCommit();
    } else if ((session_.IsCheckpointDue() || has_signaled_) && IsSingleFile()) {
      SaveFiles(false, nullptr);
    }
  }
  // A member that writes its checkpoint has until the batch system kills it.
  return is_terminated && !has_signaled_;
}

bool CheckpointWatcher::PollSignal() {
  const std::optional<NodeState> state =
      QueryAllNodes({.commit = CommitRequest{.is_query = true}, .write_time = kMinWriteTime});
  if (!state) return false;
  const CommitStatus& status = state->commit;
  if (status.has_deferred_termination && !termination_time_) termination_time_ = GetMonotonicTime();
  if (status.answer != SignalAnswer::kNone && status.answer != SignalAnswer::kPending) {
    has_signaled_ = true;
    if (status.is_holding && (!IsSingleFile() || ListEntries().files == initial_files_)) {
      ReportWarning(
          "--checkpoint-signal stores no checkpoint of some members, because their script goes on to change "
          "its "
          "files; give the script a trap for that signal");
    }
    // Several files are one state only if the script ends without changing any. It need not end once a single
    // file is saved.
    if (status.is_holding || status.answer == SignalAnswer::kFailed ||
        (IsSingleFile() && saved_files_ != initial_files_ && ListEntries().files == saved_files_))
      return true;
  }
  if (!has_signaled_ && (state->is_host_ending || termination_time_)) {
    // The model's answer may follow at once.
    next_hold_time_ = {};
    if (node_commit_ && !std::exchange(is_holding_enabled_, true)) node_commit_->Release(true);
    has_signaled_ =
        QueryAllNodes({.signal_number = options_.signal_number}).value_or(NodeState()).has_signaled;
    if (has_signaled_ && session_.IsHostEnding(kMinWriteTime)) session_.RetireWorker();
  }
  const bool is_late = termination_time_ &&
                       (!has_signaled_ || GetMonotonicTime() > *termination_time_ + kTerminationGracePeriod);
  is_preempted_ |= state->is_host_ending && (has_signaled_ || is_late);
  return is_late;
}

bool CheckpointWatcher::FinishSignal() {
  if (options_.signal_number != 0 && QueryAllGates().answer != SignalAnswer::kNone) has_signaled_ = true;
  return has_signaled_ || termination_time_;
}

void CheckpointWatcher::SaveFinalCheckpoint(const CommandOutcome& outcome) {
  const int signal_number = options_.signal_number;
  const CommitStatus gates = signal_number != 0 ? QueryAllGates() : CommitStatus();
  // A model may answer the signal with the status 128 plus its number, and the signal may end its wrapper.
  const bool has_exited = (outcome.kind == CommandOutcome::Kind::kExited && outcome.code == 0) ||
                          (has_signaled_ && GetEndingSignal(outcome) == signal_number);
  const bool has_answered_signal =
      gates.answer != SignalAnswer::kNone
          ? (gates.answer == SignalAnswer::kComplete || gates.answer == SignalAnswer::kUnchanged) &&
                (outcome.kind != CommandOutcome::Kind::kAborted || IsSingleFile())
          : has_exited && !gates.has_deferred_termination &&
                (has_signaled_ || (signal_number != 0 && outcome.outside_signal == signal_number));
  // With several nodes, only PollNodeCommit knows the order of the writes.
  if (node_commit_ && QueryAllGates().is_observed) {
    if (has_answered_signal && is_holding_enabled_) PollNodeCommit();
  } else if (const CommitStatus status = node_commit_ ? CommitStatus() : QueryCommit(false);
             status.is_observed) {
    if (status.serial != 0) SaveCommit(status, true);
  } else if (has_answered_signal || IsSingleFile()) {
    is_ended_cleanly_ =
        has_answered_signal || (has_exited && outcome.code == 0 && outcome.outside_signal == 0);
    SaveFiles(true, nullptr);
  } else if (gates.answer == SignalAnswer::kFailed || gates.answer == SignalAnswer::kEmpty) {
    ReportWarning(
        "--checkpoint-signal stores no checkpoint of some members, because their answer was incomplete; each "
        "process that handles the signal must then exit with status 0");
  }
}

bool CheckpointWatcher::NamesDirectory() const {
  std::error_code error;
  return std::filesystem::is_directory(scratch_path_ / options_.patterns.front(), error);
}

std::optional<std::string> CheckpointWatcher::FindRefusal() const {
  if (!options_.commit_pattern.empty() || options_.signal_number != 0 || !NamesDirectory())
    return std::nullopt;
  return DescribeMissingCommit(options_, "is a directory");
}

CommitStatus CheckpointWatcher::QueryCommit(bool should_hold) {
  if (options_.commit_pattern.empty()) return {};
  is_holding_enabled_ = should_hold;
  return Observer::GetInstance().ExchangeCommitStatus(
      {.should_hold = should_hold, .handled_serial = saved_serial_});
}

void CheckpointWatcher::ReportWarning(const std::string& warning) {
  if (GetMonotonicTime() < next_warning_time_) return;
  next_warning_time_ = GetMonotonicTime() + kWarningInterval;
  session_.ReportWarning(warning);
}

void CheckpointWatcher::ReportCommitWarning(std::string_view cause) {
  ReportWarning(fmt::format("--checkpoint-commit {} commits no checkpoint of some members, because {}",
                            options_.commit_pattern, cause));
}

void CheckpointWatcher::CheckCommitUse() {
  if (options_.commit_pattern.empty()) return;
  const CommitStatus status = QueryAllGates();
  if (!status.is_observed || status.has_committed || is_restored_ || !status.open_path.empty()) return;
  try {
    if (ListEntries().files != saved_files_) ReportCommitWarning("they have not written that file");
  } catch (const std::runtime_error&) {
    return;  // The member has left a directory that cannot be listed.
  }
}

void CheckpointWatcher::HandleMissingCommit(const CommitStatus& status) {
  if (!status.is_observed) {
    if (IsSingleFile()) {
      SaveFiles(false, nullptr);
    } else if (options_.signal_number == 0) {
      ReportCommitWarning("they are not observed; add --checkpoint-signal, or write one file");
    }
  } else if (!status.open_path.empty()) {
    ReportCommitWarning(fmt::format("they keep {} open for writing", status.open_path));
  }
}

void CheckpointWatcher::PollNodeCommit() {
  const bool is_due = session_.IsCheckpointDue() || has_signaled_;
  const CommitStatus gates = is_due ? QueryAllGates() : CommitStatus();
  if (is_due) HandleMissingCommit(gates);
  if (!gates.is_observed || GetMonotonicTime() < next_hold_time_) {
    if (std::exchange(is_holding_enabled_, false)) node_commit_->Release(false);
    return;
  }
  is_holding_enabled_ = true;
  const NodeCommit::Outcome outcome = node_commit_->Poll(GetMonotonicTime());
  if (outcome == NodeCommit::Outcome::kWaiting) return;
  const uint64_t serial = outcome == NodeCommit::Outcome::kCommitted ? node_commit_->QueryCommit().serial : 0;
  const bool is_saved = serial != 0 && SaveFiles(has_signaled_, [&](const CheckpointEntries& entries) {
                          const CommitStatus status = node_commit_->QueryCommit();
                          return status.serial == serial && !HasChangedLinkTarget(entries, status);
                        });
  if (!is_saved) next_hold_time_ = GetMonotonicTime() + session_.interval() / kHoldRetryDivisor;
  node_commit_->Release(is_holding_enabled_ = is_saved && has_signaled_);
}

void CheckpointWatcher::PollCommit() {
  if (!session_.IsCheckpointDue() && !has_signaled_) {
    if (is_holding_enabled_) QueryCommit(false);
    return;
  }
  const CommitStatus status = QueryCommit(GetMonotonicTime() >= next_hold_time_);
  HandleMissingCommit(status);
  if (status.serial == 0 && !status.is_holding) return;
  if (status.serial != 0 && SaveCommit(status, false)) {
    saved_serial_ = status.serial;
    QueryCommit(has_signaled_);
  } else {
    next_hold_time_ = GetMonotonicTime() + session_.interval() / kHoldRetryDivisor;
    QueryCommit(false);
  }
}

bool CheckpointWatcher::SaveCommit(const CommitStatus& status, bool is_final) {
  return SaveFiles(is_final, [&](const CheckpointEntries& entries) {
    const CommitStatus current_status = QueryCommit(is_holding_enabled_);
    return current_status.serial == status.serial && !HasChangedLinkTarget(entries, current_status);
  });
}

std::optional<NodeState> CheckpointWatcher::QueryFiles(bool is_final) {
  const auto query_nodes = [&] {
    return QueryAllNodes(
        {.lists_open_files = true, .lists_other_processes = lists_other_processes_, .takes_snapshot = true});
  };
  std::optional<NodeState> state = query_nodes();
  if (!state || !state->snapshot.has_unobserved_process) return state;
  // Only the first node knows of an srun.
  if (CountAttemptNodes() > 1 && !std::exchange(lists_other_processes_, true)) state = query_nodes();
  // A file whose writer the batch system has killed unobserved looks complete.
  const bool may_have_killed_writer =
      !state ||
      (is_final ? !is_ended_cleanly_ : state->is_terminated || state->snapshot.termination_time > 0s);
  return may_have_killed_writer ? std::nullopt : state;
}

// An output that the model still extends may be ahead of its restart file, or behind it.
std::optional<FileVersions> CheckpointWatcher::ListOtherOutputs(const CheckpointEntries& entries,
                                                                const NodeState& state) {
  std::set<uint64_t> extended_inode_numbers;
  for (const std::string& path : state.snapshot.extended_paths)
    extended_inode_numbers.insert(ReadFileVersion(path).inode_number);
  const std::set<std::string> unchanged_paths = scratch_.ListUnchangedOutputs();
  FileVersions outputs;
  for (const auto& [pattern, declaration] : scratch_.value_outputs()) {
    for (const std::string& name : ListMatchingFiles(scratch_path_, pattern)) {
      const std::optional<std::filesystem::path> path =
          FindPathBelow(std::filesystem::weakly_canonical(scratch_path_ / name), scratch_path_);
      if (!path || entries.files.contains(*path) || unchanged_paths.contains(name)) continue;
      const FileVersion version = ReadFileVersion(scratch_path_ / *path);
      const bool is_extended = extended_inode_numbers.contains(version.inode_number);
      const bool may_be_open = state.snapshot.has_unobserved_process || IsIncomplete(state, version);
      if (!is_extended && !may_be_open) outputs[*path] = version;
      if (!is_extended && (!may_be_open || version.size == 0)) continue;
      const TimePoint now = GetMonotonicTime();
      if (!growing_output_time_) growing_output_time_ = now;
      if (is_extended || now > *growing_output_time_ + kMaxPollInterval) {
        ReportWarning(fmt::format(
            "some members have no checkpoint, because they are still writing their output {}; add "
            "--checkpoint '{}' if "
            "the model closes it at each checkpoint, or write it under another name and rename it at the end",
            declaration->name, declaration->file));
      }
      return std::nullopt;
    }
  }
  growing_output_time_.reset();
  return outputs;
}

bool CheckpointWatcher::SaveFiles(bool is_final,
                                  const std::function<bool(const CheckpointEntries&)>& is_unchanged) {
  try {
    const CheckpointEntries entries = ListEntries();
    // The single path may just have become a directory.
    if (entries.files.empty() || (!is_final && !is_unchanged && !entries.directories.empty())) return false;
    // Without a commit file, a write shows only in the versions.
    if (!is_unchanged && entries.files == saved_files_) return true;
    const std::optional<NodeState> state = QueryFiles(is_final);
    if (!state || std::ranges::any_of(entries.files,
                                      [&](const auto& file) { return IsIncomplete(*state, file.second); }))
      return false;
    const std::optional<FileVersions> outputs = ListOtherOutputs(entries, *state);
    if (!outputs) return false;
    ArchivePaths paths = SelectArchivePaths(entries);
    uint64_t size = 0;
    for (const std::string& path : paths.files) size += entries.files.at(path).size;
    for (const auto& [path, version] : *outputs) {
      paths.files.push_back(path);
      size += version.size;
    }
    if (!session_.AdmitSize(size) || (!is_final && !session_.RequestUploadSlot())) return false;
    const auto is_complete = [&](const std::vector<FileVersion>& versions) {
      const std::optional<NodeState> later_state = QueryFiles(is_final);
      // A single file that the model has replaced by a rename is still complete.
      return later_state &&
             std::ranges::none_of(versions, std::bind_front(IsIncomplete, std::cref(*later_state))) &&
             ListOtherOutputs(entries, *later_state) == outputs &&
             (entries.files.size() == 1 || ListEntries().files == entries.files) &&
             (options_.signal_number != 0 ||
              !IsWrittenAfterTermination(versions, later_state->snapshot.termination_time));
    };
    std::optional<SharedBytes> archive = PackCheckpointFiles(scratch_path_, paths, is_complete);
    if (!archive || (is_unchanged && !is_unchanged(entries)) || !is_attempt_intact_()) return false;
    session_.SaveCheckpoint(std::move(*archive), false);
    saved_files_ = entries.files;
    return has_saved_ = true;
  } catch (const std::runtime_error&) {
    return false;  // The member has removed a file meanwhile.
  }
}

}  // namespace metacomm
