/* An LD_PRELOAD library under which every third read of a file named *.json fails with ESTALE, as on NFS
 * after another host has replaced the file. */
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_stale(int descriptor) {
  static _Thread_local unsigned read_count;
  char link_path[64];
  char path[4096];
  snprintf(link_path, sizeof link_path, "/proc/self/fd/%d", descriptor);
  const ssize_t size = readlink(link_path, path, sizeof path);
  if (size < 5 || memcmp(&path[size - 5], ".json", 5) != 0 || read_count++ % 3 != 0) return 0;
  errno = ESTALE;
  return 1;
}

ssize_t read(int descriptor, void* buffer, size_t size) {
  return is_stale(descriptor) ? -1 : syscall(SYS_read, descriptor, buffer, size);
}

ssize_t pread64(int descriptor, void* buffer, size_t size, off64_t offset) {
  return is_stale(descriptor) ? -1 : syscall(SYS_pread64, descriptor, buffer, size, offset);
}

ssize_t pread(int descriptor, void* buffer, size_t size, off_t offset) {
  return pread64(descriptor, buffer, size, offset);
}
