#include "ensemble/worker/resources/resource_ledger.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <bit>
#include <filesystem>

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

}  // namespace

void RemoveUnusedLedgers(const std::string& path_prefix) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(std::filesystem::path(path_prefix).parent_path(), error),
       end;
       entry != end; entry.increment(error)) {
    if (!entry->path().native().starts_with(path_prefix)) continue;
    if (const FileDescriptor file(open(entry->path().c_str(), O_RDWR | O_CLOEXEC | O_NOFOLLOW)); file)
      RemoveIfUnused(file.get(), entry->path());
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

std::optional<uint64_t> ResourceLedger::AcquireResources(ResourceClaim claim, uint64_t preferred_gpu_mask,
                                                         bool is_queued) {
  if (!file_) file_ = FileDescriptor(open(path_.c_str(), O_RDWR | O_CREAT | O_CLOEXEC | O_NOFOLLOW, 0600));
  if (!file_) ThrowSystemError("cannot open " + path_);
  if (!LockLedgerByte(file_.get(), 0)) return std::nullopt;
  struct stat status{};
  if (fstat(file_.get(), &status) != 0 || status.st_nlink == 0) {
    file_ = {};
    slot_index_.reset();
    return std::nullopt;
  }
  std::vector<ResourceClaim> claims(status.st_size / sizeof(ResourceClaim));
  if (pread(file_.get(), claims.data(), claims.size() * sizeof(ResourceClaim), 0) < 0)
    ThrowSystemError("cannot read " + path_);
  std::vector<ResourceClaim> other_claims;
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
