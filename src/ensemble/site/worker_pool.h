#pragma once

#include <deque>
#include <unordered_map>

#include "ensemble/site/circuit_breaker.h"

namespace metacomm {

// A host with this share of its site's time limit left starts any unit, since no other host could do better.
constexpr double kNewHostShare = 0.9;

// A dispatcher's record of its site's workers: their units, their requests and their health.
class WorkerPool {
 public:
  struct Worker {
    ProcessId id;
    std::string host;
    CircuitBreaker* breaker = nullptr;
    std::optional<uint64_t> connection;
    RangeSet units;  // Assigned and not yet delivered or returned.
    uint32_t requested_count = 0;
    bool is_draining = false;
    TimePoint start_time;            // Of its running unit, that unit's latest checkpoint, or its idle time.
    Duration checkpoint_progress{};  // Of its running unit, at start_time.
    HostDescription host_description;
    // Of its latest units, if the site has had classes.
    std::optional<ResourceNeeds> needs;
    std::optional<DurationGroup> duration_group;
    double predicted_seconds = 0;
    // While it holds `needs` for a unit of another host: the worker of that unit, unless that is unknown.
    std::optional<ProcessId> leader;
    bool is_invited = false;  // It has got the leader's NodeInvitation.

    // ForEachWorker prefetches the members above, which each pass of HostPacker reads.
    RangeSet discarded_units;   // By a generation since their assignment. Their failures do not count.
    uint64_t execution_id = 0;  // Changes with start_time.
    TimePoint detach_time;
    RangeSet urgent_units;       // Re-issued to it at assignment_time.
    RangeSet unconfirmed_units;  // Those, until its next message.
    RangeSet reissued_units;     // Re-issued again, because it has not confirmed them.
    RangeSet copied_units;       // Of its latest assignment, which also run elsewhere.
    TimePoint assignment_time;
    TimePoint description_time;  // When the latest description has probably arrived.
    bool is_running_canary = false;
    RangeSet failed_units;                      // In this process.
    std::optional<FenceRequest> fence_request;  // Of its running unit, as of its latest progress.
    uint64_t hang_check_id = 0;                 // The execution_id for which it has got an idle_timeout.
    std::optional<TimePoint> deadline;
    Duration time_limit = Duration::max();
    std::optional<uint64_t> resumed_unit;  // Started from a checkpoint.

    Duration GetRunningTime(TimePoint now) const { return (connection ? now : detach_time) - start_time; }
    // A worker with no units and no request is held up, for example by its results or by shared files.
    bool IsIdle() const { return units.empty() && requested_count > 0 && !leader; }
  };

  // `directive` and `timings` must outlive the pool.
  WorkerPool(const SiteDirective& directive, const SchedulerTimings& timings)
      : directive_(directive), timings_(timings) {}

  Worker& AttachWorker(uint64_t connection, const ClientIdentity& identity);
  void DetachWorker(uint64_t connection, TimePoint now);
  // Return null for an unknown worker.
  Worker* FindWorker(uint64_t connection);
  Worker* FindWorker(const ProcessId& id);
  void RemoveWorker(const ProcessId& id);
  // Removes the workers that have had no connection since before `time`.
  void RemoveDetachedBefore(TimePoint time);
  // Returns the workers that have no connection, and whose hosts have reached their time limits.
  std::vector<ProcessId> ListExpiredWorkers(TimePoint now) const;
  void SetStartTime(Worker& worker, TimePoint time);

  void AddRequest(Worker& worker, uint32_t count);
  // For a dispatcher that no longer calls ServeRequests.
  void ClearRequestOrder() { waiting_.clear(); }
  // Offers each waiting worker, idle ones first, to `serve`, which returns false to stop. A worker waits
  // until its requested_count is cleared.
  template <typename Function>
  void ServeRequests(Function&& serve) {
    std::vector<ProcessId> unserved;
    for (bool has_work = true; has_work && !waiting_.empty();) {
      Worker* worker = FindWorker(waiting_.front());
      waiting_.pop_front();
      if (worker == nullptr || worker->requested_count == 0) continue;
      has_work = serve(*worker);
      if (worker->requested_count != 0) unserved.push_back(worker->id);
    }
    waiting_.insert(waiting_.begin(), unserved.begin(), unserved.end());
  }

  // Connected, not draining, and not on a host that the operator has excluded.
  bool IsAvailable(const Worker& worker) const;
  bool IsOpen(const CircuitBreaker& breaker) const {
    return breaker.IsOpen() && directive_.confirms_failures;
  }
  // Whether no other worker is worth waiting for, for a unit with this record.
  bool IsSuitableFor(const Worker& worker, const AttemptRecord& record, TimePoint now) const;

  // Fills in the counts of workers, and updates those that IsSuitableFor uses.
  void CountWorkers(SiteLoad& load);
  // The sizes of the hosts that have a usable worker and know their resources.
  HostCounts CountHosts() const;
  std::vector<QuarantinedWorkers> ListQuarantinedWorkers() const;
  RangeSet GetAssignedUnits() const;
  // Calls `visit` for each worker in the order of workers(), several times as fast as a loop over that map
  // once it exceeds the processor's caches. `visit` must not add or remove a worker.
  template <typename Function>
  void ForEachWorker(Function&& visit) {
    constexpr size_t kPrefetchDistance = 8, kCacheLineSize = 64;
    if (ordered_workers_.empty()) {
      for (auto& [id, worker] : workers_) ordered_workers_.push_back(&worker);
    }
    for (size_t index = 0; index < ordered_workers_.size(); ++index) {
      if (index + kPrefetchDistance < ordered_workers_.size()) {
        const Worker& next = *ordered_workers_[index + kPrefetchDistance];
        const auto* const end = reinterpret_cast<const char*>(&next.discarded_units);
        for (const auto* line = reinterpret_cast<const char*>(&next.breaker); line < end;
             line += kCacheLineSize)
          __builtin_prefetch(line);
        __builtin_prefetch(ordered_workers_[index + kPrefetchDistance / 2]->breaker);
      }
      visit(*ordered_workers_[index]);
    }
  }
  // Only the pool adds and removes elements.
  std::map<ProcessId, Worker>& workers() { return workers_; }
  const std::map<ProcessId, Worker>& workers() const { return workers_; }
  std::map<Rank, CircuitBreaker>& breakers() { return breakers_; }

 private:
  void SetConnection(Worker& worker, std::optional<uint64_t> connection);

  const SiteDirective& directive_;
  const SchedulerTimings& timings_;
  std::map<ProcessId, Worker> workers_;
  std::vector<Worker*> ordered_workers_;  // Empty if it is outdated.
  std::unordered_map<uint64_t, Worker*> workers_by_connection_;
  std::map<Rank, CircuitBreaker> breakers_;
  std::deque<ProcessId> waiting_;
  uint64_t execution_count_ = 0;
  // As in SiteLoad.
  size_t usable_count_ = 0, usable_host_count_ = 0;
  bool has_healthy_worker_ = false;
};

}  // namespace metacomm
