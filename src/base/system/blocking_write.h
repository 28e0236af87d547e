#pragma once

#include <poll.h>
#include <sys/types.h>

#include <cerrno>

#include "base/bytes.h"

namespace metacomm {

// Passes all of `bytes` to `write_some`, which has the contract of write(2), and waits while `descriptor` is
// full. Returns false after an error.
template <typename WriteFunction>
bool WriteBlocking(int descriptor, ByteView bytes, WriteFunction write_some) {
  while (!bytes.empty()) {
    const ssize_t size = write_some(descriptor, bytes.data(), bytes.size());
    if (size >= 0) {
      bytes = bytes.subspan(size);
    } else if (errno == EAGAIN) {
      pollfd request{descriptor, POLLOUT, 0};
      poll(&request, 1, -1);
    } else if (errno != EINTR) {
      return false;
    }
  }
  return true;
}

}  // namespace metacomm
