#pragma once

#include "ensemble/worker/resources/host_resources.h"

namespace metacomm {

// Measures the memory of a worker's unit, so that the unit is ended before its host or allocation is. It
// counts resident anonymous and shared memory, since the kernel can drop the pages of files.
class MemoryGuard {
 public:
  struct Verdict {
    uint64_t exceeded_size = 0;  // If not 0, the unit must end, and needs more than this.
    Duration interval{};         // Until the next measurement.
  };

  // `host` must outlive the guard. With `is_unit_in_process`, this process belongs to the unit.
  MemoryGuard(const HostResources& host, bool is_unit_in_process)
      : host_(host), is_unit_in_process_(is_unit_in_process) {}

  // Returns whether a unit with these amounts has any limit.
  bool HasLimit(const ResourceAmounts& amounts) const {
    return amounts.memory_size > 0 || host_.is_memory_limited;
  }
  Verdict CheckMemory(const ResourceAmounts& amounts) const;
  // Before the first measurement.
  Duration GetFirstInterval(const ResourceAmounts& amounts) const;

 private:
  uint64_t GetShare(const ResourceAmounts& amounts) const;

  const HostResources& host_;
  const bool is_unit_in_process_;
};

}  // namespace metacomm
