#include "base/files/file_system.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/xattr.h>

#include <algorithm>
#include <cerrno>
#include <climits>
#include <cstring>
#include <filesystem>
#include <random>

#include "base/error.h"
#include "base/files/file_parts.h"
#include "base/files/pinned_directory.h"
#include "base/files/process_lock.h"
#include "base/files/range_lock.h"
#include "base/system/file_descriptor.h"
#include "base/system/large_buffer.h"

namespace metacomm {
namespace {

// Direct writes take a third of the CPU time of buffered ones, and reach the disk's rate
// (journal/log-speed.md).
constexpr size_t kMinDirectWriteSize = size_t{512} << 10;
constexpr size_t kDirectBufferSize = size_t{8} << 20;
constexpr size_t kCopyBufferSize = size_t{1} << 20;
constexpr std::string_view kTemporaryMarker = ".tmp";

// Consumes a sequence of byte ranges from the front.
class PartCursor {
 public:
  explicit PartCursor(std::span<const ByteView> parts) : parts_(parts) {
    for (const ByteView part : parts) remaining_size_ += part.size();
  }

  uint64_t remaining_size() const { return remaining_size_; }

  // Returns the next contiguous bytes, at least 1 and at most `max_size`.
  ByteView TakeBytes(uint64_t max_size) {
    for (; current_.empty(); parts_ = parts_.subspan(1)) current_ = parts_.front();
    const ByteView bytes = current_.first(std::min<uint64_t>(current_.size(), max_size));
    current_ = current_.subspan(bytes.size());
    remaining_size_ -= bytes.size();
    return bytes;
  }

 private:
  std::span<const ByteView> parts_;
  ByteView current_;
  uint64_t remaining_size_ = 0;
};

class PosixFile : public File {
 public:
  PosixFile(FileDescriptor descriptor, std::string path, OpenMode mode)
      : descriptor_(std::move(descriptor)), path_(std::move(path)) {
    if (mode == OpenMode::kWriteDirect)
      direct_descriptor_ =
          FileDescriptor(open(ResolvePinnedPath(path_).c_str(), O_WRONLY | O_DIRECT | O_CLOEXEC));
  }

  size_t Read(uint64_t offset, std::span<uint8_t> buffer) override {
    size_t size = 0;
    while (size < buffer.size()) {
      const ssize_t count = pread(descriptor_.get(), &buffer[size], buffer.size() - size, offset + size);
      if (count == 0) break;
      if (count < 0 && errno != EINTR) ThrowSystemError("read " + path_);
      if (count > 0) size += count;
    }
    return size;
  }

  void WriteParts(uint64_t offset, std::span<const ByteView> parts) override {
    ProcessLock::WaitForWritePermission();
    PartCursor cursor(parts);
    if (direct_descriptor_ && cursor.remaining_size() >= kMinDirectWriteSize) WriteDirect(offset, cursor);
    WriteBuffered(offset, cursor, cursor.remaining_size());
  }

  // EINVAL means that the file system has no sync, as is the case for read-only images.
  void Sync() override {
    if (fdatasync(descriptor_.get()) != 0 && errno != EINVAL) ThrowSystemError("sync " + path_);
  }

  // Without a flag that waits, it leaves any write error for Sync to report.
  void StartWriteback() override { sync_file_range(descriptor_.get(), 0, 0, SYNC_FILE_RANGE_WRITE); }

  void Truncate(uint64_t size) override {
    ProcessLock::WaitForWritePermission();
    if (ftruncate(descriptor_.get(), size) != 0) ThrowSystemError("truncate " + path_);
  }

  uint64_t GetSize() override { return GetStatus().st_size; }

  void StartPrefetch(uint64_t offset, uint64_t size) override {
    posix_fadvise(descriptor_.get(), offset, size, POSIX_FADV_WILLNEED);
  }

