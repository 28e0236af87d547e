#include "transport/ofi_transport.h"

#include <sys/epoll.h>

#include "base/serialization.h"
#include "channel/gather.h"
#include "transport/ofi_endpoint.h"
#include "transport/timer.h"
#include "wire/hmac.h"

namespace metacomm {
namespace {

// A datagram starts with the receiving stream's token (8 bytes) and a sequence number (4 bytes).
constexpr size_t kDatagramHeaderSize = 12;
// Bounds the buffers that a paused or dead peer can hold.
constexpr int kMaxPendingSendCount = 32;
// Providers need calls to make progress, and do not signal every reason for one.
constexpr Duration kBusySleepLimit = 1ms;
constexpr Duration kIdleSleepLimit = 50ms;
// A stream whose provider neither accepts nor completes a send for this long is broken.
constexpr Duration kStallTimeout = 5s;

struct StreamDescription {
  std::string provider;
  SharedBytes address;
  uint64_t token = 0;  // Random. It authenticates datagrams, since anyone on the fabric can send some.
  METACOMM_FIELDS(provider, address, token)
};

class OfiStream;
using StreamTable = std::unordered_map<uint64_t, OfiStream*>;  // By token.

// It exists from the offer on, because the peer's first datagrams can overtake its answer.
class OfiStream final : public Stream {
 public:
  OfiStream(EventLoop& loop, OfiEndpoint& endpoint, StreamTable& streams)
      : loop_(loop), endpoint_(endpoint), streams_(streams) {
    streams_[token_] = this;
  }

  ~OfiStream() override {
    if (socket_) loop_.Unwatch(socket_.get());
    streams_.erase(token_);
  }

  Bytes GetDescription() const {
    return Serialize(StreamDescription{endpoint_.GetProviderName(), endpoint_.GetAddress(), token_});
  }

  void Connect(FileDescriptor socket, const StreamDescription& peer) {
    socket_ = std::move(socket);
    peer_ = endpoint_.AddPeer(peer.address);
    peer_token_ = peer.token;
  }

  void Start(StreamHandler& handler) override {
    handler_ = &handler;
    // The socket carries nothing, and becomes readable when the peer closes the stream or exits.
    loop_.Watch(socket_.get(), EPOLLIN, [this](uint32_t) { handler_->HandleClose(); });
  }

  size_t Write(std::span<const ByteView> pieces) override {
    const size_t total_size = GetTotalSize(pieces);
    size_t written_size = 0;
    while (written_size < total_size && pending_send_count_ < kMaxPendingSendCount) {
      const size_t size =
          std::min(total_size - written_size, OfiEndpoint::kMaxDatagramSize - kDatagramHeaderSize);
      uint8_t* buffer = endpoint_.GetSendBuffer();
      StoreBigEndian(buffer, peer_token_);
      StoreBigEndian(buffer + sizeof peer_token_, send_sequence_);
      GatherPieces(pieces, written_size, {buffer + kDatagramHeaderSize, size});
      if (!endpoint_.Send(peer_, kDatagramHeaderSize + size, token_)) break;
      ++send_sequence_;
      ++pending_send_count_;
      written_size += size;
    }
    is_write_blocked_ = written_size < total_size;
    if (!stall_timer_.is_pending()) StartStallTimer();
    return written_size;
  }

  void HandleDatagram(uint32_t sequence, ByteView bytes) {
    if (!handler_ || sequence != receive_sequence_) {
      early_datagrams_.try_emplace(sequence, bytes.begin(), bytes.end());
      return;
    }
    ++receive_sequence_;
    handler_->HandleInput(bytes);
  }

  void HandleSent(bool has_succeeded) {
    --pending_send_count_;
    has_completed_send_ = true;
    if (has_succeeded || std::exchange(has_failed_, true)) return;
    stall_timer_.Start(0s, [this] { handler_->HandleClose(); });
  }

  // Returns whether anything happened.
  bool Resume() {
    if (!handler_) return false;
    const std::pair sequences(send_sequence_, receive_sequence_);
    while (const auto datagram = early_datagrams_.extract(receive_sequence_))
      HandleDatagram(datagram.key(), datagram.mapped());
    if (is_write_blocked_ && pending_send_count_ < kMaxPendingSendCount) handler_->HandleWritable();
    return sequences != std::pair(send_sequence_, receive_sequence_);
  }

  bool IsSending() const { return is_write_blocked_ || pending_send_count_ > 0; }

 private:
  void StartStallTimer() {
    has_completed_send_ = false;
    stall_timer_.Start(kStallTimeout, [this] {
      if (IsSending()) has_completed_send_ ? StartStallTimer() : handler_->HandleClose();
    });
  }

