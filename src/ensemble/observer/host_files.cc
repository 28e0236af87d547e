#include "ensemble/observer/host_files.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/vfs.h>

#include <algorithm>
#include <filesystem>
#include <thread>

#include "base/checksum.h"
#include "base/files/file_system.h"
#include "base/files/process_lock.h"
#include "base/files/range_lock.h"
#include "base/system/process_status.h"
#include "ensemble/identity/fingerprint.h"
#include "ensemble/observer/fence_directory.h"
#include "ensemble/observer/system_calls.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;

// Reading a smaller file costs no more than looking up its digest.
constexpr uint64_t kMinSharedDigestSize = 32 << 10;
constexpr size_t kMaxListedNameCount = 10'000;
constexpr Duration kMarkLockTimeout = 1s;
// In bytes per second. A worker that hashes a large file more slowly may be frozen.
constexpr uint64_t kMinHashRate = 20 << 20;

// A table is a sparse file of slots. A key has one slot, and evicts what is there. A slot is the values and
// their checksum, seeded with the key, so that a concurrent write or another key reads as empty.
constexpr uint64_t kSlotCount = 1 << 16;
using Values = std::array<uint64_t, 3>;
struct Slot {
  Values values;
  uint64_t checksum;
};

uint64_t HashValues(const Values& values, uint64_t seed) {
  return ComputeChecksum({reinterpret_cast<const uint8_t*>(values.data()), sizeof values}, seed);
}

off_t GetSlotOffset(uint64_t key) { return static_cast<off_t>(key % kSlotCount * sizeof(Slot)); }

std::optional<Values> ReadSlot(const FileDescriptor& table, uint64_t key) {
  Slot slot{};
  if (pread(table.get(), &slot, sizeof slot, GetSlotOffset(key)) != sizeof slot) return std::nullopt;
  return slot.checksum == HashValues(slot.values, key) ? std::optional(slot.values) : std::nullopt;
}

// Returns the errno value of a failure, or 0.
int WriteSlot(const FileDescriptor& table, uint64_t key, const Values& values) {
  const Slot slot{values, HashValues(values, key)};
  return pwrite(table.get(), &slot, sizeof slot, GetSlotOffset(key)) < 0 ? errno : 0;
}

// The last value has five flags, the function in 11 bits, the revision in 16 bits, and the stamp.
constexpr uint64_t kRunningFlag = 1, kReaderFlag = 2, kVaryingFlag = 4, kStampFlag = 8, kReadBackFlag = 16;
// These are above the unit id.
constexpr uint64_t kOwnOutputFlag = uint64_t{1} << 60, kWorkFileFlag = 2 * kOwnOutputFlag,
                   kAnyReaderFlag = 4 * kOwnOutputFlag, kRewrittenFlag = 8 * kOwnOutputFlag;

Values PackMark(const WriterMark& mark) {
  return {mark.attempt_id,
          mark.unit_id | (mark.is_own_output ? kOwnOutputFlag : 0) | (mark.is_work_file ? kWorkFileFlag : 0) |
              (mark.has_any_reader ? kAnyReaderFlag : 0) | (mark.is_rewritten ? kRewrittenFlag : 0),
          (mark.is_running ? kRunningFlag : 0) | (mark.has_reader ? kReaderFlag : 0) |
              (mark.is_varying ? kVaryingFlag : 0) | (mark.stamp ? kStampFlag : 0) |
              (mark.is_read_back ? kReadBackFlag : 0) | uint64_t{mark.function_id} << 5 |
              mark.revision << 16 | uint64_t{mark.stamp.value_or(0)} << 32};
}