  bool TryLock() override {
    const int error_number = TryLockRange(descriptor_.get(), 0, 0);
    if (error_number != 0 && error_number != EAGAIN) ThrowSystemError("lock " + path_);
    return error_number == 0;
  }

  bool HasOtherLinks() override {
    struct stat status{};
    return fstat(descriptor_.get(), &status) == 0 && status.st_nlink > 1;
  }

  std::string GetChangeStamp() override {
    struct stat status{};
    if (fstat(descriptor_.get(), &status) != 0) return {};
    return fmt::format("{} {} {}.{} {}.{}", status.st_ino, status.st_size, status.st_mtim.tv_sec,
                       status.st_mtim.tv_nsec, status.st_ctim.tv_sec, status.st_ctim.tv_nsec);
  }

 private:
  // Writes the next `size` bytes, and advances `offset` and `cursor`.
  void WriteBuffered(uint64_t& offset, PartCursor& cursor, uint64_t size) {
    std::vector<iovec> vectors;
    for (const uint64_t end_offset = offset + size; offset < end_offset; vectors.clear()) {
      PartCursor lookahead = cursor;
      for (uint64_t remaining_size = end_offset - offset; remaining_size > 0 && vectors.size() < IOV_MAX;) {
        const ByteView bytes = lookahead.TakeBytes(remaining_size);
        vectors.push_back({const_cast<uint8_t*>(bytes.data()), bytes.size()});
        remaining_size -= bytes.size();
      }
      ssize_t count = pwritev(descriptor_.get(), vectors.data(), vectors.size(), offset);
      if (count < 0 && errno == EINTR) continue;
      if (count < 0) ThrowSystemError("write " + path_);
      for (offset += count; count > 0;) count -= cursor.TakeBytes(count).size();
    }
  }

  // Writes up to the last whole page. No page gets both buffered and direct writes. After any failure it
  // leaves the rest to WriteBuffered, which either succeeds or reports the cause.
  void WriteDirect(uint64_t& offset, PartCursor& cursor) {
    static const uint64_t page_size = sysconf(_SC_PAGESIZE);
    WriteBuffered(offset, cursor, (page_size - offset % page_size) % page_size);
    thread_local const std::shared_ptr<uint8_t[]> buffer = AllocateLargeBuffer(kDirectBufferSize);
    while (cursor.remaining_size() >= page_size) {
      const size_t size =
          std::min<uint64_t>(kDirectBufferSize, cursor.remaining_size() / page_size * page_size);
      PartCursor next = cursor;
      for (size_t copied_size = 0; copied_size < size;) {
        const ByteView bytes = next.TakeBytes(size - copied_size);
        // In GCC 12, std::ranges::copy of these iterators is a loop over bytes.
        std::memcpy(buffer.get() + copied_size, bytes.data(), bytes.size());
        copied_size += bytes.size();
      }
      if (pwrite(direct_descriptor_.get(), buffer.get(), size, offset) != static_cast<ssize_t>(size)) {
        direct_descriptor_ = {};
        return;
      }
      cursor = next;
      offset += size;
    }
  }

  struct stat GetStatus() const {
    struct stat status{};
    if (fstat(descriptor_.get(), &status) != 0) ThrowSystemError("stat " + path_);
    return status;
  }

