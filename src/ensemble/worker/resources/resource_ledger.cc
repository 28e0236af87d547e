#include "ensemble/worker/resources/resource_ledger.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <bit>
#include <filesystem>
#include <set>

#include "base/system/process_status.h"
#include "ensemble/worker/resources/host_resources.h"

namespace metacomm {
namespace {

// The lock on byte 0 guards the file's contents and name, and that on byte 1 + I the claim in slot I.
bool LockLedgerByte(int descriptor, size_t offset, int16_t type = F_WRLCK) {
  struct flock lock = {
      .l_type = type, .l_whence = SEEK_SET, .l_start = static_cast<off_t>(offset), .l_len = 1};
  return fcntl(descriptor, F_SETLK, &lock) == 0;
}

// With a `count` of 0, it covers all slots from `index` on.
bool HasOtherHolder(int descriptor, size_t index, off_t count) {
  struct flock lock = {
      .l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = static_cast<off_t>(1 + index), .l_len = count};
  return fcntl(descriptor, F_GETLK, &lock) != 0 || lock.l_type != F_UNLCK;
}

void RemoveIfUnused(int descriptor, const std::string& path) {
  struct stat status{};
  if (LockLedgerByte(descriptor, 0) && !HasOtherHolder(descriptor, 0, 0) && fstat(descriptor, &status) == 0 &&
      status.st_nlink > 0)
    unlink(path.c_str());
}

bool IsOwnLedger(const struct stat& status) { return S_ISREG(status.st_mode) && status.st_uid == geteuid(); }

std::vector<std::string> ListOwnLedgers(const std::string& path_prefix) {
  std::vector<std::string> paths;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(std::filesystem::path(path_prefix).parent_path(), error),
       end;
       entry != end; entry.increment(error)) {
    if (struct stat status{}; entry->path().native().starts_with(path_prefix) &&
                              lstat(entry->path().c_str(), &status) == 0 && IsOwnLedger(status))
      paths.push_back(entry->path());
  }
  return paths;
}

std::vector<ResourceClaim> ReadClaims(int descriptor, const struct stat& status, const std::string& path) {
  std::vector<ResourceClaim> claims(status.st_size / sizeof(ResourceClaim));
  if (pread(descriptor, claims.data(), claims.size() * sizeof(ResourceClaim), 0) < 0)
    ThrowSystemError("cannot read " + path);
  return claims;
}

// systemd-logind empties /dev/shm at a user's last logout. The agent's other workers then still have their
// claims in a file without a name.
std::vector<ResourceClaim> ListClaimsOfRemovedLedgers(const std::string& path_prefix) {
  std::vector<ResourceClaim> held_claims;
  std::set<ino_t> inode_numbers;
  for (const pid_t pid : ListDescendants(static_cast<pid_t>(LoadHostResources().agent_pid))) {
    std::error_code error;
    for (std::filesystem::directory_iterator link("/proc/" + std::to_string(pid) + "/fd", error), end;
         link != end; link.increment(error)) {
      struct stat status{};
      if (!ReadLinkTarget(link->path()).starts_with(path_prefix) ||
          stat(link->path().c_str(), &status) != 0 || status.st_nlink != 0 || !IsOwnLedger(status))
        continue;
      const FileDescriptor file(open(link->path().c_str(), O_RDONLY | O_CLOEXEC));
      if (!file || fstat(file.get(), &status) != 0 || status.st_nlink != 0 ||
          !inode_numbers.insert(status.st_ino).second)
        continue;
      const std::vector<ResourceClaim> claims = ReadClaims(file.get(), status, link->path());
      for (size_t index = 0; index < claims.size(); ++index) {
        if (HasOtherHolder(file.get(), index, 1)) held_claims.push_back(claims[index]);
      }
    }
  }
  return held_claims;
}

}  // namespace

void RemoveUnusedLedgers(const std::string& path_prefix) {
  for (const std::string& path : ListOwnLedgers(path_prefix)) {
    if (const FileDescriptor file(open(path.c_str(), O_RDWR | O_CLOEXEC | O_NOFOLLOW)); file)
      RemoveIfUnused(file.get(), path);
  }
}