std::optional<WriterMark> ReadMarkSlot(const FileDescriptor& table, uint64_t key) {
  const std::optional<Values> values = ReadSlot(table, key);
  if (!values) return std::nullopt;
  const auto [attempt_id, unit_bits, bits] = *values;
  return WriterMark{
      attempt_id,
      unit_bits % kOwnOutputFlag,
      (bits & kRunningFlag) != 0,
      static_cast<uint32_t>(bits) >> 16,
      (bits & kStampFlag) != 0 ? std::optional(static_cast<uint32_t>(bits >> 32)) : std::nullopt,
      (bits & kReaderFlag) != 0,
      (bits & kVaryingFlag) != 0,
      (bits & kReadBackFlag) != 0,
      static_cast<uint16_t>(bits >> 5 & kMaxFunctionId),
      (unit_bits & kOwnOutputFlag) != 0,
      (unit_bits & kWorkFileFlag) != 0,
      (unit_bits & kAnyReaderFlag) != 0,
      (unit_bits & kRewrittenFlag) != 0};
}

FileDescriptor OpenTable(const std::string& path) {
  return FileDescriptor(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
}

uint64_t CountNanoseconds(const timespec& time) { return (time.tv_sec * 1s + time.tv_nsec * 1ns).count(); }

uint64_t ComputeListingDigest(const std::string& path) {
  uint64_t sum = 0;
  size_t name_count = 0;
  std::error_code error;
  for (fs::directory_iterator entry(path, error), end; entry != end; entry.increment(error)) {
    if (++name_count > kMaxListedNameCount) return kMaxListedNameCount;
    const std::string name = entry->path().filename();
    if (name != "__pycache__" && !name.starts_with(kFenceDirectoryPrefix))
      sum += ComputeChecksum(AsBytes(name));
  }
  return sum;
}

// Returns the write-ahead log of the file, if that is an SQLite database whose log has changes.
FileState FindDatabaseLog(const std::string& path, uint64_t size) {
  constexpr uint64_t kMinPageSize = 512;
  if (size == 0 || size % kMinPageSize != 0) return {};
  FileState log = ReadFileState(path + "-wal", false);
  return log.size > 0 ? log : FileState();
}

// Whether `path` is normal, and has no symbolic link up to its end or its first missing name. It is false
// before Linux 5.6, which has added openat2(2).
bool HasNoLinks(const std::string& path) {
  constexpr long kOpenat2Number = 437;
  constexpr uint64_t kResolveNoSymlinks = 4;
  const std::array<uint64_t, 3> how = {O_PATH | O_CLOEXEC, 0, kResolveNoSymlinks};
  if (!IsNormalPath(path)) return false;
  const FileDescriptor file(
      static_cast<int>(syscall(kOpenat2Number, AT_FDCWD, path.c_str(), how.data(), sizeof how)));
  return file || errno == ENOENT;
}

}  // namespace

bool IsOnLocalFileSystem(const std::string& path) {
  // From statfs(2): ext2 to ext4, XFS, Btrfs, tmpfs, overlayfs, F2FS and SquashFS; and ZFS.
  constexpr std::array<uint32_t, 8> kLocalTypes = {0xef53,     0x58465342, 0x9123683e, 0x01021994,
                                                   0x794c7630, 0xf2f52010, 0x73717368, 0x2fc12fc1};
  struct statfs status{};
  return statfs(path.c_str(), &status) != 0 ||
         std::ranges::count(kLocalTypes, static_cast<uint32_t>(status.f_type)) > 0;
}

HostFiles::HostFiles(const std::string& directory, uint64_t run_id, std::function<void()> on_progress)
    : digests_path_(directory.empty() ? "" : directory + "/file-digests"),
      marks_path_(directory.empty() ? "" : directory + "/file-writers"),
      run_id_(run_id),
      host_key_(ComputeChecksum(AsBytes(GetHostName()), run_id)),
      on_progress_(std::move(on_progress)),
      journal_(directory, run_id) {}

