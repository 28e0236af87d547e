#include "gateway/link/tls_stream.h"

#include <linux/sockios.h>
#include <netinet/in.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>

#include <bit>
#include <cstring>

#include "gateway/link/credentials.h"
#include "gateway/link/tcp_tuning.h"
#include "transport/socket.h"

namespace metacomm {
namespace {

// One event reads at most this much, so that a fast stream does not delay the others.
constexpr size_t kMaxReadSize = 512 << 10;
constexpr size_t kMinUnsentLimit = 4 << 10;
constexpr size_t kMaxUnsentLimit = 128 << 10;
constexpr size_t kMaxBufferedPlaintextSize = 16 << 10;
// RFC 8446, section 5.5, allows 2^24.5 records per AES-GCM key, and OpenSSL does not update a key by itself.
constexpr size_t kMaxRecordsPerKey = 1 << 22;

}  // namespace

TlsContext CreateTlsContext(const std::string& credentials_directory) {
  TlsContext owner(SSL_CTX_new(TLS_method()));
  SSL_CTX* const context = owner.get();
  if (context == nullptr || SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) != 1 ||
      SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256:TLS_CHACHA20_POLY1305_SHA256") != 1) {
    throw Error(ErrorCode::kSystem, "cannot initialize TLS 1.3: " + TakeOpenSslError());
  }
  const auto load_file = [&](const char* name, int (*load)(SSL_CTX*, const char*)) {
    const std::string path = credentials_directory + "/" + name;
    if (load(context, path.c_str()) != 1) {
      throw Error(ErrorCode::kInvalidArgument,
                  "cannot load the TLS credentials from " + path + ": " + TakeOpenSslError());
    }
  };
  load_file(kAuthorityCertificateFile, SSL_CTX_load_verify_file);
  load_file(kGatewayCertificateFile, SSL_CTX_use_certificate_chain_file);
  load_file(kGatewayKeyFile, [](SSL_CTX* target, const char* path) {
    return SSL_CTX_use_PrivateKey_file(target, path, SSL_FILETYPE_PEM);
  });
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN);
  // One recv call then fetches several records.
  SSL_CTX_set_read_ahead(context, 1);
  SSL_CTX_set_default_read_buffer_len(context, 128 << 10);
  return owner;
}

