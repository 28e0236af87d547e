#include "transport/shm_transport.h"

#include <fcntl.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include <bit>
#include <filesystem>

#include "base/old_kernel.h"
#include "base/serialization.h"
#include "channel/gather.h"
#include "transport/shm_ring.h"
#include "wire/hmac.h"

namespace metacomm {
namespace {

// The dialer writes the first ring. The segment is an anonymous file, so no crash can leave it behind.
using Segment = std::array<RingMemory, 2>;
struct SegmentDeleter {
  void operator()(Segment* segment) const { munmap(segment, sizeof(Segment)); }
};
using SegmentPointer = std::unique_ptr<Segment, SegmentDeleter>;

// Bounds the delay of other streams.
constexpr int kMaxRecordsPerPoll = 64;
constexpr bool kIsBigEndian = std::endian::native == std::endian::big;

struct SegmentDescription {
  uint32_t process_id = 0;
  uint32_t descriptor = 0;
  std::string name;  // Random, so that it matches only on the dialer's host.
  bool is_big_endian = kIsBigEndian;
  METACOMM_FIELDS(process_id, descriptor, name, is_big_endian)
};

// Returns null on failure.
SegmentPointer MapSegment(const FileDescriptor& file) {
  void* address = mmap(nullptr, sizeof(Segment), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  return SegmentPointer(address == MAP_FAILED ? nullptr : static_cast<Segment*>(address));
}

// The socket carries one byte to wake a sleeping peer, and shows the peer's exit.
class ShmStream final : public Stream {
 public:
  ShmStream(EventLoop& loop, std::vector<ShmStream*>& streams, FileDescriptor socket, SegmentPointer segment,
            bool is_dialer)
      : loop_(loop),
        streams_(streams),
        socket_(std::move(socket)),
        segment_(std::move(segment)),
        output_((*segment_)[is_dialer ? 0 : 1]),
        input_((*segment_)[is_dialer ? 1 : 0]) {}

  ~ShmStream() override {
    loop_.Unwatch(socket_.get());
    std::erase(streams_, this);
  }

  void Start(StreamHandler& handler) override {
    handler_ = &handler;
    streams_.push_back(this);
    loop_.Watch(socket_.get(), EPOLLIN, [this](uint32_t) { HandleSocketEvent(); });
  }

  size_t Write(std::span<const ByteView> pieces) override {
    const size_t total_size = GetTotalSize(pieces);
    size_t written_size = 0;
    while (written_size < total_size) {
      const size_t size = writer_.WriteRecord(pieces, written_size, total_size - written_size);
      if (size == 0) break;
      written_size += size;
      WakePeer();
    }
    is_write_blocked_ = written_size < total_size;
    return written_size;
  }

  bool Poll() {
    int count = 0;
    for (; count < kMaxRecordsPerPoll && reader_.HasRecord(); ++count) {
      const ByteView record = reader_.PeekRecord();
      handler_->HandleInput(record);
      // A reply is likely, and its cache miss then overlaps the return to the caller. Any earlier, and the
      // polling peer takes the line back before the reply is ready.
      if (count == 0) writer_.PrefetchRecord();
      if (reader_.ReleaseRecord(record.size())) WakePeer();
    }
    if (!is_write_blocked_ || !writer_.HasSpace()) return count > 0;
    is_write_blocked_ = false;
    handler_->HandleWritable();
    return true;
  }

  void SetSleeping(bool is_sleeping) {
    input_.is_reader_sleeping.store(is_sleeping, std::memory_order_relaxed);
  }

 private:
  void WakePeer() {
    // Pairs with the fence in PrepareToSleep: the peer sees the new state, or this end sees its flag.
    std::atomic_thread_fence(std::memory_order_seq_cst);
    std::atomic<uint32_t>& flag = output_.is_reader_sleeping;
    if (flag.load(std::memory_order_relaxed) != 0 && flag.exchange(0) != 0)
      send(socket_.get(), "", 1, MSG_NOSIGNAL);
  }

  void HandleSocketEvent() {
    uint8_t buffer[64];
    const ssize_t size = recv(socket_.get(), buffer, sizeof buffer, 0);
    if (size > 0 || (size < 0 && (errno == EAGAIN || errno == EINTR))) return;
    // What the peer wrote before it closed is still delivered.
    if (!Poll()) handler_->HandleClose();
  }

  EventLoop& loop_;
  std::vector<ShmStream*>& streams_;
  const FileDescriptor socket_;
  const SegmentPointer segment_;
  RingMemory& output_;
  RingMemory& input_;
  RingWriter writer_{output_};
  RingReader reader_{input_};
  StreamHandler* handler_ = nullptr;
  bool is_write_blocked_ = false;
};

struct ShmOffer final : StreamOffer {
  ShmOffer(EventLoop& loop, std::vector<ShmStream*>& streams) : loop(loop), streams(streams) {}

  Bytes GetDescription() const override { return Serialize(description); }
  std::unique_ptr<Stream> CreateStream(FileDescriptor socket, ByteView) override {
    return std::make_unique<ShmStream>(loop, streams, std::move(socket), std::move(segment),
                                       static_cast<bool>(file));
  }

  EventLoop& loop;
  std::vector<ShmStream*>& streams;
  FileDescriptor file;  // The dialer keeps it open until the listener has answered.
  SegmentPointer segment;
  SegmentDescription description;
};

class ShmTransport final : public Transport {
 public:
  explicit ShmTransport(EventLoop& loop) : loop_(loop) {}

  std::unique_ptr<StreamOffer> MakeOffer() override {
    auto offer = std::make_unique<ShmOffer>(loop_, streams_);
    const std::string name =
        "metacomm-" + std::to_string(LoadBigEndian<uint64_t>(GenerateRandomBytes(8).data()));
    offer->file = CreateAnonymousFile(name);
    if (!offer->file || ftruncate(offer->file.get(), sizeof(Segment)) != 0) return nullptr;
    offer->description = {static_cast<uint32_t>(getpid()), static_cast<uint32_t>(offer->file.get()), name};
    offer->segment = MapSegment(offer->file);
    return offer->segment ? std::move(offer) : nullptr;
  }

  std::unique_ptr<StreamOffer> AnswerOffer(ByteView encoded) override {
    const auto description = Deserialize<SegmentDescription>(SharedBytes::Copy(encoded));
    const std::string path =
        "/proc/" + std::to_string(description.process_id) + "/fd/" + std::to_string(description.descriptor);
    std::error_code error;
    if (description.is_big_endian != kIsBigEndian || description.name.empty() ||
        std::filesystem::read_symlink(path, error).native().find(description.name) == std::string::npos) {
      return nullptr;
    }
    const FileDescriptor file(open(path.c_str(), O_RDWR | O_CLOEXEC));
    if (!file || lseek(file.get(), 0, SEEK_END) != sizeof(Segment)) return nullptr;
    auto offer = std::make_unique<ShmOffer>(loop_, streams_);
    offer->segment = MapSegment(file);
    return offer->segment ? std::move(offer) : nullptr;
  }

  bool NeedsPolling() const override { return !streams_.empty(); }

  bool Poll() override {
    bool has_progressed = false;
    for (ShmStream* stream : streams_) has_progressed |= stream->Poll();
    return has_progressed;
  }

  Duration PrepareToSleep() override {
    for (ShmStream* stream : streams_) stream->SetSleeping(true);
    std::atomic_thread_fence(std::memory_order_seq_cst);
    return Poll() ? Duration::zero() : Transport::PrepareToSleep();
  }

  void FinishSleep() override {
    for (ShmStream* stream : streams_) stream->SetSleeping(false);
  }

 private:
  EventLoop& loop_;
  std::vector<ShmStream*> streams_;  // Those that are started.
};

}  // namespace

std::unique_ptr<Transport> CreateShmTransport(EventLoop& loop) {
  return std::make_unique<ShmTransport>(loop);
}

}  // namespace metacomm
