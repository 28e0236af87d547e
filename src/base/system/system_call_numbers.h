// System calls that the headers of a portable build lack, since they are those of Linux 3.10.

#pragma once

#include <sys/syscall.h>

namespace metacomm {

#if defined(__x86_64__)
constexpr long kRenameat2Call = 316, kSeccompCall = 317, kStatxCall = 332, kCopyFileRangeCall = 326;
#elif defined(__powerpc__)
constexpr long kRenameat2Call = 357, kSeccompCall = 358, kStatxCall = 383, kCopyFileRangeCall = 379;
#elif defined(__aarch64__)
constexpr long kRenameat2Call = 276, kSeccompCall = 277, kStatxCall = 291, kCopyFileRangeCall = 285;
#else
constexpr long kRenameat2Call = SYS_renameat2, kSeccompCall = SYS_seccomp, kStatxCall = SYS_statx,
               kCopyFileRangeCall = SYS_copy_file_range;
#endif

}  // namespace metacomm
