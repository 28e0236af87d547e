/* An LD_PRELOAD library that makes each sync of a file below SLOW_DIRECTORY take 3 s, while the file
 * SLOW_FLAG exists. */
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static void delay_sync(int descriptor) {
  char link_path[64], path[4096] = {0};
  const char* directory = getenv("SLOW_DIRECTORY");
  snprintf(link_path, sizeof link_path, "/proc/self/fd/%d", descriptor);
  if (directory != NULL && readlink(link_path, path, sizeof path - 1) > 0 &&
      strncmp(path, directory, strlen(directory)) == 0 && access(getenv("SLOW_FLAG"), F_OK) == 0) {
    sleep(3);
  }
}

int fsync(int descriptor) {
  delay_sync(descriptor);
  return (int)syscall(SYS_fsync, descriptor);
}

int fdatasync(int descriptor) {
  delay_sync(descriptor);
  return (int)syscall(SYS_fdatasync, descriptor);
}
