#include "transport/connection.h"

#include <sys/epoll.h>

#include <cstring>

#include "channel/byte_queue.h"
#include "transport/background_write.h"
#include "transport/socket.h"
#include "transport/timer.h"

namespace metacomm {
namespace {

// A new attempt finds a healed network sooner than the kernel's exponential backoff does.
constexpr Duration kConnectTimeout = 1200ms;
constexpr Duration kHandshakeTimeout = 10s;
constexpr size_t kReadBufferSize = 128 << 10;
constexpr int kMaxReadsPerEvent = 8;  // Bounds the delay of the loop's other connections.
constexpr size_t kMaxWritePieceCount = 128;
// Above any batch of results, so that a worker never needs another thread.
constexpr size_t kMinBackgroundWriteSize = 4 << 20;

// One per thread, so that an idle connection holds no buffer.
uint8_t* GetReadBuffer() {
  thread_local const auto buffer = std::make_unique_for_overwrite<uint8_t[]>(kReadBufferSize);
  return buffer.get();
}

class SocketConnection final : public Connection {
 public:
  SocketConnection(EventLoop& loop, Handshake::Side side, const Credentials& credentials, Handlers handlers)
      : loop_(loop),
        handlers_(std::make_shared<Handlers>(std::move(handlers))),
        handshake_(std::make_unique<Handshake>(side, credentials)) {}

  ~SocketConnection() override { Stop(); }

  void StartDial(const SocketAddress& address) {
    peer_name_ = FormatAddress(address);
    try {
      resolver_ =
          std::make_unique<Resolver>(loop_, address, [this](auto addresses, const std::string& error) {
            resolver_.reset();
            addresses_ = std::move(addresses);
            ConnectToNextAddress(error);
          });
    } catch (const std::runtime_error& error) {
      timer_.Start(0s, [this, cause = std::string(error.what())] { Close(ErrorCode::kSystem, cause); });
    }
  }

  void StartAccept(FileDescriptor socket) {
    socket_ = std::move(socket);
    peer_name_ = FormatAddress(GetRemoteAddress(socket_.get()));
    StartHandshake();
  }

  void SetHandlers(Handlers handlers) override {
    handlers_ = std::make_shared<Handlers>(std::move(handlers));
  }

  void Send(FrameType type, ByteView header, SharedBytes payload) override {
    const FrameHeader frame_header = EncodeFrameHeader(type, uint64_t{header.size()} + payload.size());
    if (!*is_active_ || has_write_failed_) return;
    queue_.AppendCopy(frame_header);
    queue_.AppendCopy(header);
    queue_.AppendShared(std::move(payload));
    if (is_write_deferred_ || is_write_blocked_) return;
    is_write_deferred_ = true;
    loop_.Defer([this, is_active = is_active_] {
      if (!*is_active) return;
      is_write_deferred_ = false;
      if (!handshake_) WriteOrBlock();
    });
  }

  void Flush() override {
    if (IsOpen()) Write();
  }

  size_t GetQueuedSize() const override { return queue_.size(); }
  uint64_t GetReceivedSize() const override { return received_size_; }
  bool IsOpen() const override { return *is_active_ && !handshake_; }
  bool HasPeerNamedJob() const override { return !handshake_ || handshake_->has_greeting(); }
  const ClientIdentity& GetPeer() const override { return peer_; }
  std::string GetLocalHost() const override { return GetLocalAddress(socket_.get()).host; }

  void DisableReadAhead() override { reads_ahead_ = false; }

  FileDescriptor ReleaseSocket() override {
    Stop();
    return std::move(socket_);
  }

 private:
  void Stop() {
    *is_active_ = false;
    timer_.Cancel();
    background_write_.reset();
    if (socket_) loop_.Unwatch(socket_.get());
  }

  // Like every call of a handler, this may destroy the connection.
  void Close(ErrorCode code, const std::string& cause) {
    Stop();
    socket_ = {};
    queue_.DiscardUntil(queue_.end_offset());
    const auto handlers = handlers_;
    if (handlers->on_closed) handlers->on_closed(Error(code, "connection with " + peer_name_ + ": " + cause));
  }

