#include "table/member/checkpoint_watcher.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <csignal>
#include <ranges>
#include <thread>

#include "base/checksum.h"
#include "base/files/file_system.h"
#include "base/system/process_status.h"
#include "ensemble/observer/observer.h"
#include "ensemble/worker/drain_signal.h"
#include "table/member/interruption.h"

namespace metacomm {
namespace {

using OrderKind = CheckpointWriteOrder::Kind;

// The scratch directory may be on a file server, which thousands of workers share.
constexpr int kPollsPerInterval = 40;
constexpr Duration kMinPollInterval = 20ms, kMaxPollInterval = 1s;
// For a model to answer --checkpoint-signal, beyond the reserve of CheckpointSchedule.
constexpr Duration kMinWriteTime = 500ms;
// Several files are one checkpoint only if none has changed for a time within these bounds.
constexpr Duration kMinQuietTime = 20ms, kMaxQuietTime = 5s;
// `status` has a warning once each file has been replaced this often without a checkpoint.
constexpr size_t kRefusalsPerWarning = 2;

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

bool ContainsAll(const FileVersions& files, const FileVersions& subset) {
  return std::ranges::all_of(subset, [&](const auto& file) {
    const auto match = files.find(file.first);
    return match != files.end() && match->second == file.second;
  });
}

}  // namespace

Duration MeasureTimeSpread(const FileVersions& files, const FileVersions& saved_files) {
  struct Series {
    Duration oldest_time = Duration::max(), newest_time = Duration::min();
    bool has_new_file = false;
  };
  std::map<std::string, Series> all_series;
  for (const auto& [path, version] : files) {
    Series& series = all_series[GetSeriesName(path)];
    series = {std::min(series.oldest_time, version.modification_time),
              std::max(series.newest_time, version.modification_time),
              series.has_new_file || !saved_files.contains(path)};
  }
  Series total;
  for (const auto& [name, series] : all_series) {
    total = {std::min(total.oldest_time, series.has_new_file ? series.newest_time : series.oldest_time),
             std::max(total.newest_time, series.newest_time)};
  }
  return total.newest_time - total.oldest_time;
}

CheckpointWatcher::CheckpointWatcher(CheckpointSession& session, const CheckpointOptions& options,
                                     const ScratchDirectory& scratch, const std::string& model_identity,
                                     std::function<bool()> is_attempt_intact,
                                     const CheckpointWriteOrder& order)
    : session_(session),
      options_(options),
      scratch_(scratch),
      scratch_path_(scratch.path()),
      is_attempt_intact_(std::move(is_attempt_intact)),
      staged_entries_(ListEntries()) {
  session_.SetStateChecksum(ComputeArchiveChecksum);
  Observer::GetInstance().RecordAbandonedFiles();
  session_.SetFormat(fmt::format("{} {}", model_identity, options_.patterns));
  CheckpointMetadata metadata{order};
  const bool is_loaded =
      !options_.patterns.empty() && session_.LoadCheckpoint([&](const SharedBytes& archive) {
        const SharedBytes bytes = UnpackCheckpointFiles(archive, scratch_path_);
        if (!bytes.empty()) metadata = Deserialize<CheckpointMetadata>(bytes);
      });
  is_restored_ = is_loaded && metadata.has_files;
  saved_files_ = ListEntries().files;
  // The directory has just been filled, and a file server's clock may differ from this host's.
  struct stat status{};
  stat(scratch_path_.c_str(), &status);
  history_ = CheckpointHistory(saved_files_, status.st_ctim.tv_sec * 1s + status.st_ctim.tv_nsec * 1ns);
  history_.SetFirstPath(metadata.order.first_path);
  verifier_ = {std::move(metadata), saved_files_, std::bind_front(&CheckpointWatcher::ReadChecksum, this)};
  // Otherwise an interruption before the next checkpoint could lead to the same discarded one again.
  if (!is_loaded && order != CheckpointWriteOrder()) SaveEmptyCheckpoint();
}

void CheckpointWatcher::SaveEmptyCheckpoint() {
  SaveFiles({PackCheckpointFiles(scratch_path_, {}, [](const auto&) { return true; }).value(),
             staged_entries_.files,
             {.order = verifier_.order(), .has_files = false}});
}

bool CheckpointWatcher::HasSavedMixedPair() const {
  if (is_restored_ || !NeedsSuccessor()) return false;
  const auto& [older_path, newer_path] = *ambiguous_pair_;
  if (!saved_files_.contains(newer_path) ||
      !ContainsAll(saved_files_, {{older_path, recorded_files_.at(older_path)}}))
    return false;
  const Duration time = recorded_files_.at(newer_path).modification_time;
  const Duration period = time - saved_files_.at(newer_path).modification_time;
  return period > 0s && IsShortPause(time - saved_files_.at(older_path).modification_time, period);
}

// The next attempt is staged as this one was.
ArchivePaths CheckpointWatcher::SelectArchivePaths(const CheckpointEntries& entries,
                                                   const FileVersions& files) const {
  ArchivePaths paths{.directories = entries.directories};
  const std::filesystem::path resolved_path = std::filesystem::weakly_canonical(scratch_path_);
  for (const auto& [path, version] : files) {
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
  return std::clamp(session_.interval() / kPollsPerInterval, kMinPollInterval, kMaxPollInterval);
}

void CheckpointWatcher::PollMember() {
  if (GetMonotonicTime() - poll_time_ < GetPollInterval()) return;
  poll_time_ = GetMonotonicTime();
  if (options_.signal_number != 0 && !has_signaled_ && session_.IsHostEnding(kMinWriteTime)) SendSignal();
  // Without the observer, a file whose writer the batch system has killed looks complete.
  if (!Observer::GetInstance().is_active() && WasTerminatedFromOutside()) return;
  SaveChangedFiles(MemberState::kRunning);
}

void CheckpointWatcher::SaveFinalCheckpoint(const CommandOutcome& outcome) {
  // A model may answer the signal with the status 128 plus its number, and the signal may end its wrapper.
  const bool has_exited = (outcome.kind == CommandOutcome::Kind::kExited && outcome.code < 128) ||
                          (has_signaled_ && GetEndingSignal(outcome) == options_.signal_number);
  if (has_exited || Observer::GetInstance().is_active())
    SaveChangedFiles(has_exited ? MemberState::kExited : MemberState::kKilled);
}

void CheckpointWatcher::HandleSuccess() {
  try {
    if (is_restored_) RecordVersions(ListEntries().files);
  } catch (const std::runtime_error& error) {
    LogMessage(error.what());
  }
  verifier_.HandleExit();
}

// The signal would end a process without a handler, such as the shell that waits for the model.
void CheckpointWatcher::SendSignal() {
  for (const pid_t pid : ListDescendantsWithHandler(options_.signal_number))
    has_signaled_ = kill(pid, options_.signal_number) == 0 || has_signaled_;
  if (has_signaled_) session_.RetireWorker();
}

// A model may write the files of one checkpoint in turn, or begin each checkpoint in a file of a new name.
bool CheckpointWatcher::RemoveIncompleteFiles(FileVersions& files, bool is_final) {
  const auto is_incomplete = FindIncompleteFiles();
  const bool is_saved_file_incomplete = std::ranges::any_of(files, [&](const auto& file) {
    return is_incomplete(file.second) && saved_files_.contains(file.first);
  });
  const size_t removed_count =
      std::erase_if(files, [&](const auto& file) { return is_incomplete(file.second); });
  if (removed_count == 0) {
    incomplete_since_.reset();
    return true;
  }
  incomplete_since_ = incomplete_since_.value_or(GetMonotonicTime());
  // At the end, the previous checkpoint is safer than what may be a part of the next.
  if (is_final) return saved_files_.empty() && !files.empty();
  return !is_saved_file_incomplete && !files.empty() &&
         GetMonotonicTime() - *incomplete_since_ >= session_.interval();
}

// The times of a mixed set differ by the model's period, for which the files never stay unchanged. Those of a
// complete set differ by the time of writing it.
bool CheckpointWatcher::MayBeMixed(const FileVersions& files, MemberState state) {
  const bool has_lost_files = files.size() < saved_files_.size();
  const bool has_replaced_files = std::ranges::any_of(files, [&](const auto& file) {
    return saved_files_.contains(file.first) && saved_files_.at(file.first) != file.second;
  });
  if (!has_lost_files && (!has_replaced_files || files.size() == 1)) return false;
  if (state != MemberState::kRunning) return state == MemberState::kKilled;
  const TimePoint now = GetMonotonicTime();
  if (std::exchange(polled_files_, files) != files) change_time_ = now;
  const Duration spread = has_lost_files ? kMaxQuietTime : MeasureTimeSpread(files, saved_files_);
  const bool is_recent = now - change_time_ < std::min(spread, kMaxQuietTime);
  if (NeedsSuccessor()) return is_recent;  // No checkpoint need be due.
  // A model may also write its files in rotation, or append to one all the time.
  mixed_since_ = mixed_since_.value_or(now);
  return is_recent && now - *mixed_since_ < std::max(session_.interval(), 2 * kMaxQuietTime);
}

void CheckpointWatcher::RecordVersions(FileVersions files) {
  if (files == recorded_files_) return;
  const auto is_incomplete = FindIncompleteFiles();
  // A file may have been completed and closed since it was listed.
  const FileVersions current_files = ListEntries().files;
  std::erase_if(files, [&](const auto& file) {
    return is_incomplete(file.second) || !ContainsAll(current_files, {file});
  });
  if (files == recorded_files_) return;
  history_.RecordFiles(recorded_files_ = std::move(files));
  verifier_.CheckFiles(recorded_files_, history_);
  ambiguous_pair_ = verifier_.order().kind == OrderKind::kEndsWithNewerFile
                        ? std::nullopt
                        : history_.FindAmbiguousPair(recorded_files_);
  if (ambiguous_pair_ && verifier_.order().kind == OrderKind::kUndecidableWithOutput &&
      history_.IsGrowingFile(ambiguous_pair_->older_path))
    ambiguous_pair_.reset();
  if (held_files_) RecordSuccessor();
}

std::optional<uint64_t> CheckpointWatcher::ReadChecksum(const std::string& path,
                                                        const FileVersion& version) const {
  const std::string full_path = scratch_path_ / path;
  try {
    if (std::filesystem::is_symlink(full_path))
      return ComputeChecksum(AsBytes(std::filesystem::read_symlink(full_path).native()));
    const uint64_t checksum = ComputeChecksum(AsBytes(ReadFile(full_path)));
    return ReadFileVersion(full_path) == version ? std::optional(checksum) : std::nullopt;
  } catch (const std::runtime_error&) {
    return std::nullopt;
  }
}

// A refuted checkpoint loses all attempts before it, so a continued attempt adds no such risk for a restart
// file that it can wait for.
bool CheckpointWatcher::NeedsSuccessor() const {
  return ambiguous_pair_ && verifier_.order().kind == OrderKind::kUnknown &&
         (!is_restored_ || history_.IsGrowingFile(ambiguous_pair_->older_path));
}

void CheckpointWatcher::RecordSuccessor() {
  CheckpointSuccessor& successor = held_files_->metadata.successor.value();
  const auto newer_path = FindNextVersion(successor.newer_path, held_files_->files, recorded_files_);
  if (!newer_path) return;
  const FileVersion& version = recorded_files_.at(*newer_path);
  const auto older_path = FindNextVersion(successor.older_path, held_files_->files, recorded_files_);
  if (older_path && recorded_files_.at(*older_path).modification_time < version.modification_time) {
    successor.is_older_file_growing = history_.IsGrowingFile(*older_path);
    const Duration older_time = held_files_->files.at(successor.older_path).modification_time;
    const Duration pause = held_files_->files.at(successor.newer_path).modification_time - older_time;
    // After a long pause, as between files in rotation, the sets that end with the older file are taken.
    if (successor.is_older_file_growing ||
        IsShortPause(pause, recorded_files_.at(*older_path).modification_time - older_time)) {
      successor.newer_checksum = ReadChecksum(*newer_path, version).value_or(0);
      verifiable_files_ = std::move(held_files_);
    }
  }
  held_files_.reset();
}

std::vector<std::string> CheckpointWatcher::ListFirstVersionPaths(const FileVersions& files) const {
  if (is_restored_) return {};
  std::vector<std::string> paths;
  for (const auto& [path, version] : files) {
    if (history_.CountWrites(path) > 1) return {};
    if (history_.CountWrites(path) == 1) paths.push_back(path);
  }
  return paths;
}

bool CheckpointWatcher::HasOutdatedFile(const FileVersions& files) {
  if (files.size() > 1 && !ContainsAll(recorded_files_, files)) return true;
  std::optional<std::string> path = history_.FindOutdatedFile(files);
  if (!path && ambiguous_pair_ && !NeedsSuccessor()) path = ambiguous_pair_->older_path;
  if (path && std::exchange(refused_files_, files) != files &&
      ++refusal_count_ >= kRefusalsPerWarning * files.size()) {
    session_.ReportWarning(
        fmt::format("some members have no recent checkpoint, because they do not write {} together with "
                    "their other --checkpoint files",
                    *path));
  }
  return path.has_value();
}

std::optional<CheckpointWatcher::PackedFiles> CheckpointWatcher::PackChangedFiles(
    const CheckpointEntries& entries, MemberState state) {
  const FileVersions& all_files = entries.files;
  FileVersions files = all_files;
  const auto is_saved = [&] { return ContainsAll(saved_files_, files); };
  if (is_saved() || !RemoveIncompleteFiles(files, state != MemberState::kRunning) || is_saved() ||
      (state != MemberState::kExited && HasOutdatedFile(files)) || MayBeMixed(files, state))
    return std::nullopt;
  CheckpointMetadata metadata{verifier_.order()};
  if (state != MemberState::kExited) {
    if (NeedsSuccessor()) {
      const auto& [older_path, newer_path] = *ambiguous_pair_;
      if (!files.contains(older_path) || !files.contains(newer_path)) return std::nullopt;
      metadata.successor = {older_path, newer_path};
    }
    std::vector<std::string> paths = ListFirstVersionPaths(files);
    const std::string& late_path = metadata.order.late_path;
    if (late_path.empty()) {
      metadata.first_version_paths = std::move(paths);
    } else if (!paths.empty() && history_.CountWrites(late_path) == 0 &&
               !session_.IsHostEnding(kMinWriteTime)) {
      // Only the end of the host justifies it: a model in stages may write that file in the next allocation.
      return std::nullopt;
    }
  }
  const ArchivePaths paths = SelectArchivePaths(entries, files);
  uint64_t size = 0;
  for (const std::string& path : paths.files) size += files.at(path).size;
  if (!session_.AdmitSize(size) ||
      (state == MemberState::kRunning && !metadata.successor && !session_.RequestUploadSlot()))
    return std::nullopt;
  const auto is_complete = [&](const std::vector<FileVersion>& versions) {
    if (all_files.size() > 1 || saved_files_.size() > 1) std::this_thread::sleep_for(kMinQuietTime);
    return std::ranges::none_of(versions, FindIncompleteFiles()) &&
           (all_files.size() == 1 || ContainsAll(ListEntries().files, files)) &&
           (options_.signal_number != 0 || !IsWrittenAfterTermination(versions));
  };
  std::optional<SharedBytes> archive = PackCheckpointFiles(scratch_path_, paths, is_complete);
  if (!archive || !is_attempt_intact_()) return std::nullopt;
  return PackedFiles{std::move(*archive), std::move(files), std::move(metadata)};
}

void CheckpointWatcher::SaveFiles(PackedFiles packed) {
  if (packed.metadata != CheckpointMetadata())
    packed.archive = AppendArchiveMetadata(packed.archive, Serialize(packed.metadata));
  session_.SaveCheckpoint(std::move(packed.archive), false);
  has_saved_ = true;
  saved_files_ = std::move(packed.files);
  mixed_since_.reset();
  incomplete_since_.reset();
  refusal_count_ = 0;
  verifiable_files_.reset();
}

void CheckpointWatcher::SaveChangedFiles(MemberState state) {
  const bool is_due = state != MemberState::kRunning || session_.IsCheckpointDue() || has_signaled_;
  try {
    const CheckpointEntries entries = ListEntries();
    RecordVersions(entries.files);
    if (!verifier_.IsVerified()) return;
    if (HasSavedMixedPair()) SaveEmptyCheckpoint();
    // The successor of an ambiguous set must be known by the time that a checkpoint is due.
    const bool should_pack = NeedsSuccessor() && state != MemberState::kExited ? !held_files_ : is_due;
    std::optional<PackedFiles> packed = should_pack ? PackChangedFiles(entries, state) : std::nullopt;
    if (packed && !packed->metadata.successor) {
      held_files_.reset();
      return SaveFiles(std::move(*packed));
    }
    if (packed) held_files_ = std::move(packed);
    if (is_due && verifiable_files_ && (state != MemberState::kRunning || session_.RequestUploadSlot()))
      SaveFiles(std::move(*verifiable_files_));
  } catch (const std::runtime_error&) {
    return;  // The member has removed a file meanwhile.
  }
}

}  // namespace metacomm
