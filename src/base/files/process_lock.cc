// A lock is a directory with one empty file, the claim, whose name identifies the holder and whose
// modification time is the last renewal. A process takes the lock by renaming a claim that no longer counts,
// which only one contender can do.
#include "base/files/process_lock.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <fstream>
#include <random>
#include <sstream>

#include "base/checksum.h"
#include "base/error.h"
#include "base/files/file_age.h"
#include "base/files/file_system.h"
#include "base/files/pinned_directory.h"
#include "base/system/background_thread.h"
#include "base/system/emulated_host.h"
#include "base/system/file_descriptor.h"
#include "base/text.h"

namespace metacomm {
namespace {

constexpr const char* kFreeClaimName = "free";
// No two hosts of a cluster have clocks that differ by this much.
constexpr Duration kMaximumClockOffset = 10min;

std::atomic<TimePoint> write_deadline = TimePoint::max();

// The name has these fields, separated by commas.
struct Claim {
  std::string state = "held";  // Or "exiting".
  pid_t pid = 0;
  uint64_t start_time = 0;
  uint64_t image_id = 0;  // Changes with exec, which keeps the two fields above.
  uint64_t system_id = 0;
  uint64_t directory_inode = 0;  // Differs in a copy of the directory.
  std::string host;

  std::string FormatName() const {
    return fmt::format("{},{},{},{},{},{},{}", state, pid, start_time, image_id, system_id, directory_inode,
                       host);
  }
};

std::optional<Claim> ParseClaimName(std::string name) {
  std::ranges::replace(name, ',', ' ');
  std::istringstream fields(name);
  Claim claim;
  fields >> claim.state >> claim.pid >> claim.start_time >> claim.image_id >> claim.system_id >>
      claim.directory_inode;
  if (!fields) return std::nullopt;
  fields >> claim.host;
  return claim;
}

uint64_t GetImageId() {
  static const uint64_t id = std::random_device()();
  return id;
}

// Equal for the processes in which a process id has one meaning.
uint64_t GetSystemId() {
  static const uint64_t id = [] {
    struct stat pid_namespace{};
    stat("/proc/self/ns/pid", &pid_namespace);
    const std::string boot_id = ReadFileIfExists("/proc/sys/kernel/random/boot_id").value_or("");
    return ComputeChecksum(AsBytes(boot_id + GetHostName()), pid_namespace.st_ino);
  }();
  return id;
}

// In clock ticks since the boot; nullopt for a process that has exited. qemu emulates /proc/PID/stat.
std::optional<uint64_t> GetProcessStartTime(pid_t pid) {
  std::string text;
  std::getline(std::ifstream(fmt::format("/proc/{0}/task/{0}/stat", pid)), text, '\0');
  std::istringstream fields(text.substr(text.rfind(')') + 1));
  std::string state, skipped;
  fields >> state;
  for (int field = 4; field < 22; ++field) fields >> skipped;
  uint64_t start_time = 0;
  return fields >> start_time && state != "Z" && state != "X" ? std::optional(start_time) : std::nullopt;
}

// Opening makes an NFS client fetch the current attributes.
std::optional<struct stat> ReadAttributes(const std::string& path) {
  const FileDescriptor file(open(ResolvePinnedPath(path).c_str(), O_RDONLY | O_CLOEXEC));
  struct stat attributes{};
  return file && fstat(file.get(), &attributes) == 0 ? std::optional(attributes) : std::nullopt;
}

std::string FormatOwnClaimName(const std::string& directory) {
  const std::optional<struct stat> attributes = ReadAttributes(directory);
  if (!attributes) ThrowSystemError("open " + directory);
  return Claim{.pid = getpid(),
               .start_time = GetProcessStartTime(getpid()).value_or(0),
               .image_id = GetImageId(),
               .system_id = GetSystemId(),
               .directory_inode = attributes->st_ino,
               .host = GetHostName()}
      .FormatName();
}

bool UpdateModificationTime(const std::string& path) {
  return utimensat(AT_FDCWD, ResolvePinnedPath(path).c_str(), nullptr, 0) == 0;
}

bool TryRename(const std::string& old_path, const std::string& new_path) {
  return rename(ResolvePinnedPath(old_path).c_str(), ResolvePinnedPath(new_path).c_str()) == 0;
}

// A lock directory at one moment.
struct LockState {
  std::vector<std::string> claim_names;
  std::optional<LockHolder> holder;  // One on another host may have timed out.
  Duration renewal_time{};           // Since the Unix epoch.
  Duration age{};                    // Of that renewal.
};

LockState ReadLockState(const std::string& path) {
  LockState state;
  const std::optional<struct stat> directory = ReadAttributes(path);
  if (directory) state.claim_names = GetPosixFileSystem().ListDirectory(path);
  for (const std::string& name : state.claim_names) {
    const std::optional<Claim> claim = ParseClaimName(name);
    if (!claim || claim->directory_inode != directory->st_ino) continue;
    if (claim->system_id == GetSystemId()) {
      if (claim->pid == getpid() && claim->image_id != GetImageId()) continue;
      if (GetProcessStartTime(claim->pid) == claim->start_time)
        state.holder = {claim->host, claim->pid, true};
    } else if (const auto file = ReadAttributes(fmt::format("{}/{}", path, name));
               file && claim->state == "held") {
      state.holder = {claim->host, claim->pid, false};
      state.renewal_time = std::chrono::seconds(file->st_mtim.tv_sec) + Duration(file->st_mtim.tv_nsec);
      state.age = MeasureFileAge(fmt::format("{}/{}", path, name), path).value_or(0s);
    }
  }
  return state;
}

// The holder of the result is alive.
LockState ConfirmLockState(const std::string& path, const LockTiming& timing) {
  LockState first = ReadLockState(path);
  TimePoint start_time = GetMonotonicTime();
  while (first.holder && !first.holder->is_local) {
    // The age proves a timeout only if the holder had this clock, as before a reboot. With another clock, the
    // holder must also miss some renewals under observation.
    const Duration observed_time = GetMonotonicTime() - start_time;
    const bool is_age_reliable = first.holder->host == GetHostName() ||
                                 first.age + observed_time > kMaximumClockOffset ||
                                 observed_time > 3 * timing.renewal_interval;
    if (observed_time > timing.timeout || (is_age_reliable && first.age + observed_time > timing.timeout)) {
      first.holder.reset();
      break;
    }
    std::this_thread::sleep_for(timing.renewal_interval / 20);
    LockState current = ReadLockState(path);
    if (current.claim_names != first.claim_names) {
      first = std::move(current);
      start_time = GetMonotonicTime();
    } else if (current.renewal_time != first.renewal_time) {
      return current;
    }
  }
  return first;
}

// Renaming a directory fails if its target has entries, so only one contender adds the first claim.
void CreateFreeLock(const std::string& path) {
  const std::string temporary_path = MakeTemporaryPath(path);
  const std::string claim_path = temporary_path + "/" + kFreeClaimName;
  if (mkdir(ResolvePinnedPath(temporary_path).c_str(), 0777) != 0 && errno != EEXIST) {
    ThrowSystemError("create " + path);
  }
  GetPosixFileSystem().OpenFile(claim_path, OpenMode::kWrite);
  if (TryRename(temporary_path, path)) return;
  if (errno != ENOTEMPTY && errno != EEXIST) ThrowSystemError("create " + path);
  GetPosixFileSystem().RemoveFile(claim_path);
  rmdir(ResolvePinnedPath(temporary_path).c_str());
}

}  // namespace

std::string LockHolder::Describe() const { return fmt::format("process {} on host {}", pid, host); }

std::unique_ptr<ProcessLock> ProcessLock::TryAcquire(const std::string& path, const LockTiming& timing) {
  while (true) {
    const LockState state = ConfirmLockState(path, timing);
    if (state.holder) return nullptr;
    if (state.claim_names.empty()) {
      CreateFreeLock(path);
      continue;
    }
    const std::string own_name = FormatOwnClaimName(path);
    const std::string old_claim_path = path + "/" + state.claim_names.front();
    UpdateModificationTime(old_claim_path);
    if (TryRename(old_claim_path, fmt::format("{}/{}", path, own_name))) {
      // A directory has several claims only after a backup was copied over it.
      for (const std::string& name : state.claim_names) {
        if (name != own_name && name != state.claim_names.front()) {
          GetPosixFileSystem().RemoveFile(fmt::format("{}/{}", path, name));
        }
      }
      return std::unique_ptr<ProcessLock>(new ProcessLock(path, own_name, timing));
    }
    if (errno != ENOENT) ThrowSystemError("lock " + path);
  }
}

ProcessLock::ProcessLock(std::string path, std::string claim_name, const LockTiming& timing)
    : path_(std::move(path)),
      claim_name_(std::move(claim_name)),
      timing_(timing),
      renewal_thread_(StartBackgroundThread([this] { RenewUntilReleased(); })) {}

ProcessLock::~ProcessLock() {
  {
    const std::scoped_lock lock(mutex_);
    is_released_ = true;
  }
  release_signal_.notify_one();
  renewal_thread_.join();
  if (fences_writes_) write_deadline = TimePoint::max();
  const std::string name =
      is_kept_until_exit_ ? "exiting" + claim_name_.substr(claim_name_.find(',')) : kFreeClaimName;
  TryRename(path_ + "/" + claim_name_, path_ + "/" + name);
}

bool ProcessLock::IsLost(int error_number) const {
  const TimePoint now = GetMonotonicTime();
  if (error_number != ESTALE) fresh_time_ = now;
  return error_number == ENOENT || error_number == ENOTDIR ||
         now - fresh_time_.load() > timing_.stale_timeout;
}

bool ProcessLock::IsHeld() const {
  return !IsLost(access(ResolvePinnedPath(path_ + "/" + claim_name_).c_str(), F_OK) == 0 ? 0 : errno);
}

void ProcessLock::FenceWrites() {
  const std::scoped_lock lock(mutex_);
  fences_writes_ = true;
  write_deadline = GetMonotonicTime() + timing_.timeout / 2;
}

void ProcessLock::WaitForWritePermission() {
  while (GetMonotonicTime() > write_deadline.load()) std::this_thread::sleep_for(1ms);
}

void ProcessLock::RenewUntilReleased() {
  std::unique_lock lock(mutex_);
  while (!release_signal_.wait_for(lock, timing_.renewal_interval, [this] { return is_released_; })) {
    const TimePoint start_time = GetMonotonicTime();
    const int error_number = UpdateModificationTime(path_ + "/" + claim_name_) ? 0 : errno;
    const bool is_lost = IsLost(error_number);
    if (!fences_writes_) continue;
    if (!is_lost) {
      // After any other error, such as a full disk, the writer must get its own error instead of waiting.
      if (error_number != ESTALE) write_deadline = start_time + timing_.timeout / 2;
    } else if (write_deadline.exchange(TimePoint::min()) == TimePoint::min()) {
      LogMessage("stopping, because the lock " + path_ + " was removed or taken by another host");
      _exit(3);
    }
  }
}

std::optional<LockHolder> FindLockHolder(const std::string& path, const LockTiming& timing) {
  const LockState state = ReadLockState(path);
  return state.holder && (state.holder->is_local || state.age < timing.timeout) ? state.holder : std::nullopt;
}

std::optional<LockHolder> ConfirmLockHolder(const std::string& path, const LockTiming& timing) {
  return ConfirmLockState(path, timing).holder;
}

std::string GetHostName() {
  if (const std::string directory = GetEnvironmentVariable(kEmulatedHostVariable); !directory.empty())
    return directory.substr(directory.rfind('/') + 1);
  char name[256] = {};
  if (gethostname(name, sizeof name - 1) != 0) ThrowSystemError("gethostname");
  return name;
}

}  // namespace metacomm
