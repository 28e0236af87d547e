#include "launcher/agent/allocation_task.h"

#include <sys/epoll.h>

#include "ensemble/identity/code_pin.h"
#include "launcher/agent/allocation.h"
#include "launcher/agent/node_agent.h"
#include "launcher/emulation/emulated_batch.h"
#include "liveness/running_clock.h"

namespace metacomm {
namespace {

constexpr Duration kTaskCheckInterval = 20ms;

std::string GetSlurmVariable(const char* name) {
  const char* text = std::getenv(name);
  if (text == nullptr) throw Error(ErrorCode::kInvalidArgument, std::string(name) + " is not set");
  return text;
}

// What the batch system tells a task.
struct TaskPlacement {
  uint32_t index = 0, count = 1;
  std::string host;
  std::string job_id;                 // Empty if the allocation ends with its tasks.
  std::optional<TimePoint> deadline;  // HostDeadline finds Slurm's.
};

TaskPlacement ReadTaskPlacement() {
  if (const auto task = ReadEmulatedTask())
    return {task->index, task->count, GetHostName(), "", task->deadline};
  return {static_cast<uint32_t>(std::stoul(GetSlurmVariable("SLURM_PROCID"))),
          static_cast<uint32_t>(std::stoul(GetSlurmVariable("SLURM_NTASKS"))),
          GetEnvironmentVariable("SLURMD_NODENAME", GetHostName().c_str()), GetSlurmVariable("SLURM_JOB_ID")};
}

NodeAgentOptions PlanTask(const AllocationShare& share, const TaskPlacement& placement,
                          const CommandLine& rank_command) {
  const ProcessContext context = LoadProcessContext();
  const std::string& site_name = context.job.sites[context.site].name;
  const std::string& host = placement.host;
  ProcessRange workers = DivideWorkers({.first_rank = share.first_rank, .worker_count = share.worker_count},
                                       placement.count, placement.index, rank_command);
  workers.has_additional_workers = share.has_additional_workers;
  return {.plan = {.name = site_name + "@" + host + "+task",
                   .site = site_name,
                   .host = host,
                   .working_directory = share.working_directory,
                   .ranges = {workers}},
          .run = context.run,
          .job_directory = context.job_directory,
          .directory = Path(context.job_directory).parent_path(),
          .code_directory = GetCodeDirectory(),
          .session = context.launch_id,
          .host_deadline = placement.deadline};
}

// Slurm does not end a job whose srun has died. Its workers are still of use while they reach a gateway, so a
// task releases it only when it has neither srun nor work. A task without work exits only after a heartbeat,
// since srun may have died at any earlier time.
class AllocationTask {
 public:
  AllocationTask(const AllocationShare& share, const CommandLine& rank_command)
      : job_name_(share.job_name),
        signals_(
            loop_, [this] { HandleTermination(); },
            [this](pid_t pid, ExitCode exit) { agent_.HandleChildExit(pid, exit); }),
        agent_(loop_, PlanTask(share, placement_, UnescapeRankCommand(rank_command)),
               {[this](const ProcessState& state) { SendMessage(AgentMessageType::kState, state); },
                [this](int stream, std::string_view text) {
                  SendMessage(AgentMessageType::kOutput, ProcessOutput{stream, std::string(text)});
                }}) {}

  void Run() {
    SetNonBlocking(STDOUT_FILENO);
    loop_.Watch(STDIN_FILENO, EPOLLIN, [this](uint32_t) { ReadDirectives(); });
    loop_.StartPeriodicTimer(kTaskCheckInterval, [this] { CheckProgress(); });
    AdoptOrphans();
    loop_.Run();
    KillChildren();
    if (!is_abandoned_) return static_cast<void>(WriteAll(STDOUT_FILENO, output_));
    // The name does not match a job of the user, in which srun has only started a step.
    if (!placement_.job_id.empty())
      RunCommand({"scancel", "--quiet", "--name=" + job_name_, placement_.job_id}, "", 5min);
  }