  void ConnectToNextAddress(std::string error) {
    if (socket_) loop_.Unwatch(socket_.get());
    socket_ = {};
    while (!socket_ && next_address_index_ < addresses_.size()) {
      try {
        socket_ = StartConnect(addresses_[next_address_index_++]);
      } catch (const Error& connect_error) {
        error = connect_error.what();
      }
    }
    if (!socket_) return Close(ErrorCode::kSystem, error);
    timer_.Start(kConnectTimeout, [this] { ConnectToNextAddress("cannot connect: no answer"); });
    loop_.Watch(socket_.get(), EPOLLOUT, [this](uint32_t) {
      if (const int code = GetConnectError(socket_.get()); code != 0) {
        return ConnectToNextAddress(std::string("cannot connect: ") + std::strerror(code));
      }
      loop_.Unwatch(socket_.get());
      StartHandshake();
    });
  }

  void StartHandshake() {
    timer_.Start(kHandshakeTimeout, [this] { Close(ErrorCode::kSystem, "the handshake timed out"); });
    loop_.Watch(socket_.get(), EPOLLIN, [this](uint32_t events) { HandleEvents(events); });
    SendHandshakeMessage();
  }

  // A handshake message always fits the empty buffer of a new socket. A failure shows on the next read.
  void SendHandshakeMessage() {
    Bytes message = handshake_->TakeOutput();
    if (message.empty()) return;
    const FrameHeader header = EncodeFrameHeader(FrameType::kHandshake, message.size());
    message.insert(message.begin(), header.begin(), header.end());
    send(socket_.get(), message.data(), message.size(), MSG_NOSIGNAL);
  }

  void HandleEvents(uint32_t events) {
    const auto is_active = is_active_;
    if ((events & ~EPOLLOUT) != 0) {
      try {
        for (int count = 0; count < kMaxReadsPerEvent && Read(*is_active);) ++count;
      } catch (const Error& error) {
        if (error.code() != ErrorCode::kProtocol) throw;
        if (!*is_active) return LogMessage(error.what());
        if (handshake_) {
          SendHandshakeMessage();
        } else {
          LogMessage("closing the connection with " + peer_name_ + ": " + error.what());
        }
        return Close(ErrorCode::kProtocol, error.what());
      }
    }
    if (*is_active && (events & EPOLLOUT) != 0) WriteOrBlock();
  }

  // Returns whether more input may be waiting. `is_active` outlives the connection.
  bool Read(const bool& is_active) {
    const std::span<uint8_t> missing = parser_.GetMissingPart();
    const size_t buffer_size = reads_ahead_ && !handshake_ ? kReadBufferSize : 0;
    iovec pieces[] = {{missing.data(), missing.size()},
                      {buffer_size == 0 ? nullptr : GetReadBuffer(), buffer_size}};
    msghdr message{.msg_iov = pieces, .msg_iovlen = 2};
    const ssize_t result = recvmsg(socket_.get(), &message, 0);
    if (result <= 0) {
      if (result == 0 || (errno != EAGAIN && errno != EINTR)) {
        Close(ErrorCode::kSystem, result == 0 ? "closed by the peer" : std::strerror(errno));
      }
      return false;
    }
    const auto size = static_cast<size_t>(result);
    received_size_ += size;
    const size_t direct_size = std::min(size, missing.size());
    parser_.CommitDirectInput(direct_size);
    ByteView input(static_cast<const uint8_t*>(pieces[1].iov_base), size - direct_size);
    while (auto frame = parser_.Parse(input, handshake_ ? kMaxHandshakeSize : kMaxFrameSize)) {
      HandleFrame(std::move(*frame));
      if (!is_active) return false;
    }
    return size == missing.size() + buffer_size;
  }

  void HandleFrame(Frame frame) {
    if ((frame.type == FrameType::kHandshake) != (handshake_ != nullptr)) {
      throw Error(ErrorCode::kProtocol,
                  "malformed frame: unexpected type " + std::to_string(static_cast<int>(frame.type)));
    }
    const auto handlers = handlers_;
    if (!handshake_) {
      if (handlers->on_frame) handlers->on_frame(frame.type, std::move(frame.content));
      return;
    }
    handshake_->HandleMessage(frame.content);
    SendHandshakeMessage();
    if (!handshake_->is_complete()) return;
    peer_ = handshake_->peer();
    handshake_.reset();
    addresses_ = {};
    timer_.Cancel();
    if (!queue_.empty()) SetWriteBlocked(true);
    if (handlers->on_connected) handlers->on_connected();
  }

