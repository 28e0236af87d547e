#pragma once

#include <deque>

#include "channel/channel_packet.h"

namespace metacomm {

// The receiving half of a Channel: reordering, deduplication and credit for one byte stream.
class StreamReceiver {
 public:
  explicit StreamReceiver(uint32_t window_size) : window_size_(window_size), announced_limit_(window_size) {}

  // Throws kProtocol if the segment exceeds the credit.
  void HandleSegment(const SegmentHeader& header, SharedBytes bytes, TimePoint now);
  // Consumes and returns at most `max_size` bytes that are next in order; empty if none has arrived.
  SharedBytes Read(uint64_t max_size);

  bool HasAcknowledgement() const;
  Acknowledgement TakeAcknowledgement();

 private:
  void AppendInOrder(uint64_t offset, const SharedBytes& bytes);

  const uint64_t window_size_;
  std::deque<SharedBytes> readable_;  // [consumed_offset_, received_offset_)
  uint64_t consumed_offset_ = 0;
  uint64_t received_offset_ = 0;
  std::map<uint64_t, SharedBytes> early_segments_;  // Disjoint; by offset.
  RangeSet early_ranges_;
  uint64_t announced_limit_;
  bool has_new_segment_ = false;
  uint64_t latest_timestamp_ = 0;
  uint32_t reordering_ = 0;
  TimePoint reordering_expiry_;
};

}  // namespace metacomm
