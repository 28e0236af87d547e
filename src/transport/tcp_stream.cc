#include "transport/tcp_stream.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <sys/socket.h>

namespace metacomm {
namespace {

// Without this, a partition between two live ranks would stall them until TCP gives up, after many minutes.
constexpr unsigned kUnacknowledgedTimeoutMilliseconds = 2000;
constexpr size_t kStreamBufferSize = 16 << 10;
constexpr int kMaxStreamReadsPerEvent = 16;
constexpr size_t kMaxPieceCount = 16;

}  // namespace

void TcpStream::Start(StreamHandler& handler) {
  handler_ = &handler;
  setsockopt(socket_.get(), IPPROTO_TCP, TCP_USER_TIMEOUT, &kUnacknowledgedTimeoutMilliseconds,
             sizeof kUnacknowledgedTimeoutMilliseconds);
  loop_.Watch(socket_.get(), EPOLLIN, [this](uint32_t events) { HandleEvents(events); });
}

size_t TcpStream::Write(std::span<const ByteView> pieces) {
  if (is_write_blocked_) return 0;
  iovec vectors[kMaxPieceCount];
  msghdr message{.msg_iov = vectors};
  size_t offered_size = 0;
  for (const ByteView piece : pieces) {
    if (message.msg_iovlen < kMaxPieceCount) {
      vectors[message.msg_iovlen++] = {const_cast<uint8_t*>(piece.data()), piece.size()};
    }
    offered_size += piece.size();
  }
  const ssize_t result = sendmsg(socket_.get(), &message, MSG_NOSIGNAL);
  // The reader reports the failure.
  if (result < 0 && errno != EAGAIN && errno != EINTR) shutdown(socket_.get(), SHUT_RDWR);
  const size_t size = std::max<ssize_t>(result, 0);
  if (size < offered_size) {
    is_write_blocked_ = true;
    loop_.SetEvents(socket_.get(), EPOLLIN | EPOLLOUT);
  }
  return size;
}

void TcpStream::HandleEvents(uint32_t events) {
  for (int count = 0; (events & ~EPOLLOUT) != 0 && count < kMaxStreamReadsPerEvent; ++count) {
    uint8_t buffer[kStreamBufferSize];
    const std::span<uint8_t> direct = handler_->GetDirectBuffer();
    iovec vectors[] = {{direct.data(), direct.size()}, {buffer, sizeof buffer}};
    msghdr message{.msg_iov = vectors, .msg_iovlen = 2};
    const ssize_t result =
        direct.empty() ? recv(socket_.get(), buffer, sizeof buffer, 0) : recvmsg(socket_.get(), &message, 0);
    if (result < 0 && (errno == EAGAIN || errno == EINTR)) break;
    if (result <= 0) return handler_->HandleClose();
    const auto size = static_cast<size_t>(result);
    if (!direct.empty()) handler_->HandleInput(direct.first(std::min(size, direct.size())));
    if (size > direct.size()) handler_->HandleInput({buffer, size - direct.size()});
    if (size < direct.size() + sizeof buffer) break;
  }
  if ((events & EPOLLOUT) == 0) return;
  is_write_blocked_ = false;
  loop_.SetEvents(socket_.get(), EPOLLIN);
  handler_->HandleWritable();
}

}  // namespace metacomm
