// Runs a kernel on the widest vectors that the processor has. The kernels of a fold are exact, so the width
// never changes a result.
#pragma once

#include "summary/fold/planes.h"

namespace metacomm {

using WideLanes = double __attribute__((vector_size(32)));

// For tests and benchmarks, which compare both widths.
inline bool uses_wide_lanes = true;

#ifdef __x86_64__
template <typename Kernel>
[[gnu::target("avx2,bmi2,lzcnt"), gnu::flatten]] void RunOnWideLanes(const Kernel& kernel) {
  kernel(WideLanes{});
}
#endif

// Calls `kernel` with zeros of the type Lanes or WideLanes.
template <typename Kernel>
void RunOnLanes(const Kernel& kernel) {
#ifdef __x86_64__
  if (uses_wide_lanes && __builtin_cpu_supports("avx2") && __builtin_cpu_supports("bmi2"))
    return RunOnWideLanes(kernel);
#endif
  kernel(Lanes{});
}

}  // namespace metacomm
