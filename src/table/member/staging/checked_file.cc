#include "table/member/staging/checked_file.h"

#include <fcntl.h>
#include <linux/fs.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/sendfile.h>
#include <sys/stat.h>

#include <filesystem>

#include "base/error.h"
#include "base/files/pinned_directory.h"

namespace metacomm {

namespace fs = std::filesystem;

FileDescriptor OpenForReading(const std::string& path) {
  FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file) ThrowSystemError("open " + path);
  return file;
}

FileDescriptor CreateNewFile(const std::string& path, mode_t mode) {
  FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode));
  if (!file) ThrowSystemError("create " + path);
  return file;
}

void WriteChecked(const FileDescriptor& file, ByteView bytes, const std::string& path) {
  while (!bytes.empty()) {
    const ssize_t size = write(file.get(), bytes.data(), bytes.size());
    if (size < 0 && errno != EINTR) ThrowSystemError("write " + path);
    bytes = bytes.subspan(std::max<ssize_t>(size, 0));
  }
}

void CloseChecked(FileDescriptor file, const std::string& path) {
  // Each close of a descriptor flushes the file.
  if (close(dup(file.get())) != 0) ThrowSystemError("write " + path);
}

void WriteNewFile(const std::string& path, ByteView contents, bool is_executable) {
  FileDescriptor file = CreateNewFile(path, is_executable ? 0777 : 0666);
  WriteChecked(file, contents, path);
  CloseChecked(std::move(file), path);
}

void CopyToNewFile(const FileDescriptor& source, const std::string& path, bool is_executable) {
  FileDescriptor file = CreateNewFile(path, is_executable ? 0777 : 0666);
  if (ioctl(file.get(), FICLONE, source.get()) != 0) {
    off_t offset = 0;
    for (ssize_t size = 0; (size = sendfile(file.get(), source.get(), &offset, 1 << 30)) != 0;) {
      if (size < 0 && errno != EINTR) ThrowSystemError("write " + path);
    }
  }
  CloseChecked(std::move(file), path);
}

void SetModificationTime(const std::string& path, Duration time) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(time);
  const timespec times[] = {{0, UTIME_NOW}, {seconds.count(), (time - seconds).count()}};
  if (utimensat(AT_FDCWD, path.c_str(), times, 0) != 0) ThrowSystemError("set the time of " + path);
}

void ReadBlocks(const std::string& path, uint64_t offset, const BlockConsumer& consume) {
  constexpr size_t kBlockSize = 256 << 10;
  const FileDescriptor file = OpenForReading(path);
  if (offset > 0 && lseek(file.get(), static_cast<off_t>(offset), SEEK_SET) < 0)
    ThrowSystemError("read " + path);
  const auto block = std::make_unique_for_overwrite<uint8_t[]>(kBlockSize);
  for (ssize_t size = 0; (size = read(file.get(), block.get(), kBlockSize)) != 0;) {
    if (size < 0 && errno != EINTR) ThrowSystemError("read " + path);
    if (size > 0) consume({block.get(), static_cast<size_t>(size)});
  }
}

FileDescriptor LockDirectory(const std::string& path) {
  std::error_code error;
  fs::create_directories(ResolvePinnedPath(path), error);
  // NFS locks only a file that is open for writing.
  FileDescriptor file(open((path + "/lock").c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0666));
  while (flock(file.get(), LOCK_EX) != 0) {
    if (errno != EINTR) return {};
  }
  return file;
}

bool RemoveDirectoryTree(const std::string& path) {
  std::error_code error;
  fs::remove_all(path, error);
  if (!error) return true;
  if (!fs::is_directory(fs::symlink_status(path, error))) return false;
  fs::permissions(path, fs::perms::owner_all, fs::perm_options::add, error);
  for (const fs::directory_entry& entry : fs::directory_iterator(path, error))
    RemoveDirectoryTree(entry.path());
  return fs::remove(path, error);
}

}  // namespace metacomm
