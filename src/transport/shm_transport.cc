#include "transport/shm_transport.h"

#include <fcntl.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include <bit>
#include <filesystem>

#include "base/serialization.h"
#include "base/system/old_kernel.h"
#include "channel/gather.h"
#include "transport/shm_ring.h"
#include "wire/hmac.h"

namespace metacomm {
namespace {

// The dialer writes the first ring. The segment is an anonymous file, so no crash can leave it behind.
struct Segment {
  // It leaves kOpen once, so the two ends agree on whether the socket's close ends the stream.
  enum class State : uint32_t { kOpen, kPermanent, kClosed };

  std::array<RingMemory, 2> rings;
  std::atomic<State> state;

  // Returns whether it now has `new_state`.
  bool SettleState(State new_state) {
    State old_state = State::kOpen;
    return state.compare_exchange_strong(old_state, new_state) || old_state == new_state;
  }
};
struct SegmentDeleter {
  void operator()(Segment* segment) const { munmap(segment, sizeof(Segment)); }
};
using SegmentPointer = std::unique_ptr<Segment, SegmentDeleter>;

// Bounds the delay of other streams.
constexpr int kMaxRecordsPerPoll = 64;
// How long a rank sleeps while a permanent stream has lost its socket.
constexpr Duration kUnwatchedPollInterval = 2ms;
// In cache lines, for a one-way flow.
constexpr uint32_t kPrefetchDistance = 8;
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

class ShmStream;

// The streams of a transport that are started.
struct StreamSet {
  std::vector<ShmStream*> members;
  bool is_in_batch = false;
};

// The socket carries one byte to wake a sleeping peer, and shows the peer's exit.
class ShmStream final : public Stream {
 public:
  ShmStream(EventLoop& loop, StreamSet& streams, FileDescriptor socket, SegmentPointer segment,
            bool is_dialer)
      : loop_(loop),
        streams_(streams),
        socket_(std::move(socket)),
        segment_(std::move(segment)),
        output_(segment_->rings[is_dialer ? 0 : 1]),
        input_(segment_->rings[is_dialer ? 1 : 0]) {}

  ~ShmStream() override {
    loop_.Unwatch(socket_.get());
    std::erase(streams_.members, this);
  }

  void Start(StreamHandler& handler) override {
    handler_ = &handler;
    streams_.members.push_back(this);
    loop_.Watch(socket_.get(), EPOLLIN, [this](uint32_t) { HandleSocketEvent(); });
  }

  bool MakePermanent() override { return segment_->SettleState(Segment::State::kPermanent); }

  void DrainInput() override {
    constexpr int kMaxRecordCount = RingMemory::kCapacity / RingMemory::kLineSize;
    for (int count = 0; count < kMaxRecordCount && Poll();) count += kMaxRecordsPerPoll;
  }

  size_t Write(std::span<const ByteView> pieces) override {
    const size_t total_size = GetTotalSize(pieces);
    WriteStagedRecord();
    if (streams_.is_in_batch && writer_.StageRecord(pieces, total_size)) {
      has_written_ = true;
      return total_size;
    }
    size_t written_size = 0;
    while (written_size < total_size) {
      const size_t size = writer_.WriteRecord(pieces, written_size, total_size - written_size);
      if (size == 0) break;
      written_size += size;
      // In a dialog, the reader would have to fetch that line back before it returned each message.
      if (++unanswered_write_count_ > kPrefetchDistance) writer_.PrefetchLine(kPrefetchDistance);
      WakePeer();
    }
    is_write_blocked_ = written_size < total_size;
    return written_size;
  }

  void PrefetchOutput() {
    if (writer_.has_staged_record()) writer_.PrefetchLine(0);
  }
  void WriteStagedRecord() {
    if (writer_.has_staged_record()) writer_.WriteStagedRecord();
  }

  bool Poll() { return (reader_.HasRecord() || is_write_blocked_) && TransferRecords(); }

