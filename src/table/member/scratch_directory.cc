#include "table/member/scratch_directory.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/statvfs.h>

#include <random>

#include "base/file_descriptor.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxCopiedSize = 64 << 10;
// Marks an intact cached file: any write changes the modification time. 2000-01-01.
constexpr timespec kCachedFileTime = {946'684'800, 0};

void WriteNewFile(const fs::path& path, std::string_view contents, mode_t mode) {
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode));
  if (!file) ThrowSystemError("create " + path.string());
  while (!contents.empty()) {
    const ssize_t size = write(file.get(), contents.data(), contents.size());
    if (size < 0 && errno != EINTR) ThrowSystemError("write " + path.string());
    contents.remove_prefix(std::max<ssize_t>(size, 0));
  }
}

bool IsCachedFileIntact(const fs::path& path, const InputFile& file, struct stat& status) {
  return stat(path.c_str(), &status) == 0 && status.st_mtim.tv_sec == kCachedFileTime.tv_sec &&
         std::cmp_equal(status.st_size, file.contents.size());
}

// The lock keeps the workers of a host from all writing the file at once. It is synced, because after a power
// loss a file of the right size and time could otherwise hold zeros.
void WriteCachedFile(const fs::path& path, const InputFile& file) {
  fs::create_directories(path.parent_path());
  const FileDescriptor lock(open(path.parent_path().c_str(), O_RDONLY | O_CLOEXEC));
  flock(lock.get(), LOCK_EX);
  if (struct stat status; IsCachedFileIntact(path, file, status)) return;
  const fs::path temporary_path = path.string() + "." + std::to_string(std::random_device()());
  WriteNewFile(temporary_path, AsText(file.contents), file.is_executable ? 0555 : 0444);
  const FileDescriptor written(open(temporary_path.c_str(), O_RDONLY | O_CLOEXEC));
  const timespec times[] = {kCachedFileTime, kCachedFileTime};
  if (fsync(written.get()) != 0 || futimens(written.get(), times) != 0)
    ThrowSystemError("sync " + path.string());
  fs::rename(temporary_path, path);
}

bool IsModified(const struct stat& before, const struct stat& after) {
  return after.st_size != before.st_size || after.st_mtim.tv_sec != before.st_mtim.tv_sec ||
         after.st_mtim.tv_nsec != before.st_mtim.tv_nsec;
}

}  // namespace

ScratchDirectory::ScratchDirectory(fs::path path, bool is_kept) : path_(std::move(path)), is_kept_(is_kept) {
  if (mkdir(path_.c_str(), 0777) == 0) return;
  if (errno == ENOENT) fs::create_directories(path_.parent_path());
  if (mkdir(path_.c_str(), 0777) != 0) ThrowSystemError("create the scratch directory " + path_.string());
}

ScratchDirectory::~ScratchDirectory() {
  if (!is_kept_ && rmdir(path_.c_str()) != 0) RemoveDirectoryTree(path_);
}

void ScratchDirectory::CreateParentDirectories(const std::string& target) const {
  if (target.find('/') != std::string::npos) fs::create_directories((path_ / target).parent_path());
}

void ScratchDirectory::WriteFile(const std::string& target, std::string_view contents,
                                 bool is_executable) const {
  CreateParentDirectories(target);
  WriteNewFile(path_ / target, contents, is_executable ? 0777 : 0666);
}

void ScratchDirectory::AddSharedInput(const InputFile& file, const fs::path& cache_directory) {
  if (file.contents.size() <= kMaxCopiedSize || cache_directory.empty()) {
    return WriteFile(file.target, AsText(file.contents), file.is_executable);
  }
  const fs::path cached_path = cache_directory / (file.sha256 + (file.is_executable ? ".executable" : ""));
  const fs::path link_path = path_ / file.target;
  CreateParentDirectories(file.target);
  struct stat status{};
  if (!IsCachedFileIntact(cached_path, file, status)) WriteCachedFile(cached_path, file);
  // With a hard link, a program that resolves its own path still finds the files beside it.
  if (link(cached_path.c_str(), link_path.c_str()) != 0) fs::create_symlink(cached_path, link_path);
  if (!IsCachedFileIntact(link_path, file, status)) {
    fs::remove(link_path);
    return WriteFile(file.target, AsText(file.contents), file.is_executable);
  }
  linked_files_.push_back({file.target, status});
}

void ScratchDirectory::AddSymbolicLink(const std::string& target, const fs::path& source) {
  fs::create_symlink(source, path_ / target);
  if (struct stat status; stat(source.c_str(), &status) == 0 && S_ISREG(status.st_mode)) {
    linked_files_.push_back({target, status});
  }
}

void ScratchDirectory::WatchFile(const std::string& target) {
  struct stat status{};
  if (stat((path_ / target).c_str(), &status) != 0 || S_ISREG(status.st_mode)) {
    watched_files_.push_back({target, status});
  }
}

std::optional<std::string> ScratchDirectory::FindModifiedInput() const {
  for (const auto& [target, before] : linked_files_) {
    struct stat after{};
    // The member may delete or replace its own link.
    if (stat((path_ / target).c_str(), &after) != 0 || after.st_ino != before.st_ino) continue;
    if (IsModified(before, after)) return target;
  }
  for (const auto& [target, before] : watched_files_) {
    struct stat after{};
    if (stat((path_ / target).c_str(), &after) != 0 || !S_ISREG(after.st_mode)) continue;
    if (IsModified(before, after)) return target;
  }
  return std::nullopt;
}

bool ScratchDirectory::IsFileSystemFull() const {
  struct statvfs status{};
  return statvfs(path_.c_str(), &status) == 0 && status.f_blocks > 0 &&
         (geteuid() == 0 ? status.f_bfree : status.f_bavail) == 0;
}

void RemoveDirectoryTree(const fs::path& path) {
  std::error_code error;
  fs::remove_all(path, error);
  if (!error || !fs::is_directory(fs::symlink_status(path, error))) return;
  fs::permissions(path, fs::perms::owner_all, fs::perm_options::add, error);
  for (const fs::directory_entry& entry : fs::directory_iterator(path, error))
    RemoveDirectoryTree(entry.path());
  fs::remove(path, error);
}

}  // namespace metacomm
