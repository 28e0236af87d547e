// Random jobs whose units need from one core to four nodes, and a schedule to compare them with.
#pragma once

#include "job_model.h"

namespace metacomm::scheduling {

struct MixOptions {
  uint32_t max_site_count = 3;
  double explained_share = 0.9;  // Of the variance of a class's log-normal times, by the features.
  bool has_priorities = false;
};

// Returns the shape that `seed` selects from the ranges in docs/internals/resources.md.
JobShape DrawResourceMix(uint64_t seed, const MixOptions& options = {});

// Returns the makespan of the best of three list schedules that know every duration and time limit, and have
// no latency: the longest unit first, that with the most core-seconds, or the largest.
double ComputePackedListMakespan(const JobShape& shape);

}  // namespace metacomm::scheduling
