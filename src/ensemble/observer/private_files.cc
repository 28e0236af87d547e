#include "ensemble/observer/private_files.h"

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

#include "base/files/write_probe.h"
#include "base/system/file_descriptor.h"

namespace metacomm {
namespace {

constexpr uint64_t kMinUncheckedSpace = uint64_t{1} << 30;
constexpr Duration kSpaceCheckInterval = 1s;

// statvfs(3) shows a project's quota. Those of users and groups need Linux 5.14 and a local file system.
uint64_t ReadAvailableSpace(const std::filesystem::path& path) {
  constexpr long kQuotactlFdCall = 443;
  constexpr uint64_t kQuotaBlockSize = 1024;
  const FileDescriptor directory(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  // The worker may not have created it yet.
  if (!directory && errno == ENOENT && path.has_relative_path())
    return ReadAvailableSpace(path.parent_path());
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

bool PrivateFiles::HasLittleSpace() {
  const TimePoint now = GetMonotonicTime();
  if (space_check_time_ && now - *space_check_time_ < kSpaceCheckInterval) return has_little_space_;
  space_check_time_ = now;
  return has_little_space_ = std::ranges::any_of(directories_, [](const std::string& path) {
           return ReadAvailableSpace(path) < kMinUncheckedSpace;
         });
}

// A write to a pipe may be short for other reasons.
void PrivateFiles::RecordWriteError(const std::string& path, int error_number) {
  if (std::error_code error; Contains(path) && !std::filesystem::is_fifo(path, error))
    RecordError(path, error_number);
}

const std::string* PrivateFiles::FindDirectory(const std::string& path) const {
  const auto directory =
      std::ranges::find_if(directories_, [&](const std::string& prefix) { return path.starts_with(prefix); });
  return directory != directories_.end() ? &*directory : nullptr;
}

void PrivateFiles::RecordError(const std::string& path, int error_number) {
  if (storage_fault_.empty() && (error_number == ENOSPC || error_number == EDQUOT))
    storage_fault_ = fmt::format("cannot write to {}: {}", path, std::strerror(error_number));
}

// The probe fails for as long as less than its size has been freed.
void PrivateFiles::PrepareRemoval(const std::string& path) {
  const std::string* directory = FindDirectory(path);
  struct stat status{};
  if (directory == nullptr || lstat(path.c_str(), &status) != 0 || !S_ISREG(status.st_mode)) return;
  removed_size_ += status.st_blocks * S_BLKSIZE;
  if (removed_size_ < kWriteProbeSize) return;
  removed_size_ = 0;
  RecordError(*directory, TryWrite(*directory));
}

void PrivateFiles::SetOldOutputs(const std::vector<std::string>& resolved_paths) {
  for (const std::string& path : resolved_paths) old_outputs_[path] = ReadFileVersion(path);
}

std::optional<std::string> PrivateFiles::OpenFile(const std::string& path, int flags) {
  if ((flags & O_TRUNC) != 0) PrepareRemoval(path);
  if (old_outputs_.empty() || (flags & O_ACCMODE) == O_RDONLY) return std::nullopt;
  std::error_code error;
  const auto output = old_outputs_.find(std::filesystem::canonical(path, error));
  if (output == old_outputs_.end() || ReadFileVersion(output->first) != output->second) return std::nullopt;
  if ((flags & (O_TRUNC | O_APPEND)) == 0) return output->first;
  output_appends_[output->first] = (flags & O_TRUNC) == 0;
  return std::nullopt;
}

void PrivateFiles::RecordWrite(const std::string& resolved_path, uint64_t offset) {
  const auto output = old_outputs_.find(resolved_path);
  if (output != old_outputs_.end() && (offset == 0 || offset == output->second.size))
    output_appends_[resolved_path] = offset > 0;
}

bool PrivateFiles::RecordExtension(const std::string& path, int flags) {
  return (flags & O_ACCMODE) != O_RDONLY && (flags & (O_TRUNC | O_EXCL)) == 0 && Contains(path) &&
         ((flags & O_APPEND) != 0 || ReadFileVersion(path).size > 0) && extended_paths_.insert(path).second;
}

void PrivateFiles::FinishReport(AttemptReport& report) {
  extended_paths_.clear();
  report.storage_fault = std::exchange(storage_fault_, {});
  report.output_appends = std::exchange(output_appends_, {});
  old_outputs_.clear();
}

}  // namespace metacomm
