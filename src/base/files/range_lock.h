#pragma once

#include <fcntl.h>
#include <sys/file.h>

#include <cerrno>

namespace metacomm {

// Locks `size` bytes of a file, or with 0 all from `offset` on, until its description is closed. Returns 0,
// also on a file system without locks; EAGAIN if another description holds the lock; or another errno value.
inline int TryLockRange(int descriptor, off_t offset, off_t size) {
  constexpr int kSetDescriptionLock = 37;  // F_OFD_SETLK, from Linux 3.15.
  struct flock lock = {.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = offset, .l_len = size};
  if (fcntl(descriptor, kSetDescriptionLock, &lock) == 0) return 0;
  if (errno == EINVAL && flock(descriptor, LOCK_EX | LOCK_NB) == 0) return 0;
  if (errno == ENOSYS || errno == ENOLCK || errno == EOPNOTSUPP) return 0;
  return errno == EACCES ? EAGAIN : errno;
}

}  // namespace metacomm
