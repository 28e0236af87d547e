#include "table/member/staging/retained_tree.h"

#include <dirent.h>
#include <fcntl.h>
#include <linux/fs.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <sys/xattr.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>
#include <cstring>
#include <filesystem>

#include "base/error.h"
#include "base/files/file_version.h"
#include "base/text.h"
#include "ensemble/observer/host_files.h"
#include "table/member/staging/checked_file.h"

namespace metacomm {
namespace {

// ext4 sets FS_INDEX_FL, FS_EXTENT_FL and FS_INLINE_DATA_FL by itself when a directory grows.
constexpr uint32_t kLayoutFlags = 0x1000 | 0x80000 | 0x10000000;

std::atomic<uint64_t> retained_size = 0;  // Of all trees of this process.

// The page_mkwrite of these sets the times. tmpfs has none, so a mapping that first reads writes unnoticed.
bool DatesMappedWrites(const FileDescriptor& directory) {
  // From statfs(2): ext2 to ext4, XFS, Btrfs and F2FS.
  constexpr std::array<uint32_t, 4> kTypes = {0xef53, 0x58465342, 0x9123683e, 0xf2f52010};
  struct statfs status{};
  return fstatfs(directory.get(), &status) == 0 &&
         std::ranges::count(kTypes, static_cast<uint32_t>(status.f_type)) > 0;
}

// The kernel grants a write lease only if no other descriptor or mapping has the file. Closing `file` ends
// it. An open(2) meanwhile sends a signal, which must be one that this process ignores.
bool TakeLease(const FileDescriptor& file) {
  return fcntl(file.get(), F_SETSIG, SIGWINCH) == 0 && fcntl(file.get(), F_SETLEASE, F_WRLCK) == 0;
}

// `read_value` has the last two parameters and the result of getxattr(2).
std::optional<std::string> ReadSizedValue(const std::function<ssize_t(char*, size_t)>& read_value) {
  const ssize_t size = read_value(nullptr, 0);
  if (size <= 0) return size == 0 || errno == ENOTSUP ? std::optional("") : std::nullopt;
  std::string value(size, '\0');
  return read_value(value.data(), value.size()) == size ? std::optional(value) : std::nullopt;
}

}  // namespace

bool HasBytesAt(const FileDescriptor& copy, uint64_t offset, ByteView expected) {
  std::array<uint8_t, 64 << 10> block;
  while (!expected.empty()) {
    const ssize_t size =
        pread(copy.get(), block.data(), std::min(block.size(), expected.size()), static_cast<off_t>(offset));
    if (size <= 0 || std::memcmp(block.data(), expected.data(), size) != 0) return false;
    offset += size;
    expected = expected.subspan(size);
  }
  return true;
}

bool HasSameContents(const FileDescriptor& copy, const std::string& path) {
  uint64_t offset = 0;
  bool is_equal = true;
  ReadBlocks(path, 0, [&](ByteView block) {
    is_equal = is_equal && HasBytesAt(copy, offset, block);
    offset += block.size();
  });
  return is_equal && std::cmp_equal(lseek(copy.get(), 0, SEEK_END), offset);
}

std::optional<RetainedTree::Attributes> RetainedTree::ReadAttributes(const FileDescriptor& file) {
  struct stat status{};
  if (fstat(file.get(), &status) != 0) return std::nullopt;
  Attributes attributes{status.st_dev, status.st_mode, status.st_uid, status.st_gid};
  // A file system that has no flags refuses the request.
  if (ioctl(file.get(), FS_IOC_GETFLAGS, &attributes.flags) == 0) attributes.flags &= ~kLayoutFlags;
  const std::optional<std::string> names =
      ReadSizedValue([&](char* data, size_t size) { return flistxattr(file.get(), data, size); });
  if (!names) return std::nullopt;
  for (const std::string_view name : SplitText(*names, '\0')) {
    if (name.empty()) continue;
    const std::string key(name);
    const std::optional<std::string> value = ReadSizedValue(
        [&](char* data, size_t size) { return fgetxattr(file.get(), key.c_str(), data, size); });
    if (!value) return std::nullopt;
    attributes.extended_attributes[key] = *value;
  }
  return attributes;
}

// The member may have left a FIFO there.
FileDescriptor RetainedTree::OpenEntry(const std::string& target, int flags) const {
  return FileDescriptor(openat(root_.get(), target.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC | flags));
}

Duration RetainedTree::RoundTime(const timespec& time) const {
  return (time.tv_sec * 1s + time.tv_nsec * 1ns) / time_resolution_ * time_resolution_;
}

void RetainedTree::ClearMarks() {
  for (auto& [target, entry] : entries_) entry.is_marked = false;
}

RetainedTree::Entries::iterator RetainedTree::EraseEntry(Entries::iterator entry) {
  retained_size -= entry->second.size;
  return entries_.erase(entry);
}

void RetainedTree::EraseUnmarkedEntries() {
  for (auto entry = entries_.begin(); entry != entries_.end();)
    entry = entry->second.is_marked ? std::next(entry) : EraseEntry(entry);
}

void RetainedTree::ForgetEntries() {
  ClearMarks();
  EraseUnmarkedEntries();
  path_.clear();
  root_ = {};
}

bool RetainedTree::BeginStaging(const std::string& path, uint64_t max_size) {
  if (!is_local_) is_local_ = IsOnLocalFileSystem(path);
  if (!*is_local_) return false;
  max_size_ = max_size;
  if (!is_in_use()) {
    root_ = OpenForReading(path);
    root_attributes_ = ReadAttributes(root_);
    dates_mapped_writes_ = DatesMappedWrites(root_);
    path_ = path;
  }
  ClearMarks();
  return true;
}

void RetainedTree::CreateDirectories(const std::string& target) {
  std::string prefix;
  for (const std::string_view name : SplitText(target, '/')) {
    if (name.empty() || name == ".") continue;
    prefix.append(prefix.empty() ? "" : "/").append(name);
    if (const auto entry = entries_.find(prefix); entry != entries_.end() && entry->second.is_directory()) {
      entry->second.is_marked = true;
      continue;
    }
    VacateTarget(prefix);
    if (!std::filesystem::create_directory(path_ + '/' + prefix)) continue;
    if (std::optional<Attributes> attributes = ReadAttributes(OpenEntry(prefix, O_DIRECTORY | O_NOFOLLOW)))
      entries_[prefix] = {.attributes = std::move(*attributes)};
  }
}

void RetainedTree::VacateTarget(const std::string& target) {
  const auto entry = entries_.find(target);
  if (entry == entries_.end() || entry->second.is_marked) return;
  if (!RemoveDirectoryTree(path_ + '/' + target)) ThrowSystemError("remove " + path_ + '/' + target);
  const std::string prefix = target + '/';
  for (auto below = entries_.lower_bound(prefix);
       below != entries_.end() && below->first.starts_with(prefix);)
    below = EraseEntry(below);
  EraseEntry(entry);
}

bool RetainedTree::IsIntact(const std::string& target, Entry& entry, const ContentCheck& has_contents) const {
  const FileDescriptor copy = OpenEntry(target, O_NOFOLLOW);
  struct stat status{};
  // A lease on the cache's inode would make the open(2) of other members wait or fail.
  if (!copy || (!entry.change_time && (fstat(copy.get(), &status) != 0 || status.st_nlink != 1)) ||
      !TakeLease(copy) || fstat(copy.get(), &status) != 0 || status.st_nlink != 1)
    return false;
  const Duration change_time = RoundTime(status.st_ctim);
  if (status.st_dev != entry.attributes.device || std::cmp_not_equal(status.st_size, entry.size) ||
      GetFileVersion(status).modification_time != entry.modification_time ||
      (entry.change_time && (change_time != entry.change_time || status.st_ino != entry.inode_number)))
    return false;
  if (!entry.is_sealed && ReadAttributes(copy) != entry.attributes) return false;
  if (!(entry.is_sealed && dates_mapped_writes_) && !has_contents(copy)) return false;
  entry.inode_number = status.st_ino;
  entry.change_time = change_time;
  return true;
}

bool RetainedTree::ReuseFile(const InputFile& file, const ContentCheck& has_contents) {
  const auto entry = entries_.find(file.target);
  if (entry == entries_.end()) return false;
  const FileMetadata& metadata = entry->second.source_metadata;
  entry->second.is_marked = entry->second.sha256 == file.sha256 && metadata.mode == file.metadata.mode &&
                            metadata.modification_time == file.metadata.modification_time &&
                            IsIntact(file.target, entry->second, has_contents);
  return entry->second.is_marked;
}

void RetainedTree::RecordFile(const InputFile& file, bool is_link) {
  if (file.sha256.empty() || retained_size + file.size > max_size_) return;
  const FileDescriptor copy = OpenEntry(file.target, 0);
  std::optional<Attributes> attributes = ReadAttributes(copy);
  struct stat status{};
  if (!attributes || !root_attributes_ || fstat(copy.get(), &status) != 0) return;
  // The cache may be on another file system.
  attributes->device = root_attributes_->device;
  Entry entry{.sha256 = file.sha256,
              .size = file.size,
              .source_metadata = file.metadata,
              .attributes = std::move(*attributes),
              .modification_time = GetFileVersion(status).modification_time,
              .inode_number = status.st_ino,
              .change_time = is_link ? std::nullopt : std::optional(RoundTime(status.st_ctim))};
  if (entries_.try_emplace(file.target, std::move(entry)).second) retained_size += file.size;
}

void RetainedTree::FinishStaging() {
  std::vector<std::string> unused_targets;
  for (const auto& [target, entry] : entries_) {
    if (!entry.is_marked) unused_targets.push_back(target);
  }
  for (const std::string& target : unused_targets) VacateTarget(target);
  // This reads the file system's clock. WorkerDirectories takes the new time for a use of the directory.
  struct stat status{};
  if (futimens(root_.get(), nullptr) != 0 || fstat(root_.get(), &status) != 0)
    ThrowSystemError("set the time of " + path_);
  const Duration now = RoundTime(status.st_ctim);
  for (auto& [target, entry] : entries_) entry.is_sealed = entry.change_time && entry.change_time < now;
}

bool RetainedTree::PruneDirectory(FileDescriptor directory, const std::string& prefix) {
  if (futimens(directory.get(), nullptr) != 0) return false;
  std::vector<std::string> directory_targets, other_targets;
  {
    const std::unique_ptr<DIR, int (*)(DIR*)> stream(fdopendir(fcntl(directory.get(), F_DUPFD_CLOEXEC, 0)),
                                                     closedir);
    if (!stream) return false;
    directory = {};
    std::string target;
    for (const dirent* item = nullptr; errno = 0, (item = readdir(stream.get())) != nullptr;) {
      const std::string_view name = item->d_name;
      if (name == "." || name == "..") continue;
      const auto entry = entries_.find(target.assign(prefix).append(name));
      if (entry != entries_.end() && entry->second.is_directory()) {
        directory_targets.push_back(target);
      } else if (entry != entries_.end() && item->d_type == DT_REG) {
        entry->second.is_marked = true;
      } else {
        other_targets.push_back(target);
      }
    }
    if (errno != 0) return false;
  }
  for (const std::string& target : directory_targets) {
    Entry& entry = entries_.at(target);
    FileDescriptor child = OpenEntry(target, O_DIRECTORY | O_NOFOLLOW);
    entry.is_marked = ReadAttributes(child) == entry.attributes;
    if (!entry.is_marked) {
      other_targets.push_back(target);
    } else if (!PruneDirectory(std::move(child), target + '/')) {
      return false;
    }
  }
  return std::ranges::all_of(other_targets, [&](const std::string& target) {
    return unlinkat(root_.get(), target.c_str(), 0) == 0 || RemoveDirectoryTree(path_ + '/' + target);
  });
}

bool RetainedTree::RemoveOtherEntries() {
  // The member may have replaced the scratch directory itself.
  root_ = FileDescriptor(open(path_.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
  ClearMarks();
  if (!root_attributes_ || ReadAttributes(root_) != root_attributes_ ||
      !PruneDirectory(OpenEntry(".", O_DIRECTORY), ""))
    return false;
  EraseUnmarkedEntries();
  return true;
}

}  // namespace metacomm