  void SetWriteBlocked(bool is_blocked) {
    if (std::exchange(is_write_blocked_, is_blocked) == is_blocked) return;
    loop_.SetEvents(socket_.get(), is_blocked ? EPOLLIN | EPOLLOUT : EPOLLIN);
  }

  // The reader reports the close, after the frames that the peer sent before it.
  void HandleWriteFailure() {
    has_write_failed_ = true;
    queue_.DiscardUntil(queue_.end_offset());
    shutdown(socket_.get(), SHUT_RDWR);
  }

  // Returns whether another thread writes the front of the queue.
  bool WriteInBackground() {
    if (background_write_) return true;
    if (queue_.size() < kMinBackgroundWriteSize) return false;
    SharedBytes bytes = queue_.GetSharedFront();
    if (bytes.size() < kMinBackgroundWriteSize) return false;
    const uint64_t end_offset = queue_.begin_offset() + bytes.size();
    const auto complete = [this, end_offset, is_active = is_active_](bool is_complete) {
      if (!*is_active) return;
      background_write_.reset();
      queue_.DiscardUntil(end_offset);
      if (!is_complete) HandleWriteFailure();
      WriteOrBlock();
    };
    background_write_ = BackgroundWrite::TryStart(
        socket_.get(), std::move(bytes),
        [&loop = loop_, complete](bool is_complete) { loop.Post(std::bind_front(complete, is_complete)); });
    return background_write_ != nullptr;
  }

  void Write() {
    while (!queue_.empty() && !WriteInBackground()) {
      iovec pieces[kMaxWritePieceCount];
      msghdr message{.msg_iov = pieces};
      uint64_t offered_size = 0;
      queue_.ForEachPiece(queue_.begin_offset(), [&](ByteView piece) {
        if (offered_size > 0 && piece.size() >= kMinBackgroundWriteSize) return false;
        pieces[message.msg_iovlen++] = {const_cast<uint8_t*>(piece.data()), piece.size()};
        offered_size += piece.size();
        return message.msg_iovlen < kMaxWritePieceCount && offered_size < kMaxFrameSize;
      });
      const ssize_t size = sendmsg(socket_.get(), &message, MSG_NOSIGNAL);
      if (size >= 0) {
        queue_.DiscardUntil(queue_.begin_offset() + size);
        if (static_cast<uint64_t>(size) < offered_size) return;
      } else if (errno == EAGAIN) {
        return;
      } else if (errno != EINTR) {
        HandleWriteFailure();
      }
    }
  }

  void WriteOrBlock() {
    Write();
    SetWriteBlocked(!queue_.empty() && !background_write_);
  }

  EventLoop& loop_;
  std::shared_ptr<Handlers> handlers_;  // Shared so that a running handler survives its replacement.
  // False once closed or destroyed.
  const std::shared_ptr<bool> is_active_ = std::make_shared<bool>(true);
  std::string peer_name_;
  std::unique_ptr<Resolver> resolver_;
  std::vector<ResolvedAddress> addresses_;
  size_t next_address_index_ = 0;
  FileDescriptor socket_;
  Timer timer_{loop_};
  std::unique_ptr<Handshake> handshake_;  // Empty once authenticated.
  ClientIdentity peer_;
  FrameParser parser_;
  uint64_t received_size_ = 0;
  ByteQueue queue_;
  std::unique_ptr<BackgroundWrite> background_write_;
  bool reads_ahead_ = true;
  bool is_write_deferred_ = false;
  bool is_write_blocked_ = false;
  bool has_write_failed_ = false;
};

}  // namespace

std::unique_ptr<Connection> Dial(EventLoop& loop, const SocketAddress& address,
                                 const Credentials& credentials, Connection::Handlers handlers) {
  auto connection =
      std::make_unique<SocketConnection>(loop, Handshake::Side::kDialer, credentials, std::move(handlers));
  connection->StartDial(address);
  return connection;
}

std::unique_ptr<Connection> Authenticate(EventLoop& loop, FileDescriptor socket,
                                         const Credentials& credentials, Connection::Handlers handlers) {
  auto connection =
      std::make_unique<SocketConnection>(loop, Handshake::Side::kListener, credentials, std::move(handlers));
  connection->StartAccept(std::move(socket));
  return connection;
}

}  // namespace metacomm
