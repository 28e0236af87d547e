#pragma once

#include <cstdint>

#include "base/clock.h"

namespace metacomm {

// The peak resident memory of the units that run in this process, or in a child that they wait for.
class PeakMemoryMeter {
 public:
  // Returns the peak since the previous call, or 0 if it is unknown. Short units share a measurement.
  uint64_t TakePeakSize(TimePoint now);

 private:
  TimePoint call_time_, measurement_time_;
  uint64_t peak_size_ = 0, resident_size_ = 0, child_peak_size_ = 0;
  int64_t fault_count_ = -1;
};

}  // namespace metacomm
