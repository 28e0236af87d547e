#include "transport/background_write.h"

#include <poll.h>
#include <sys/socket.h>

#include <system_error>

#include "base/system/background_thread.h"

namespace metacomm {
namespace {

constexpr int kMaxWriteCount = 4;

std::atomic<int> write_count = 0;

bool WriteAll(int socket, ByteView bytes) {
  while (!bytes.empty()) {
    const ssize_t size = send(socket, bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (size >= 0) {
      bytes = bytes.subspan(size);
    } else if (errno == EAGAIN) {
      pollfd request{socket, POLLOUT, 0};
      poll(&request, 1, -1);
    } else if (errno != EINTR) {
      return false;
    }
  }
  return true;
}

}  // namespace

BackgroundWrite::BackgroundWrite(int socket) : socket_(socket) { ++write_count; }

std::unique_ptr<BackgroundWrite> BackgroundWrite::TryStart(int socket, SharedBytes bytes,
                                                           Completion completion) {
  if (write_count >= kMaxWriteCount) return nullptr;
  std::unique_ptr<BackgroundWrite> write(new BackgroundWrite(socket));
  try {
    write->thread_ =
        StartBackgroundThread([&self = *write, bytes = std::move(bytes), completion = std::move(completion)] {
          const bool is_complete = WriteAll(self.socket_, bytes);
          self.has_ended_ = true;
          completion(is_complete);
        });
  } catch (const std::system_error&) {
    return nullptr;
  }
  return write;
}

BackgroundWrite::~BackgroundWrite() {
  --write_count;
  if (!thread_.joinable()) return;
  if (!has_ended_) shutdown(socket_, SHUT_RDWR);
  thread_.join();
}

}  // namespace metacomm
