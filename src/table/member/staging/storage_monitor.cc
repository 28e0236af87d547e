#include "table/member/staging/storage_monitor.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <filesystem>

#include "base/files/pinned_directory.h"
#include "base/files/write_probe.h"
#include "base/quantity.h"
#include "base/system/file_descriptor.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;
using SystemClock = std::chrono::system_clock;

// A file system is nearly full below this free size, and below this fraction of its size.
constexpr uint64_t kMaxReserveSize = 16 << 20, kSizePerReserve = 32;
constexpr uint64_t kFastWriteBytesPerMillisecond = 2 << 20;
constexpr Duration kMinSampleInterval = 4ms, kMaxSampleInterval = 250ms;

}  // namespace

bool StorageMonitor::BeginAttempt() {
  // The marker is created while there is space for it.
  if (start_time_ == SystemClock::time_point()) {
    std::error_code error;
    fs::create_directories(ResolvePinnedPath(fs::path(marker_path_).parent_path()), error);
    const FileDescriptor marker(open(marker_path_.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0666));
    const std::array<timespec, 2> epoch{};
    if (marker) futimens(marker.get(), epoch.data());
  }
  probe_time_ = GetMonotonicTime();
  const bool needs_probe =
      !start_probe_time_ || probe_time_ - *start_probe_time_ >= 1s || fault_ || HasMarkerChanged();
  start_time_ = SystemClock::now();
  fault_.reset();
  if (!needs_probe) return true;
  start_probe_time_ = probe_time_;
  free_sizes_.clear();
  SampleFreeSpace();
  ProbeScratchDirectory();
  return !fault_;
}

void StorageMonitor::ProbeDirectory(const std::string& directory) {
  const int error_number = TryWrite(directory);
  // The member may have removed its directory, or changed its mode.
  if (error_number == 0 || error_number == ENOENT || error_number == EACCES) return;
  RecordFault(fmt::format("cannot write to {}: {}", fs::path(directory).parent_path().string(),
                          std::strerror(error_number)));
}

bool StorageMonitor::ProbeStorage(Duration max_age) {
  if (fault_ || GetMonotonicTime() - probe_time_ < max_age) return fault_.has_value();
  for (const std::string& directory : directories_.ListUsedPaths()) ProbeDirectory(directory);
  probe_time_ = GetMonotonicTime();
  return fault_.has_value();
}

void StorageMonitor::SampleFreeSpace() {
  for (const std::string& directory : {directories_.private_path(), directories_.temporary_path()}) {
    struct statvfs file_system{};
    if (statvfs(directory.c_str(), &file_system) != 0 || file_system.f_blocks == 0) continue;
    const uint64_t block_size = file_system.f_frsize;
    const uint64_t free_size = block_size * (geteuid() == 0 ? file_system.f_bfree : file_system.f_bavail);
    const uint64_t reserve_size =
        std::min(kMaxReserveSize, block_size * file_system.f_blocks / kSizePerReserve);
    const uint64_t previous_size = std::exchange(free_sizes_[directory], free_size);
    if (free_size < reserve_size && previous_size >= reserve_size &&
        std::ranges::count(directories_.ListUsedPaths(), directory) > 0) {
      RecordFault(fmt::format("the file system of {} became full, with {} free",
                              fs::path(directory).parent_path().string(), FormatSize(free_size)));
    }
  }
}

Duration StorageMonitor::GetSampleInterval() const {
  uint64_t milliseconds = kMaxSampleInterval / 1ms;
  for (const auto& [directory, free_size] : free_sizes_)
    milliseconds = std::min(milliseconds, free_size / kFastWriteBytesPerMillisecond);
  return std::max<Duration>(std::chrono::milliseconds(milliseconds), kMinSampleInterval);
}

void StorageMonitor::ProbeScratchDirectory() { ProbeDirectory(directories_.private_path()); }

void StorageMonitor::RecordFault(std::string description) {
  if (!fault_) fault_ = std::move(description);
  // A file server's clock may differ from this host's.
  std::array<timespec, 2> times{};
  clock_gettime(CLOCK_REALTIME, &times[1]);
  utimensat(AT_FDCWD, marker_path_.c_str(), times.data(), 0);
}

bool StorageMonitor::HasMarkerChanged() const {
  struct stat status{};
  if (stat(marker_path_.c_str(), &status) != 0) return false;
  const auto fault_time = SystemClock::from_time_t(status.st_mtim.tv_sec) + Duration(status.st_mtim.tv_nsec);
  return fault_time >= start_time_ && fault_time <= SystemClock::now();
}

std::optional<std::string> StorageMonitor::FindFault() const {
  if (fault_ || !HasMarkerChanged() || directories_.ListUsedPaths().empty()) return fault_;
  return "another worker of this host found the scratch file system full or its quota exceeded";
}

bool StorageMonitor::IsAttemptOversized() const {
  for (const std::string& directory : directories_.ListUsedPaths()) {
    struct statvfs file_system{};
    if (statvfs(directory.c_str(), &file_system) != 0) continue;
    uint64_t size = 0;
    std::error_code error;
    for (fs::recursive_directory_iterator entry(directory, error), end; entry != end;
         entry.increment(error)) {
      struct stat status{};
      if (lstat(entry->path().c_str(), &status) == 0 && status.st_nlink == 1)
        size += status.st_blocks * S_BLKSIZE;
    }
    if (size > uint64_t{file_system.f_blocks} * file_system.f_frsize / 2) return true;
  }
  return false;
}

}  // namespace metacomm
