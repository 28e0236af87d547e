#pragma once

#include <cstdint>

namespace metacomm {

struct FenceExecution {
  uint64_t generation = 0;    // The latest that has discarded the unit.
  uint64_t launch_epoch = 0;  // See FenceLinks.
  uint16_t site = 0;
  bool is_check = false;           // It repeats a finished unit on purpose, so it may append.
  bool redirects_appends = false;  // See AppendRedirection.
  uint64_t member_key = 0;         // If nonzero, it names the tokens in place of the unit id.
};

// What a worker knows about the fence of its running unit (docs/internals/fences.md).
struct FenceStatus {
  bool is_waiting = false;     // A mutation is not admitted yet.
  uint32_t blocker_epoch = 0;  // If nonzero, it needs a higher epoch.
  uint16_t blocker_site = 0;
};

enum class FenceEnding : uint8_t { kFailure, kSuccess, kSuccessWithSideEffects };

}  // namespace metacomm
