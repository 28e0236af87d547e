#pragma once

#include "channel/byte_queue.h"
#include "channel/channel.h"
#include "channel/channel_packet.h"

namespace metacomm {

// The sending half of a Channel: retention, windows, probes and loss detection for one byte stream.
class StreamSender {
 public:
  explicit StreamSender(const ChannelOptions& options);

  // The stream's unacknowledged bytes. The owner appends to it.
  ByteQueue& queue() { return queue_; }
  const ByteQueue& queue() const { return queue_; }

  bool HasSegment(TimePoint now) const { return HasSendableData() || now >= GetProbeTime(); }
  // Chooses at most `max_size` bytes to send, none for a probe. Returns their header and sets `size`.
  SegmentHeader TakeSegment(TimePoint now, size_t max_size, size_t& size);
  // Throws kProtocol if it covers bytes that were never sent.
  void HandleAcknowledgement(const Acknowledgement& acknowledgement, TimePoint now);
  TimePoint GetProbeTime() const {
    return queue_.empty() || HasSendableData() ? TimePoint::max() : probe_time_;
  }
  void HandlePathChange(TimePoint now);

  uint64_t GetUnsentSize() const { return queue_.end_offset() - next_offset_; }
  uint64_t retransmitted_size() const { return retransmitted_size_; }

 private:
  struct Transmission {
    uint64_t begin;
    uint64_t end;
    uint64_t timestamp;
  };

  uint64_t GetSendLimit() const;
  bool HasSendableData() const { return !lost_.empty() || next_offset_ < GetSendLimit(); }
  uint64_t GetNextTimestamp(TimePoint now);
  void UpdateWindowLimit(TimePoint now);
  void DetectLosses(const Acknowledgement& acknowledgement);

  const uint64_t window_size_;
  const uint64_t min_congestion_window_;
  ByteQueue queue_;
  uint64_t next_offset_ = 0;  // The first byte that was never sent.
  uint64_t credit_limit_;
  uint64_t congestion_window_;
  uint64_t slow_start_threshold_;
  uint64_t window_limit_;  // Of the congestion window, from the measured rate and delay.
  Duration min_round_trip_time_ = Duration::max();
  TimePoint round_start_time_;
  uint64_t round_start_offset_ = 0;
  uint64_t recovery_offset_ = 0;            // Losses of earlier bytes do not shrink the window again.
  std::deque<Transmission> transmissions_;  // Neither acknowledged nor overdue, in order of timestamp.
  RangeSet overdue_;                        // Lost unless an acknowledgement lists it.
  RangeSet lost_;
  uint64_t early_size_ = 0;  // Acknowledged past a gap, and so no longer in flight.
  std::optional<TimePoint> clock_origin_;
  uint64_t timestamp_ = 0;
  uint64_t path_change_timestamp_ = 0;
  uint64_t acknowledged_timestamp_ = 0;
  TimePoint probe_time_;
  Duration probe_interval_;
  Duration round_trip_time_{};
  uint64_t retransmitted_size_ = 0;
};

}  // namespace metacomm
