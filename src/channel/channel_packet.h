// The packets of a Channel (docs/internals/wire-format.md).
#pragma once

#include "base/range_set.h"
#include "wire/job_description.h"

namespace metacomm {

// The receiver's state. Each acknowledgement is complete, so any of them may be lost.
struct Acknowledgement {
  static constexpr size_t kMaxRangeCount = 40;

  uint64_t received_offset = 0;  // Every byte before it has arrived.
  uint64_t credit = 0;           // The sender may send this many bytes past received_offset.
  uint64_t latest_timestamp = 0;
  // A packet with a timestamp before latest_timestamp - overdue_lag would have arrived by now, given the
  // reordering that the receiver has observed. With tolerant_lag this holds for min_reordering too.
  uint64_t overdue_lag = 0;
  uint64_t tolerant_lag = 0;
  RangeSet ranges;  // The lowest kMaxRangeCount ranges that arrived past received_offset.
  METACOMM_FIELDS(received_offset, credit, latest_timestamp, overdue_lag, tolerant_lag, ranges)
};

// A part of the byte stream, which fills the rest of the packet. Without bytes it is a probe.
struct SegmentHeader {
  uint64_t offset = 0;
  uint64_t timestamp = 0;  // Microseconds on the sender's clock; positive and increasing.
  METACOMM_FIELDS(offset, timestamp)
};

struct ChannelHeader {
  Incarnation source = 0;
  Incarnation destination = 0;  // 0 while the sender does not know it.
  std::optional<Acknowledgement> acknowledgement;
  std::optional<SegmentHeader> segment;
  METACOMM_FIELDS(source, destination, acknowledgement, segment)
};

}  // namespace metacomm
