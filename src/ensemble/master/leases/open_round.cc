#include "ensemble/master/leases/open_round.h"

namespace metacomm {

RangeSet SelectWithoutOutcome(const LogState& log, const RangeSet& units) {
  return units.Subtract(log.saved_units).Subtract(log.failed_units).Subtract(log.withdrawn_units);
}

bool HaveAllWorkersStarted(const JobDescription& job, const std::vector<SiteRecord>& sites,
                           bool is_one_enough) {
  for (size_t index = 0; index < sites.size(); ++index) {
    const uint32_t count = std::min(job.sites[index].worker_count, is_one_enough ? 1 : UINT32_MAX);
    if (sites[index].max_worker_count < count) return false;
  }
  return true;
}

}  // namespace metacomm