// TLS writes into ciphertext_, so it never has to retry a write, and one send call carries several records.
BIO_METHOD* TlsStream::CreateBioMethod() {
  BIO_METHOD* const method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "metacomm stream");
  METACOMM_CHECK(method != nullptr);
  BIO_meth_set_write(method, [](BIO* bio, const char* data, int size) {
    Bytes& output = static_cast<TlsStream*>(BIO_get_data(bio))->ciphertext_;
    const ByteView bytes = AsBytes({data, static_cast<size_t>(size)});
    output.insert(output.end(), bytes.begin(), bytes.end());
    return size;
  });
  BIO_meth_set_read(method, [](BIO* bio, char* buffer, int size) {
    BIO_clear_retry_flags(bio);
    const int result = static_cast<TlsStream*>(BIO_get_data(bio))->ReadSocket(buffer, size);
    if (result < 0) BIO_set_retry_read(bio);
    return result;
  });
  BIO_meth_set_ctrl(method,
                    [](BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
  return method;
}

TlsStream::TlsStream(EventLoop& loop, const TlsContext& context, FileDescriptor socket, Side side,
                     Handlers handlers)
    : loop_(loop),
      socket_(std::move(socket)),
      ssl_(SSL_new(context.get())),
      state_(side == Side::kDialer ? State::kConnecting : State::kHandshaking) {
  static BIO_METHOD* const bio_method = CreateBioMethod();
  BIO* const bio = ssl_ ? BIO_new(bio_method) : nullptr;
  if (bio == nullptr) throw Error(ErrorCode::kSystem, "cannot create a TLS stream: " + TakeOpenSslError());
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(ssl_.get(), bio, bio);
  side == Side::kDialer ? SSL_set_connect_state(ssl_.get()) : SSL_set_accept_state(ssl_.get());
  SetHandlers(std::move(handlers));
  loop_.Watch(socket_.get(), EPOLLIN | EPOLLOUT, [this](uint32_t events) { HandleEvents(events); });
}

TlsStream::~TlsStream() {
  // A reset discards what is unsent, which would otherwise compete with the next session after a heal.
  if (int queued_size = 0;
      state_ == State::kOpen && ioctl(socket_.get(), SIOCOUTQ, &queued_size) == 0 && queued_size > 0) {
    const linger no_linger{.l_onoff = 1, .l_linger = 0};
    setsockopt(socket_.get(), SOL_SOCKET, SO_LINGER, &no_linger, sizeof no_linger);
  }
  *is_alive_ = false;
  loop_.Unwatch(socket_.get());
}

void TlsStream::SetServerName(const std::string& name) { SSL_set_tlsext_host_name(ssl_.get(), name.c_str()); }

std::string_view TlsStream::GetServerName() const {
  const char* name = SSL_get_servername(ssl_.get(), TLSEXT_NAMETYPE_host_name);
  return name == nullptr ? "" : name;
}

// Returns -1 if the caller should retry after the next event, and 0 at the end of the input.
int TlsStream::ReadSocket(char* buffer, int size) {
  if (read_allowance_ == 0) return -1;
  const ssize_t result = recv(socket_.get(), buffer, size, 0);
  if (result < 0) {
    if (errno == EAGAIN || errno == EINTR) return -1;
    socket_error_ = errno;
    return 0;
  }
  has_received_ = true;
  // A short read has emptied the socket.
  read_allowance_ -= result < size ? read_allowance_ : std::min<size_t>(read_allowance_, result);
  return static_cast<int>(result);
}

void TlsStream::HandleEvents(uint32_t events) {
  const std::shared_ptr<bool> is_alive = is_alive_;
  try {
    if (state_ == State::kConnecting) {
      if (const int error = GetConnectError(socket_.get()))
        throw Error(ErrorCode::kSystem, std::strerror(error));
      state_ = State::kHandshaking;
    }
    read_allowance_ = (events & ~EPOLLOUT) != 0 ? kMaxReadSize : 0;
    if (state_ == State::kHandshaking) ContinueHandshake();
    if ((events & EPOLLOUT) != 0) {
      WriteSocket();
      if (const auto handlers = handlers_; !is_blocked_ && handlers->on_writable) handlers->on_writable();
    }
    if (*is_alive && state_ == State::kOpen) ReadFrames();
  } catch (const Error& error) {
    // A handler's own failure is not a fault of this stream.
    if (!*is_alive || (is_in_handler_ && error.code() != ErrorCode::kProtocol)) throw;
    WriteSocket();  // TLS may have queued an alert that tells the peer the cause.
    state_ = State::kClosed;
    loop_.Unwatch(socket_.get());
    const auto handlers = handlers_;
    handlers->on_closed(error);
  }
}

void TlsStream::ThrowUnlessBlocked(int result) {
  const int status = SSL_get_error(ssl_.get(), result);
  if (status == SSL_ERROR_WANT_READ) return;
  if (status != SSL_ERROR_SSL || ERR_GET_REASON(ERR_peek_error()) == SSL_R_UNEXPECTED_EOF_WHILE_READING) {
    ERR_clear_error();
    throw Error(ErrorCode::kSystem, socket_error_ != 0 ? std::strerror(socket_error_) : "closed by the peer");
  }
  std::string reason = "TLS failure: " + TakeOpenSslError();
  if (const long verify_result = SSL_get_verify_result(ssl_.get()); verify_result != X509_V_OK) {
    reason += std::string(" (") + X509_verify_cert_error_string(verify_result) +
              "); the peer's credentials are not those of this job";
  }
  throw Error(ErrorCode::kProtocol, reason);
}

void TlsStream::ContinueHandshake() {
  ERR_clear_error();
  const int result = SSL_do_handshake(ssl_.get());
  if (result == 1) {
    state_ = State::kOpen;
    if (handlers_->on_established) handlers_->on_established();
    Flush();
  } else {
    ThrowUnlessBlocked(result);
  }
  WriteSocket();
}

bool TlsStream::ReadPlaintext(uint8_t* buffer, size_t size, size_t& offset) {
  while (offset < size) {
    size_t read_size = 0;
    const int result = SSL_read_ex(ssl_.get(), buffer + offset, size - offset, &read_size);
    if (result != 1) {
      ThrowUnlessBlocked(result);
      return false;
    }
    offset += read_size;
  }
  return true;
}

void TlsStream::ReadFrames() {
  const std::shared_ptr<bool> is_alive = is_alive_;
  ERR_clear_error();
  while (ReadPlaintext(frame_header_.data(), frame_header_.size(), frame_header_offset_)) {
    const size_t size = LoadBigEndian<uint32_t>(frame_header_.data()) >> 8;
    if (size > kMaxLinkFrameSize) {
      throw Error(ErrorCode::kProtocol,
                  "frame size " + std::to_string(size) + " exceeds " + std::to_string(kMaxLinkFrameSize));
    }
    if (!frame_) frame_ = std::make_shared_for_overwrite<uint8_t[]>(size);
    if (!ReadPlaintext(frame_.get(), size, frame_offset_)) return;
    frame_header_offset_ = frame_offset_ = 0;
    const ByteView body(frame_.get(), size);
    const auto handlers = handlers_;
    is_in_handler_ = true;
    handlers->on_frame(static_cast<LinkFrameType>(frame_header_[3]),
                       SharedBytes(std::exchange(frame_, nullptr), body));
    if (!*is_alive) return;
    is_in_handler_ = false;
  }
}

void TlsStream::Send(LinkFrameType type, ByteView header, ByteView payload) {
  const size_t size = header.size() + payload.size();
  METACOMM_CHECK(size <= kMaxLinkFrameSize);
  has_sent_ = true;
  std::array<uint8_t, 4> frame_header;
  StoreBigEndian(frame_header.data(), static_cast<uint32_t>(size << 8 | static_cast<uint8_t>(type)));
  for (const ByteView part : {ByteView(frame_header), header, payload})
    plaintext_.insert(plaintext_.end(), part.begin(), part.end());
}

void TlsStream::Flush() {
  if (plaintext_.empty() || state_ != State::kOpen) return;
  // The socket holds about two writes unsent: enough to keep TCP busy until the next one.
  const size_t limit = std::clamp(std::bit_ceil(2 * plaintext_.size()), kMinUnsentLimit, kMaxUnsentLimit);
  if (limit > unsent_limit_ || (limit < unsent_limit_ / 4 && is_blocked_)) {
    constexpr int kUnsentLimitOption = 25;  // TCP_NOTSENT_LOWAT, from Linux 3.12.
    const int value = static_cast<int>(limit);
    if (setsockopt(socket_.get(), IPPROTO_TCP, kUnsentLimitOption, &value, sizeof value) == 0)
      unsent_limit_ = limit;
  }
  record_count_ += plaintext_.size() / SSL3_RT_MAX_PLAIN_LENGTH + 1;
  if (record_count_ >= kMaxRecordsPerKey && SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) == 1) {
    record_count_ = 0;
  }
  // After a failure the stream must not continue with a gap; the next read reports the end.
  if (SSL_write(ssl_.get(), plaintext_.data(), static_cast<int>(plaintext_.size())) <= 0)
    shutdown(socket_.get(), SHUT_RDWR);
  plaintext_.clear();
  WriteSocket();
}

