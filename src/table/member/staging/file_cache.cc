#include "table/member/staging/file_cache.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>
#include <filesystem>
#include <map>

#include "base/checksum.h"
#include "base/files/file_version.h"
#include "base/files/process_lock.h"
#include "ensemble/observer/copy_on_write.h"
#include "table/input/sha256_digest.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kMaxInlineFileSize = 64 << 10;
constexpr uint64_t kMaxInlineSize = 8 << 20;
// A sync of the file system also waits for the writes of other programs, which pays only for many files.
constexpr size_t kMinGroupSyncFileCount = 64;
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

// Unlike stat, open makes NFS ask the server for the attributes.
std::optional<struct stat> ReadStatus(const InputFile& file, const std::string& path) {
  const FileDescriptor copy(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  struct stat status{};
  if (!copy || fstat(copy.get(), &status) != 0 || std::cmp_not_equal(status.st_size, file.size))
    return std::nullopt;
  return status;
}

// Returns false after an error.
bool MarkIntact(const std::string& path, mode_t allowed_mode) {
  struct stat status{};
  if (stat(path.c_str(), &status) != 0) return false;
  const timespec times[] = {{0, UTIME_NOW}, ChooseIntactTime(status)};
  return chmod(path.c_str(), status.st_mode & allowed_mode) == 0 &&
         utimensat(AT_FDCWD, path.c_str(), times, 0) == 0;
}

bool HasContents(const InputFile& file, const std::string& path) {
  if (!ReadStatus(file, path)) return false;
  Sha256Digest digest;
  ReadBlocks(path, 0, [&](ByteView block) { digest.AddBlock(block); });
  return digest.FormatDigest() == file.sha256;
}

// The microseconds depend on the contents, so that `cp -p` from another input of the same time shows.
Duration GetLinkedTime(const InputFile& file) {
  return std::chrono::floor<std::chrono::milliseconds>(file.metadata.modification_time) +
         std::chrono::microseconds(ComputeChecksum(AsBytes(file.sha256)) % 999 + 1);
}

void ReadSourcePath(const InputFile& file, uint64_t offset, const BlockConsumer& consume) {
  ReadBlocks(file.source_path, offset, consume);
}

// A fast checksum shows whether anything has modified the file since `written` took its blocks.
bool HasWrittenBlocks(const std::string& path, const XXH3_state_t& written) {
  XXH3_state_t stored{};
  XXH3_64bits_reset(&stored);
  ReadBlocks(path, 0, [&](ByteView block) { XXH3_64bits_update(&stored, block.data(), block.size()); });
  return XXH3_64bits_digest(&stored) == XXH3_64bits_digest(&written);
}

// Completes the file at `path` from `source`. Returns whether it then has the digest of `file`.
bool CompleteCopy(const InputFile& file, const std::string& path, const FileCache::Source& source,
                  mode_t allowed_mode, bool is_synced) {
  const FileDescriptor copy(
      open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, allowed_mode | S_IWUSR));
  if (!copy) ThrowSystemError("create " + path);
  Sha256Digest digest;
  XXH3_state_t checksum{};
  XXH3_64bits_reset(&checksum);
  uint64_t size = 0;
  const auto add_block = [&](ByteView block) {
    digest.AddBlock(block);
    XXH3_64bits_update(&checksum, block.data(), block.size());
    size += block.size();
  };
  ReadBlocks(path, 0, add_block);
  if (size < file.size) {
    source(file, size, [&](ByteView block) {
      add_block(block);
      WriteChecked(copy, block, path);
    });
  }
  // Without the sync, a file of the right size and time could hold zeros after a power loss.
  if (is_synced && fsync(copy.get()) != 0) {
    const int error_number = errno;
    unlink(path.c_str());
    errno = error_number;
    ThrowSystemError("write " + path);
  }
  if (digest.FormatDigest() == file.sha256 && HasWrittenBlocks(path, checksum)) return true;
  unlink(path.c_str());
  return false;
}

}  // namespace

