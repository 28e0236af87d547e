#pragma once

#include "ensemble/master/leases/open_round.h"

namespace metacomm {

// Records which units a site has refused, avoids or is too short-lived for, and finds those that no site can
// run. It alone changes these sets of a SiteRecord, which the LeasePlanner reads.
class UnitRestrictions {
 public:
  // The references must outlive this object.
  UnitRestrictions(const JobDescription& job, const LogState& log, std::vector<SiteRecord>& sites)
      : job_(job), log_(log), sites_(sites) {}

  // Returns the units that the site keeps, although another is more likely to save them.
  RangeSet RecordReport(SiteIndex index, const SiteReport& report);
  // They have an outcome, or are discarded.
  void EraseUnits(const RangeSet& units);

  // Returns the failures of those of `units` that every site has refused.
  std::vector<UnitFailure> ListRefusals(const RangeSet& units) const;
  // Returns those of `units` that wait for a host with a longer time limit.
  RangeSet SelectUnrunnableUnits(const RangeSet& units) const;

 private:
  bool MayHaveWorkers(size_t index) const {
    return job_.sites[index].worker_count > 0 || sites_[index].load.worker_count > 0;
  }

  const JobDescription& job_;
  const LogState& log_;
  std::vector<SiteRecord>& sites_;
  std::map<uint64_t, UnitFailure> refusals_;  // The latest of each unit that a site has in refused_units.
};

}  // namespace metacomm
