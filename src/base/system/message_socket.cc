#include "base/system/message_socket.h"

#include <sys/socket.h>

#include <algorithm>

#include "base/system/blocking_write.h"

namespace metacomm {
namespace {

bool ReceiveExactly(int socket, void* data, size_t size) {
  for (size_t offset = 0; offset < size;) {
    const ssize_t count = recv(socket, static_cast<char*>(data) + offset, size - offset, 0);
    if (count == 0 || (count < 0 && errno != EINTR)) return false;
    offset += std::max<ssize_t>(count, 0);
  }
  return true;
}

}  // namespace

void SendMessage(int socket, ByteView body) {
  const uint64_t size = body.size();
  const auto send_some = [](int descriptor, const void* data, size_t data_size) {
    return send(descriptor, data, data_size, MSG_NOSIGNAL);
  };
  // A small message wakes its receiver once, and a large one is not copied.
  const ByteView first_part = body.first(std::min<size_t>(body.size(), 64 << 10));
  std::string message(reinterpret_cast<const char*>(&size), sizeof size);
  message += AsText(first_part);
  if (WriteBlocking(socket, AsBytes(message), send_some))
    WriteBlocking(socket, body.subspan(first_part.size()), send_some);
}

std::optional<Bytes> ReceiveMessage(int socket) {
  uint64_t size = 0;
  if (!ReceiveExactly(socket, &size, sizeof size)) return std::nullopt;
  Bytes body(size);
  if (!ReceiveExactly(socket, body.data(), size)) return std::nullopt;
  return body;
}

}  // namespace metacomm
