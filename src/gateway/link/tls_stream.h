#pragma once

#include <openssl/ssl.h>

#include <utility>

#include "base/system/event_loop.h"
#include "gateway/link/link_protocol.h"
#include "gateway/link/openssl_support.h"

namespace metacomm {

using TlsContext = OpenSslPointer<SSL_CTX, SSL_CTX_free>;

// TLS 1.3 in which both sides must present a certificate from the job's authority, and no other is trusted.
// Reads the files of GenerateCredentials. Throws kInvalidArgument, naming the file.
TlsContext CreateTlsContext(const std::string& credentials_directory);

// Frames over TLS on a non-blocking socket. A frame is its size (3 bytes), its type (1 byte) and its body.
// Handlers are called from the loop only, and may destroy the stream or replace the handlers.
class TlsStream {
 public:
  enum class Side : uint8_t { kDialer, kListener };

  struct Handlers {
    // A kProtocol exception closes the stream.
    std::function<void(LinkFrameType, const SharedBytes&)> on_frame;
    // The last call. kProtocol: a failure of TLS or a malformed frame; kSystem: any other cause.
    std::function<void(const Error&)> on_closed;
    // HasRoom has become true. May be empty.
    std::function<void()> on_writable;
    // The peer is authenticated; frames sent here leave with the end of the handshake. May be empty, and must
    // not destroy the stream.
    std::function<void()> on_established;
  };

  // A dialer's `socket` comes from StartConnect.
  TlsStream(EventLoop& loop, const TlsContext& context, FileDescriptor socket, Side side, Handlers handlers);
  TlsStream(const TlsStream&) = delete;
  ~TlsStream();

  void SetHandlers(Handlers handlers) { handlers_ = std::make_shared<Handlers>(std::move(handlers)); }
  // The server name of TLS, which is in the dialer's first message. Set it directly after the construction.
  void SetServerName(const std::string& name);
  std::string_view GetServerName() const;
  // Queues a frame of at most kMaxLinkFrameSize bytes. Frames wait for the end of the TLS handshake.
  void Send(LinkFrameType type, ByteView header, ByteView payload = {});
  void Flush();
  // Whether little waits here or, unsent, in the socket.
  bool HasRoom() const;
  // The flushed bytes that TCP has not yet transmitted.
  size_t GetUnsentSize();

  // Whether any byte was queued, or read, since the previous call.
  bool TakeHasSent() { return std::exchange(has_sent_, false); }
  bool TakeHasReceived() { return std::exchange(has_received_, false); }

  bool has_received() const { return has_received_; }
  int socket() const { return socket_.get(); }

 private:
  enum class State : uint8_t { kConnecting, kHandshaking, kOpen, kClosed };

  static BIO_METHOD* CreateBioMethod();
  int ReadSocket(char* buffer, int size);
  void HandleEvents(uint32_t events);
  void ContinueHandshake();
  // Returns false if no further input is available now.
  bool ReadPlaintext(uint8_t* buffer, size_t size, size_t& offset);
  void ReadFrames();
  void ThrowUnlessBlocked(int result);
  void WriteSocket();

  EventLoop& loop_;
  FileDescriptor socket_;
  OpenSslPointer<SSL, SSL_free> ssl_;
  State state_;
  std::shared_ptr<Handlers> handlers_;
  std::shared_ptr<bool> is_alive_ = std::make_shared<bool>(true);
  bool is_in_handler_ = false;
  bool has_sent_ = false, has_received_ = false;
  int socket_error_ = 0;

  Bytes plaintext_;
  size_t record_count_ = 0;  // An upper bound, for the current sending key.
  Bytes ciphertext_;
  size_t ciphertext_offset_ = 0;
  size_t unsent_limit_ = 0;
  size_t socket_unsent_size_ = 0;  // As last read.
  bool is_blocked_ = true;         // Waiting for EPOLLOUT.

  size_t read_allowance_ = 0;
  std::array<uint8_t, 4> frame_header_{};
  size_t frame_header_offset_ = 0;
  std::shared_ptr<uint8_t[]> frame_;
  size_t frame_offset_ = 0;
};

}  // namespace metacomm
