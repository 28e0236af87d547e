#pragma once

#include <cstdint>

namespace metacomm {

// Resizes the thread pools of the OpenMP, OpenBLAS, MKL and BLIS libraries that this process has loaded,
// which have read their variables already. For OpenMP, it applies to the calling thread.
void ResizeThreadPools(uint32_t thread_count);

}  // namespace metacomm
