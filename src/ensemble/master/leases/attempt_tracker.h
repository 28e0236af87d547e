#pragma once

#include "ensemble/master/leases/site_record.h"
#include "result_log/state/log_state.h"

namespace metacomm {

// The master's record of the attempts that sites have counted for units, and its decision that a unit has
// failed.
class AttemptTracker {
 public:
  // `job` and `sites` must outlive the tracker.
  AttemptTracker(const JobDescription& job, const LogState& log, const std::vector<SiteRecord>& sites);

  // Returns the unit's counts if they have changed.
  std::optional<AttemptCounts> MergeRecord(SiteIndex site, uint64_t unit_id, const AttemptRecord& record,
                                           TimePoint now);
  // The unit has no attempt left. Unless an earlier lease delivers its result, it fails with `reason`.
  void RecordWithheldInput(uint64_t unit_id, const std::string& reason, TimePoint now);
  void EraseRecords(const RangeSet& units);
  AttemptMap SelectRecords(const RangeSet& units) const;

  // Removes from deferred_units() those that have an attempt left, and returns them.
  RangeSet TakeUnitsToRunLast();
  // Returns the failures of the units that have no attempt left, and no copy that can still deliver.
  // `unit_time` is how long a unit usually takes.
  std::vector<UnitFailure> FindFailures(const RangeSet& excluded_units, bool has_other_work,
                                        Duration unit_time, TimePoint now) const;

  // These units are not to be leased: they have no attempt left, or were killed so often that they run last.
  const RangeSet& deferred_units() const { return deferred_units_; }
  // Those with kInterruptionsPerMove preemptions or more.
  const RangeSet& preempted_units() const { return preempted_units_; }

 private:
  struct UnitAttempts {
    AttemptRecord record;
    std::optional<SiteIndex> site;  // Of the latest attempt.
    TimePoint time;
    std::string withholding_reason;
  };

  bool IsExhausted(const UnitAttempts& attempts) const;
  void DeferIfNeeded(uint64_t unit_id, const AttemptRecord& record);

  const JobDescription& job_;
  const std::vector<SiteRecord>& sites_;
  std::map<uint64_t, UnitAttempts> attempts_;
  RangeSet deferred_units_, preempted_units_;
};

}  // namespace metacomm