mode_t GetStagedMode(const InputFile& file) {
  return file.metadata.mode | S_IRUSR | S_IWUSR | (file.is_executable ? S_IXUSR : 0);
}

InputFile InputFileDescriber::DescribeFile(const std::string& source_path, std::string target) {
  InputFile file{.target = std::move(target),
                 .is_executable = access(source_path.c_str(), X_OK) == 0,
                 .source_path = fs::absolute(source_path),
                 .metadata = ReadFileMetadata(source_path)};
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

std::string FileCache::GetLinkedPath(const InputFile& file) const {
  return fmt::format("{}/{}.{:016x}", directory_, file.sha256, ComputeChecksum(AsBytes(file.target)));
}

// Members of releases up to 0.3.0 could modify their writable copies unnoticed, so those do not pass for
// intact.
mode_t FileCache::GetAllowedMode(const InputFile& file) const {
  if (file.metadata.mode == 0) return 0444;
  return (file.metadata.mode & copy_directory_.GetAllowedMode(file.metadata.audience) & 0444) | S_IRUSR;
}

bool FileCache::HasFile(const InputFile& file) const {
  const std::optional<struct stat> status = ReadStatus(file, GetPath(file));
  return status && HasIntactTime(*status) && (status->st_mode & ACCESSPERMS & ~GetAllowedMode(file)) == 0;
}

std::string FileCache::StoreFile(const InputFile& file) const {
  std::string path = GetPath(file);
  if (HasFile(file)) return path;
  const FileDescriptor lock = LockDirectory(directory_);
  if (HasFile(file)) return path;
  // `cp -r` of the directory keeps only the contents, and the result may be read-only.
  if (!HasContents(file, path)) fs::rename(WriteCopy(file, path, static_cast<bool>(lock)), path);
  MarkIntact(path, GetAllowedMode(file));
  return path;
}

// A copy that is not yet marked as intact is read again before it is used, so it may be renamed unsynced.
void FileCache::StoreFiles(std::vector<const InputFile*> files) const {
  const auto is_stored = [this](const InputFile* file) { return HasFile(*file); };
  FileDescriptor lock;
  // The workers that have waited for another one check its copies side by side.
  do {
    lock = {};
    files.erase(files.begin(), std::ranges::find_if_not(files, is_stored));
    if (files.empty()) return;
    lock = LockDirectory(directory_);
  } while (is_stored(files.front()));
  std::erase_if(files, is_stored);
  // That is the order in which the files reach a site.
  const auto get_digest = [](const InputFile* file) -> const std::string& { return file->sha256; };
  std::ranges::sort(files, {}, get_digest);
  if (announce_files_) {
    std::vector<const InputFile*> remote_files;
    for (const InputFile* file : files) {
      if (file->source_path.empty() && (remote_files.empty() || remote_files.back()->sha256 != file->sha256))
        remote_files.push_back(file);
    }
    announce_files_(remote_files);
  }
  // It is opened first, so that its sync reports the errors of all these writes.
  const FileDescriptor directory(open(directory_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  const bool has_group_sync = directory && files.size() >= kMinGroupSyncFileCount;
  std::map<const InputFile*, FileVersion> verified_versions;
  for (const InputFile* file : files) {
    const std::string path = GetPath(*file);
    if (!HasContents(*file, path))
      fs::rename(WriteCopy(*file, path, static_cast<bool>(lock), !has_group_sync), path);
    verified_versions[file] = ReadFileVersion(path);
  }
  if (has_group_sync && syncfs(directory.get()) != 0) {
    const int error_number = errno;
    for (const InputFile* file : files) unlink(GetPath(*file).c_str());
    errno = error_number;
    ThrowSystemError("write " + directory_);
  }
  // The first copies may be hours old by now.
  std::erase_if(files, [&](const InputFile* file) {
    return ReadFileVersion(GetPath(*file)) != verified_versions.at(file);
  });
  for (const InputFile* file : files) MarkIntact(GetPath(*file), GetAllowedMode(*file));
}

std::optional<uint64_t> FileCache::FindLinkedInode(const InputFile& file) const {
  const std::optional<struct stat> status = ReadStatus(file, GetLinkedPath(file));
  if (!status || (status->st_mode & S_IRWXU) != (GetStagedMode(file) & S_IRWXU)) return std::nullopt;
  // Some file systems keep only seconds.
  const Duration time = GetFileVersion(*status).modification_time;
  const bool is_intact =
      time == GetLinkedTime(file) || time == std::chrono::floor<std::chrono::seconds>(GetLinkedTime(file));
  return is_intact ? std::optional(status->st_ino) : std::nullopt;
}

void FileCache::DateMappedWrites(const InputFile& file, bool are_updates_marked) const {
  const std::string path = GetLinkedPath(file);
  const std::optional<struct stat> status = ReadStatus(file, path);
  struct statfs file_system{};
  if (!status || (are_updates_marked && (status->st_mode & kUpdateMarkMode) == 0) ||
      statfs(path.c_str(), &file_system) != 0 || file_system.f_type != TMPFS_MAGIC)
    return;
  const auto known = linked_checksums_.find(file.sha256);
  Sha256Digest digest;
  XXH3_state_t state{};
  XXH3_64bits_reset(&state);
  ReadBlocks(path, 0, [&](ByteView block) {
    XXH3_64bits_update(&state, block.data(), block.size());
    if (known == linked_checksums_.end()) digest.AddBlock(block);
  });
  const uint64_t checksum = XXH3_64bits_digest(&state);
  if (known != linked_checksums_.end() ? known->second == checksum : digest.FormatDigest() == file.sha256) {
    linked_checksums_[file.sha256] = checksum;
  } else {
    utimensat(AT_FDCWD, path.c_str(), nullptr, 0);
  }
}

std::string FileCache::StoreLinkedFile(const InputFile& file) const {
  std::string path = GetLinkedPath(file);
  if (FindLinkedInode(file)) return path;
  const FileDescriptor lock = LockDirectory(directory_);
  if (FindLinkedInode(file)) return path;
  InputFile source = file;
  if (HasFile(file)) source.source_path = GetPath(file);
  const std::string copy_path = WriteCopy(source, path, static_cast<bool>(lock));
  fs::permissions(copy_path, static_cast<fs::perms>(GetStagedMode(file) &
                                                    copy_directory_.GetAllowedMode(file.metadata.audience)));
  SetModificationTime(copy_path, GetLinkedTime(file));
  // Another host may have stored it meanwhile, and members may be using that copy.
  if (FindLinkedInode(file)) {
    fs::remove(copy_path);
  } else {
    fs::rename(copy_path, path);
  }
  return path;
}

// Only a transfer from the master is worth resuming. Its second try starts from the beginning.
std::string FileCache::WriteCopy(const InputFile& file, const std::string& path, bool is_locked,
                                 bool is_synced) const {
  std::string partial_path = fmt::format("{}.partial.{}.{}", path, GetHostName(), is_locked ? 0 : getpid());
  std::error_code error;
  if (fs::file_size(file.source_path, error) == file.size && access(file.source_path.c_str(), R_OK) == 0) {
    std::string local_path = partial_path + ".local";
    unlink(local_path.c_str());
    if (CompleteCopy(file, local_path, ReadSourcePath, GetAllowedMode(file), is_synced)) return local_path;
  }
  for (int count = 0; count < 2 && remote_source_; ++count) {
    if (CompleteCopy(file, partial_path, remote_source_, GetAllowedMode(file), is_synced))
      return partial_path;
  }
  throw Error(ErrorCode::kSystem,
              fmt::format("no copy of {} has the contents that the run started with", file.target));
}

}  // namespace metacomm