  FileDescriptor descriptor_;
  FileDescriptor direct_descriptor_;
  std::string path_;
};

// The owner, the group and the ACL are copied only as far as this user and the file system may.
void CopyPermissions(const std::string& source, const struct stat& status, const std::string& target) {
  constexpr const char* kAclAttribute = "system.posix_acl_access";
  constexpr size_t kMaxAttributeSize = size_t{64} << 10;
  const std::string path = ResolvePinnedPath(target);
  for (const uid_t owner : {status.st_uid, static_cast<uid_t>(-1)}) {
    if (chown(path.c_str(), owner, status.st_gid) == 0) break;
  }
  if (chmod(path.c_str(), status.st_mode & 0777) != 0) ThrowSystemError("chmod " + target);
  Bytes acl(kMaxAttributeSize);
  const ssize_t size = getxattr(ResolvePinnedPath(source).c_str(), kAclAttribute, acl.data(), acl.size());
  if (size > 0) setxattr(path.c_str(), kAclAttribute, acl.data(), size, 0);
}

class PosixFileSystem : public FileSystem {
 public:
  std::unique_ptr<File> OpenFile(const std::string& path, OpenMode mode) override {
    if (mode != OpenMode::kRead) BreakHardLink(path);
    const int flags = O_CLOEXEC | (mode == OpenMode::kRead ? O_RDONLY : O_RDWR | O_CREAT);
    FileDescriptor descriptor(
        open(ResolvePinnedPath(path).c_str(), flags, mode == OpenMode::kWritePrivate ? 0600 : 0666));
    if (descriptor) return std::make_unique<PosixFile>(std::move(descriptor), path, mode);
    if (mode == OpenMode::kRead && (errno == ENOENT || errno == ENOTDIR)) return nullptr;
    ThrowSystemError("open " + path);
  }

  std::vector<std::string> ListDirectory(const std::string& path) override {
    std::vector<std::string> names;
    std::error_code error;
    for (std::filesystem::directory_iterator entry(ResolvePinnedPath(path), error), end;
         !error && entry != end; entry.increment(error)) {
      names.push_back(entry->path().filename());
    }
    if (error && error != std::errc::no_such_file_or_directory && error != std::errc::not_a_directory) {
      throw Error(ErrorCode::kSystem, "list directory " + path + ": " + error.message());
    }
    std::sort(names.begin(), names.end());
    return names;
  }

  // Another process may have created an ancestor without syncing it, so every level is synced.
  void CreateDirectories(const std::string& path) override {
    std::error_code error;
    std::filesystem::create_directories(ResolvePinnedPath(path), error);
    std::filesystem::path directory;
    if (!error) directory = std::filesystem::canonical(ResolvePinnedPath(path), error);
    if (error) throw Error(ErrorCode::kSystem, "create directory " + path + ": " + error.message());
    while (directory.has_relative_path()) {
      directory = directory.parent_path();
      if (access(directory.c_str(), R_OK | W_OK) != 0) break;
      SyncDirectory(directory);
    }
  }

  void RemoveFile(const std::string& path) override {
    ProcessLock::WaitForWritePermission();
    if (unlink(ResolvePinnedPath(path).c_str()) != 0 && errno != ENOENT) ThrowSystemError("remove " + path);
  }

  void RenameFile(const std::string& old_path, const std::string& new_path) override {
    ProcessLock::WaitForWritePermission();
    if (rename(ResolvePinnedPath(old_path).c_str(), ResolvePinnedPath(new_path).c_str()) != 0) {
      ThrowSystemError("rename " + old_path + " to " + new_path);
    }
  }

