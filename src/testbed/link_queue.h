// One direction of an emulated link: a FIFO, a bottleneck and a propagation delay. Performs no I/O.
#pragma once

#include <deque>
#include <optional>

#include "base/bytes.h"
#include "testbed/emulator_configuration.h"

namespace metacomm {

// TCP over IPv4 with timestamps, on a link whose MTU is 1500.
constexpr size_t kPacketPayloadSize = 1448;
constexpr size_t kPacketHeaderSize = 52;

// One or more consecutive packets of one connection.
struct Segment {
  enum class Kind : uint8_t { kConnectRequest, kConnectReply, kConnectConfirmation, kData, kClose, kReset };
  uint64_t connection_id = 0;
  Kind kind = Kind::kData;
  Bytes payload;
};

class LinkQueue {
 public:
  explicit LinkQueue(const LinkShape& shape) : shape_(shape) {}

  // Applies to segments pushed later. They never overtake earlier ones.
  void SetShape(const LinkShape& shape) { shape_ = shape; }
  // A cut link delivers nothing. After the heal, what it held is transmitted again.
  void SetCut(bool is_cut, TimePoint now);

  // False while the link is cut or its FIFO is full. Push does not enforce it.
  bool CanAccept(TimePoint now) const;
  // The payload size that occupies the bottleneck for about a millisecond, and at least one packet.
  size_t GetSegmentSize() const;
  void Push(Segment segment, TimePoint now);
  // Returns the next segment that has arrived by `now`.
  std::optional<Segment> Pop(TimePoint now);
  // The next time after `now` at which Pop or CanAccept changes, or TimePoint::max().
  TimePoint GetNextEventTime(TimePoint now) const;

  const LinkShape& shape() const { return shape_; }
  bool is_cut() const { return is_cut_; }
  uint64_t delivered_payload_size() const { return delivered_payload_size_; }
  uint64_t delivered_wire_size() const { return delivered_wire_size_; }  // Includes packet headers.

 private:
  struct Entry {
    Segment segment;
    TimePoint arrival_time;
  };

  TimePoint ScheduleTransmission(const Segment& segment, TimePoint now);

  LinkShape shape_;
  bool is_cut_ = false;
  std::deque<Entry> entries_;
  TimePoint busy_until_;
  size_t held_size_ = 0;
  uint64_t delivered_payload_size_ = 0;
  uint64_t delivered_wire_size_ = 0;
};

}  // namespace metacomm
