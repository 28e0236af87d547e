#include "channel/stream_receiver.h"

#include <algorithm>

namespace metacomm {
namespace {

constexpr Duration kReorderingLifetime = 10s;
// A later packet comes from a stalled path, not from one in use, and says nothing about those that follow.
constexpr uint64_t kMaxReorderingMicroseconds = 1'000'000;

}  // namespace

void StreamReceiver::HandleSegment(const SegmentHeader& header, SharedBytes bytes, TimePoint now) {
  const uint64_t limit = consumed_offset_ + window_size_;
  if (header.offset > limit || bytes.size() > limit - header.offset) {
    throw Error(ErrorCode::kProtocol, "malformed packet: data at offset " + std::to_string(header.offset) +
                                          " exceeds the credit limit " + std::to_string(limit));
  }
  has_new_segment_ = true;
  latest_timestamp_ = std::max(latest_timestamp_, header.timestamp);
  if (now >= reordering_expiry_) reordering_ = 0;
  const uint64_t reordering = latest_timestamp_ - header.timestamp;
  if (reordering > reordering_ / 2 && reordering <= kMaxReorderingMicroseconds) {
    reordering_ = std::max<uint32_t>(reordering_, reordering);
    reordering_expiry_ = now + kReorderingLifetime;
  }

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
  Acknowledgement result{received_offset_, announced_limit_ - received_offset_, latest_timestamp_,
                         reordering_};
  for (const auto& [begin, end] : early_ranges_.ranges()) {
    if (result.ranges.ranges().size() == Acknowledgement::kMaxRangeCount) break;
    result.ranges.Insert(begin, end);
  }
  return result;
}

}  // namespace metacomm
