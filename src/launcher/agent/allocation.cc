#include "launcher/agent/allocation.h"

#include <algorithm>
#include <csignal>

#include "launcher/agent/restart_policy.h"

namespace metacomm {

void Allocation::UpdateState(ProcessState state, const Directive& directive) {
  state.is_released = false;  // The next allocation starts it again.
  ProcessState& stored = states_[state.index];
  // The successor has started this rank.
  if (is_releasing_ && stored.incarnation != incarnations_[state.index]) return;
  incarnations_[state.index] = state.incarnation;
  state.has_run |= stored.has_run;
  // A task whose time is up ends its workers, but the next allocation restarts them.
  state.has_ended &= DecideRestart(state, directive) == RestartDecision::kEnd;
  stored = std::move(state);
  on_state_(stored);
}

void Allocation::HandleExit(const Directive& directive) {
  for (auto [rank, state] : states_) {
    if (state.pid == 0 || state.incarnation != incarnations_[rank]) continue;
    state.pid = 0;
    state.has_ended = true;
    state.exit = {.signal = SIGKILL};
    state.failure = "was lost with its allocation";
    UpdateState(std::move(state), directive);
  }
}

bool Allocation::HasFinished() const {
  return std::ranges::any_of(states_, [](const auto& entry) { return entry.second.has_ended; });
}

}  // namespace metacomm
