#include "ensemble/worker/resources/node_connection.h"

#include <fcntl.h>
#include <poll.h>

#include "base/system/message_socket.h"
#include "transport/socket.h"

namespace metacomm {

void SendStreamData(int socket, RemoteStream stream, ByteView data) {
  Bytes message = {static_cast<uint8_t>(stream)};
  message.insert(message.end(), data.begin(), data.end());
  SendMessage(socket, message);
}

void SendNodeSignal(int socket, NodeSignal signal) { send(socket, &signal, 1, MSG_NOSIGNAL | MSG_DONTWAIT); }

void SendNodeSignal(int socket, NodeSignal signal, ByteView message) {
  SendNodeSignal(socket, signal);
  SendMessage(socket, message);
}

bool WaitForDescriptor(int descriptor, int16_t events, Duration timeout) {
  pollfd event{descriptor, events};
  int count = 0;
  do {
    count = poll(&event, 1, static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(timeout).count()));
  } while (count < 0 && errno == EINTR);
  return count > 0;
}

void SetReceiveTimeout(int socket, Duration timeout) {
  const auto microseconds = std::chrono::ceil<std::chrono::microseconds>(timeout).count();
  const timeval value{static_cast<time_t>(microseconds / 1'000'000),
                      static_cast<suseconds_t>(microseconds % 1'000'000)};
  setsockopt(socket, SOL_SOCKET, SO_RCVTIMEO, &value, sizeof value);
}

FileDescriptor ConnectToNode(const SocketAddress& address, const std::string& token, Duration timeout) {
  FileDescriptor socket = StartConnect(ResolveFirstAddress(address));
  errno = WaitForDescriptor(socket.get(), POLLOUT, timeout) ? GetConnectError(socket.get()) : ETIMEDOUT;
  if (errno != 0) ThrowSystemError("cannot connect to " + FormatAddress(address));
  fcntl(socket.get(), F_SETFL, 0);
  send(socket.get(), token.data(), token.size(), MSG_NOSIGNAL);
  return socket;
}

bool AuthenticateNode(int socket, const std::string& token, Duration timeout) {
  fcntl(socket, F_SETFL, 0);
  SetReceiveTimeout(socket, timeout);
  std::array<char, kNodeTokenSize> received{};
  if (token.size() != kNodeTokenSize ||
      recv(socket, received.data(), received.size(), MSG_WAITALL) != kNodeTokenSize)
    return false;
  // The time does not depend on where they differ.
  int difference = 0;
  for (size_t index = 0; index < kNodeTokenSize; ++index) difference |= received[index] ^ token[index];
  return difference == 0;
}

}  // namespace metacomm
