#include "channel/stream_sender.h"

namespace metacomm {
namespace {

using Microseconds = std::chrono::microseconds;

// Covers the 400 kB of a 20 Mb/s link with a 160 ms round trip, without a slow start.
constexpr uint64_t kInitialCongestionWindow = 1 << 20;
constexpr uint64_t kMinCongestionWindow = 64 << 10;
constexpr uint64_t kWindowIncreasePerRoundTrip = 64 << 10;
// The window exceeds this only on a path that is shown to hold more, since the excess would wait in a queue.
constexpr uint64_t kMinWindowLimit = 4 << 20;
// The limit in bandwidth-delay products. It leaves room for a path whose rate is still rising.
constexpr double kWindowLimitGain = 4;
constexpr Duration kMinProbeInterval = 25ms;
constexpr Duration kMaxProbeInterval = 250ms;

}  // namespace

StreamSender::StreamSender(const ChannelOptions& options)
    : window_size_(options.window_size),
      min_congestion_window_(options.has_congestion_control ? std::min(kMinCongestionWindow, window_size_)
                                                            : window_size_),
      credit_limit_(window_size_),
      congestion_window_(std::clamp(kInitialCongestionWindow, min_congestion_window_, window_size_)),
      slow_start_threshold_(window_size_),
      window_limit_(std::clamp(kMinWindowLimit, min_congestion_window_, window_size_)),
      probe_interval_(kMinProbeInterval) {}

uint64_t StreamSender::GetSendLimit() const {
  return std::min(
      {queue_.end_offset(), credit_limit_, queue_.begin_offset() + early_size_ + congestion_window_});
}

uint64_t StreamSender::GetNextTimestamp(TimePoint now) {
  if (!clock_origin_) clock_origin_ = now;
  const auto elapsed = std::chrono::duration_cast<Microseconds>(now - *clock_origin_);
  timestamp_ = std::max<int64_t>(timestamp_ + 1, elapsed.count());
  return timestamp_;
}

SegmentHeader StreamSender::TakeSegment(TimePoint now, size_t max_size, size_t& size) {
  SegmentHeader header{next_offset_, GetNextTimestamp(now)};
  if (!lost_.empty()) {
    const auto [begin, end] = *lost_.ranges().begin();
    header.offset = begin;
    size = std::min<uint64_t>(end - begin, max_size);
    lost_.Erase(begin, begin + size);
    retransmitted_size_ += size;
  } else {
    size = std::min<uint64_t>(std::max(GetSendLimit(), next_offset_) - next_offset_, max_size);
    next_offset_ += size;
  }
  if (size == 0) {
    probe_interval_ = std::min(2 * probe_interval_, kMaxProbeInterval);
  } else {
    probe_interval_ = std::clamp(round_trip_time_ * 5 / 4, kMinProbeInterval, kMaxProbeInterval);
    transmissions_.push_back({header.offset, header.offset + size, header.timestamp});
  }
  probe_time_ = now + probe_interval_;
  return header;
}

void StreamSender::HandlePathChange(TimePoint now) {
  path_change_timestamp_ = timestamp_;
  probe_time_ = now;
  probe_interval_ = kMinProbeInterval;
}

void StreamSender::HandleAcknowledgement(const Acknowledgement& acknowledgement, TimePoint now) {
  const uint64_t offset = acknowledgement.received_offset;
  if (offset > next_offset_ || acknowledgement.latest_timestamp > timestamp_ ||
      std::max(acknowledgement.overdue_lag, acknowledgement.tolerant_lag) >
          acknowledgement.latest_timestamp ||
      (!acknowledgement.ranges.empty() && acknowledgement.ranges.back() >= next_offset_)) {
    throw Error(ErrorCode::kProtocol, "malformed packet: it acknowledges data that was not sent");
  }
  credit_limit_ = std::max(credit_limit_, offset + std::min(acknowledgement.credit, window_size_));
  if (offset < queue_.begin_offset() || acknowledgement.latest_timestamp < acknowledged_timestamp_) return;

  if (acknowledgement.latest_timestamp > acknowledged_timestamp_) {
    acknowledged_timestamp_ = acknowledgement.latest_timestamp;
    round_trip_time_ = now - (*clock_origin_ + Microseconds(acknowledged_timestamp_));
    min_round_trip_time_ = std::min(min_round_trip_time_, round_trip_time_);
  }
  const uint64_t size = offset - queue_.begin_offset();
  congestion_window_ +=
      congestion_window_ < slow_start_threshold_
          ? size
          : size * std::max(kWindowIncreasePerRoundTrip, congestion_window_ / 16) / congestion_window_;
  queue_.DiscardUntil(offset);
  UpdateWindowLimit(now);
  congestion_window_ = std::min(congestion_window_, window_limit_);
  early_size_ = acknowledgement.ranges.size();
  DetectLosses(acknowledgement);
  if (!lost_.empty()) {
    lost_.Erase(0, offset);
    lost_.Erase(acknowledgement.ranges);
  }
}

void StreamSender::UpdateWindowLimit(TimePoint now) {
  const Duration duration = now - round_start_time_;
  if (duration <= min_round_trip_time_ / 2) return;
  const auto size = static_cast<double>(queue_.begin_offset() - round_start_offset_);
  const auto limit =
      static_cast<uint64_t>(kWindowLimitGain * size * ToSeconds(min_round_trip_time_) / ToSeconds(duration));
  // Without a queue, a low rate shows only that there was little to send.
  if (limit > window_limit_ || round_trip_time_ / 3 > min_round_trip_time_) {
    window_limit_ = std::clamp(std::max(limit, kMinWindowLimit), min_congestion_window_, window_size_);
  }
  round_start_time_ = now;
  round_start_offset_ = queue_.begin_offset();
}

void StreamSender::DetectLosses(const Acknowledgement& acknowledgement) {
  for (; !transmissions_.empty(); transmissions_.pop_front()) {
    const Transmission& transmission = transmissions_.front();
    if (transmission.end <= acknowledgement.received_offset) continue;
    const uint64_t lag = transmission.timestamp <= path_change_timestamp_ ? acknowledgement.overdue_lag
                                                                          : acknowledgement.tolerant_lag;
    if (transmission.timestamp + lag >= acknowledgement.latest_timestamp) break;
    overdue_.Insert(transmission.begin, transmission.end);
  }
  if (overdue_.empty()) return;

  // A full list of ranges says nothing about the bytes past it.
  const RangeSet& ranges = acknowledgement.ranges;
  const uint64_t described_end =
      ranges.ranges().size() < Acknowledgement::kMaxRangeCount ? next_offset_ : ranges.back() + 1;
  const RangeSet missing =
      overdue_.Intersect({acknowledgement.received_offset, described_end}).Subtract(ranges);
  overdue_.Erase(0, described_end);
  if (missing.empty()) return;
  lost_.Insert(missing);
  if (missing.back() < recovery_offset_) return;
  // No window would have prevented this loss, such as that of a first packet before the link is up.
  if (next_offset_ - acknowledgement.received_offset < min_congestion_window_) return;
  recovery_offset_ = next_offset_;
  congestion_window_ = std::max(congestion_window_ * 7 / 10, min_congestion_window_);
  slow_start_threshold_ = congestion_window_;
}

}  // namespace metacomm
