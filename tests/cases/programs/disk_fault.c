/* LD_PRELOAD library. While HISTORY_DIRECTORY/MODE-HISTORY_HOST exists, calls on the files below
   HISTORY_DIRECTORY/home misbehave: "hung" blocks fsync and fdatasync, "failing" fails them with EIO, and
   "failing-segment" does so only for segments of a log. */
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int has_fault(const char* mode) {
  char path[4200];
  snprintf(path, sizeof path, "%s/%s-%s", getenv("HISTORY_DIRECTORY"), mode, getenv("HISTORY_HOST"));
  return syscall(SYS_faccessat, -100, path, F_OK) == 0;
}
static int sync_file(long call_number, int descriptor) {
  char link[64], path[4096] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/home/")) {
    while (has_fault("hung")) usleep(20000);
    if (has_fault("failing") || (strstr(path, ".log") && has_fault("failing-segment")))
      return errno = EIO, -1;
  }
  return syscall(call_number, descriptor);
}
int fsync(int descriptor) { return sync_file(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { return sync_file(SYS_fdatasync, descriptor); }
