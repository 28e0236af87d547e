#include "ensemble/observer/host_files.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <algorithm>
#include <filesystem>
#include <thread>

#include "base/checksum.h"
#include "base/files/file_system.h"
#include "base/files/process_lock.h"
#include "base/files/range_lock.h"
#include "ensemble/identity/fingerprint.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;

// A larger file is identified by its size and modification time, so that no unit waits minutes for a digest.
constexpr uint64_t kMaxDigestedSize = uint64_t{1} << 30;
// Reading a smaller file costs no more than looking up its digest.
constexpr uint64_t kMinSharedDigestSize = 32 << 10;
constexpr size_t kMaxListedNameCount = 10'000;
constexpr Duration kMarkLockTimeout = 1s;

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

void WriteSlot(const FileDescriptor& table, uint64_t key, const Values& values) {
  const Slot slot{values, HashValues(values, key)};
  std::ignore = pwrite(table.get(), &slot, sizeof slot, GetSlotOffset(key));
}

std::optional<WriterMark> ReadMarkSlot(const FileDescriptor& table, uint64_t key) {
  const std::optional<Values> values = ReadSlot(table, key);
  if (!values) return std::nullopt;
  return WriterMark{(*values)[0], (*values)[1], (*values)[2] != 0};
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
    if (name != "__pycache__") sum += ComputeChecksum(AsBytes(name));
  }
  return sum;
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
      on_progress_(std::move(on_progress)) {}

std::string HostFiles::ResolvePath(const std::string& path, bool follows_link) {
  // Unlike realpath(3), this takes no system call per component.
  const FileDescriptor file(follows_link ? open(path.c_str(), O_PATH | O_CLOEXEC) : -1);
  std::error_code error;
  if (file) return fs::read_symlink(fmt::format("/proc/self/fd/{}", file.get()), error);
  const bool is_missing = follows_link && errno == ENOENT;
  const size_t name_offset = path.rfind('/');
  if (name_offset == 0 || name_offset == std::string::npos) return path;
  const std::string directory = ResolvePath(path.substr(0, name_offset), true);
  // A write through a dangling link creates its target.
  const std::string target = is_missing ? ReadLink(path) : "";
  return target.empty() ? directory + path.substr(name_offset)
                        : ResolvePath(fs::path(directory) / target, true);
}

// A change of a directory's entries sets both of its times, and a rename only the change time.
Duration HostFiles::ReadPathTime(const std::string& path) {
  Duration time{};
  for (std::string prefix = path; !prefix.empty(); prefix.resize(prefix.rfind('/'))) {
    struct stat status{};
    if (lstat(prefix.c_str(), &status) != 0) continue;
    const uint64_t change_time = CountNanoseconds(status.st_ctim);
    if (!S_ISDIR(status.st_mode) || change_time != CountNanoseconds(status.st_mtim))
      time = std::max(time, Duration(change_time));
  }
  return time;
}

std::string HostFiles::ReadLink(const std::string& path) {
  std::error_code error;
  return fs::read_symlink(path, error);
}

FileState ReadFileState(const std::string& path, bool follows_link) {
  using Type = FileState::Type;
  struct stat status{};
  if (fstatat(AT_FDCWD, path.c_str(), &status, follows_link ? 0 : AT_SYMLINK_NOFOLLOW) != 0) return {path};
  const auto size = static_cast<uint64_t>(status.st_size);
  return {
      path,
      S_ISREG(status.st_mode)   ? Type::kRegular
      : S_ISDIR(status.st_mode) ? Type::kDirectory
                                : Type::kOther,
      size,
      status.st_ino,
      HashValues({size, CountNanoseconds(status.st_mtim), CountNanoseconds(status.st_ctim)}, status.st_ino),
      Duration(CountNanoseconds(status.st_ctim))};
}

uint64_t HostFiles::ComputeDigest(const FileState& file) {
  if (file.type == FileState::Type::kDirectory) return ComputeListingDigest(file.path);
  if (struct stat status{}; file.size > kMaxDigestedSize && stat(file.path.c_str(), &status) == 0)
    return ComputeChecksum(Serialize(std::pair<uint64_t, int64_t>(file.size, status.st_mtime)));
  const bool is_shared = file.size >= kMinSharedDigestSize;
  if (is_shared && !digests_) digests_ = OpenTable(digests_path_);
  if (const auto values = is_shared ? ReadSlot(digests_, file.stamp) : std::nullopt) return values->front();
  const std::optional<uint64_t> digest = ComputeFileChecksum(file.path, on_progress_);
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

std::optional<WriterMark> HostFiles::WriteMark(const std::string& resolved_path, const WriterMark& mark) {
  const FileDescriptor table = OpenTable(marks_path_);
  const uint64_t key = ComputeMarkKey(resolved_path);
  const TimePoint deadline = GetMonotonicTime() + kMarkLockTimeout;
  bool is_locked = false;
  while (!(is_locked = TryLockRange(table.get(), GetSlotOffset(key), sizeof(Slot)) != EAGAIN) &&
         GetMonotonicTime() < deadline)
    std::this_thread::sleep_for(100us);
  // The lock's holder is a frozen writer, which has not left its mark yet.
  const std::optional<WriterMark> previous =
      is_locked ? ReadMarkSlot(table, key) : WriterMark{.is_running = true};
  WriteSlot(table, key, {mark.attempt_id, mark.unit_id, mark.is_running ? 1U : 0U});
  return previous;
}

}  // namespace metacomm
