/* An LD_PRELOAD library that appends "synced TARGET" or "unsynced TARGET" to the file RENAME_TRACE for each
 * rename, according to whether the source is the file that the thread has last synced. With
 * NO_HARD_LINKS, link fails as on a file system without hard links. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static _Thread_local struct stat synced_status;

int fsync(int descriptor) {
  fstat(descriptor, &synced_status);
  return (int)syscall(SYS_fsync, descriptor);
}

int fdatasync(int descriptor) { return fsync(descriptor); }

int link(const char* source, const char* target) {
  if (getenv("NO_HARD_LINKS") == NULL) return linkat(AT_FDCWD, source, AT_FDCWD, target, 0);
  errno = EPERM;
  return -1;
}

int rename(const char* source, const char* target) {
  const char* trace_path = getenv("RENAME_TRACE");
  struct stat status;
  if (trace_path != NULL && lstat(source, &status) == 0) {
    const int trace = open(trace_path, O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600);
    dprintf(trace, "%s %s\n", status.st_ino == synced_status.st_ino ? "synced" : "unsynced", target);
    close(trace);
  }
  return renameat(AT_FDCWD, source, AT_FDCWD, target);
}
