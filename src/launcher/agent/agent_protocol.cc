#include "launcher/agent/agent_protocol.h"

#include <sys/epoll.h>
#include <sys/socket.h>

namespace metacomm {
namespace {

constexpr size_t kHeaderSize = 5;
constexpr size_t kMaximumMessageSize = 16 << 20;

}  // namespace

AgentStream::AgentStream(EventLoop& loop, FileDescriptor socket, Side side, Callbacks callbacks)
    : loop_(loop),
      socket_(std::move(socket)),
      callbacks_(std::move(callbacks)),
      expects_greeting_(side == Side::kSupervisor),
      output_(side == Side::kAgent ? kGreeting : "") {
  loop_.Watch(socket_.get(), EPOLLIN | EPOLLOUT, [this](uint32_t events) {
    try {
      HandleEvents(events);
    } catch (const Error& error) {
      Close(error.what());
    }
  });
}

AgentStream::~AgentStream() { loop_.Unwatch(socket_.get()); }

void AgentStream::SendSerialized(AgentMessageType type, const Bytes& body) {
  if (!socket_) return;
  if (output_.empty()) loop_.SetEvents(socket_.get(), EPOLLIN | EPOLLOUT);
  ByteWriter header;
  header.WriteFixed<uint32_t>(body.size());
  header.WriteFixed(static_cast<uint8_t>(type));
  output_.append(AsText(header.bytes())).append(AsText(body));
}

void AgentStream::HandleEvents(uint32_t events) {
  if ((events & EPOLLOUT) != 0) {
    const ssize_t size = send(socket_.get(), output_.data(), output_.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
    // After an error, the peer's remaining messages are still read.
    if (size >= 0 || errno != EAGAIN) output_.erase(0, size < 0 ? output_.size() : size);
    if (output_.empty()) loop_.SetEvents(socket_.get(), EPOLLIN);
  }
  if (events == EPOLLOUT) return;
  char buffer[65536];
  const ssize_t size = recv(socket_.get(), buffer, sizeof buffer, MSG_DONTWAIT);
  if (size < 0 && errno == EAGAIN) return;
  if (size <= 0) return Close("");
  input_.append(buffer, size);
  if (!expects_greeting_ || SkipGreeting()) DispatchMessages();
}

bool AgentStream::SkipGreeting() {
  const size_t begin = input_.find(kGreetingPrefix);
  if (begin == std::string::npos || input_.size() - begin < kGreeting.size()) {
    input_.erase(0, input_.size() - std::min(input_.size(), kGreeting.size()));
    return false;
  }
  if (input_.compare(begin, kGreeting.size(), kGreeting) != 0) {
    throw Error(ErrorCode::kProtocol, "the host has another version of metacomm");
  }
  input_.erase(0, begin + kGreeting.size());
  expects_greeting_ = false;
  return true;
}

void AgentStream::DispatchMessages() {
  ByteView remaining = AsBytes(input_);
  while (remaining.size() >= kHeaderSize) {
    const size_t size = LoadBigEndian<uint32_t>(remaining.data());
    if (size > kMaximumMessageSize) throw Error(ErrorCode::kProtocol, "malformed agent message");
    if (remaining.size() < kHeaderSize + size) break;
    callbacks_.on_message(static_cast<AgentMessageType>(remaining[kHeaderSize - 1]),
                          SharedBytes::Copy(remaining.subspan(kHeaderSize, size)));
    remaining = remaining.subspan(kHeaderSize + size);
  }
  input_.erase(0, input_.size() - remaining.size());
}

void AgentStream::Close(const std::string& reason) {
  if (!socket_) return;
  loop_.Unwatch(socket_.get());
  socket_ = {};
  output_.clear();
  callbacks_.on_closed(reason);
}

}  // namespace metacomm