std::optional<uint64_t> FitClaim(const ResourceClaim& claim, uint64_t preferred_gpu_mask,
                                 std::span<const ResourceClaim> other_claims, const ResourceAmounts& size) {
  ResourceAmounts free = size;
  uint64_t used_gpu_mask = 0, gpu_mask = 0;
  bool has_declared_cores = claim.declares_cores != 0;
  for (const ResourceClaim& other : other_claims) {
    free.Subtract(other.amounts);
    used_gpu_mask |= other.gpu_mask;
    has_declared_cores = has_declared_cores || other.declares_cores != 0;
  }
  // As in HostPacker.
  if (!has_declared_cores) free.core_count = claim.amounts.core_count;
  if (!free.Covers(claim.amounts)) return std::nullopt;
  for (const uint64_t candidate_mask : {preferred_gpu_mask, UINT64_MAX}) {
    for (size_t index = 0;
         index < size.gpu_count && std::cmp_less(std::popcount(gpu_mask), claim.amounts.gpu_count); ++index)
      gpu_mask |= candidate_mask & ~used_gpu_mask & uint64_t{1} << index;
  }
  return gpu_mask;
}

// Another user may take any name while no claim exists, and release it at any time.
void ResourceLedger::OpenFile() {
  const std::vector<std::string> paths = ListOwnLedgers(path_prefix_);
  for (uint64_t number = 0; !file_; ++number) {
    path_ = number == 0 && !paths.empty() ? paths.front() : path_prefix_ + std::to_string(number);
    FileDescriptor file(open(path_.c_str(), O_RDWR | O_CREAT | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK, 0600));
    const int error_number = errno;
    struct stat status{};
    if (file && fstat(file.get(), &status) == 0 && IsOwnLedger(status)) {
      file_ = std::move(file);
    } else if (!file && (lstat(path_.c_str(), &status) != 0 || IsOwnLedger(status))) {
      errno = error_number;
      ThrowSystemError("cannot open " + path_);
    }
  }
}

std::optional<uint64_t> ResourceLedger::AcquireResources(ResourceClaim claim, uint64_t preferred_gpu_mask,
                                                         bool is_queued) {
  // The dispatcher also counts cores and memory, but only the ledger knows which GPUs are in use. This
  // precedes the lock, which the close of any descriptor of the file would release.
  std::vector<ResourceClaim> removed_claims;
  if (!file_) OpenFile();
  if (claim.amounts.gpu_count > 0) removed_claims = ListClaimsOfRemovedLedgers(path_prefix_);
  if (!LockLedgerByte(file_.get(), 0)) return std::nullopt;
  struct stat status{};
  if (fstat(file_.get(), &status) != 0 || status.st_nlink == 0) {
    file_ = {};
    slot_index_.reset();
    return std::nullopt;
  }
  // Of two files that were created at once, at most one gets claims.
  if (!slot_index_ && !HasOtherHolder(file_.get(), 0, 0) && ListOwnLedgers(path_prefix_).size() > 1) {
    ReleaseResources();
    RemoveUnusedLedgers(path_prefix_);
    return std::nullopt;
  }
  const std::vector<ResourceClaim> claims = ReadClaims(file_.get(), status, path_);
  std::vector<ResourceClaim> other_claims = std::move(removed_claims);
  std::optional<size_t> free_index = slot_index_;
  for (size_t index = 0; index < claims.size(); ++index) {
    if (index != slot_index_ && HasOtherHolder(file_.get(), index, 1)) {
      other_claims.push_back(claims[index]);
    } else if (!free_index) {
      free_index = index;
    }
  }
  const std::optional<uint64_t> gpu_mask = FitClaim(claim, preferred_gpu_mask, other_claims, size_);
  claim.gpu_mask = gpu_mask.value_or(0);
  if (gpu_mask || is_queued) {
    slot_index_ = free_index.value_or(claims.size());
    if (!LockLedgerByte(file_.get(), 1 + *slot_index_) ||
        pwrite(file_.get(), &claim, sizeof claim, static_cast<off_t>(*slot_index_ * sizeof claim)) !=
            sizeof claim) {
      const FileDescriptor unlocked_file = std::exchange(file_, {});
      slot_index_.reset();
      ThrowSystemError("cannot write " + path_);
    }
  }
  LockLedgerByte(file_.get(), 0, F_UNLCK);
  return gpu_mask;
}

void ResourceLedger::ReleaseResources() {
  if (!file_) return;
  if (slot_index_) LockLedgerByte(file_.get(), 1 + *std::exchange(slot_index_, std::nullopt), F_UNLCK);
  RemoveIfUnused(file_.get(), path_);
  file_ = {};
}

}  // namespace metacomm