  // EINVAL means that the file system has no directory sync.
  void SyncDirectory(const std::string& path) override {
    const FileDescriptor descriptor(
        open(ResolvePinnedPath(path).c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    if (!descriptor || (fsync(descriptor.get()) != 0 && errno != EINVAL)) {
      ThrowSystemError("sync directory " + path);
    }
  }

 private:
  // Atomically and durably replaces `path` with a copy, if it is a regular file with several hard links.
  void BreakHardLink(const std::string& path) {
    struct stat status{};
    if (stat(ResolvePinnedPath(path).c_str(), &status) != 0 || !S_ISREG(status.st_mode) ||
        status.st_nlink < 2)
      return;
    const std::unique_ptr<File> source = OpenFile(path, OpenMode::kRead);
    if (!source) return;
    const std::string temporary_path = MakeTemporaryPath(path);
    try {
      RemoveFile(temporary_path);
      const std::unique_ptr<File> copy = OpenFile(temporary_path, OpenMode::kWritePrivate);
      Bytes buffer(kCopyBufferSize);
      for (uint64_t offset = 0; offset < source->GetSize(); offset += buffer.size())
        copy->Write(offset, ByteView(buffer).first(source->Read(offset, buffer)));
      CopyPermissions(path, status, temporary_path);
      copy->Sync();
      RenameFile(temporary_path, path);
    } catch (const Error&) {
      RemoveFile(temporary_path);
      throw;
    }
    SyncDirectory(GetParentDirectory(path));
  }
};

std::optional<std::string> ReadFileOnce(const std::string& path, FileSystem& file_system) {
  const auto file = file_system.OpenFile(path, OpenMode::kRead);
  if (!file) return std::nullopt;
  // Files in /proc report size 0, so reading continues until a short read.
  std::string contents(file->GetSize() + 1, '\0');
  for (size_t size = 0;; contents.resize(2 * size + 4096)) {
    size += file->Read(size, {reinterpret_cast<uint8_t*>(&contents[size]), contents.size() - size});
    if (size < contents.size()) {
      contents.resize(size);
      return contents;
    }
  }
}

}  // namespace

FileSystem& GetPosixFileSystem() {
  // Never destroyed, because background threads may use it during exit.
  static auto* file_system = new PosixFileSystem;
  return *file_system;
}

std::optional<std::string> ReadFileIfExists(const std::string& path, FileSystem& file_system) {
  // On NFS, a read fails with ESTALE if another host has replaced the file since it was opened.
  constexpr int kMaxAttemptCount = 10;
  for (int attempt_count = 1;; ++attempt_count) {
    try {
      return ReadFileOnce(path, file_system);
    } catch (const Error& error) {
      const bool is_stale = std::string_view(error.what()).ends_with(std::strerror(ESTALE));
      if (!is_stale || attempt_count == kMaxAttemptCount) throw;
    }
  }
}

std::string ReadFile(const std::string& path, FileSystem& file_system) {
  auto contents = ReadFileIfExists(path, file_system);
  if (!contents) throw Error(ErrorCode::kNotFound, "open " + path + ": No such file or directory");
  return std::move(*contents);
}

void ReplaceFile(const std::string& path, std::string_view contents, ReplaceOptions options,
                 FileSystem& file_system) {
  ReplaceFileWithParts(path, std::array{AsBytes(contents)}, options, file_system);
}

void ReplaceFileWithParts(const std::string& path, std::span<const ByteView> parts, ReplaceOptions options,
                          FileSystem& file_system) {
  const std::string temporary_path = MakeTemporaryPath(path);
  try {
    const auto file =
        file_system.OpenFile(temporary_path, options.is_private ? OpenMode::kWritePrivate : OpenMode::kWrite);
    file->Truncate(0);
    for (uint64_t offset = 0; const ByteView part : parts) {
      file->Write(offset, part);
      offset += part.size();
    }
    if (options.is_durable) file->Sync();
    file_system.RenameFile(temporary_path, path);
  } catch (const Error&) {
    file_system.RemoveFile(temporary_path);
    throw;
  }
  if (options.is_durable) file_system.SyncDirectory(GetParentDirectory(path));
}

std::string MakeTemporaryPath(const std::string& path) {
  static const uint64_t process_key = std::random_device()();
  return fmt::format("{}{}{:08x}-{}", path, kTemporaryMarker, process_key, syscall(SYS_gettid));
}

bool IsTemporaryPath(const std::string& path) { return path.find(kTemporaryMarker) != std::string::npos; }

bool TryStorageOperation(const std::function<void()>& operation) {
  try {
    operation();
    return true;
  } catch (const Error& error) {
    LogMessage(error.what());
    return false;
  }
}

std::string GetParentDirectory(const std::string& path) {
  const std::string parent = std::filesystem::path(path).parent_path();
  return parent.empty() ? "." : parent;
}

}  // namespace metacomm
