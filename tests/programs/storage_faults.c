/* An LD_PRELOAD library that simulates an exceeded quota for the files below QUOTA_DIRECTORY while the file
 * QUOTA_FLAG exists. It appends a byte to that file at each error. With QUOTA_IS_DELAYED, as on NFS, write
 * succeeds, and close truncates the file and fails. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int inject_error(int descriptor) {
  char link_path[64], path[4096] = {0};
  const char* directory = getenv("QUOTA_DIRECTORY");
  snprintf(link_path, sizeof link_path, "/proc/self/fd/%d", descriptor);
  if ((fcntl(descriptor, F_GETFL) & O_ACCMODE) == O_RDONLY ||
      readlink(link_path, path, sizeof path - 1) < 0 || strncmp(path, directory, strlen(directory)) != 0) {
    return 0;
  }
  const int flag = open(getenv("QUOTA_FLAG"), O_WRONLY | O_APPEND);
  if (flag < 0) return 0;
  syscall(SYS_write, flag, "x", 1);
  syscall(SYS_close, flag);
  return 1;
}

ssize_t write(int descriptor, const void* data, size_t size) {
  if (getenv("QUOTA_IS_DELAYED") != NULL || !inject_error(descriptor))
    return syscall(SYS_write, descriptor, data, size);
  errno = EDQUOT;
  return -1;
}

int close(int descriptor) {
  if (getenv("QUOTA_IS_DELAYED") == NULL || !inject_error(descriptor))
    return (int)syscall(SYS_close, descriptor);
  syscall(SYS_ftruncate, descriptor, 0);
  syscall(SYS_close, descriptor);
  errno = EDQUOT;
  return -1;
}
