#include "launcher/agent/allocation_runner.h"

#include <fmt/format.h>

#include <algorithm>

#include "launcher/agent/node_agent.h"
#include "launcher/agent/pilot_driver.h"
#include "launcher/agent/restart_policy.h"
#include "launcher/agent/srun_driver.h"
#include "launcher/batch/batch_system.h"

namespace metacomm {
namespace {

constexpr Duration kShareCheckInterval = 50ms;

std::vector<AllocationPlan> ListAllocationPlans(const AgentPlan& agent) {
  std::vector<AllocationPlan> plans;
  for (const ProcessRange& range : agent.ranges) {
    if (range.role == ProcessRole::kAllocation) plans.push_back(range.allocation);
  }
  return plans;
}

AllocationManager MakeAllocationManager(const std::vector<AllocationPlan>& plans) {
  return {plans, !plans.empty() && RequestsMemory(plans.front())};
}

}  // namespace

AllocationRunner::AllocationRunner(EventLoop& loop, const NodeAgentOptions& agent, const JobDescription& job,
                                   Callbacks callbacks)
    : callbacks_(std::move(callbacks)), manager_(MakeAllocationManager(ListAllocationPlans(agent.plan))) {
  for (const ProcessRange& range : agent.plan.ranges) {
    if (range.role == ProcessRole::kAllocation)
      shares_.push_back({&range, {.role = range.role, .index = range.first_index, .host = agent.plan.host}});
  }
  if (shares_.empty()) return;
  std::vector<AllocationPlan> plans = ListAllocationPlans(agent.plan);
  driver_ = UsesPilotJobs(plans.front().config.system)
                ? MakePilotDriver(loop, std::move(plans), agent, job, MakeDriverCallbacks())
                : MakeSrunDriver(loop, plans, MakeDriverCallbacks());
  loop.StartPeriodicTimer(kShareCheckInterval, [this] { CheckShares(); });
  loop.StartPeriodicTimer(kAllocationHeartbeatInterval, [this] {
    for (const auto& [id, request] : requests_) {
      if (request.has_started) SendDirective(id);
    }
  });
}

AllocationDriver::Callbacks AllocationRunner::MakeDriverCallbacks() {
  return {.on_message = std::bind_front(&AllocationRunner::HandleMessage, this),
          .on_pending =
              [this](RequestId id, const std::string& reason, bool is_blocking, bool is_impossible) {
                if (is_impossible) manager_.HandleImpossibleRequest(id);
                Share& share = shares_[requests_.at(id).share_index];
                const BatchSystemKind system = share.range->allocation.config.system;
                SetPendingReason(share, reason.empty()
                                            ? QueueReason()
                                            : QueueReason{GetBatchTableName(system),
                                                          GetBatchSystemName(system), reason, is_blocking});
              },
          .on_end = std::bind_front(&AllocationRunner::FinishRequest, this),
          .on_outage = [this](size_t index) { manager_.HandleOutage(index, GetMonotonicTime()); },
          .write_log = [this](size_t index,
                              std::string_view text) { callbacks_.write_log(shares_[index].state, text); }};
}

void AllocationRunner::SetPendingReason(Share& share, const QueueReason& reason) const {
  if (std::exchange(share.state.pending_reason, reason) != reason) callbacks_.agent.on_state(share.state);
}

void AllocationRunner::CheckShares() {
  if (directive_.stop_stage != StopStage::kRunning) return;
  const AllocationActions actions = manager_.AdvanceTime(GetMonotonicTime(), [this](size_t index) {
    return !shares_[index].state.has_ended && driver_->IsReady(index);
  });
  for (const auto& [id, reason] : actions.releases) {
    Request& request = requests_.at(id);
    callbacks_.write_log(shares_[request.share_index].state, "releasing the allocation, which " + reason);
    request.allocation.BeginRelease();
    request.has_started ? SendDirective(id) : driver_->Cancel(id, /*is_forced=*/false);
  }
  for (const AllocationRequest& submission : actions.submissions) StartRequest(submission);
}

void AllocationRunner::StartRequest(const AllocationRequest& submission) {
  Share& share = shares_[submission.share_index];
  ProcessState& state = share.state;
  state.incarnation = std::max(state.incarnation + 1, GetUnixMicroseconds());
  state.failure.clear();
  Request request{submission.share_index, Allocation(callbacks_.agent.on_state, share.worker_states)};
  pid_t& pid = requests_.emplace(submission.id, std::move(request)).first->second.pid;
  try {
    state.pid = pid =
        driver_->Submit(submission, callbacks_.make_spawn_options(*share.range, state), directive_);
  } catch (const std::runtime_error& error) {
    FinishRequest(submission.id, true, fmt::format("could not be started: {}", error.what()));
    return;
  }
  callbacks_.agent.on_state(state);
}

void AllocationRunner::SendDirective(RequestId id) {
  Directive directive = directive_;
  if (requests_.at(id).allocation.is_releasing())
    directive.stop_stage = std::max(directive.stop_stage, StopStage::kDraining);
  driver_->SendDirective(id, directive);
}

void AllocationRunner::HandleMessage(RequestId id, AgentMessageType type, const SharedBytes& body) {
  const TimePoint now = GetMonotonicTime();
  Request& request = requests_.at(id);
  if (!std::exchange(request.has_started, true)) {
    manager_.HandleStart(id, now);
    SetPendingReason(shares_[request.share_index], {});
    // The manager releases the predecessor next, but this allocation's states must already prevail.
    for (auto& [other_id, other] : requests_) {
      if (other.share_index == request.share_index && other_id < id) other.allocation.BeginRelease();
    }
  }
  if (type == AgentMessageType::kState) {
    const auto state = Deserialize<ProcessState>(body);
    manager_.HandleWorkerState(id, state.index, state.host, state.is_released);
    request.allocation.UpdateState(state, directive_);
  } else if (type == AgentMessageType::kTaskReport) {
    const auto report = Deserialize<TaskReport>(body);
    manager_.HandleTaskReport(id, report, now);
    if (report.is_stopped) SendDirective(id);
  } else {
    const auto output = Deserialize<ProcessOutput>(body);
    if (output.stream == kPilotLogStream)
      return callbacks_.write_log(shares_[request.share_index].state, output.text);
    callbacks_.agent.on_output(output.stream, output.text);
  }
}

bool AllocationRunner::FinishRequest(RequestId id, bool has_failed, const std::string& description) {
  using enum AllocationManager::EndKind;
  Request request = std::move(requests_.extract(id).mapped());
  const size_t index = request.share_index;
  ProcessState& state = shares_[index].state;
  request.allocation.HandleExit(directive_);
  const bool is_running = directive_.stop_stage == StopStage::kRunning;
  const AllocationManager::EndKind kind =
      manager_.HandleEnd(id, has_failed && is_running, GetMonotonicTime());
  state.is_finished = request.allocation.HasFinished();
  state.exit = {.status = has_failed ? 1 : 0};
  state.failure_count = kind == kOrdinary ? 0 : manager_.GetRefusalCount(index);
  state.has_run |= request.has_started;
  state.has_ended = DecideRestart(state, directive_) == RestartDecision::kEnd;
  state.failure = description;
  if (manager_.HasGivenUp(index))
    state.failure +=
        fmt::format(" (refusal {}; it is not requested again until a resume)", state.failure_count);
  if (!state.has_ended) callbacks_.write_log(state, state.failure);
  state.pid = 0;
  bool is_pending = false;
  for (const auto& [other_id, other] : requests_) {
    if (other.share_index != index) continue;
    state.pid = other.pid;
    is_pending = !other.has_started;
  }
  if (!is_pending) state.pending_reason = {};
  // The supervisor announces the end of an incarnation, but this one has neither run nor failed.
  if (!request.has_started && kind != kRefusal && state.pid == 0) state.incarnation = 0;
  callbacks_.agent.on_state(state);
  return state.has_ended;
}

void AllocationRunner::HandleChildExit(pid_t pid, ExitCode exit) {
  if (driver_) driver_->HandleChildExit(pid, exit);
}

void AllocationRunner::SetDirective(const Directive& directive) {
  const StopStage stage = directive.stop_stage;
  const bool is_new_stage = std::exchange(directive_, directive).stop_stage != stage;
  for (const auto& [id, request] : requests_) {
    SendDirective(id);
    // Tasks drain by themselves.
    if (is_new_stage && (stage != StopStage::kDraining || !request.has_started))
      driver_->Cancel(id, stage == StopStage::kKilling);
  }
}

void AllocationRunner::RetireShare(uint32_t first_index) {
  for (size_t index = 0; index < shares_.size(); ++index) {
    if (shares_[index].range->first_index == first_index) manager_.RetireShare(index);
  }
}

void AllocationRunner::ReportAllStates() const {
  for (const Share& share : shares_) {
    callbacks_.agent.on_state(share.state);
    for (const auto& [rank, state] : share.worker_states) callbacks_.agent.on_state(state);
  }
}

void AllocationRunner::SetOutputPaused(bool is_paused) {
  if (driver_) driver_->SetOutputPaused(is_paused);
}

bool AllocationRunner::HaveSharesEnded() const {
  return std::ranges::all_of(shares_, [](const Share& share) { return share.state.has_ended; });
}

}  // namespace metacomm