 private:
  template <typename Message>
  void SendMessage(AgentMessageType type, const Message& message) {
    output_ += FormatTaskMessage(placement_.index, type, Serialize(message));
    FlushOutput();
  }

  void FlushOutput() {
    const ssize_t size = output_.empty() ? 0 : write(STDOUT_FILENO, output_.data(), output_.size());
    output_.erase(0, std::max<ssize_t>(size, 0));
  }

  void ReadDirectives() {
    char buffer[4096];
    const ssize_t size = read(STDIN_FILENO, buffer, sizeof buffer);
    if (size <= 0) return loop_.Unwatch(STDIN_FILENO);
    parser_.Parse({buffer, static_cast<size_t>(size)}, [this](AgentMessageType, const SharedBytes& body) {
      const auto directive = Deserialize<Directive>(body);
      directive_time_ = clock_.GetTime();
      may_exit_ |= agent_.IsStopped();
      agent_.ApplyDirective(directive);
    });
  }

  // Slurm is ending the job, or only this step.
  void HandleTermination() {
    agent_.ApplyDirective({.stop_stage = StopStage::kDraining});
    loop_.StartTimer(kBatchDrainTimeout,
                     [this] { agent_.ApplyDirective({.stop_stage = StopStage::kTerminating}); });
  }

  void SendReport(TimePoint now) {
    if (agent_.HasRunningUnit()) busy_time_ = now;
    const bool is_busy = busy_time_ && now - *busy_time_ < 1s;
    const std::optional<TimePoint> deadline = agent_.GetHostDeadline();
    const std::tuple state(is_busy, agent_.IsStopped(), deadline);
    const bool is_repeat_due = is_busy && output_.empty() && now - report_time_ >= kBusyReportInterval;
    if (std::exchange(reported_state_, state) == state && !is_repeat_due) return;
    report_time_ = now;
    TaskReport report{placement_.index, is_busy, agent_.IsStopped(), std::nullopt, placement_.job_id};
    if (deadline) report.remaining_time = std::max<Duration>(*deadline - GetMonotonicTime(), 0s);
    SendMessage(AgentMessageType::kTaskReport, report);
  }

  void CheckProgress() {
    clock_.Update(GetMonotonicTime());
    FlushOutput();
    agent_.SetOutputPaused(output_.size() > kMaximumQueuedOutput);
    const TimePoint now = clock_.GetTime();
    if (agent_.IsConnectedToGateway()) gateway_time_ = now;
    const Duration timeout =
        std::max<Duration>(agent_.job().reissue_timeout, 5 * kAllocationHeartbeatInterval);
    const bool has_ended = agent_.HaveRanksEnded();
    is_abandoned_ |= now - directive_time_ > timeout && (has_ended || now - gateway_time_ > timeout);
    if (has_ended || is_abandoned_) agent_.ApplyDirective({.stop_stage = StopStage::kTerminating});
    SendReport(now);
    if (agent_.IsStopped() && (may_exit_ || is_abandoned_)) loop_.Stop();
  }

  const std::string job_name_;
  const TaskPlacement placement_ = ReadTaskPlacement();
  EventLoop loop_;
  SignalHandler signals_;
  std::string output_;  // Queued, since nothing reads it once srun has died.
  TaskMessageParser parser_;
  NodeAgent agent_;
  RunningClock clock_{1s, GetMonotonicTime()};
  TimePoint directive_time_ = clock_.GetTime();
  TimePoint gateway_time_ = clock_.GetTime();
  TimePoint report_time_;
  std::optional<TimePoint> busy_time_;
  std::tuple<bool, bool, std::optional<TimePoint>> reported_state_;
  bool may_exit_ = false;  // srun has outlived this task's workers, and will release the allocation.
  bool is_abandoned_ = false;
};

}  // namespace

int RunAllocationTask(const AllocationShare& share, const CommandLine& rank_command) {
  AllocationTask(share, rank_command).Run();
  return 0;
}

}  // namespace metacomm
