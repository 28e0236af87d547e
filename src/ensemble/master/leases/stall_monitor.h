#pragma once

#include "ensemble/master/leases/attempt_tracker.h"
#include "ensemble/master/leases/unit_restrictions.h"

namespace metacomm {

// Explains why units make no progress, and measures for how long no result could be expected.
class StallMonitor {
 public:
  // The references must outlive the monitor.
  StallMonitor(const JobDescription& job, const LogState& log, const OpenRound& round,
               const std::vector<SiteRecord>& sites, const AttemptTracker& attempts,
               const UnitRestrictions& restrictions, TimePoint now)
      : job_(job),
        log_(log),
        round_(round),
        sites_(sites),
        attempts_(attempts),
        restrictions_(restrictions),
        start_time_(now) {}

  // Accounts for the `interval` before `now`. `progress_time` is that of OutageDetector.
  void UpdateDuration(Duration interval, TimePoint progress_time, TimePoint now);
  void ResetDuration() { stall_duration_ = {}; }
  bool HasTimedOut() const { return stall_duration_ > job_.stall_timeout; }

  // Why no result can be expected: every worker is quarantined, or no site can run the remaining units.
  std::optional<std::string> GetStallCause() const;
  std::vector<std::string> ListWarnings() const;
  // The units that the site could start now if it had more workers.
  uint64_t CountStartableUnits(SiteIndex index) const;

 private:
  const JobDescription& job_;
  const LogState& log_;
  const OpenRound& round_;
  const std::vector<SiteRecord>& sites_;
  const AttemptTracker& attempts_;
  const UnitRestrictions& restrictions_;
  const TimePoint start_time_;
  Duration stall_duration_{};
};

}  // namespace metacomm
