#include "table/member/checkpoint_watcher.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <csignal>
#include <ranges>
#include <thread>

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
                                     std::function<bool()> is_attempt_intact)
    : session_(session),
      options_(options),
      scratch_(scratch),
      scratch_path_(scratch.path()),
      is_attempt_intact_(std::move(is_attempt_intact)),
      staged_entries_(ListEntries()) {
  session_.SetStateChecksum(ComputeArchiveChecksum);
  Observer::GetInstance().RecordAbandonedFiles();
  session_.SetFormat(fmt::format("{} {}", model_identity, options_.patterns));
  is_restored_ = !options_.patterns.empty() && session_.LoadCheckpoint([&](const SharedBytes& archive) {
    UnpackCheckpointFiles(archive, scratch_path_);
  });
  saved_files_ = ListEntries().files;
  // The directory has just been filled, and a file server's clock may differ from this host's.
  struct stat status{};
  stat(scratch_path_.c_str(), &status);
  history_ = CheckpointHistory(saved_files_, status.st_ctim.tv_sec * 1s + status.st_ctim.tv_nsec * 1ns);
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
  mixed_since_ = mixed_since_.value_or(now);
  const Duration spread = has_lost_files ? kMaxQuietTime : MeasureTimeSpread(files, saved_files_);
  // A model may also write its files in rotation, or append to one all the time.
  return now - change_time_ < std::min(spread, kMaxQuietTime) &&
         now - *mixed_since_ < std::max(session_.interval(), 2 * kMaxQuietTime);
}

void CheckpointWatcher::RecordVersions(FileVersions files) {
  if (files == recorded_files_) return;
  const auto is_incomplete = FindIncompleteFiles();
  // A file may have been completed and closed since it was listed.
  const FileVersions current_files = ListEntries().files;
  std::erase_if(files, [&](const auto& file) {
    return is_incomplete(file.second) || !ContainsAll(current_files, {file});
  });
  history_.RecordFiles(recorded_files_ = std::move(files));
}

bool CheckpointWatcher::HasOutdatedFile(const FileVersions& files) {
  if (files.size() > 1 && !ContainsAll(recorded_files_, files)) return true;
  const std::optional<std::string> path = history_.FindOutdatedFile(files);
  if (path && std::exchange(refused_files_, files) != files &&
      ++refusal_count_ >= kRefusalsPerWarning * files.size()) {
    session_.ReportWarning(
        fmt::format("some members have no recent checkpoint, because they do not write {} together with "
                    "their other --checkpoint files",
                    *path));
  }
  return path.has_value();
}

void CheckpointWatcher::SaveChangedFiles(MemberState state) {
  const bool is_due = state != MemberState::kRunning || session_.IsCheckpointDue() || has_signaled_;
  try {
    const CheckpointEntries entries = ListEntries();
    const FileVersions& all_files = entries.files;
    RecordVersions(all_files);
    if (!is_due) return;
    FileVersions files = all_files;
    const auto is_saved = [&] { return ContainsAll(saved_files_, files); };
    if (is_saved() || !RemoveIncompleteFiles(files, state != MemberState::kRunning) || is_saved() ||
        (state != MemberState::kExited && HasOutdatedFile(files)) || MayBeMixed(files, state))
      return;
    const ArchivePaths paths = SelectArchivePaths(entries, files);
    uint64_t size = 0;
    for (const std::string& path : paths.files) size += files.at(path).size;
    if (!session_.AdmitSize(size) || (state == MemberState::kRunning && !session_.RequestUploadSlot()))
      return;
    const auto is_complete = [&](const std::vector<FileVersion>& versions) {
      if (all_files.size() > 1 || saved_files_.size() > 1) std::this_thread::sleep_for(kMinQuietTime);
      return std::ranges::none_of(versions, FindIncompleteFiles()) &&
             (all_files.size() == 1 || ContainsAll(ListEntries().files, files)) &&
             (options_.signal_number != 0 || !IsWrittenAfterTermination(versions));
    };
    std::optional<SharedBytes> archive = PackCheckpointFiles(scratch_path_, paths, is_complete);
    if (!archive || !is_attempt_intact_()) return;
    session_.SaveCheckpoint(std::move(*archive), false);
    has_saved_ = true;
    saved_files_ = std::move(files);
    mixed_since_.reset();
    incomplete_since_.reset();
  } catch (const std::runtime_error&) {
    return;  // The member has removed a file meanwhile.
  }
}

}  // namespace metacomm
