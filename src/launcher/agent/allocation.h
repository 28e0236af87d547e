#pragma once

#include <map>

#include "launcher/agent/process_state.h"

namespace metacomm {

// The states of the workers of one allocation, as its agent reports them.
class Allocation {
 public:
  using StateHandler = std::function<void(const ProcessState&)>;

  // `worker_states` is shared with the allocations before and after this one, which have the same ranks.
  Allocation(StateHandler on_state, std::map<Rank, ProcessState>& worker_states)
      : on_state_(std::move(on_state)), states_(worker_states) {}

  // `state` is from a task, and `directive` is the agent's.
  void UpdateState(ProcessState state, const Directive& directive);
  // Reports the workers that were still running as killed.
  void HandleExit(const Directive& directive);
  void BeginRelease() { is_releasing_ = true; }

  // Whether its workers have ended for good, so that it is not renewed.
  bool HasFinished() const;
  bool is_releasing() const { return is_releasing_; }

 private:
  StateHandler on_state_;
  std::map<Rank, ProcessState>& states_;
  std::map<Rank, Incarnation> incarnations_;  // The latest that this allocation has stored in states_.
  bool is_releasing_ = false;
};

}  // namespace metacomm
