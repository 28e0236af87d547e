/* Preloaded into every process of a simulated host.
   Outgoing connections come from the loopback address HISTORY_HOST, so that routing rules can cut hosts off.
   Syncs block while HISTORY_FLAG_DIRECTORY has the file hung-HISTORY_HOST. */
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int connect(int descriptor, const struct sockaddr* address, socklen_t length) {
  struct sockaddr_in source = {.sin_family = AF_INET};
  const char* host = getenv("HISTORY_HOST");
  const int is_enabled = 1;
  if (address->sa_family == AF_INET && host != NULL && inet_pton(AF_INET, host, &source.sin_addr) == 1) {
    setsockopt(descriptor, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, &is_enabled, sizeof is_enabled);
    bind(descriptor, (struct sockaddr*)&source, sizeof source);
  }
  return (int)syscall(SYS_connect, descriptor, address, length);
}

static void WaitForDisk(void) {
  const char *directory = getenv("HISTORY_FLAG_DIRECTORY"), *host = getenv("HISTORY_HOST");
  if (directory == NULL || host == NULL) return;
  char flag_path[1024];
  snprintf(flag_path, sizeof flag_path, "%s/hung-%s", directory, host);
  const int saved_errno = errno;
  while (access(flag_path, F_OK) == 0) usleep(20000);
  errno = saved_errno;
}

int fsync(int descriptor) {
  WaitForDisk();
  return (int)syscall(SYS_fsync, descriptor);
}

int fdatasync(int descriptor) {
  WaitForDisk();
  return (int)syscall(SYS_fdatasync, descriptor);
}