std::string HostFiles::ResolvePath(const std::string& path, bool follows_link) {
  if (follows_link && HasNoLinks(path)) return path;
  // Unlike realpath(3), this takes no system call per component.
  const FileDescriptor file(follows_link ? open(path.c_str(), O_PATH | O_CLOEXEC) : -1);
  if (file) return ReadLinkTarget(fmt::format("/proc/self/fd/{}", file.get()));
  const bool is_missing = follows_link && errno == ENOENT;
  const size_t name_offset = path.rfind('/');
  if (name_offset == 0 || name_offset == std::string::npos) return path;
  const std::string directory = ResolvePath(path.substr(0, name_offset), true);
  // A write through a dangling link creates its target.
  const std::string target = is_missing ? ReadLink(path) : "";
  return target.empty() ? directory + path.substr(name_offset)
                        : ResolvePath(fs::path(directory) / target, true);
}

// A change of a directory's entries sets both of its times. A rename sets the change time of the entry, but
// so do chmod and ln, which leave its directory alone.
Duration HostFiles::ReadPathTime(const std::string& path) {
  Duration time{}, entry_time{};
  for (std::string prefix = path; !prefix.empty(); prefix.resize(prefix.rfind('/'))) {
    const FileState file = ReadFileState(prefix, false);
    if (file.type == FileState::Type::kMissing) continue;
    const bool is_directory = file.type == FileState::Type::kDirectory;
    if (entry_time > time)
      time =
          std::max(time, std::min(entry_time, is_directory ? file.modification_time
                                                           : ReadFileState(prefix, true).modification_time));
    if (!is_directory) time = std::max(time, std::min(file.change_time, file.modification_time));
    entry_time = is_directory && file.change_time == file.modification_time ? 0s : file.change_time;
  }
  return std::max(time, entry_time);
}

std::string HostFiles::ReadLink(const std::string& path) { return ReadLinkTarget(path); }

FileState ReadFileState(const std::string& path, bool follows_link) {
  using Type = FileState::Type;
  struct stat status{};
  if (fstatat(AT_FDCWD, path.c_str(), &status, follows_link ? 0 : AT_SYMLINK_NOFOLLOW) != 0) return {path};
  const auto size = static_cast<uint64_t>(status.st_size);
  const uint64_t log_stamp = S_ISREG(status.st_mode) ? FindDatabaseLog(path, size).stamp : 0;
  return {path,
          S_ISREG(status.st_mode)   ? Type::kRegular
          : S_ISDIR(status.st_mode) ? Type::kDirectory
                                    : Type::kOther,
          size,
          status.st_ino,
          HashValues({size, CountNanoseconds(status.st_mtim), CountNanoseconds(status.st_ctim)},
                     status.st_ino + log_stamp),
          Duration(CountNanoseconds(status.st_ctim)),
          Duration(CountNanoseconds(status.st_mtim))};
}

// With `relatime`, the first read after each write sets it. A client of a file server may read from its
// cache.
std::optional<Duration> HostFiles::ReadAccessTime(const std::string& path) {
  struct statvfs file_system{};
  struct stat status{};
  if (!IsOnLocalFileSystem(path) || statvfs(path.c_str(), &file_system) != 0 ||
      (file_system.f_flag & ST_NOATIME) != 0 || stat(path.c_str(), &status) != 0)
    return std::nullopt;
  return Duration(CountNanoseconds(status.st_atim));
}

std::vector<std::string> HostFiles::ListTree(const std::string& directory) {
  std::vector<std::string> paths;
  std::error_code error;
  for (fs::recursive_directory_iterator
           entry(directory, fs::directory_options::skip_permission_denied, error),
       end;
       entry != end; entry.increment(error)) {
    if (entry->is_symlink(error) || !entry->is_directory(error))
      paths.push_back(entry->path().lexically_relative(directory));
  }
  return paths;
}

uint64_t HostFiles::ComputeDigest(const FileState& file) {
  if (file.type == FileState::Type::kDirectory) return ComputeListingDigest(file.path);
  if (struct stat status{}; file.size > kMaxDigestedInputSize && stat(file.path.c_str(), &status) == 0)
    return ComputeChecksum(Serialize(std::pair<uint64_t, int64_t>(file.size, status.st_mtime)));
  return ComputeFullDigest(file);
}

