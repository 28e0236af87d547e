/* Opens and tests private and system files without a stop, and logs the opens for the tracer's rules. Any
 * other call stops as before. It needs x86-64, Linux 5.6 and tracer.patch: cc -O2 -shared -fPIC
 * -U_FORTIFY_SOURCE preloaded_opens.c -o preloaded_opens.so PRELOADED_OPENS=$PWD/preloaded_opens.so metacomm
 * run ... */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <linux/openat2.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "open_log.h"

static struct open_log* shared_log;

/* A marker that stayed in its register would let a later call pass unobserved. */
static long make_call(long number, long first, long second, long third, long fourth, long marker) {
  const long result = syscall(number, first, second, third, fourth, 0, marker);
  __asm__ volatile("xor %%r9d, %%r9d" ::: "r9");
  return result;
}

__attribute__((constructor)) static void map_log(void) {
  char text[4096] = "";
  const int status =
      make_call(SYS_openat, AT_FDCWD, (long)"/proc/self/status", O_RDONLY, 0, LOGGED_CALL_MARKER);
  const char* line = read(status, text, sizeof text - 1) > 0 ? strstr(text, "TracerPid:") : NULL;
  close(status);
  if (!line) return;
  snprintf(text, sizeof text, "/proc/%d/fd/%d", atoi(line + strlen("TracerPid:")), OPEN_LOG_DESCRIPTOR);
  const int file = make_call(SYS_openat, AT_FDCWD, (long)text, O_RDWR, 0, LOGGED_CALL_MARKER);
  void* address = mmap(NULL, sizeof *shared_log, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  close(file);
  if (address != MAP_FAILED) shared_log = address;
}

static int is_below(const char* path, char (*directories)[256]) {
  for (; **directories; ++directories) {
    if (strncmp(path, *directories, strlen(*directories)) == 0) return 1;
  }
  return 0;
}

/* Returns 0 if the tracer must see the call. */
static int make_absolute_path(const char* path, struct open_log_entry* entry) {
  if (!shared_log || !shared_log->is_enabled || shared_log->entry_count > OPEN_LOG_CAPACITY / 2) return 0;
  const long size = path[0] == '/' ? 0 : syscall(SYS_getcwd, entry->path, sizeof entry->path);
  if (size < 0 || size + strlen(path) >= sizeof entry->path) return 0;
  if (size > 0) entry->path[size - 1] = '/';
  strcpy(entry->path + size, path);
  return !strstr(entry->path, "/.") && !strstr(entry->path, "//") &&
         entry->path[strlen(entry->path) - 1] != '/';
}

static void append_entry(const struct open_log_entry* entry) {
  struct open_log_entry* slot =
      &shared_log->entries[__atomic_fetch_add(&shared_log->entry_count, 1, __ATOMIC_SEQ_CST)];
  *slot = *entry;
  __atomic_store_n(&slot->is_complete, 1, __ATOMIC_RELEASE);
}

static int open_without_links(const char* path, int flags) {
  const struct open_how how = {.flags = flags, .resolve = RESOLVE_NO_SYMLINKS};
  return make_call(SYS_openat2, AT_FDCWD, (long)path, (long)&how, sizeof how, LOGGED_CALL_MARKER);
}

int open(const char* path, int flags, ...) {
  va_list arguments;
  va_start(arguments, flags);
  const int mode = va_arg(arguments, int);
  va_end(arguments);
  struct open_log_entry entry = {.flags = flags};
  if (!(flags & (O_TRUNC | O_EXCL | O_APPEND)) && make_absolute_path(path, &entry)) {
    const int is_read = (flags & (O_ACCMODE | O_CREAT)) == O_RDONLY;
    if (is_below(entry.path, shared_log->private_directories)) {
      const int is_allowed = (is_read && !(flags & O_NOFOLLOW)) || shared_log->allows_private_updates;
      const int file = is_allowed ? open_without_links(entry.path, flags & ~O_CREAT) : -1;
      if (file >= 0) return append_entry(&entry), file;
    } else if (is_read && is_below(entry.path, shared_log->system_directories)) {
      append_entry(&entry);
      return make_call(SYS_openat, AT_FDCWD, (long)entry.path, flags, 0, LOGGED_CALL_MARKER);
    }
  }
  return make_call(SYS_openat, AT_FDCWD, (long)path, flags, mode, 0);
}
int open64(const char* path, int flags, ...) __attribute__((alias("open")));

/* No rule applies to a test of these paths, unless a link leads out of a private directory. */
struct stat;
int stat(const char* path, struct stat* status) {
  struct open_log_entry entry;
  if (make_absolute_path(path, &entry)) {
    if (is_below(entry.path, shared_log->private_directories)) {
      const int file = open_without_links(entry.path, O_PATH | O_CLOEXEC);
      if (file < 0 && errno == ENOENT) return -1;
      if (file >= 0) return syscall(SYS_fstat, file, status), close(file);
    } else if (is_below(entry.path, shared_log->system_directories)) {
      return make_call(SYS_newfstatat, AT_FDCWD, (long)entry.path, (long)status, 0, LOGGED_CALL_MARKER);
    }
  }
  return make_call(SYS_newfstatat, AT_FDCWD, (long)path, (long)status, 0, 0);
}
int stat64(const char* path, struct stat* status) __attribute__((alias("stat")));
