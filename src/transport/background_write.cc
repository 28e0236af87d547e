#include "transport/background_write.h"

#include <sys/socket.h>

#include <system_error>

#include "base/system/background_thread.h"
#include "base/system/blocking_write.h"

namespace metacomm {
namespace {

constexpr int kMaxWriteCount = 4;

std::atomic<int> write_count = 0;

ssize_t SendWithoutSignal(int socket, const void* data, size_t size) {
  return send(socket, data, size, MSG_NOSIGNAL);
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
          const bool is_complete = WriteBlocking(self.socket_, bytes, SendWithoutSignal);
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