  EventLoop& loop_;
  OfiEndpoint& endpoint_;
  StreamTable& streams_;
  const uint64_t token_ = LoadBigEndian<uint64_t>(GenerateRandomBytes(sizeof token_).data());
  FileDescriptor socket_;
  OfiEndpoint::PeerHandle peer_ = 0;
  uint64_t peer_token_ = 0;
  StreamHandler* handler_ = nullptr;
  uint32_t send_sequence_ = 0;
  uint32_t receive_sequence_ = 0;
  std::map<uint32_t, Bytes> early_datagrams_;
  int pending_send_count_ = 0;
  bool is_write_blocked_ = false;
  bool has_completed_send_ = false;  // Since the stall timer started.
  bool has_failed_ = false;
  Timer stall_timer_{loop_};
};

class OfiOffer final : public StreamOffer {
 public:
  explicit OfiOffer(std::unique_ptr<OfiStream> stream) : stream_(std::move(stream)) {}

  Bytes GetDescription() const override { return stream_->GetDescription(); }
  std::unique_ptr<Stream> CreateStream(FileDescriptor socket, ByteView description) override {
    stream_->Connect(std::move(socket), Deserialize<StreamDescription>(SharedBytes::Copy(description)));
    return std::move(stream_);
  }

 private:
  std::unique_ptr<OfiStream> stream_;
};

class OfiTransport final : public Transport {
 public:
  OfiTransport(EventLoop& loop, const std::string& host) : loop_(loop) {
    OfiEndpoint::Handlers handlers;
    handlers.on_datagram = [this](ByteView datagram) {
      if (datagram.size() < kDatagramHeaderSize) return;
      const auto stream = streams_.find(LoadBigEndian<uint64_t>(datagram.data()));
      if (stream == streams_.end()) return;
      stream->second->HandleDatagram(LoadBigEndian<uint32_t>(&datagram[8]),
                                     datagram.subspan(kDatagramHeaderSize));
    };
    handlers.on_sent = [this](uint64_t token, bool has_succeeded) {
      if (const auto stream = streams_.find(token); stream != streams_.end())
        stream->second->HandleSent(has_succeeded);
    };
    endpoint_ = OpenOfiEndpoint(host, std::move(handlers));
    if (endpoint_ && endpoint_->GetWaitDescriptor() >= 0)
      loop_.Watch(endpoint_->GetWaitDescriptor(), 0, [](uint32_t) {});
  }

  ~OfiTransport() override {
    if (endpoint_) loop_.Unwatch(endpoint_->GetWaitDescriptor());
  }

  bool has_endpoint() const { return endpoint_ != nullptr; }

  std::string DescribeChoice() const override {
    return "the libfabric provider " + endpoint_->GetProviderName() + " on " + endpoint_->GetDomainName();
  }

  std::unique_ptr<StreamOffer> MakeOffer() override {
    return std::make_unique<OfiOffer>(std::make_unique<OfiStream>(loop_, *endpoint_, streams_));
  }

  std::unique_ptr<StreamOffer> AnswerOffer(ByteView encoded) override {
    const auto description = Deserialize<StreamDescription>(SharedBytes::Copy(encoded));
    return description.provider == endpoint_->GetProviderName() ? MakeOffer() : nullptr;
  }

  bool Poll() override {
    bool has_progressed = endpoint_->Poll();
    for (const auto& [token, stream] : streams_) has_progressed |= stream->Resume();
    return has_progressed;
  }

  Duration PrepareToSleep() override {
    if (Poll()) return 0s;
    if (endpoint_->GetWaitDescriptor() < 0) return kBusySleepLimit;
    if (!endpoint_->TryWait()) return 0s;
    SetWaiting(true);
    const bool is_sending =
        std::ranges::any_of(streams_, [](const auto& entry) { return entry.second->IsSending(); });
    return is_sending ? kBusySleepLimit : kIdleSleepLimit;
  }

  void FinishSleep() override { SetWaiting(false); }

 private:
  // Outside a sleep, the descriptor may stay readable although there is no work.
  void SetWaiting(bool is_waiting) {
    if (std::exchange(is_waiting_, is_waiting) == is_waiting) return;
    loop_.SetEvents(endpoint_->GetWaitDescriptor(), is_waiting ? uint32_t{EPOLLIN} : 0);
  }

  EventLoop& loop_;
  bool is_waiting_ = false;
  std::unique_ptr<OfiEndpoint> endpoint_;
  StreamTable streams_;
};

struct TcpFallback final : Transport {
  std::string DescribeChoice() const override {
    return "TCP, because the libfabric provider shm can crash; transport shm shares memory";
  }
};

}  // namespace

std::unique_ptr<Transport> CreateOfiTransport(EventLoop& loop, const std::string& host) {
  auto transport = std::make_unique<OfiTransport>(loop, host);
  if (!transport->has_endpoint()) return std::make_unique<TcpFallback>();
  return transport;
}

}  // namespace metacomm
