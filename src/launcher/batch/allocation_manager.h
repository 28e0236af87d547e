// Decides when the allocations of one agent are requested, replaced and released. No I/O.
#pragma once

#include <list>

#include "launcher/batch/request_sizer.h"

namespace metacomm {

using RequestId = uint64_t;

// A busy task repeats its report this often, so that the report of a failed node expires.
constexpr Duration kBusyReportInterval = 5s;

// From the process that runs the workers of one node, on change.
struct TaskReport {
  uint32_t task_index = 0;
  bool is_busy = false;                    // One of its workers has run a unit within the past second.
  bool is_stopped = false;                 // It exits at the next directive.
  std::optional<Duration> remaining_time;  // Of the allocation.
  std::string job_id;
  METACOMM_FIELDS(task_index, is_busy, is_stopped, remaining_time, job_id)
};

struct AllocationRequest {
  RequestId id = 0;  // From 1; never used again.
  size_t share_index = 0;
  NodeResources resources;
  std::set<std::string> excluded_nodes;
};

struct AllocationActions {
  // A pending request is cancelled. The workers of a started one finish their running units first.
  struct Release {
    RequestId id = 0;
    std::string reason;  // A predicate of "the allocation".
  };
  std::vector<Release> releases;
  std::vector<AllocationRequest> submissions;
};

// A share has at most two requests: an allocation, and its successor or a predecessor that is being released.
class AllocationManager {
 public:
  // A share that has never been granted gives up after this many refusals, which span more than a day.
  static constexpr uint32_t kMaximumRefusalCount = 21;

  // `plans` has one entry for each share, and they have the same BatchConfig. `requests_memory` is false if
  // the user's options or a whole node determine the memory.
  AllocationManager(const std::vector<AllocationPlan>& plans, bool requests_memory);

  void RecordDemand(const SiteDemand& demand, TimePoint now);
  // Releases the share's requests, and makes no other.
  void RetireShare(size_t share_index) { shares_.at(share_index).is_retired = true; }
  // Call several times a second while the job runs. A share gets a request only if `may_submit` is true.
  AllocationActions AdvanceTime(TimePoint now, const std::function<bool(size_t share_index)>& may_submit);

  // These need a request that has not ended. The first is for any message of its tasks.
  void HandleStart(RequestId id, TimePoint now);
  void HandleTaskReport(RequestId id, const TaskReport& report, TimePoint now);
  // With `is_released`, the worker has exited because no unit fits the remaining time.
  void HandleWorkerState(RequestId id, Rank rank, const std::string& host, bool is_released);
  // The batch system keeps the request pending, but no node can satisfy it.
  void HandleImpossibleRequest(RequestId id);
  enum class EndKind : uint8_t {
    kOrdinary,
    kRefusal,        // It counts toward the share's failures.
    kMemoryRefusal,  // The next request asks for less memory.
  };
  // `has_failed`: a request that has not started was refused, or its job ended by itself.
  EndKind HandleEnd(RequestId id, bool has_failed, TimePoint now);
  // The controller does not answer, so the share's latest failures say nothing about its request.
  void HandleOutage(size_t share_index, TimePoint now);

  bool IsBusy(TimePoint now) const;
  // Consecutive ends of the kind kRefusal.
  uint32_t GetRefusalCount(size_t share_index) const { return shares_.at(share_index).refusal_count; }
  bool HasGivenUp(size_t share_index) const;

 private:
  struct Request {
    RequestId id = 0;
    NodeResources resources;
    TimePoint request_time, needed_time;  // The latter is the latest time at which it had or could get work.
    TimePoint usable_time;    // The latest time at which not all of its workers were excluded or quarantined.
    TimePoint suitable_time;  // The latest time at which it suited a waiting member, or had no successor.
    std::optional<TimePoint> start_time;
    TimePoint deadline = TimePoint::max();
    std::map<Rank, std::string> worker_hosts;
    std::map<uint32_t, TimePoint> busy_tasks;  // The expiry time of the report, by task index.
    bool has_been_busy = false, has_released_worker = false, is_releasing = false;

    bool IsBusy(TimePoint now) const;
    std::set<std::string> ListNodes() const;
  };
  // The workers that one allocation after another runs.
  struct Share {
    AllocationPlan plan;
    std::list<Request> requests;
    Duration queue_time{};      // Of the latest allocation.
    uint32_t unused_count = 0;  // Consecutive allocations that were too short for any unit.
    uint32_t refusal_count = 0;
    TimePoint next_request_time;
    // The nodes of allocations that had only excluded hosts. The batch system may not know other excluded
    // hosts, or have too few nodes without them.
    std::set<std::string> excluded_nodes;
    bool has_been_granted = false, is_retired = false;
  };

  Share& GetShare(RequestId id) { return shares_[share_indexes_.at(id)]; }
  Request& GetRequest(RequestId id);
  // Returns why the request must be released, or an empty string.
  std::string CheckRequest(Share& share, Request& request, TimePoint now);
  // Whether the share's newest request should give way to one with more memory or GPUs.
  bool IsUndersized(const Share& share, const std::vector<uint64_t>& capacities) const;
  static bool IsRequestDue(const Share& share, TimePoint now);
  void RequestAllocations(TimePoint now, const std::function<bool(size_t)>& may_submit,
                          AllocationActions& actions);

  DemandTracker demand_;
  RequestSizer sizer_;
  TimePoint fit_time_;  // When the sizer last excluded no waiting class.
  std::vector<Share> shares_;
  std::map<RequestId, size_t> share_indexes_;
  RequestId latest_id_ = 0;
};

}  // namespace metacomm
