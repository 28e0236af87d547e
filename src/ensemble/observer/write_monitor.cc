#include "ensemble/observer/write_monitor.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/quota.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <filesystem>
#include <utility>

#include "base/system/file_descriptor.h"
#include "ensemble/observer/host_files.h"

namespace metacomm {
namespace {

constexpr uint64_t kMinUncheckedSpace = uint64_t{1} << 30;
constexpr Duration kSpaceCheckInterval = 1s;

// statvfs(3) shows a project's quota. Those of users and groups need Linux 5.14 and a local file system.
uint64_t ReadAvailableSpace(const std::filesystem::path& path) {
  constexpr long kQuotactlFdCall = 443;
  constexpr uint64_t kQuotaBlockSize = 1024;
  const FileDescriptor directory(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  struct statvfs file_system{};
  if (fstatvfs(directory.get(), &file_system) != 0 || file_system.f_blocks == 0) return UINT64_MAX;
  uint64_t size = uint64_t{file_system.f_bavail} * file_system.f_frsize;
  for (const auto& [type, id] : {std::pair(USRQUOTA, geteuid()), std::pair(GRPQUOTA, getegid())}) {
    dqblk quota{};
    if (syscall(kQuotactlFdCall, directory.get(), QCMD(unsigned{Q_GETQUOTA}, type), id, &quota) != 0)
      continue;
    for (const uint64_t limit :
         {quota.dqb_bsoftlimit * kQuotaBlockSize, quota.dqb_bhardlimit * kQuotaBlockSize}) {
      if (limit != 0) size = std::min(size, limit - std::min<uint64_t>(limit, quota.dqb_curspace));
    }
  }
  return size;
}

}  // namespace

bool WriteMonitor::HasLittleSpace(const std::string& directory) {
  struct stat status{};
  if (stat(directory.c_str(), &status) != 0) return false;
  const TimePoint now = GetMonotonicTime();
  const auto sample = remote_samples_.find(status.st_dev);
  if (sample != remote_samples_.end() && now - sample->second.time < kSpaceCheckInterval)
    return sample->second.has_little_space;
  const bool has_little_space = ReadAvailableSpace(directory) < kMinUncheckedSpace;
  if (sample != remote_samples_.end() || !IsOnLocalFileSystem(directory))
    remote_samples_[status.st_dev] = {now, has_little_space};
  return has_little_space;
}

void WriteMonitor::RecordError(const std::string& path, int error_number) {
  if (fault_.empty() && (error_number == ENOSPC || error_number == EDQUOT))
    fault_ = fmt::format("cannot write to {}: {}", path, std::strerror(error_number));
}

std::string WriteMonitor::TakeFault() { return std::exchange(fault_, {}); }

}  // namespace metacomm
