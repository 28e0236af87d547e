#include "launcher/agent/srun_task.h"

#include <sys/epoll.h>

#include "ensemble/identity/code_pin.h"
#include "launcher/agent/allocation_task.h"
#include "launcher/agent/task_messages.h"
#include "launcher/emulation/emulated_batch.h"

namespace metacomm {
namespace {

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

NodeAgentOptions PlanSrunTask(const AllocationShare& share, const TaskPlacement& placement,
                              const CommandLine& rank_command) {
  const ProcessContext context = LoadProcessContext();
  ProcessRange workers = DivideWorkers({.first_rank = share.first_rank, .worker_count = share.worker_count},
                                       placement.count, placement.index, rank_command);
  workers.has_additional_workers = share.has_additional_workers;
  return {.plan = PlanTaskAgent(context.job.sites[context.site].name, placement.host, share.working_directory,
                                workers),
          .run = context.run,
          .job_directory = context.job_directory,
          .directory = Path(context.job_directory).parent_path(),
          .code_directory = GetCodeDirectory(),
          .session = context.launch_id,
          .host_deadline = placement.deadline};
}

class SrunTask {
 public:
  SrunTask(const AllocationShare& share, Duration idle_timeout, const CommandLine& rank_command)
      : job_name_(share.job_name),
        signals_(
            loop_, [this] { task_.HandleTermination(); },
            [this](pid_t pid, ExitCode exit) { task_.HandleChildExit(pid, exit); }),
        task_(loop_,
              {PlanSrunTask(share, placement_, UnescapeRankCommand(rank_command)), placement_.index,
               placement_.job_id, idle_timeout},
              {[this](AgentMessageType type, const Bytes& body) {
                 output_ += FormatTaskMessage(placement_.index, type, body);
                 FlushOutput();
               },
               [this] { return FlushOutput(); }, [this] { loop_.Stop(); }}) {}

  void Run() {
    SetNonBlocking(STDOUT_FILENO);
    loop_.Watch(STDIN_FILENO, EPOLLIN, [this](uint32_t) { ReadDirectives(); });
    AdoptOrphans();
    loop_.Run();
    KillChildren();
    if (!task_.is_abandoned()) return static_cast<void>(WriteAll(STDOUT_FILENO, output_));
    // The name does not match a job of the user, in which srun has only started a step.
    if (!placement_.job_id.empty())
      RunCommand({"scancel", "--quiet", "--name=" + job_name_, placement_.job_id}, "", 5min);
  }

 private:
  // Returns the size that remains.
  size_t FlushOutput() {
    const ssize_t size = output_.empty() ? 0 : write(STDOUT_FILENO, output_.data(), output_.size());
    return output_.erase(0, std::max<ssize_t>(size, 0)).size();
  }

  void ReadDirectives() {
    char buffer[4096];
    const ssize_t size = read(STDIN_FILENO, buffer, sizeof buffer);
    if (size <= 0) return loop_.Unwatch(STDIN_FILENO);
    parser_.Parse({buffer, static_cast<size_t>(size)}, [this](AgentMessageType, const SharedBytes& body) {
      // srun has outlived the workers, and will release the allocation. Before, it may have died unnoticed.
      if (task_.IsStopped()) task_.AllowExit();
      task_.HandleDirective(Deserialize<Directive>(body));
    });
  }

  const std::string job_name_;
  const TaskPlacement placement_ = ReadTaskPlacement();
  EventLoop loop_;
  SignalHandler signals_;
  std::string output_;  // Queued, since nothing reads it once srun has died.
  TaskMessageParser parser_;
  AllocationTask task_;
};

}  // namespace

int RunSrunTask(const AllocationShare& share, Duration idle_timeout, const CommandLine& rank_command) {
  SrunTask(share, idle_timeout, rank_command).Run();
  return 0;
}

}  // namespace metacomm
