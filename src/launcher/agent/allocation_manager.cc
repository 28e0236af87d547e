#include "launcher/agent/allocation_manager.h"

#include <fmt/format.h>

#include <algorithm>
#include <csignal>

#include "launcher/agent/restart_policy.h"
#include "launcher/batch/allocation_release.h"
#include "launcher/batch/slurm_commands.h"

namespace metacomm {
namespace {

constexpr Duration kCheckInterval = 50ms;
// The demand shows the workers of a new allocation after this time.
constexpr Duration kWorkerStartTime = 5s;
// Slurm is asked why a request is pending after half of its age, within these bounds.
constexpr Duration kMinQueryInterval = 2s, kMaxQueryInterval = 1min;
constexpr Duration kFinalReleaseTimeout = 3s;

std::set<std::string> ListNodes(const Allocation& allocation) {
  std::set<std::string> nodes;
  for (const auto& [rank, host] : allocation.worker_hosts()) nodes.insert(host);
  return nodes;
}

}  // namespace

AllocationManager::AllocationManager(EventLoop& loop, const AgentPlan& plan, Callbacks callbacks)
    : loop_(loop), callbacks_(std::move(callbacks)), query_(loop) {
  for (const ProcessRange& range : plan.ranges) {
    if (range.role != ProcessRole::kAllocation) continue;
    Share& share = shares_.emplace_back(loop, range);
    share.state = {.role = range.role, .index = range.first_index, .host = plan.host};
    // An srun that was killed with an earlier agent has left its job behind.
    share.release.StartCommand(range.allocation.release_command, kBatchCommandTimeout, [](const auto&) {});
  }
  if (shares_.empty()) return;
  loop_.StartPeriodicTimer(kCheckInterval, [this] { CheckShares(); });
  loop_.StartPeriodicTimer(kAllocationHeartbeatInterval, [this] {
    for (Share& share : shares_) {
      for (Request& request : share.requests) request.allocation.SendHeartbeat();
    }
  });
}

AllocationManager::~AllocationManager() {
  for (const Share& share : shares_) {
    const CommandLine& command = share.range.allocation.release_command;
    try {
      if (RunCommand(command, "", kFinalReleaseTimeout).exit.IsSuccess()) continue;
    } catch (const Error& error) {
      LogMessage(error.what());
    }
    for (const std::string& job_id : share.final_job_ids) StartAllocationRelease(command, job_id);
  }
}

void AllocationManager::CheckShares() {
  if (directive_.stop_stage != StopStage::kRunning) return;
  const TimePoint now = GetMonotonicTime();
  uint64_t expected_worker_count = 0;
  for (Share& share : shares_) {
    UpdateExcludedNodes(share);
    for (Request& request : share.requests) {
      CheckRequest(share, request, now);
      if (now < request.start_time.value_or(now) + kWorkerStartTime)
        expected_worker_count += share.range.allocation.share.worker_count;
    }
  }
  if (!demand_.TakeRequestOpportunity(now)) return;
  for (Share& share : shares_) {
    if (!IsRequestDue(share, now) || !demand_.NeedsWorkers(expected_worker_count)) continue;
    expected_worker_count += share.range.allocation.share.worker_count;
    StartRequest(share, now);
  }
}

void AllocationManager::UpdateExcludedNodes(Share& share) {
  if (demand_.AreHostsExcluded(share.excluded_nodes)) return;
  share.excluded_nodes.clear();
  for (Request& request : share.requests) {
    if (!request.allocation.HasStarted())
      ReleaseRequest(share, request, "excludes a node that may be used again");
  }
}

void AllocationManager::ReleaseRequest(const Share& share, Request& request, std::string_view reason) const {
  if (request.allocation.is_releasing()) return;
  callbacks_.write_log(share.state, fmt::format("releasing the allocation, which {}", reason));
  request.allocation.BeginRelease();
  if (!request.allocation.HasStarted()) kill(request.pid, SIGTERM);
}

void AllocationManager::CheckRequest(Share& share, Request& request, TimePoint now) {
  const Allocation& allocation = request.allocation;
  const bool is_busy = allocation.IsBusy(now);
  if (is_busy) share.unused_count = 0;
  if (is_busy || !demand_.IsSiteIdle(now)) request.needed_time = now;
  const auto is_usable = [&](const auto& worker) {
    return demand_.IsWorkerUsable(worker.first, worker.second, now);
  };
  if (allocation.worker_hosts().empty() || std::ranges::any_of(allocation.worker_hosts(), is_usable))
    request.usable_time = now;
  const Duration idle_timeout = share.range.allocation.config.idle_timeout;
  if (now - request.needed_time >= idle_timeout)
    ReleaseRequest(share, request, "has had no work for slurm.idle_timeout");
  // Failing health checks do not restart this timeout, but a running one may succeed.
  if (now - request.usable_time >= idle_timeout &&
      (!is_busy || demand_.AreHostsExcluded(ListNodes(allocation))))
    ReleaseRequest(share, request, "has had only excluded or quarantined workers for slurm.idle_timeout");
  if (!allocation.HasStarted()) return QueryPendingReason(share, now);
  if (request.start_time) return;
  request.start_time = now;
  share.queue_time = now - request.request_time;
  if (!std::exchange(share.state.pending_reason, {}).text.empty()) callbacks_.agent.on_state(share.state);
  // The predecessor finishes its running units.
  if (&request != &share.requests.front()) share.requests.front().allocation.BeginRelease();
}

// A successor is requested so early that, after a wait like the last one, it starts when the allocation ends.
bool AllocationManager::IsRequestDue(const Share& share, TimePoint now) {
  if (share.state.has_ended || share.release.is_running() || now < share.next_request_time) return false;
  if (share.requests.size() != 1) return share.requests.empty();
  const Allocation& allocation = share.requests.front().allocation;
  return allocation.HasBeenBusy() && allocation.IsEndingBefore(now + share.queue_time);
}

void AllocationManager::StartRequest(Share& share, TimePoint now) {
  ProcessState& state = share.state;
  state.incarnation = std::max(state.incarnation + 1, GetUnixMicroseconds());
  state.failure.clear();
  Request& request = share.requests.emplace_back(Allocation(callbacks_.agent, share.worker_states), now);
  try {
    SpawnOptions options = callbacks_.make_spawn_options(share.range, state);
    const FileDescriptor input = request.allocation.PrepareStart(directive_);
    Pipe output, errors;
    options.input = input.get();
    options.output = output.write_end.get();
    options.error = errors.write_end.get();
    options.variables.emplace_back(kNoStepKillAssignment);
    ExportTaskVariables(options.command, options.variables);
    ExcludeNodes(options.command, share.excluded_nodes, options.working_directory);
    state.pid = request.pid = SpawnProcess(options);
    request.output.emplace(loop_, std::move(output.read_end), [&request](std::string_view text, bool) {
      request.allocation.HandleOutput(text);
      return true;
    });
    request.errors.emplace(loop_, std::move(errors.read_end), [this, &state](std::string_view text, bool) {
      callbacks_.write_log(state, text);
      return true;
    });
    callbacks_.agent.on_state(state);
  } catch (const Error& error) {
    if (request.pid != 0) return;
    FinishRequest(share, std::prev(share.requests.end()), {.status = 127},
                  fmt::format("could not be started: {}", error.what()));
  }
}

void AllocationManager::HandleChildExit(pid_t pid, ExitCode exit) {
  query_.HandleChildExit(pid);
  for (Share& share : shares_) {
    share.release.HandleChildExit(pid);
    const auto request = std::ranges::find(share.requests, pid, &Request::pid);
    if (request == share.requests.end()) continue;
    kill(-pid, SIGKILL);  // Its descendants.
    std::string failure = exit.Describe();
    if (request->output && request->errors) {
      for (OutputPipe* pipe : {&*request->output, &*request->errors}) {
        pipe->ReadRemainder();
        pipe->Flush(true);
      }
      if (const std::string line = GetLastLine(request->errors->tail()); !line.empty())
        failure += "; its last error output was: " + line;
    }
    FinishRequest(share, request, exit, failure);
  }
}

void AllocationManager::FinishRequest(Share& share, std::list<Request>::iterator request, ExitCode exit,
                                      const std::string& failure) {
  ProcessState& state = share.state;
  Allocation& allocation = request->allocation;
  allocation.HandleExit();
  std::set<std::string> nodes = ListNodes(allocation);
  if (demand_.AreHostsExcluded(nodes)) share.excluded_nodes.merge(nodes);
  state.is_finished = allocation.HasFinished();
  state.exit = exit;
  CountFailure(state, {.has_started_tasks = allocation.HasStarted() || allocation.is_releasing()});
  // Otherwise allocations that are too short for any unit would be requested in a tight loop.
  share.unused_count += allocation.HasReleasedWorker() && !allocation.HasBeenBusy() ? 1 : 0;
  share.next_request_time = GetMonotonicTime() + GetRestartDelay(state.failure_count + share.unused_count);
  state.has_ended = DecideRestart(state, directive_) == RestartDecision::kEnd;
  // srun gives up its own release while the controller is down.
  if (const std::string& job_id = allocation.job_id(); !job_id.empty()) {
    state.has_ended ? share.final_job_ids.push_back(job_id)
                    : StartAllocationRelease(share.range.allocation.release_command, job_id);
  }
  share.requests.erase(request);
  if (!state.has_ended) callbacks_.write_log(state, failure);
  state.pid = share.requests.empty() ? 0 : share.requests.back().pid;
  if (share.requests.empty() || share.requests.back().start_time) state.pending_reason = {};
  state.failure = failure;
  callbacks_.agent.on_state(state);
  // A killed srun leaves its job behind.
  if (share.requests.empty() && !state.has_ended)
    share.release.StartCommand(share.range.allocation.release_command, kBatchCommandTimeout,
                               [](const auto&) {});
}

void AllocationManager::QueryPendingReason(Share& share, TimePoint now) {
  const TimePoint request_time = share.requests.back().request_time;
  const Duration interval = std::clamp((now - request_time) / 2, kMinQueryInterval, kMaxQueryInterval);
  if (query_.is_running() || now < std::max(query_time_, request_time) + interval) return;
  query_time_ = now;
  query_.StartCommand(share.range.allocation.query_command, kBatchCommandTimeout,
                      [this, &share](const std::string& output) {
                        if (share.requests.empty() || share.requests.back().start_time) return;
                        const std::string text = ParsePendingReason(output);
                        const BatchSystemKind system = share.range.allocation.config.system;
                        const QueueReason reason{GetBatchTableName(system), GetBatchSystemName(system), text,
                                                 IsBlockingReason(text)};
                        if (std::exchange(share.state.pending_reason, reason) != reason)
                          callbacks_.agent.on_state(share.state);
                      });
}

void AllocationManager::SetDirective(const Directive& directive) {
  const StopStage stage = directive.stop_stage;
  const bool is_new_stage = std::exchange(directive_, directive).stop_stage != stage;
  for (Share& share : shares_) {
    for (Request& request : share.requests) {
      request.allocation.SendDirective(directive);
      // A signal would make srun kill the tasks, which drain by themselves.
      if (!is_new_stage || (stage == StopStage::kDraining && request.allocation.HasStarted())) continue;
      kill(request.pid, stage == StopStage::kKilling ? SIGKILL : SIGTERM);
      kill(request.pid, SIGCONT);
    }
  }
}

void AllocationManager::ReportAllStates() const {
  for (const Share& share : shares_) {
    callbacks_.agent.on_state(share.state);
    for (const auto& [rank, state] : share.worker_states) callbacks_.agent.on_state(state);
  }
}

void AllocationManager::SetOutputPaused(bool is_paused) {
  for (Share& share : shares_) {
    for (Request& request : share.requests) {
      if (request.output) request.output->SetPaused(is_paused);
    }
  }
}

bool AllocationManager::HasRunningSrun() const {
  return std::ranges::any_of(shares_, [](const Share& share) { return !share.requests.empty(); });
}

bool AllocationManager::HaveSharesEnded() const {
  return std::ranges::all_of(shares_, [](const Share& share) { return share.state.has_ended; });
}

bool AllocationManager::IsBusy() const {
  return std::ranges::any_of(shares_, [](const Share& share) {
    return std::ranges::any_of(
        share.requests, [](const Request& request) { return request.allocation.IsBusy(GetMonotonicTime()); });
  });
}

}  // namespace metacomm
