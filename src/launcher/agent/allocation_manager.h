#pragma once

#include <list>

#include "launcher/agent/allocation.h"
#include "launcher/batch/site_demand.h"
#include "launcher/process/background_command.h"
#include "launcher/process/output_pipe.h"

namespace metacomm {

// Requests, renews and releases the Slurm allocations of one agent, each through an srun.
class AllocationManager {
 public:
  struct Callbacks {
    AgentCallbacks agent;
    std::function<SpawnOptions(const ProcessRange&, const ProcessState&)> make_spawn_options;
    std::function<void(const ProcessState&, std::string_view text)> write_log;
  };

  // Serves the ranges of `plan` that have the role kAllocation. `plan` must outlive this object.
  AllocationManager(EventLoop& loop, const AgentPlan& plan, Callbacks callbacks);
  // Releases every job that is left.
  ~AllocationManager();

  // Call for each child that exits.
  void HandleChildExit(pid_t pid, ExitCode exit);
  // Call after each change of the agent's directive.
  void SetDirective(const Directive& directive);
  void SetDemand(const SiteDemand& demand) { demand_.RecordDemand(demand, GetMonotonicTime()); }
  void ReportAllStates() const;
  void SetOutputPaused(bool is_paused);
  bool HasRunningSrun() const;
  // Whether the workers of every share have ended for good.
  bool HaveSharesEnded() const;
  // Whether a worker of some allocation runs a unit.
  bool IsBusy() const;

 private:
  // One srun, from its request to its exit.
  struct Request {
    Request(Allocation new_allocation, TimePoint now)
        : allocation(std::move(new_allocation)), request_time(now), needed_time(now), usable_time(now) {}

    Allocation allocation;
    pid_t pid = 0;
    TimePoint request_time, needed_time;  // The latter is the latest time at which it had or could get work.
    TimePoint usable_time;  // The latest time at which not all of its workers were excluded or quarantined.
    std::optional<TimePoint> start_time;  // Of its tasks.
    std::optional<OutputPipe> output, errors;
  };
  // The workers that one allocation after another runs.
  struct Share {
    Share(EventLoop& loop, const ProcessRange& planned_range) : range(planned_range), release(loop) {}

    const ProcessRange& range;
    BackgroundCommand release;
    ProcessState state;  // Of the latest request.
    std::map<Rank, ProcessState> worker_states;
    std::list<Request> requests;  // An allocation, and perhaps its successor.
    Duration queue_time{};        // Of the latest allocation.
    uint32_t unused_count = 0;    // Consecutive allocations that ran no unit.
    TimePoint next_request_time;
    std::vector<std::string> final_job_ids;  // Of the allocations that have ended with the share.
    // For --exclude: the nodes of allocations that had only excluded hosts. Slurm may not know other excluded
    // hosts, or have too few nodes without them.
    std::set<std::string> excluded_nodes;
  };

  void CheckShares();
  void UpdateExcludedNodes(Share& share);
  void ReleaseRequest(const Share& share, Request& request, std::string_view reason) const;
  void CheckRequest(Share& share, Request& request, TimePoint now);
  static bool IsRequestDue(const Share& share, TimePoint now);
  void StartRequest(Share& share, TimePoint now);
  void FinishRequest(Share& share, std::list<Request>::iterator request, ExitCode exit,
                     const std::string& failure);
  void QueryPendingReason(Share& share, TimePoint now);

  EventLoop& loop_;
  Callbacks callbacks_;
  Directive directive_;
  DemandTracker demand_;
  std::list<Share> shares_;
  BackgroundCommand query_;
  TimePoint query_time_;
};

}  // namespace metacomm
