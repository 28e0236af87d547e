#include "testbed/link_queue.h"

#include <algorithm>

namespace metacomm {
namespace {

// Bounds memory when the bandwidth is unlimited.
constexpr size_t kMaximumHeldSize = size_t{256} << 20;
constexpr size_t kMaximumPacketsPerSegment = 180;
// The event loop wakes at most once per millisecond, so a shorter FIFO would leave the bottleneck idle.
constexpr Duration kMinimumQueue = 3ms;

size_t GetWireSize(const Segment& segment) {
  const size_t packet_count = (segment.payload.size() + kPacketPayloadSize - 1) / kPacketPayloadSize;
  return segment.payload.size() + std::max<size_t>(packet_count, 1) * kPacketHeaderSize;
}

}  // namespace

void LinkQueue::SetCut(bool is_cut, TimePoint now) {
  if (is_cut_ && !is_cut) {
    busy_until_ = now;
    for (Entry& entry : entries_) entry.arrival_time = ScheduleTransmission(entry.segment, now);
  }
  is_cut_ = is_cut;
}

bool LinkQueue::CanAccept(TimePoint now) const {
  return !is_cut_ && held_size_ < kMaximumHeldSize &&
         busy_until_ - now <= std::max(shape_.queue, kMinimumQueue);
}

size_t LinkQueue::GetSegmentSize() const {
  if (shape_.bits_per_second == 0) return kMaximumPacketsPerSegment * kPacketPayloadSize;
  const auto packet_count = static_cast<size_t>(shape_.bits_per_second / 8 / 1000 / kPacketPayloadSize);
  return std::clamp<size_t>(packet_count, 1, kMaximumPacketsPerSegment) * kPacketPayloadSize;
}

TimePoint LinkQueue::ScheduleTransmission(const Segment& segment, TimePoint now) {
  busy_until_ = std::max(busy_until_, now);
  if (shape_.bits_per_second > 0)
    busy_until_ += FromSeconds(GetWireSize(segment) * 8 / shape_.bits_per_second);
  return busy_until_ + shape_.delay;
}

void LinkQueue::Push(Segment segment, TimePoint now) {
  const TimePoint arrival_time = ScheduleTransmission(segment, now);
  held_size_ += segment.payload.size();
  entries_.push_back({std::move(segment), arrival_time});
}

std::optional<Segment> LinkQueue::Pop(TimePoint now) {
  if (is_cut_ || entries_.empty() || entries_.front().arrival_time > now) return std::nullopt;
  Segment segment = std::move(entries_.front().segment);
  entries_.pop_front();
  held_size_ -= segment.payload.size();
  delivered_payload_size_ += segment.payload.size();
  delivered_wire_size_ += GetWireSize(segment);
  return segment;
}

TimePoint LinkQueue::GetNextEventTime(TimePoint now) const {
  if (is_cut_ || entries_.empty()) return TimePoint::max();
  const TimePoint accept_time = busy_until_ - std::max(shape_.queue, kMinimumQueue);
  const TimePoint arrival_time = entries_.front().arrival_time;
  return accept_time > now ? std::min(accept_time, arrival_time) : arrival_time;
}

}  // namespace metacomm
