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

}  // namespace metacomm
