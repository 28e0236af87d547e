#include "table/member/staging/file_cache.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <filesystem>

#include "base/files/process_lock.h"
#include "table/input/sha256_digest.h"
#include "table/member/staging/worker_directories.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kMaxInlineFileSize = 64 << 10;
constexpr uint64_t kMaxInlineSize = 8 << 20;
constexpr time_t kSecondsPerHour = 3600;

// An intact copy is dated at a full hour, at least an hour before its last change of status. Any write makes
// the two times equal. A much older date would expose the copy to a purge of the scratch file system.
timespec ChooseIntactTime(const struct stat& status) {
  return {(status.st_ctim.tv_sec / kSecondsPerHour - 2) * kSecondsPerHour, 0};
}

bool HasIntactTime(const struct stat& status) {
  return status.st_mtim.tv_sec % kSecondsPerHour == 0 && status.st_mtim.tv_nsec == 0 &&
         status.st_mtim.tv_sec + kSecondsPerHour <= status.st_ctim.tv_sec;
}

mode_t GetMode(const InputFile& file) { return file.is_executable ? 0755 : 0644; }

void ReadSourcePath(const InputFile& file, uint64_t offset, const BlockConsumer& consume) {
  ReadBlocks(file.source_path, offset, consume);
}

// Completes the file at `path` from `source`. Returns whether it then has the digest of `file`.
bool CompleteCopy(const InputFile& file, const std::string& path, const FileCache::Source& source) {
  const FileDescriptor copy(open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600));
  if (!copy) ThrowSystemError("create " + path);
  Sha256Digest digest;
  uint64_t size = 0;
  ReadBlocks(path, 0, [&](ByteView block) {
    digest.AddBlock(block);
    size += block.size();
  });
  if (size < file.size) {
    source(file, size, [&](ByteView block) {
      digest.AddBlock(block);
      WriteChecked(copy, block, path);
    });
  }
  if (digest.FormatDigest() != file.sha256) {
    unlink(path.c_str());
    return false;
  }
  // Without the sync, a file of the right size and time could hold zeros after a power loss.
  if (fsync(copy.get()) != 0) {
    const int error_number = errno;
    unlink(path.c_str());
    errno = error_number;
    ThrowSystemError("write " + path);
  }
  struct stat status{};
  if (fchmod(copy.get(), GetMode(file)) != 0 || fstat(copy.get(), &status) != 0)
    ThrowSystemError("write " + path);
  const timespec times[] = {{0, UTIME_NOW}, ChooseIntactTime(status)};
  if (futimens(copy.get(), times) != 0) ThrowSystemError("write " + path);
  return true;
}

}  // namespace

InputFile InputFileDescriber::DescribeFile(const std::string& source_path, std::string target) {
  InputFile file{.target = std::move(target),
                 .is_executable = access(source_path.c_str(), X_OK) == 0,
                 .source_path = fs::absolute(source_path)};
  // A pipe can be read only once.
  const uint64_t max_inline_size = fs::is_regular_file(source_path)
                                       ? std::min(kMaxInlineFileSize, kMaxInlineSize - inline_size_)
                                       : UINT64_MAX;
  Sha256Digest digest;
  Bytes contents;
  ReadBlocks(source_path, 0, [&](ByteView block) {
    digest.AddBlock(block);
    file.size += block.size();
    if (file.size <= max_inline_size) contents.insert(contents.end(), block.begin(), block.end());
  });
  file.sha256 = digest.FormatDigest();
  if (file.size <= max_inline_size) {
    inline_size_ = std::min(inline_size_ + file.size, kMaxInlineSize);
    file.contents = std::move(contents);
    file.source_path.clear();
  }
  return file;
}

std::string FileCache::GetPath(const InputFile& file) const {
  return fmt::format("{}/{}{}", directory_, file.sha256, file.is_executable ? ".executable" : "");
}

// Unlike stat, open makes NFS ask the server for the attributes.
bool FileCache::IsIntact(const InputFile& file, const std::string& path) {
  const FileDescriptor copy(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  struct stat status{};
  return copy && fstat(copy.get(), &status) == 0 && HasIntactTime(status) &&
         std::cmp_equal(status.st_size, file.size) && (status.st_mode & S_IRWXU) == (GetMode(file) & S_IRWXU);
}

FileCache::Entry FileCache::StoreFile(const InputFile& file) const {
  Entry linkable{GetPath(file), true};
  Entry unlinkable{linkable.path + ".copied", false};
  if (IsIntact(file, linkable.path)) return linkable;
  if (IsIntact(file, unlinkable.path)) return unlinkable;
  const FileDescriptor lock = LockDirectory(directory_);
  if (IsIntact(file, linkable.path)) return linkable;
  // The linkable path never gets a second copy, so IsIntact tells a running attempt of every modification.
  if (fs::exists(linkable.path) && !fs::exists(unlinkable.path) &&
      rename(linkable.path.c_str(), unlinkable.path.c_str()) == 0) {
    LogMessage(fmt::format("a member modified {}; from now on, each member gets a copy of it", file.target));
  }
  const Entry& entry = fs::exists(unlinkable.path) ? unlinkable : linkable;
  if (IsIntact(file, entry.path)) return entry;
  const std::string partial_path =
      fmt::format("{}.partial.{}.{}", entry.path, GetHostName(), lock ? 0 : getpid());
  WriteCopy(file, partial_path);
  // Another host may have stored it meanwhile, and members may be using that copy.
  if (entry.is_linkable && (fs::exists(linkable.path) || fs::exists(unlinkable.path))) {
    fs::remove(partial_path);
    if (IsIntact(file, linkable.path)) return linkable;
    throw Error(ErrorCode::kSystem, fmt::format("{} was modified while it was stored", linkable.path));
  }
  fs::rename(partial_path, entry.path);
  return entry;
}

// Only a transfer from the master is worth resuming. Its second try starts from the beginning.
void FileCache::WriteCopy(const InputFile& file, const std::string& partial_path) const {
  if (file.is_inline()) {
    const auto read_contents = [](const InputFile& source, uint64_t offset, const BlockConsumer& consume) {
      consume(source.contents.view().subspan(offset));
    };
    unlink(partial_path.c_str());
    if (CompleteCopy(file, partial_path, read_contents)) return;
  }
  std::error_code error;
  if (fs::file_size(file.source_path, error) == file.size && access(file.source_path.c_str(), R_OK) == 0) {
    const std::string local_path = partial_path + ".local";
    unlink(local_path.c_str());
    if (CompleteCopy(file, local_path, ReadSourcePath)) return fs::rename(local_path, partial_path);
  }
  for (int count = 0; count < 2 && remote_source_; ++count) {
    if (CompleteCopy(file, partial_path, remote_source_)) return;
  }
  throw Error(ErrorCode::kSystem,
              fmt::format("no copy of {} has the contents that the run started with", file.target));
}

}  // namespace metacomm
