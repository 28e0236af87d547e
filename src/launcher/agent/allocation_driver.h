// Carries out the requests of an AllocationManager, and connects their tasks to the agent.
#pragma once

#include "launcher/agent/agent_protocol.h"
#include "launcher/batch/allocation_manager.h"

namespace metacomm {

// The agent repeats its directive this often, which shows the tasks that it is alive.
constexpr Duration kAllocationHeartbeatInterval = 1s;

// The stream of a ProcessOutput that belongs in the log of the submit host's agent.
constexpr int kPilotLogStream = -1;

class AllocationDriver {
 public:
  // They are called from the loop or from HandleChildExit.
  struct Callbacks {
    // From a task.
    std::function<void(RequestId, AgentMessageType, const SharedBytes&)> on_message;
    // `reason` may be empty.
    std::function<void(RequestId, const std::string& reason, bool is_blocking, bool is_impossible)>
        on_pending;
    // The last call for a request. `has_failed` is as for AllocationManager::HandleEnd, and `description` as
    // ProcessState::failure. Returns whether its share has ended too.
    std::function<bool(RequestId, bool has_failed, const std::string& description)> on_end;
    std::function<void(size_t share_index)> on_outage;
    std::function<void(size_t share_index, std::string_view text)> write_log;
  };

  // Releases every job that is left.
  virtual ~AllocationDriver() = default;

  virtual bool IsReady(size_t share_index) const = 0;
  // `options` has the command of the share's range, and the context of its tasks. Returns the process that
  // keeps the request. After an Error, there is no callback.
  virtual pid_t Submit(const AllocationRequest& request, SpawnOptions options,
                       const Directive& directive) = 0;
  virtual void SendDirective(RequestId id, const Directive& directive) = 0;
  // Ends a request without draining its workers. on_end follows.
  virtual void Cancel(RequestId id, bool is_forced) = 0;
  // Call for each child that exits.
  virtual void HandleChildExit(pid_t pid, ExitCode exit) = 0;
  virtual void SetOutputPaused(bool is_paused) = 0;
};

}  // namespace metacomm
