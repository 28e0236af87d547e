#pragma once

#include "launcher/agent/allocation.h"
#include "launcher/agent/allocation_driver.h"

namespace metacomm {

struct NodeAgentOptions;

// Runs the AllocationManager of an agent with its site's driver, and reports the states of the allocations
// and their workers.
class AllocationRunner {
 public:
  struct Callbacks {
    AgentCallbacks agent;
    std::function<SpawnOptions(const ProcessRange&, const ProcessState&)> make_spawn_options;
    std::function<void(const ProcessState&, std::string_view text)> write_log;
  };

  // Serves the ranges of the agent's plan that have the role kAllocation. `agent` and `job` must outlive this
  // object, whose destructor releases every job that is left.
  AllocationRunner(EventLoop& loop, const NodeAgentOptions& agent, const JobDescription& job,
                   Callbacks callbacks);

  // Call for each child that exits.
  void HandleChildExit(pid_t pid, ExitCode exit);
  // Call after each change of the agent's directive.
  void SetDirective(const Directive& directive);
  void SetDemand(const SiteDemand& demand) { manager_.RecordDemand(demand, GetMonotonicTime()); }
  // Releases the allocations of the range with this first_index once their running units have ended, and
  // requests no other.
  void RetireShare(uint32_t first_index);
  void ReportAllStates() const;
  void SetOutputPaused(bool is_paused);
  bool HasRequests() const { return !requests_.empty(); }
  // Whether the workers of every share have ended for good.
  bool HaveSharesEnded() const;
  // Whether a worker of some allocation runs a unit.
  bool IsBusy() const { return manager_.IsBusy(GetMonotonicTime()); }

 private:
  struct Share {
    const ProcessRange* range = nullptr;
    ProcessState state;  // Of the latest request.
    std::map<Rank, ProcessState> worker_states;
  };
  struct Request {
    size_t share_index = 0;
    Allocation allocation;
    pid_t pid = 0;
    bool has_started = false;
  };

  AllocationDriver::Callbacks MakeDriverCallbacks();
  void CheckShares();
  void StartRequest(const AllocationRequest& submission);
  void SendDirective(RequestId id);
  void HandleMessage(RequestId id, AgentMessageType type, const SharedBytes& body);
  void SetPendingReason(Share& share, const QueueReason& reason) const;
  bool FinishRequest(RequestId id, bool has_failed, const std::string& description);

  Callbacks callbacks_;
  Directive directive_;
  std::vector<Share> shares_;
  std::map<RequestId, Request> requests_;
  AllocationManager manager_;
  std::unique_ptr<AllocationDriver> driver_;  // Null without shares.
};

}  // namespace metacomm