  bool TransferRecords() {
    int count = 0;
    for (; count < kMaxRecordsPerPoll && reader_.HasRecord(); ++count) {
      const ByteView record = reader_.PeekRecord();
      unanswered_write_count_ = 0;
      handler_->HandleInput(record);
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

  // Needs a fence after the writes. That pairs with the fence in PrepareToSleep: the peer sees the new state,
  // or this end sees its flag.
  void FinishWrites() {
    if (!std::exchange(has_written_, false)) return;
    std::atomic<uint32_t>& flag = output_.is_reader_sleeping;
    if (flag.load(std::memory_order_relaxed) != 0 && flag.exchange(0) != 0)
      send(socket_.get(), "", 1, MSG_NOSIGNAL);
  }

  bool has_socket() const { return has_socket_; }

 private:
  void WakePeer() {
    has_written_ = true;
    if (streams_.is_in_batch) return;
    std::atomic_thread_fence(std::memory_order_seq_cst);
    FinishWrites();
  }

  void HandleSocketEvent() {
    uint8_t buffer[64];
    const ssize_t size = recv(socket_.get(), buffer, sizeof buffer, 0);
    if (size > 0 || (size < 0 && (errno == EAGAIN || errno == EINTR))) return;
    if (!segment_->SettleState(Segment::State::kClosed)) {
      loop_.Unwatch(socket_.get());
      shutdown(socket_.get(), SHUT_RDWR);
      has_socket_ = false;
      return;
    }
    // What the peer wrote before it closed is still delivered.
    if (!Poll()) handler_->HandleClose();
  }

  EventLoop& loop_;
  StreamSet& streams_;
  const FileDescriptor socket_;
  const SegmentPointer segment_;
  RingMemory& output_;
  RingMemory& input_;
  RingWriter writer_{output_};
  RingReader reader_{input_};
  StreamHandler* handler_ = nullptr;
  bool is_write_blocked_ = false;
  uint32_t unanswered_write_count_ = 0;
  bool has_written_ = false;  // Since FinishWrites.
  bool has_socket_ = true;
};

struct ShmOffer final : StreamOffer {
  ShmOffer(EventLoop& loop, StreamSet& streams) : loop(loop), streams(streams) {}

  Bytes GetDescription() const override { return Serialize(description); }
  std::unique_ptr<Stream> CreateStream(FileDescriptor socket, ByteView) override {
    return std::make_unique<ShmStream>(loop, streams, std::move(socket), std::move(segment),
                                       static_cast<bool>(file));
  }

  EventLoop& loop;
  StreamSet& streams;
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

  bool NeedsPolling() const override { return !streams_.members.empty(); }

  bool Poll() override {
    bool has_progressed = false;
    for (ShmStream* stream : streams_.members) has_progressed |= stream->Poll();
    return has_progressed;
  }

  Duration PrepareToSleep() override {
    for (ShmStream* stream : streams_.members) stream->SetSleeping(true);
    std::atomic_thread_fence(std::memory_order_seq_cst);
    if (Poll()) return Duration::zero();
    return std::ranges::all_of(streams_.members, &ShmStream::has_socket) ? Transport::PrepareToSleep()
                                                                         : kUnwatchedPollInterval;
  }

  void BeginBatch() override { streams_.is_in_batch = true; }

  // Stores and fences wait for each cache miss in turn, so the misses overlap only with the prefetches.
  void EndBatch() override {
    streams_.is_in_batch = false;
    for (ShmStream* stream : streams_.members) stream->PrefetchOutput();
    for (ShmStream* stream : streams_.members) stream->WriteStagedRecord();
    std::atomic_thread_fence(std::memory_order_seq_cst);
    for (ShmStream* stream : streams_.members) stream->FinishWrites();
  }

  void FinishSleep() override {
    for (ShmStream* stream : streams_.members) stream->SetSleeping(false);
  }

 private:
  EventLoop& loop_;
  StreamSet streams_;
};

}  // namespace

std::unique_ptr<Transport> CreateShmTransport(EventLoop& loop) {
  return std::make_unique<ShmTransport>(loop);
}

}  // namespace metacomm
