#include "table/member/checkpoint_watcher.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <csignal>

#include "base/system/process_status.h"
#include "ensemble/observer/observer.h"
#include "ensemble/worker/drain_signal.h"
#include "table/member/interruption.h"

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

// Returns a test of whether a file is open for writing now, or was when its writer was killed or failed.
std::function<bool(const FileVersion&)> FindIncompleteFiles() {
  // open(2) may wait for the disk after it has truncated a file, and before it installs the descriptor.
  const bool may_be_truncating = ReadBlockedActivity(getpid()).has_value();
  std::vector<pid_t> pids = ListDescendants();
  // The tasks of a job step are no descendants of its srun.
  if (std::ranges::any_of(pids, [](pid_t pid) { return ReadProcessLink(pid, "exe").filename() == "srun"; })) {
    for (const auto& entry : std::filesystem::directory_iterator("/proc"))
      pids.push_back(static_cast<pid_t>(std::strtol(entry.path().filename().c_str(), nullptr, 10)));
  }
  std::set<uint64_t> inode_numbers;
  for (const pid_t pid : pids) {
    for (const std::string& path : ListFilesOpenForWriting(pid))
      inode_numbers.insert(ReadFileVersion(path).inode_number);
  }
  // A writer that has closed its files by dying is on the observer's list by now.
  return [inode_numbers, may_be_truncating,
          abandoned = Observer::GetInstance().TakeSnapshot().abandoned_versions](const FileVersion& version) {
    return inode_numbers.contains(version.inode_number) || abandoned.contains(version) ||
           (may_be_truncating && version.size == 0);
  };
}

// A script may go on after a signal from outside has ended one of its steps. With --checkpoint-signal,
// that may be the wait which the script's trap interrupts.
bool IsWrittenAfterTermination(const std::vector<FileVersion>& versions) {
  const Duration time = Observer::GetInstance().TakeSnapshot().termination_time;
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
  Observer::GetInstance().RecordAbandonedFiles();
  const std::string& commit_pattern = options_.commit_pattern;
  session_.SetFormat(fmt::format("{} {}{}", model_identity, options_.patterns, commit_pattern));
  is_restored_ = session_.LoadCheckpoint(
      [&](const SharedBytes& archive) { UnpackCheckpointFiles(archive, scratch_path_); }, IsArchiveCommitted);
  saved_files_ = ListEntries().files;
  if (commit_pattern.empty()) return;
  is_holding_enabled_ = session_.IsCheckpointDue();
  Observer::GetInstance().ExchangeCommitStatus(
      {CommitRule{{scratch_path_ / "", std::filesystem::weakly_canonical(scratch_path_) / ""},
                  options_.patterns,
                  commit_pattern,
                  options_.signal_number != 0},
       is_holding_enabled_});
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

void CheckpointWatcher::PollMember() {
  if (GetMonotonicTime() - poll_time_ < GetPollInterval()) return;
  poll_time_ = GetMonotonicTime();
  if (options_.signal_number != 0 && !has_signaled_ && session_.IsHostEnding(kMinWriteTime)) SendSignal();
  // Without the observer, a file whose writer the batch system has killed looks complete.
  if (!Observer::GetInstance().is_active() && WasTerminatedFromOutside()) return;
  if (!options_.commit_pattern.empty()) return PollCommit();
  if ((session_.IsCheckpointDue() || has_signaled_) && IsSingleFile()) SaveFiles(false, nullptr);
}

void CheckpointWatcher::SaveFinalCheckpoint(const CommandOutcome& outcome) {
  const int signal_number = options_.signal_number;
  // A model may answer the signal with the status 128 plus its number, and the signal may end its wrapper.
  const bool has_exited = (outcome.kind == CommandOutcome::Kind::kExited && outcome.code < 128) ||
                          (has_signaled_ && GetEndingSignal(outcome) == signal_number);
  const bool has_answered_signal =
      has_exited && (has_signaled_ || (signal_number != 0 && outcome.outside_signal == signal_number));
  if (const CommitStatus status = QueryCommit(false); status.is_observed) {
    if (status.serial != 0) SaveCommit(status, true);
  } else if (has_answered_signal || (IsSingleFile() && (has_exited || Observer::GetInstance().is_active()))) {
    SaveFiles(true, nullptr);
  }
}

// The signal would end a process without a handler, such as the shell that waits for the model.
void CheckpointWatcher::SendSignal() {
  for (const pid_t pid : ListDescendantsWithHandler(options_.signal_number))
    has_signaled_ = kill(pid, options_.signal_number) == 0 || has_signaled_;
  if (has_signaled_) session_.RetireWorker();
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

void CheckpointWatcher::ReportCommitWarning(std::string_view cause) {
  if (GetMonotonicTime() < next_warning_time_) return;
  next_warning_time_ = GetMonotonicTime() + kWarningInterval;
  session_.ReportWarning(
      fmt::format("--checkpoint-commit {} commits no checkpoint of some members, because {}",
                  options_.commit_pattern, cause));
}

void CheckpointWatcher::CheckCommitUse() {
  const CommitStatus status = QueryCommit(false);
  if (!status.is_observed || status.has_committed || is_restored_ || !status.open_path.empty()) return;
  try {
    if (ListEntries().files != saved_files_) ReportCommitWarning("they have not written that file");
  } catch (const std::runtime_error&) {
    return;  // The member has left a directory that cannot be listed.
  }
}

void CheckpointWatcher::PollCommit() {
  if (!session_.IsCheckpointDue() && !has_signaled_) {
    if (is_holding_enabled_) QueryCommit(false);
    return;
  }
  const CommitStatus status = QueryCommit(GetMonotonicTime() >= next_hold_time_);
  if (!status.is_observed) {
    if (IsSingleFile()) {
      SaveFiles(false, nullptr);
    } else if (options_.signal_number == 0) {
      ReportCommitWarning("they are not observed; add --checkpoint-signal, or write one file");
    }
  } else if (!status.open_path.empty()) {
    ReportCommitWarning(fmt::format("they keep {} open for writing", status.open_path));
  }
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

bool CheckpointWatcher::SaveFiles(bool is_final,
                                  const std::function<bool(const CheckpointEntries&)>& is_unchanged) {
  try {
    const CheckpointEntries entries = ListEntries();
    // The single path may just have become a directory.
    if (entries.files.empty() || (!is_final && !is_unchanged && !entries.directories.empty())) return false;
    // Without a commit file, a write shows only in the versions.
    if (!is_unchanged && entries.files == saved_files_) return true;
    const auto has_incomplete_file = [&] {
      return std::ranges::any_of(entries.files, FindIncompleteFiles(), &FileVersions::value_type::second);
    };
    if (has_incomplete_file()) return false;
    const ArchivePaths paths = SelectArchivePaths(entries);
    uint64_t size = 0;
    for (const std::string& path : paths.files) size += entries.files.at(path).size;
    if (!session_.AdmitSize(size) || (!is_final && !session_.RequestUploadSlot())) return false;
    const auto is_complete = [&](const std::vector<FileVersion>& versions) {
      // A single file that the model has replaced by a rename is still complete.
      return std::ranges::none_of(versions, FindIncompleteFiles()) &&
             (entries.files.size() == 1 || ListEntries().files == entries.files) &&
             (options_.signal_number != 0 || !IsWrittenAfterTermination(versions));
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
