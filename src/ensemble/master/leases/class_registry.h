#pragma once

#include "ensemble/master/leases/open_round.h"

namespace metacomm {

// Units that have not started, and that a site may run if it has the hosts.
struct WaitingUnits {
  ResourceAmounts amounts;  // Per node, at that site.
  uint32_t host_count = 1;
  uint64_t unit_count = 0, first_unit = 0;
  std::string reason;   // Why they have not started there.
  bool may_fit = true;  // False if no host of the site is large enough, also in another allocation.
};

// Knows the class of each unit, and which sites have hosts for it. It alone changes unfit_units and
// known_hosts of a SiteRecord.
class ClassRegistry {
 public:
  // The references must outlive this object.
  ClassRegistry(const JobDescription& job, const LogState& log, const SchedulerTimings& timings,
                std::vector<SiteRecord>& sites)
      : job_(job), log_(log), timings_(timings), sites_(sites) {}

  void DeclareClass(const RangeSet& units, const UnitClass& unit_class);
  // These replace the declared priorities. The sets are disjoint.
  void SetPriorities(const std::map<int32_t, RangeSet>& priorities);
  // The unit's memory is at least this, whatever it declares.
  void RaiseMemory(uint64_t unit_id, uint64_t memory_size);
  // They have an outcome.
  void CloseUnits(const RangeSet& units);
  // They have none any longer.
  void ReopenUnits(const RangeSet& units) { UpdateClasses(units); }

  // These also serve units with an outcome.
  UnitClass GetClass(uint64_t unit_id) const;
  UnitClasses SplitUnits(const RangeSet& units) const;
  // Whether any unit has ever had a class.
  bool is_used() const { return is_used_; }
  // The units that have no outcome and not the default class.
  const UnitClassIndex& open_classes() const { return open_classes_; }

  // Call it after each report of the site.
  void RecordHosts(SiteIndex index, TimePoint now);
  // Call it before each plan. It visits all classes only if the sizes of a site's hosts have changed.
  void UpdateUnfitUnits();
  // By its current hosts, or those that it has had if it has none.
  bool FitsSite(const UnitClass& unit_class, SiteIndex index) const;
  // Returns the failures of those of `units` for which no site has had a host, once all have reported theirs.
  std::vector<UnitFailure> ListOversizedUnits(const RangeSet& units, TimePoint now) const;
  // Returns the memory with which to repeat a unit that has exceeded `memory_size`, or 0 if no host has more.
  uint64_t SelectLargerMemory(uint64_t unit_id, uint64_t memory_size, TimePoint now) const;
  // `units` have not started anywhere. The most urgent come first, and rare needs are merged into larger
  // ones. Beyond a thousand classes and one for each worker, the units count as those of the next one.
  std::vector<WaitingUnits> ListWaitingUnits(SiteIndex index, const RangeSet& units) const;

 private:
  void UpdateClasses(const RangeSet& units);
  UnitClasses ListFirstClasses(const RangeSet& units, size_t max_count, SiteIndex index) const;
  ResourceAmounts GetAmounts(const UnitClass& unit_class, size_t index) const {
    return unit_class.needs.GetAmounts(job_.sites[index].cores_per_worker);
  }
  bool MayRunAt(const UnitClass& unit_class, size_t index) const {
    return unit_class.IsAllowedAt(index) && !sites_[index].is_retired &&
           (job_.sites[index].worker_count > 0 || sites_[index].max_worker_count > 0);
  }
  bool HasReportedHosts(size_t index, TimePoint now) const;
  bool MayGetHostsFor(const UnitClass& unit_class, size_t index, TimePoint now) const;

  const JobDescription& job_;
  const LogState& log_;
  const SchedulerTimings& timings_;
  std::vector<SiteRecord>& sites_;
  UnitClassIndex declared_classes_, open_classes_;
  std::map<int32_t, RangeSet> priorities_;
  std::map<uint64_t, uint64_t> learned_memory_sizes_;
  bool is_used_ = false;
  // As of the latest UpdateUnfitUnits: each site's hosts, in counts up to max_host_count_.
  std::map<size_t, HostCounts> fitted_hosts_;
  RangeSet changed_units_;       // Since then.
  uint32_t max_host_count_ = 1;  // That any class has needed.
};

// Returns the number of `hosts` that have `amounts`.
uint64_t CountCoveringHosts(const HostCounts& hosts, const ResourceAmounts& amounts);

}  // namespace metacomm
