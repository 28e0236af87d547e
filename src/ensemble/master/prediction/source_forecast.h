// What a source of units, such as a study's planner, predicts itself (docs/internals/planner.md).
#pragma once

#include <cmath>

#include "ensemble/protocol/duration_index.h"
#include "ensemble/protocol/unit_class.h"

namespace metacomm {

// Of the units with one UnitClass::rank.
struct RankForecast {
  // As in DurationDirective. Both are 0 while the units have no predictions.
  double likely_ratio = 0, max_ratio = 0;
  uint64_t move_size = 0;  // The bytes that cross a link if such a unit leaves its preferred site.
};

struct SourceForecast {
  // These two have only the units that are new or have changed. A *path* is a unit and the longest chain of
  // units that wait for it. The seconds are those of a site with the factor 1.
  DurationClasses durations, path_lengths;
  std::vector<double> site_factors;
  std::map<int32_t, RankForecast> ranks;
  std::vector<StoreLimits> store_limits;  // By site.
  // Until all units have ended, also those that the source has yet to add.
  double remaining_seconds = INFINITY;
  double due_seconds = INFINITY;  // A unit with a longer path starts before its turn.
};

}  // namespace metacomm
