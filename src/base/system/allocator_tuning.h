#pragma once

#include <malloc.h>

namespace metacomm {

// For a process that allocates and frees batches at disk speed. By default, malloc returns their memory to
// the kernel after each group commit and faults it in again (journal/log-speed.md). These values are within
// the range over which glibc adjusts the thresholds by itself.
inline void RetainFreedBuffers() {
#ifdef __GLIBC__
  mallopt(M_MMAP_THRESHOLD, 32 << 20);
  mallopt(M_TRIM_THRESHOLD, 64 << 20);
#endif
}

// For a process whose threads take turns at holding most of its memory. By default each thread has its own
// arena, whose free memory no other thread uses, so the process keeps the sum of their peaks
// (journal/gateway-memory.md). Call it before the first thread starts.
inline void ShareFreedMemoryAmongThreads() {
#ifdef __GLIBC__
  mallopt(M_ARENA_MAX, 1);
#endif
}

// Returns the free memory of all arenas to the kernel, before a phase that allocates in another thread.
inline void ReleaseFreedMemory() {
#ifdef __GLIBC__
  malloc_trim(0);
#endif
}

}  // namespace metacomm
