#pragma once

#include <cmath>
#include <numbers>

#include "base/range_set.h"

namespace metacomm {

constexpr uint64_t kTrialUnitCount = 48;

// Returns the units that a trial of `preflight` runs first: unit 0, and one of each further 48th of the job,
// so that they also represent a sorted table. Their offsets differ, since a table may repeat with any period.
inline RangeSet SelectTrialUnits(uint64_t unit_count) {
  if (unit_count <= kTrialUnitCount) return {0, unit_count};
  RangeSet units;
  for (uint64_t index = 0; index < kTrialUnitCount; ++index) {
    const uint64_t begin = index * unit_count / kTrialUnitCount;
    const uint64_t size = (index + 1) * unit_count / kTrialUnitCount - begin;
    const double offset = std::fmod(static_cast<double>(index) * std::numbers::phi, 1.0);
    units.Insert(begin + static_cast<uint64_t>(offset * static_cast<double>(size)));
  }
  return units;
}

}  // namespace metacomm
