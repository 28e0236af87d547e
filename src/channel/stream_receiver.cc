#include "channel/stream_receiver.h"

#include <algorithm>

namespace metacomm {
namespace {

constexpr Duration kReorderingLifetime = 10s;
// A later packet comes from a stalled path, not from one in use, and says nothing about those that follow.
constexpr Duration kMaxReordering = 1s;
constexpr Duration kMinReordering = 20ms;
constexpr Duration kArrivalResolution = 4ms;

}  // namespace

void StreamReceiver::RecordArrival(uint64_t timestamp, TimePoint now) {
  last_arrival_time_ = now;
  if (now >= reordering_expiry_) reordering_ = {};
  if (timestamp > latest_timestamp_) {
    latest_timestamp_ = timestamp;
    if (arrivals_.empty() || now >= arrivals_.back().time + kArrivalResolution) arrivals_.push_back({now});
    arrivals_.back().timestamp = timestamp;
    const TimePoint horizon = now - std::max(kMaxReordering, min_reordering_) - kArrivalResolution;
    while (arrivals_.size() > 1 && arrivals_[1].time <= horizon) arrivals_.pop_front();
    return;
  }
  const auto overtaker = std::ranges::upper_bound(arrivals_, timestamp, {}, &Arrival::timestamp);
  const Duration reordering = overtaker == arrivals_.end() ? 0s : now - overtaker->time;
  if (reordering > reordering_ / 2 && reordering <= kMaxReordering) {
    reordering_ = std::max(reordering_, reordering);
    reordering_expiry_ = now + kReorderingLifetime;
  }
}

uint64_t StreamReceiver::GetTimestampAt(TimePoint time) const {
  const auto later = std::ranges::upper_bound(arrivals_, time - kArrivalResolution, {}, &Arrival::time);
  return later == arrivals_.begin() ? 0 : std::prev(later)->timestamp;
}

void StreamReceiver::HandleSegment(const SegmentHeader& header, const SharedBytes& bytes, TimePoint now) {
  const uint64_t limit = consumed_offset_ + window_size_;
  if (header.offset > limit || bytes.size() > limit - header.offset) {
    throw Error(ErrorCode::kProtocol, "malformed packet: data at offset " + std::to_string(header.offset) +
                                          " exceeds the credit limit " + std::to_string(limit));
  }
  has_new_segment_ = true;
  RecordArrival(header.timestamp, now);

  if (header.offset > received_offset_) {
    const RangeSet new_ranges = RangeSet(header.offset, header.offset + bytes.size()).Subtract(early_ranges_);
    for (const auto& [begin, end] : new_ranges.ranges()) {
      early_segments_.emplace(begin, bytes.Slice(begin - header.offset, end - begin));
    }
    early_ranges_.Insert(new_ranges);
    return;
  }
  AppendInOrder(header.offset, bytes);
  if (early_segments_.empty()) return;
  while (!early_segments_.empty() && early_segments_.begin()->first <= received_offset_) {
    const auto segment = early_segments_.extract(early_segments_.begin());
    AppendInOrder(segment.key(), segment.mapped());
  }
  early_ranges_.Erase(0, received_offset_);
}

void StreamReceiver::AppendInOrder(uint64_t offset, const SharedBytes& bytes) {
  const uint64_t end = offset + bytes.size();
  if (end <= received_offset_) return;
  readable_.push_back(bytes.Slice(received_offset_ - offset, end - received_offset_));
  received_offset_ = end;
}

SharedBytes StreamReceiver::Read(uint64_t max_size) {
  if (readable_.empty()) return {};
  SharedBytes& front = readable_.front();
  SharedBytes result;
  if (front.size() <= max_size) {
    result = std::move(front);
    readable_.pop_front();
  } else {
    result = front.Slice(0, max_size);
    front = front.Slice(front.view().subspan(max_size));
  }
  consumed_offset_ += result.size();
  return result;
}

bool StreamReceiver::HasAcknowledgement() const {
  return has_new_segment_ || consumed_offset_ + window_size_ - announced_limit_ > window_size_ / 4;
}

Acknowledgement StreamReceiver::TakeAcknowledgement() {
  has_new_segment_ = false;
  announced_limit_ = consumed_offset_ + window_size_;
  const Duration tolerance = std::clamp(reordering_ * 3 / 2, kMinReordering, kMaxReordering);
  Acknowledgement result{
      received_offset_, announced_limit_ - received_offset_, latest_timestamp_,
      latest_timestamp_ - GetTimestampAt(last_arrival_time_ - tolerance),
      latest_timestamp_ - GetTimestampAt(last_arrival_time_ - std::max(tolerance, min_reordering_))};
  for (const auto& [begin, end] : early_ranges_.ranges()) {
    if (result.ranges.ranges().size() == Acknowledgement::kMaxRangeCount) break;
    result.ranges.Insert(begin, end);
  }
  return result;
}

}  // namespace metacomm
