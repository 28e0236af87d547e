// The work that waits for a site's allocations. No I/O.
#pragma once

#include "base/serialization.h"
#include "status/job_status.h"

namespace metacomm {

// The waiting units that have the same needs, which are per node.
struct WaitingClass {
  uint32_t core_count = 0;  // 0 stands for cores_per_worker.
  uint64_t memory_size = 0;
  uint32_t gpu_count = 0, node_count = 1;
  uint64_t unit_count = 0;
  METACOMM_FIELDS(core_count, memory_size, gpu_count, node_count, unit_count)
};

// What the supervisor tells the agent that keeps a site's allocations, once a second.
struct SiteDemand {
  // The units that more workers of the site could start. Unknown while the master or the site is silent.
  std::optional<uint64_t> startable_count;
  bool is_stalled = false;
  bool is_draining = false;  // Every allocation is released once its running units have ended.
  std::set<std::string> excluded_hosts;
  std::set<uint64_t> quarantined_ranks;
  std::vector<WaitingClass> waiting_classes;
  METACOMM_FIELDS(startable_count, is_stalled, is_draining, excluded_hosts, quarantined_ranks,
                  waiting_classes)
};

SiteDemand ComputeSiteDemand(const JobStatus& status, const std::string& site_name);

// The agent's view of the demand.
class DemandTracker {
 public:
  void RecordDemand(const SiteDemand& demand, TimePoint now);
  // Whether work is left for another allocation, beside `expected_worker_count` workers that are on their
  // way. Without news, the latest answer holds.
  bool NeedsWorkers(uint64_t expected_worker_count) const { return startable_count_ > expected_worker_count; }
  // Whether allocations may be requested now: once after each demand, which may show a pause, or at any time
  // while the demand is unknown.
  bool TakeRequestOpportunity(TimePoint now);
  // Whether the site is known to have nothing to start. An outage or a stall never shows that.
  bool IsSiteIdle(TimePoint now) const { return now < idle_expiry_time_; }
  bool is_draining() const { return is_draining_; }
  // False if the worker is known to be excluded or quarantined.
  bool IsWorkerUsable(uint64_t rank, const std::string& host, TimePoint now) const;
  bool AreHostsExcluded(const std::set<std::string>& hosts) const;

 private:
  std::set<std::string> excluded_hosts_;
  std::set<uint64_t> quarantined_ranks_;
  uint64_t startable_count_ = UINT64_MAX;
  TimePoint idle_expiry_time_, expiry_time_;
  bool has_new_demand_ = false, is_draining_ = false;
};

}  // namespace metacomm
