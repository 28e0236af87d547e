#pragma once

#include "base/system/file_descriptor.h"
#include "ensemble/protocol/unit_class.h"

namespace metacomm {

// What one worker holds of its host.
struct ResourceClaim {
  ResourceAmounts amounts;
  uint64_t gpu_mask = 0;  // Bit I stands for the host's GPU I.
  uint64_t declares_cores = 0;
};

// Returns the GPUs for `claim`, with those of `preferred_gpu_mask` where they are free, or nullopt if it does
// not fit beside `other_claims` into `size`.
std::optional<uint64_t> FitClaim(const ResourceClaim& claim, uint64_t preferred_gpu_mask,
                                 std::span<const ResourceClaim> other_claims, const ResourceAmounts& size);

// Removes this user's files whose paths begin with `path_prefix`, and in which no process has a claim. This
// process must have none of them open.
void RemoveUnusedLedgers(const std::string& path_prefix);

// The host's own record of its resources, which holds even while two dispatchers assign units to it. It is a
// file in memory with a claim for each worker, which counts while that process holds a lock on it. A process
// has at most one ledger for each path.
class ResourceLedger {
 public:
  // The file's name is `path`, a dot, and the first number that no other user has taken.
  ResourceLedger(const std::string& path, const ResourceAmounts& size)
      : path_prefix_(path + '.'), size_(size) {}
  ResourceLedger(const ResourceLedger&) = delete;
  ~ResourceLedger() { ReleaseResources(); }

  // Does not block. Returns what FitClaim does. With `is_queued`, no other worker then gets them until
  // ReleaseResources. Throws kSystem.
  std::optional<uint64_t> AcquireResources(ResourceClaim claim, uint64_t preferred_gpu_mask,
                                           bool is_queued = false);
  void ReleaseResources();

 private:
  void OpenFile();

  const std::string path_prefix_;
  const ResourceAmounts size_;
  std::string path_;  // Of file_.
  FileDescriptor file_;
  std::optional<size_t> slot_index_;
};

}  // namespace metacomm
