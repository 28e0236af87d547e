#pragma once

#include "ensemble/master/leases/attempt_tracker.h"
#include "ensemble/master/leases/open_round.h"

namespace metacomm {

// Tells an outage from bad units: it selects the units of health checks, and decides whether failures need
// confirmation (docs/internals/scheduling.md).
class OutageDetector {
 public:
  struct CanaryPlan {
    bool has_canary = false;  // Or the site is about to get one.
    RangeSet units;           // Saved ones for SiteRecord::canaries. The site gets the input of the first.
  };
  struct HealthCheckPlan {
    RangeSet leased_units;
    RangeSet recalled_units;  // From the site `donor`.
    size_t donor = 0;
  };

  // The references must outlive the detector.
  OutageDetector(const JobDescription& job, const LogState& log, const SchedulerTimings& timings,
                 const OpenRound& round, const std::vector<SiteRecord>& sites, const AttemptTracker& attempts,
                 TimePoint now)
      : job_(job),
        log_(log),
        timings_(timings),
        round_(round),
        sites_(sites),
        attempts_(attempts),
        start_time_(now) {}

  // A unit has succeeded, or a round or a generation has begun.
  void RecordProgress(TimePoint now) {
    progress_time_ = now;
    confirms_failures_ = true;
  }
  // An execution of each has failed, whether or not that counts.
  void RecordFailedUnits(const RangeSet& units) { tried_units_.Insert(SelectWithoutOutcome(log_, units)); }
  // They have an outcome, or get their attempts again.
  void EraseUnits(const RangeSet& units) {
    tried_units_.Erase(units);
    provisional_units_.Erase(units);
  }
  // Call it while a site needs a health check and none has a canary.
  void UpdateConfirmation(TimePoint now);

  CanaryPlan PlanCanary(const SiteRecord& site, TimePoint now) const;
  // A site whose circuit breakers are all open has no share of the units, but needs some for its health
  // checks if it has no canary. Takes them from `leasable_units`, or recalls some if that has none.
  HealthCheckPlan PlanHealthChecks(const SiteRecord& site, const RangeSet& leasable_units) const;

  // As in SiteDirective.
  bool confirms_failures() const { return confirms_failures_; }
  TimePoint progress_time() const { return progress_time_; }
  // Their failures may have counted during an outage. They fail only once no other unit is left, after a
  // success they get their attempts again, and the log does not have their counts.
  const RangeSet& provisional_units() const { return provisional_units_; }

 private:
  RangeSet SelectReferenceUnits() const;
  bool IsSuccessExpected(TimePoint now) const;
  // How long after the latest success failures need confirmation without a canary.
  Duration GetOutageTimeout(uint64_t remaining_unit_count) const;

  const JobDescription& job_;
  const LogState& log_;
  const SchedulerTimings& timings_;
  const OpenRound& round_;
  const std::vector<SiteRecord>& sites_;
  const AttemptTracker& attempts_;
  const TimePoint start_time_;

  TimePoint progress_time_;
  bool confirms_failures_ = true;
  RangeSet tried_units_;  // They have no outcome, and an execution has failed.
  RangeSet provisional_units_;
};

}  // namespace metacomm
