/* Preloaded library: binds each outgoing IPv4 connection to the loopback address HISTORY_HOST, so that
 * routing rules can partition hosts. */
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int connect(int descriptor, const struct sockaddr* address, socklen_t length) {
  struct sockaddr_in source = {.sin_family = AF_INET};
  const char* host = getenv("HISTORY_HOST");
  int is_enabled = 1;
  if (address->sa_family == AF_INET && host && inet_pton(AF_INET, host, &source.sin_addr) == 1) {
    setsockopt(descriptor, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, &is_enabled, sizeof is_enabled);
    bind(descriptor, (struct sockaddr*)&source, sizeof source);
  }
  return syscall(SYS_connect, descriptor, address, length);
}