FileDescriptor HostFiles::LockDigestSlot(const FileState& file) const {
  FileDescriptor table = OpenTable(digests_path_);
  const TimePoint deadline = GetMonotonicTime() + std::chrono::seconds(file.size / kMinHashRate);
  while (TryLockRange(table.get(), GetSlotOffset(file.stamp), sizeof(Slot)) == EAGAIN &&
         GetMonotonicTime() < deadline) {
    if (on_progress_) on_progress_();
    std::this_thread::sleep_for(10ms);
  }
  return table;
}

uint64_t HostFiles::ComputeFullDigest(const FileState& file) {
  const bool is_shared = file.size >= kMinSharedDigestSize;
  if (is_shared && !digests_) digests_ = OpenTable(digests_path_);
  if (const auto values = is_shared ? ReadSlot(digests_, file.stamp) : std::nullopt) return values->front();
  // The workers of a site all open a large file at about the same time, and one of them reads it.
  const FileDescriptor lock = file.size > kMaxDigestedInputSize ? LockDigestSlot(file) : FileDescriptor();
  if (const auto values = lock ? ReadSlot(lock, file.stamp) : std::nullopt) return values->front();
  std::optional<uint64_t> digest = ComputeFileChecksum(file.path, on_progress_);
  if (const FileState log = FindDatabaseLog(file.path, file.size); digest && log.size > 0)
    *digest += file.size > kMaxDigestedInputSize ? ComputeFullDigest(log) : ComputeDigest(log);
  if (digest && is_shared && ReadState(file.path).stamp == file.stamp)
    WriteSlot(digests_, file.stamp, {*digest});
  return digest.value_or(kMissingFileDigest);
}

// Hosts that share the table each have their own /tmp.
uint64_t HostFiles::ComputeMarkKey(const std::string& resolved_path) const {
  return ComputeChecksum(AsBytes(resolved_path),
                         IsOnLocalFileSystem(GetParentDirectory(resolved_path)) ? host_key_ : run_id_);
}

// NFS shows a write to those hosts that open the file after the writer has closed it.
std::optional<WriterMark> HostFiles::ReadMark(const std::string& resolved_path) {
  const FileDescriptor table(open(marks_path_.c_str(), O_RDONLY | O_CLOEXEC));
  return table ? ReadMarkSlot(table, ComputeMarkKey(resolved_path)) : std::nullopt;
}

std::optional<WriterMark> HostFiles::UpdateMark(const std::string& resolved_path, const MarkUpdate& update) {
  const FileDescriptor table = OpenTable(marks_path_);
  const int open_error_number = errno;
  const uint64_t key = ComputeMarkKey(resolved_path);
  const TimePoint deadline = GetMonotonicTime() + kMarkLockTimeout;
  bool is_locked = false;
  while (!(is_locked = TryLockRange(table.get(), GetSlotOffset(key), sizeof(Slot)) != EAGAIN) &&
         GetMonotonicTime() < deadline)
    std::this_thread::sleep_for(100us);
  // The lock's holder is a frozen writer, which has not left its mark yet.
  const std::optional<WriterMark> previous =
      is_locked ? ReadMarkSlot(table, key) : WriterMark{.is_running = true};
  if (const std::optional<WriterMark> mark = update(previous)) {
    const int error_number = table ? WriteSlot(table, key, PackMark(*mark)) : open_error_number;
    if (error_number != 0) mark_error_number_ = error_number;
  }
  return previous;
}

std::set<std::string> HostFiles::SelectOpenPaths(pid_t process_id, std::set<std::string> paths) {
  const std::set<std::string> open_files = ListOpenOrMappedFiles(process_id);
  std::erase_if(paths,
                [&](const std::string& path) { return !open_files.contains(ResolvePath(path, true)); });
  return paths;
}

void HostFiles::ReserveMarkSpace() const {
  if (const FileDescriptor table = OpenTable(marks_path_))
    fallocate(table.get(), 0, 0, kSlotCount * sizeof(Slot));
}

int HostFiles::FinishWrites() {
  journal_.RepeatFailedAppends();
  return std::exchange(mark_error_number_, 0);
}

}  // namespace metacomm
