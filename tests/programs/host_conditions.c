/* An LD_PRELOAD library that simulates conditions of a cluster's file system.
 *   FLOCK_ERRNO   flock fails with this errno value.
 *   STALE_FLAG    While this file exists, calls on paths that contain STALE_PART fail with ESTALE. */
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_stale(const char* path) {
  const char* flag_path = getenv("STALE_FLAG");
  const char* part = getenv("STALE_PART");
  const int previous_errno = errno;
  if (flag_path == NULL || part == NULL || path == NULL ||
      syscall(SYS_faccessat, AT_FDCWD, flag_path, F_OK) != 0) {
    errno = previous_errno;
    return 0;
  }
  char resolved_path[8192] = "";
  const char* rest = strncmp(path, "/proc/self/fd/", 14) == 0 ? strchr(path + 14, '/') : NULL;
  if (rest != NULL) {
    char link_path[64];
    snprintf(link_path, sizeof link_path, "%.*s", (int)(rest - path), path);
    if (readlink(link_path, resolved_path, 4096) < 0) return 0;
    rest += strncmp(rest, "/./", 3) == 0 ? 2 : 0;
  }
  strncat(resolved_path, rest != NULL ? rest : path, 4000);
  if (strstr(resolved_path, part) == NULL) return 0;
  errno = ESTALE;
  return 1;
}

#define WRAP(name, failure, parameters, arguments)                                           \
  __typeof__(failure) name parameters {                                                      \
    return is_stale(path) ? failure : ((__typeof__(&name))dlsym(RTLD_NEXT, #name))arguments; \
  }

WRAP(access, -1, (const char* path, int mode), (path, mode))
WRAP(stat64, -1, (const char* path, struct stat64* status), (path, status))
WRAP(lstat64, -1, (const char* path, struct stat64* status), (path, status))
WRAP(stat, -1, (const char* path, struct stat* status), (path, status))
WRAP(lstat, -1, (const char* path, struct stat* status), (path, status))
WRAP(mkdir, -1, (const char* path, mode_t mode), (path, mode))
WRAP(unlink, -1, (const char* path), (path))
WRAP(rename, -1, (const char* path, const char* new_path), (path, new_path))
WRAP(opendir, (DIR*)NULL, (const char* path), (path))
WRAP(utimensat, -1, (int directory, const char* path, const struct timespec times[2], int flags),
     (directory, path, times, flags))

int open64(const char* path, int flags, ...) {
  va_list arguments;
  va_start(arguments, flags);
  const int mode = va_arg(arguments, int);
  va_end(arguments);
  return is_stale(path) ? -1 : (int)syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}

int flock(int descriptor, int operation) {
  const char* error_number = getenv("FLOCK_ERRNO");
  if (error_number == NULL) return (int)syscall(SYS_flock, descriptor, operation);
  errno = atoi(error_number);
  return -1;
}
