#pragma once

#include <deque>

#include "channel/channel.h"
#include "channel/channel_packet.h"

namespace metacomm {

// The receiving half of a Channel: reordering, deduplication and credit for one byte stream.
class StreamReceiver {
 public:
  explicit StreamReceiver(const ChannelOptions& options)
      : window_size_(options.window_size),
        min_reordering_(options.min_reordering),
        announced_limit_(window_size_) {}

  // Throws kProtocol if the segment exceeds the credit.
  void HandleSegment(const SegmentHeader& header, const SharedBytes& bytes, TimePoint now);
  // Consumes and returns at most `max_size` bytes that are next in order; empty if none has arrived.
  SharedBytes Read(uint64_t max_size);

  bool HasAcknowledgement() const;
  Acknowledgement TakeAcknowledgement();

 private:
  // The latest timestamp among the packets that had arrived shortly after `time`.
  struct Arrival {
    TimePoint time;
    uint64_t timestamp;
  };

  void RecordArrival(uint64_t timestamp, TimePoint now);
  uint64_t GetTimestampAt(TimePoint time) const;
  void AppendInOrder(uint64_t offset, const SharedBytes& bytes);

  const uint64_t window_size_;
  const Duration min_reordering_;
  std::deque<SharedBytes> readable_;  // [consumed_offset_, received_offset_)
  uint64_t consumed_offset_ = 0;
  uint64_t received_offset_ = 0;
  std::map<uint64_t, SharedBytes> early_segments_;  // Disjoint; by offset.
  RangeSet early_ranges_;
  uint64_t announced_limit_;
  bool has_new_segment_ = false;
  uint64_t latest_timestamp_ = 0;
  TimePoint last_arrival_time_;
  std::deque<Arrival> arrivals_;  // Increasing in both fields; covers the longest reordering.
  Duration reordering_{};
  TimePoint reordering_expiry_;
};

}  // namespace metacomm
