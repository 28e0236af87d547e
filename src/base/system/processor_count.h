#pragma once

#include <sched.h>

#include <cstdint>

namespace metacomm {

// The processors on which this thread may run.
inline uint32_t GetProcessorCount() {
  cpu_set_t processors;
  return sched_getaffinity(0, sizeof processors, &processors) == 0 ? CPU_COUNT(&processors) : 1;
}

}  // namespace metacomm
