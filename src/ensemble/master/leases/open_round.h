// What the parts of a LeaseScheduler read about its units and sites.
#pragma once

#include "ensemble/master/leases/site_record.h"
#include "result_log/state/log_state.h"

namespace metacomm {

struct OpenRound {
  RangeSet units;
  uint64_t end_unit = 0;    // The program can make the inputs of the units below it.
  RangeSet unleased_units;  // They are open, and have no outcome.
  TimePoint start_time;     // Or that of the latest generation.
};

// Withdrawn units need none.
RangeSet SelectWithoutOutcome(const LogState& log, const RangeSet& units);
// With `is_one_enough`, whether each site that is to have workers has had one.
bool HaveAllWorkersStarted(const JobDescription& job, const std::vector<SiteRecord>& sites,
                           bool is_one_enough);

}  // namespace metacomm
