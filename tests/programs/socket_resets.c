// A library for LD_PRELOAD that cuts TCP connections in the middle of a write, handshakes included.
// One write in RESET_PERIOD is cut, chosen by a generator seeded with the process's rank or index. Each cut
// appends one byte to the file RESET_LOG. Only ranks and gateways are affected.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

static uint32_t period;
static uint64_t counter;

__attribute__((constructor)) static void Initialize(void) {
  const char* rank = getenv("METACOMM_RANK");
  const char* number = rank != NULL ? rank : getenv("METACOMM_INDEX");
  if (number == NULL) return;
  period = atoi(getenv("RESET_PERIOD"));
  counter = (uint64_t)(2 * atoi(number) + (rank != NULL)) << 32;
}

static uint32_t DrawNumber(void) {
  uint64_t value = __atomic_add_fetch(&counter, 1, __ATOMIC_RELAXED) * 0x9e3779b97f4a7c15U;
  value = (value ^ value >> 30) * 0xbf58476d1ce4e5b9U;
  return (uint32_t)((value ^ value >> 27) * 0x94d049bb133111ebU >> 32);
}

static int IsInternetSocket(int descriptor) {
  int domain = 0;
  socklen_t size = sizeof domain;
  return getsockopt(descriptor, SOL_SOCKET, SO_DOMAIN, &domain, &size) == 0 && domain == AF_INET;
}

ssize_t sendmsg(int descriptor, const struct msghdr* message, int flags) {
  if (period == 0 || DrawNumber() % period != 0 || !IsInternetSocket(descriptor)) {
    return syscall(SYS_sendmsg, descriptor, message, flags);
  }
  const struct iovec* first = message->msg_iov;
  syscall(SYS_sendto, descriptor, first->iov_base, DrawNumber() % (first->iov_len + 1), flags, NULL, 0);
  // Connecting to AF_UNSPEC resets the connection and discards what is in flight.
  const struct sockaddr unspecified = {.sa_family = AF_UNSPEC};
  connect(descriptor, &unspecified, sizeof unspecified);
  const int log = open(getenv("RESET_LOG"), O_WRONLY | O_APPEND | O_CREAT, 0600);
  if (write(log, "x", 1) != 1) abort();
  close(log);
  errno = ECONNRESET;
  return -1;
}

ssize_t send(int descriptor, const void* data, size_t size, int flags) {
  struct iovec piece = {(void*)data, size};
  const struct msghdr message = {.msg_iov = &piece, .msg_iovlen = 1};
  return sendmsg(descriptor, &message, flags);
}
