#include "ensemble/observer/fence_guard.h"

#include <fcntl.h>
#include <sys/time.h>

#include <algorithm>
#include <csignal>
#include <utility>

namespace metacomm {
namespace {

// A waiting thread is admitted within this time.
constexpr std::chrono::microseconds kFenceTickInterval = 100ms;

volatile sig_atomic_t has_fence_tick = 0;

void SetFenceTimer(std::chrono::microseconds interval) {
  const timeval value{0, static_cast<suseconds_t>(interval.count())};
  const itimerval timer{value, value};
  setitimer(ITIMER_REAL, &timer, nullptr);
}

}  // namespace

FenceGuard::FenceGuard(FencePage& page, FileEnvironment& files, const FileRules& rules, uint64_t run_id,
                       std::string temporary_directory)
    : page_(page),
      files_(files),
      rules_(rules),
      fence_directories_(run_id),
      temporary_directory_(std::move(temporary_directory)) {
  struct sigaction action{};
  action.sa_handler = [](int) { has_fence_tick = 1; };
  sigaction(SIGALRM, &action, nullptr);
}

std::optional<FileState> FenceGuard::FindSharedFile(const std::string& path, bool follows_link) {
  if (!page_.is_enabled || path.empty()) return std::nullopt;
  const std::optional<std::string> resolved_path = rules_.FindOutputPath(path, follows_link);
  if (!resolved_path || new_paths_.contains(*resolved_path)) return std::nullopt;
  // It may be below the directory that mkdtemp has created.
  if (resolved_path->starts_with(temporary_directory_) &&
      new_paths_.contains(resolved_path->substr(0, resolved_path->find('/', temporary_directory_.size()))))
    return std::nullopt;
  return files_.ReadState(*resolved_path);
}

bool FenceGuard::AdmitPathCall(pid_t thread_id, const SystemCallStop& stop, const FilteredCall& call,
                               const std::function<std::string(size_t)>& read_path) {
  if (!page_.is_enabled) return true;
  uint64_t flags = stop.arguments[call.argument_index + 1];
  switch (call.operation) {
    case Operation::kOpenWithStructure:
      if (!ReadTraceeMemory(thread_id, flags, &flags, sizeof flags)) return true;
      [[fallthrough]];
    case Operation::kOpen:
      return (flags & O_ACCMODE) == O_RDONLY || (flags & (O_PATH | O_DIRECTORY)) != 0 ||
             AdmitOpen(read_path(0), static_cast<int>(flags));
    case Operation::kTruncate:
      return AdmitOpen(read_path(0), O_WRONLY | O_TRUNC);
    case Operation::kRemove:
      return AdmitRemoval(read_path(0));
    case Operation::kRename:
      return AdmitRename(read_path(0), read_path(1));
    case Operation::kCreateDirectory:
    case Operation::kSymbolicLink:
      return AdmitCreation(read_path(0));
    case Operation::kLink:
      return AdmitCreation(read_path(1));
    default:
      return true;
  }
}

bool FenceGuard::AdmitOpen(const std::string& path, int flags) {
  if ((flags & (O_CREAT | O_EXCL)) == (O_CREAT | O_EXCL)) return AdmitCreation(path);
  const std::optional<FileState> file = FindSharedFile(path, true);
  if (!file) return true;
  const bool exists = file->type != FileState::Type::kMissing;
  if (exists ? file->type != FileState::Type::kRegular : (flags & O_CREAT) == 0) return true;
  // Fortran opens its inputs with O_RDWR.
  const bool keeps_contents =
      (flags & O_TRUNC) == 0 && ((flags & O_APPEND) != 0 || (exists && (flags & O_ACCMODE) == O_RDWR));
  return AdmitAccess(file->path, keeps_contents ? FileAccess::kExtend : FileAccess::kOverwrite);
}

bool FenceGuard::AdmitCreation(const std::string& path) {
  const std::optional<FileState> file = FindSharedFile(path, false);
  return !file || file->type != FileState::Type::kMissing || AdmitNewEntry(file->path);
}

bool FenceGuard::AdmitNewEntry(const std::string& resolved_path) {
  const bool is_temporary = resolved_path.starts_with(temporary_directory_) &&
                            resolved_path.find('/', temporary_directory_.size()) == std::string::npos;
  if (!is_temporary && !AdmitAccess(resolved_path, FileAccess::kExtend)) return false;
  new_paths_.insert(resolved_path);
  page_.is_used = true;
  return true;
}

bool FenceGuard::AdmitRemoval(const std::string& path) {
  const std::optional<FileState> file = FindSharedFile(path, false);
  return !file || file->type == FileState::Type::kMissing || AdmitAccess(file->path, FileAccess::kOverwrite);
}

bool FenceGuard::AdmitRename(const std::string& old_path, const std::string& new_path) {
  const std::optional<FileState> target = FindSharedFile(new_path, false);
  return AdmitRemoval(old_path) && (!target || AdmitAccess(target->path, FileAccess::kOverwrite));
}

bool FenceGuard::AdmitDescriptorWrite(const std::string& resolved_path) {
  const std::optional<FileState> file = FindSharedFile(resolved_path, false);
  return !file || AdmitAccess(file->path, FileAccess::kOverwrite);
}

bool FenceGuard::AdmitAccess(const std::string& resolved_path, FileAccess access) {
  if (access == FileAccess::kExtend && page_.execution.is_check) return true;
  const std::string& directory =
      fence_directories_.FindDirectory(resolved_path, access == FileAccess::kOverwrite);
  if (directory.empty()) return true;
  used_directories_.insert(directory);
  const TimePoint now = GetMonotonicTime();
  if (!fence_) {
    links_.SetLaunchEpoch(page_.execution.launch_epoch);
    const FenceExecution& execution = page_.execution;
    fence_.emplace(links_, GetUnitKey(), execution.generation, execution.site, execution.execution_id);
    fence_->GrantEpoch(GetFirstFenceEpoch(execution.launch_epoch >> kLaunchEpochBitCount));
    // Another node has needed it.
    fence_->GrantEpoch(page_.granted_epoch);
    page_.is_used = true;
    poll_time_ = now;
    SetFenceTimer(kFenceTickInterval);
  }
  const bool is_admitted = fence_->AdmitAccess(directory, access, now);
  page_.epoch = fence_->epoch();
  if (is_admitted) return true;
  const std::optional<FenceToken>& blocker = fence_->blocker();
  if (blocker) page_.blocker_site = blocker->site;
  page_.blocker_epoch = blocker ? blocker->epoch : 0;
  page_.is_waiting = is_blocked_ = true;
  return false;
}

void FenceGuard::InheritTokens(std::map<std::string, uint32_t> indices) {
  inherited_indices_ = std::move(indices);
  page_.is_used = true;
}

std::map<std::string, uint32_t> FenceGuard::ListTokenIndices() const {
  std::map<std::string, uint32_t> indices = inherited_indices_;
  if (fence_) indices.merge(fence_->ListTokenIndices());
  return indices;
}

bool FenceGuard::HasLostInheritedFiles() {
  if (inherited_indices_.empty()) return false;
  links_.SetLaunchEpoch(page_.execution.launch_epoch);
  return std::ranges::any_of(inherited_indices_, [&](const auto& entry) {
    return HasTokenOfOtherSite(links_, {entry.first, GetUnitKey(), entry.second}, page_.execution.site);
  });
}

void FenceGuard::WaitWithTimer(const std::function<void()>& wait) const {
  if (!fence_) return wait();
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGALRM);
  pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
  wait();
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

bool FenceGuard::Poll() {
  if (has_fence_tick == 0) return false;
  has_fence_tick = 0;
  if (!fence_) return true;
  fence_->GrantEpoch(page_.granted_epoch);
  const bool was_blocked = std::exchange(is_blocked_, false);
  if (!was_blocked) {
    page_.is_waiting = false;
    page_.blocker_epoch = 0;
  }
  if (const TimePoint now = GetMonotonicTime(); was_blocked || now >= poll_time_ + kFencePollInterval) {
    poll_time_ = now;
    is_outranked_ = fence_->IsOutranked();
  }
  return true;
}

void FenceGuard::EndLaunch() {
  links_.SetLaunchEpoch(page_.execution.launch_epoch);
  for (const std::string& directory : used_directories_) links_.EndLaunch(directory);
}

std::optional<uint32_t> FenceGuard::EndExecution(FenceEnding ending) {
  std::optional<uint32_t> epoch = 0;
  if (fence_) {
    SetFenceTimer(0us);
    if (ending == FenceEnding::kFailure) {
      fence_->Release(keeps_released_tokens_);
    } else {
      fence_->GrantEpoch(page_.granted_epoch);
      epoch = fence_->Finish(ending == FenceEnding::kSuccessWithSideEffects);
    }
  }
  fence_.reset();
  new_paths_.clear();
  inherited_indices_.clear();
  page_.blocker_epoch = page_.granted_epoch = page_.epoch = 0;
  page_.is_used = page_.is_waiting = is_blocked_ = is_outranked_ = false;
  return epoch;
}

}  // namespace metacomm
