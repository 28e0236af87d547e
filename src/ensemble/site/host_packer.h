#pragma once

#include "ensemble/site/unit_selector.h"

namespace metacomm {

// Places a site's waiting units on its hosts by their classes, so that no host's cores, memory or GPUs are
// exceeded (docs/internals/resources.md). A class that fits nowhere reserves hosts, on which later units
// start only if they do not delay it. It keeps no placement: each pass derives all from the workers.
class HostPacker {
 public:
  using Worker = WorkerPool::Worker;

  class Environment {
   public:
    virtual ~Environment() = default;
    // Returns how many of `units`, which wait in `source`, the worker has got.
    virtual uint64_t StartUnits(Worker& worker, RangeSet units, UnitState source, TimePoint now) = 0;
    virtual void ReleaseWorker(Worker& worker) = 0;
  };

  // The references must outlive the packer.
  HostPacker(uint32_t cores_per_worker, const SchedulerTimings& timings, const SiteDirective& directive,
             const SiteState& state, WorkerPool& pool, UnitSelector& selector, Environment& environment)
      : cores_per_worker_(cores_per_worker),
        timings_(timings),
        directive_(directive),
        state_(state),
        pool_(pool),
        selector_(selector),
        environment_(environment) {}

  // Starts at most `startable_count` queued units or copies. Returns the time to wait before the next pass,
  // which grows with the work of this one.
  Duration PlaceUnits(uint64_t startable_count, bool starts_copies, TimePoint now);
  // Finds what the hosts have free, and ends the reservations.
  void SurveyHosts();
  // Gives an idle worker a unit that need not be waiting, if it fits as of the latest survey or pass.
  bool PlaceHealthCheck(Worker& worker, uint64_t unit_id, TimePoint now);
  void RecordSuccesses(const Worker& worker, uint32_t count, Duration total_time);

  // As of the latest survey or pass.
  SiteResources DescribeResources(TimePoint now) const;
  // Likewise: the workers that could start a unit without a class.
  uint32_t CountIdleWorkers() const;

 private:
  struct Reservation {
    int32_t priority = 0;
    double start_seconds = 0;  // A unit of the same priority may start if it ends before.
    ResourceAmounts spare;     // What is left beside the reserved unit, for units of any length.
  };
  struct Host {
    ResourceAmounts size, used;
    bool has_declared_cores = false;  // Any running unit.
    const Worker* usable_worker = nullptr;
    std::vector<Worker*> idle_workers, busy_workers;  // The last idle one is the next to get a unit.
    std::optional<Reservation> reservation;
    // The remaining seconds and the amounts of busy_workers, in ascending order. Outdated if it is shorter.
    std::vector<std::pair<double, ResourceAmounts>> ends;

    ResourceAmounts GetFree() const;
    bool CanStart(const ResourceNeeds& needs, const ResourceAmounts& amounts) const;
  };
  struct Entry;

  Entry MakeEntry(const UnitClass& unit_class, UnitState source, RangeSet units, uint64_t first_unit,
                  TimePoint now);
  void PromoteSmallMembers(std::vector<Entry>& entries) const;
  std::vector<Entry> ListEntries(bool starts_copies, TimePoint now);
  // Starts units out of turn on the hosts for which the next ones are too long.
  void FillGaps(uint64_t& startable_count, TimePoint now);
  double EstimateRemainingSeconds(const Worker& worker, TimePoint now) const;
  void UpdateEnds(Host& host, TimePoint now);
  double PredictSeconds(const UnitClass& unit_class, uint64_t unit_id) const;
  RangeSet SelectUnits(const Entry& entry, uint64_t count) const;
  // Keeps those of the first group that has enough for the entry's nodes, unless no group ever has.
  template <typename Element, typename Projection>
  void KeepOneGroup(std::vector<Element>& elements, const Entry& entry, Projection get_host) const;
  // Returns how many further units of the class the store has room for.
  uint64_t CountStorableUnits(const UnitClass& unit_class) const;
  void ReserveStore(const UnitClass& unit_class, uint64_t count);
  bool IsAllowedOn(const Host& host, const Entry& entry, TimePoint now) const;
  // Returns whether the entry has units left for which no host has the resources.
  bool PlaceEntry(const Entry& entry, uint64_t& startable_count, TimePoint now);
  // Likewise, on `hosts` in their order.
  bool PlaceOnHosts(Entry entry, std::span<Host*> hosts, uint64_t& startable_count, TimePoint now);
  // Gives each host that has the resources the longest of the class's next units that ends in time.
  void BackfillClass(const Entry& entry, uint64_t& startable_count, TimePoint now);
  // `worker` is on the first of `hosts`. Each other one gives an idle worker. Returns the number of units.
  uint64_t StartOnHosts(const Entry& entry, std::span<Host* const> hosts, Worker& worker, uint64_t max_count,
                        TimePoint now);
  void PrefetchUnits(const Entry& entry, uint64_t& startable_count, TimePoint now);
  void ReserveHosts(const Entry& entry, bool precedes_others, TimePoint now);
  void ReleaseExpiringHosts(const std::vector<Entry>& entries, TimePoint now);
  bool IsStudy() const { return !directive_.durations.likely_ratios.empty(); }
  ResourceAmounts GetAmounts(const Worker& worker) const {
    return worker.needs.value_or(ResourceNeeds()).GetAmounts(cores_per_worker_);
  }

  const uint32_t cores_per_worker_;
  const SchedulerTimings& timings_;
  const SiteDirective& directive_;
  const SiteState& state_;
  WorkerPool& pool_;
  UnitSelector& selector_;
  Environment& environment_;

  // The pointers to workers are valid only until one is removed.
  std::vector<Host> hosts_;
  std::unordered_map<uint64_t, size_t> host_indices_;  // By HostDescription::id.
  std::vector<Host*> open_hosts_;                      // They have an idle worker and a free core.
  std::vector<Worker*> prefetching_workers_;
  ResourceAmounts capacity_;
  uint64_t step_count_ = 0;  // Of this pass.
  double longest_mean_seconds_ = 0;
  uint64_t reserved_store_size_ = 0;  // For the results of the started units.
  bool awaits_results_ = false, lacks_store_room_ = false;
  std::map<DurationGroup, DurationSum> durations_;
  std::map<UnitClass, TimePoint> previous_wait_times_,
      wait_times_;  // Since then, the class has had waiting units and no start.
};

}  // namespace metacomm