void TlsStream::WriteSocket() {
  if (state_ == State::kConnecting) return;
  if (!ciphertext_.empty()) {
    const ssize_t result = send(socket_.get(), ciphertext_.data() + ciphertext_offset_,
                                ciphertext_.size() - ciphertext_offset_, MSG_NOSIGNAL);
    if (result >= 0) {
      ciphertext_offset_ += result;
    } else if (errno != EAGAIN && errno != EINTR) {
      socket_error_ = errno;
      shutdown(socket_.get(), SHUT_RDWR);
      ciphertext_offset_ = ciphertext_.size();
    }
    if (ciphertext_offset_ >= ciphertext_.size() / 2) {
      ciphertext_.erase(ciphertext_.begin(), ciphertext_.begin() + std::exchange(ciphertext_offset_, 0));
    }
  }
  // The kernel reports EPOLLOUT below half of TCP_NOTSENT_LOWAT.
  socket_unsent_size_ = GetSocketUnsentSize(socket_.get());
  const bool is_blocked =
      !ciphertext_.empty() || (unsent_limit_ > 0 && socket_unsent_size_ >= unsent_limit_ / 2);
  if (is_blocked != is_blocked_) loop_.SetEvents(socket_.get(), is_blocked ? EPOLLIN | EPOLLOUT : EPOLLIN);
  is_blocked_ = is_blocked;
}

size_t TlsStream::GetUnsentSize() {
  if (socket_unsent_size_ > 0) socket_unsent_size_ = GetSocketUnsentSize(socket_.get());
  return socket_unsent_size_ + ciphertext_.size() - ciphertext_offset_;
}

bool TlsStream::HasRoom() const {
  return state_ == State::kOpen && !is_blocked_ && plaintext_.size() < kMaxBufferedPlaintextSize;
}

}  // namespace metacomm
