#include "launcher/agent/allocation_task.h"

namespace metacomm {
namespace {

constexpr Duration kTaskCheckInterval = 20ms;

}  // namespace

AgentPlan PlanTaskAgent(const std::string& site_name, const std::string& host,
                        const std::string& working_directory, const ProcessRange& workers) {
  return {.name = site_name + "@" + host + "+task",
          .site = site_name,
          .host = host,
          .working_directory = working_directory,
          .ranges = {workers}};
}

AllocationTask::AllocationTask(EventLoop& loop, Options options, Channel channel)
    : loop_(loop),
      options_(std::move(options)),
      channel_(std::move(channel)),
      agent_(loop, options_.agent,
             {[this](const ProcessState& state) {
                worker_pids_[state.index] = state.pid;
                channel_.send_message(AgentMessageType::kState, Serialize(state));
              },
              [this](int stream, std::string_view text) {
                channel_.send_message(AgentMessageType::kOutput,
                                      Serialize(ProcessOutput{stream, std::string(text)}));
              }}) {
  loop_.StartPeriodicTimer(kTaskCheckInterval, [this] { CheckProgress(); });
}

void AllocationTask::HandleDirective(const Directive& directive) {
  directive_time_ = clock_.GetTime();
  mode_ = std::max(mode_, directive.mode);
  agent_.ApplyDirective(directive);
}

void AllocationTask::HandleTermination() {
  agent_.ApplyDirective({.stop_stage = StopStage::kDraining});
  loop_.StartTimer(kBatchDrainTimeout,
                   [this] { agent_.ApplyDirective({.stop_stage = StopStage::kTerminating}); });
}

std::vector<pid_t> AllocationTask::ListWorkers() const {
  std::vector<pid_t> pids;
  for (const auto& [rank, pid] : worker_pids_) {
    if (pid != 0) pids.push_back(pid);
  }
  return pids;
}

void AllocationTask::SendReport(TimePoint now) {
  if (agent_.HasRunningUnit()) busy_time_ = now;
  const bool is_busy = busy_time_ && now - *busy_time_ < 1s;
  const std::optional<TimePoint> deadline = is_ending_ ? TimePoint() : agent_.GetHostDeadline();
  const std::tuple state(is_busy, agent_.IsStopped(), deadline);
  const bool is_repeat_due =
      is_busy && channel_.get_queued_size() == 0 && now - report_time_ >= kBusyReportInterval;
  if (std::exchange(reported_state_, state) == state && !is_repeat_due) return;
  report_time_ = now;
  TaskReport report{options_.index, is_busy, agent_.IsStopped(), std::nullopt, options_.job_id};
  if (deadline) report.remaining_time = std::max<Duration>(*deadline - GetMonotonicTime(), 0s);
  channel_.send_message(AgentMessageType::kTaskReport, Serialize(report));
}

void AllocationTask::CheckProgress() {
  clock_.Update(GetMonotonicTime());
  agent_.SetOutputPaused(channel_.get_queued_size() > kMaximumQueuedOutput);
  const TimePoint now = clock_.GetTime();
  if (agent_.IsConnectedToGateway()) gateway_time_ = now;
  const Duration timeout = std::max<Duration>(agent_.job().reissue_timeout, 5 * kAllocationHeartbeatInterval);
  const bool has_ended = agent_.HaveRanksEnded();
  const bool is_idle =
      mode_ == ProcessMode::kEnsemble &&
      now - std::max(directive_time_, busy_time_.value_or(directive_time_)) > timeout + options_.idle_timeout;
  is_abandoned_ |= now - directive_time_ > timeout && (has_ended || is_idle || now - gateway_time_ > timeout);
  if (has_ended || is_abandoned_) agent_.ApplyDirective({.stop_stage = StopStage::kTerminating});
  SendReport(now);
  if (agent_.IsStopped() && (may_exit_ || is_abandoned_)) channel_.on_finished();
}

}  // namespace metacomm
