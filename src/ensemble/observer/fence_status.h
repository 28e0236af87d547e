#pragma once

#include <cstdint>

#include "base/serialization.h"

namespace metacomm {

// Orders the launches of a run, also beyond `metacomm takeover`, whose given-up site may launch it again.
constexpr int kLaunchEpochBitCount = 48;
constexpr uint64_t MakeFenceLaunch(uint64_t takeover_count, uint64_t launch_epoch) {
  return takeover_count << kLaunchEpochBitCount | launch_epoch;
}

// Each takeover count has a range of fence epochs, above those of the lower counts.
constexpr int kFenceEpochBitCount = 20;
constexpr uint32_t GetFenceTakeoverCount(uint32_t epoch) { return epoch >> kFenceEpochBitCount; }
// That of an execution to which the master has granted none. A result without side effects has the epoch 0.
constexpr uint32_t GetFirstFenceEpoch(uint64_t takeover_count) {
  return static_cast<uint32_t>(takeover_count << kFenceEpochBitCount) + 1;
}

struct FenceExecution {
  uint64_t generation = 0;    // The latest that has discarded the unit.
  uint64_t launch_epoch = 0;  // From MakeFenceLaunch; see FenceLinks.
  uint16_t site = 0;
  bool is_check = false;           // It repeats a finished unit on purpose, so it may append.
  bool redirects_appends = false;  // See AppendRedirection.
  uint64_t member_key = 0;         // If nonzero, it names the tokens in place of the unit id.
  uint64_t execution_id = 0;       // Random if it has several nodes, and otherwise 0.
  METACOMM_FIELDS(generation, launch_epoch, site, is_check, redirects_appends, member_key, execution_id)
};

// What a worker knows about the fence of its running unit (docs/internals/fences.md).
struct FenceStatus {
  bool is_waiting = false;     // A mutation is not admitted yet.
  uint32_t blocker_epoch = 0;  // If nonzero, it needs a higher epoch.
  uint16_t blocker_site = 0;
  uint32_t epoch = 0;  // Of the execution on this node, or 0 until it needs a fence.
  METACOMM_FIELDS(is_waiting, blocker_epoch, blocker_site, epoch)
  bool operator==(const FenceStatus&) const = default;
};

enum class FenceEnding : uint8_t { kFailure, kSuccess, kSuccessWithSideEffects };

}  // namespace metacomm
