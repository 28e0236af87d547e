#include "launcher/emulation/emulated_batch.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/epoll.h>
#include <sys/file.h>

#include <algorithm>
#include <csignal>
#include <list>
#include <sstream>

#include "base/text.h"
#include "launcher/process/child_process.h"
#include "launcher/process/output_pipe.h"

namespace metacomm {
namespace {

constexpr const char* kAllocationFile = "allocation";  // Has the job name.
// "INDEX COUNT DEADLINE", the last in seconds of the monotonic clock, or 0.
constexpr const char* kTaskVariable = "METACOMM_EMULATED_TASK";
constexpr const char* kJobIdVariable = "METACOMM_EMULATED_JOB_ID";
constexpr Duration kSchedulingInterval = 100ms;
// From SIGTERM at the time limit to SIGKILL: Slurm's default KillWait, or this share of a shorter limit.
constexpr Duration kMaxKillWait = 30s;
constexpr int kLimitToKillWaitRatio = 20;

// Returns an invalid descriptor if the file is locked.
FileDescriptor TryLockFile(const Path& path) {
  FileDescriptor file = OpenFile(path, O_RDWR | O_CREAT);
  return flock(file.get(), LOCK_EX | LOCK_NB) == 0 ? std::move(file) : FileDescriptor();
}

class EmulatedAllocation {
 public:
  explicit EmulatedAllocation(const EmulatedRequest& request)
      : request_(request),
        hosts_(request.output_directory),
        signals_(
            loop_, [this] { CancelAllocation(); }, std::bind_front(&EmulatedAllocation::HandleExit, this)) {}

  int Run() {
    loop_.Watch(STDIN_FILENO, EPOLLIN, [this](uint32_t) { BroadcastInput(); });
    loop_.StartPeriodicTimer(kSchedulingInterval, [this] { AdvanceAllocation(); });
    AdvanceAllocation();
    loop_.Run();
    return exit_status_;
  }

 private:
  struct Task {
    const EmulatedHost& host;
    FileDescriptor lock;
    pid_t pid = 0;
    bool has_ended = false;
    FileDescriptor input;
    std::optional<OutputPipe> output;
  };

  // Takes all of the hosts or none, so that two requests cannot block each other.
  void TryTakeHosts() {
    const FileDescriptor scheduler_lock =
        TryLockFile(hosts_.GetHostDirectory(GetHostName()) / kAllocationFile);
    if (!scheduler_lock) return;
    for (const EmulatedHost& host : hosts_.hosts()) {
      if (host.site != request_.site || host.kind != EmulatedHost::Kind::kCompute ||
          tasks_.size() == request_.host_count ||
          std::ranges::count(request_.excluded_hosts, host.name) != 0 || hosts_.IsDown(host.name))
        continue;
      if (FileDescriptor lock = TryLockFile(hosts_.GetHostDirectory(host.name) / kAllocationFile))
        tasks_.emplace_back(host, std::move(lock));
    }
    if (tasks_.size() < request_.host_count) return tasks_.clear();
    for (const Task& task : tasks_) {
      if (ftruncate(task.lock.get(), 0) != 0 || !WriteAll(task.lock.get(), request_.job_name))
        ThrowSystemError("cannot allocate host " + task.host.name);
    }
    start_time_ = GetMonotonicTime() + request_.batch.queue_wait;
  }

  std::optional<TimePoint> GetDeadline() const {
    return request_.batch.time_limit ? std::optional(start_time_ + *request_.batch.time_limit) : std::nullopt;
  }

  void AdvanceAllocation() {
    if (tasks_.empty()) TryTakeHosts();
    const TimePoint now = GetMonotonicTime();
    if (tasks_.empty() || now < start_time_) return;
    const bool has_expired = now >= GetDeadline().value_or(TimePoint::max());
    // A host that is down is awaited only while no task has ended.
    const bool awaits_hosts = !has_expired && std::ranges::none_of(tasks_, &Task::has_ended);
    bool is_running = false;
    uint32_t index = 0;
    for (Task& task : tasks_) {
      const bool is_down = hosts_.IsDown(task.host.name);
      if (task.pid == 0 && !task.has_ended && !is_down && !has_expired) StartTask(task, index, now);
      is_running |= is_down ? awaits_hosts : task.pid != 0;
      ++index;
    }
    if (!is_running) loop_.Stop();
  }

  void StartTask(Task& task, uint32_t index, TimePoint now) {
    // The limit holds although the host of this process is down.
    CommandLine command = {"timeout", "0"};
    const std::optional<TimePoint> deadline = GetDeadline();
    if (deadline) {
      const Duration kill_wait = std::min(*request_.batch.time_limit / kLimitToKillWaitRatio, kMaxKillWait);
      command = {"timeout", fmt::format("--kill-after={:.3f}", ToSeconds(kill_wait)),
                 fmt::format("{:.3f}", ToSeconds(*deadline - now) + 0.001)};
    }
    AppendWords(command, request_.task_command);
    std::vector<std::string> variables = hosts_.ListVariables(task.host);
    const bool is_announced = deadline && request_.batch.announces_limit;
    variables.push_back(fmt::format("{}={} {} {}", kTaskVariable, index, tasks_.size(),
                                    is_announced ? ToSeconds(deadline->time_since_epoch()) : 0));
    variables.push_back(fmt::format("{}={}", kJobIdVariable, getpid()));
    // As srun does, it passes on the process context, which SpawnProcess would remove.
    for (char** entry = environ; *entry != nullptr; ++entry) {
      const std::string_view assignment = *entry;
      if (assignment.starts_with("METACOMM_") && !assignment.starts_with("METACOMM_EMULATED_"))
        variables.emplace_back(assignment);
    }
    Pipe input, output;
    task.pid = SpawnProcess({.command = command,
                             .variables = variables,
                             .input = input.read_end.get(),
                             .output = output.write_end.get(),
                             .error = STDERR_FILENO,
                             .inherited_descriptor = task.lock.get(),
                             .is_daemon = true});
    task.input = std::move(input.write_end);
    SetNonBlocking(task.input.get());
    std::ignore = write(task.input.get(), latest_input_.data(), latest_input_.size());
    task.output.emplace(loop_, std::move(output.read_end), [](std::string_view text, bool) {
      // A line that another task's output has interrupted could not be parsed.
      return text.ends_with('\n') && (WriteAll(STDOUT_FILENO, text), true);
    });
  }

  // Each write to the input is a whole line that supersedes the earlier ones, so a full pipe may drop it.
  void BroadcastInput() {
    char buffer[PIPE_BUF];
    const ssize_t size = read(STDIN_FILENO, buffer, sizeof buffer);
    if (size <= 0) return loop_.Unwatch(STDIN_FILENO);
    latest_input_.assign(buffer, size);
    for (const Task& task : tasks_) std::ignore = write(task.input.get(), buffer, size);
  }

  void HandleExit(pid_t pid, ExitCode exit) {
    const auto task = std::ranges::find(tasks_, pid, &Task::pid);
    if (task == tasks_.end()) return;
    task->output->ReadRemainder();
    task->output.reset();
    task->pid = 0;
    task->has_ended = exit.signal != SIGKILL;  // That is a reboot, or the time limit.
    if (task->has_ended && !exit.IsSuccess()) exit_status_ = 1;
    AdvanceAllocation();
  }

  void CancelAllocation() {
    for (const Task& task : tasks_) {
      if (task.pid != 0 && !hosts_.IsDown(task.host.name)) kill(-task.pid, SIGKILL);
    }
    exit_status_ = 1;
    loop_.Stop();
  }

  const EmulatedRequest& request_;
  const EmulatedHosts hosts_;
  EventLoop loop_;
  SignalHandler signals_;
  std::list<Task> tasks_;  // Empty while the request waits for hosts.
  TimePoint start_time_;
  std::string latest_input_;
  int exit_status_ = 0;
};

}  // namespace

CommandLine MakeEmulatedAllocationCommand(const SiteConfig& site, const AllocationShare& share,
                                          const CommandLine& rank_command) {
  const EmulatedBatch& batch = *site.emulation->batch;
  CommandLine command = {GetExecutablePath(),
                         kEmulatedAllocationCommand,
                         "--directory=" + site.emulation->output_directory,
                         "--site=" + site.name,
                         fmt::format("--hosts={}", share.node_count),
                         fmt::format("--queue-seconds={}", ToSeconds(batch.queue_wait)),
                         fmt::format("--announces-limit={}", batch.announces_limit)};
  if (batch.time_limit) command.push_back(fmt::format("--limit-seconds={}", ToSeconds(*batch.time_limit)));
  AppendWords(command, {"--job-name=" + share.job_name, "--"});
  AppendWords(command, MakeTaskCommand(site, share, rank_command));
  return command;
}

CommandLine MakeEmulatedReleaseCommand(const SiteConfig& site, const AllocationShare& share) {
  return {GetExecutablePath(), kEmulatedReleaseCommand, site.emulation->output_directory, share.job_name};
}

CommandLine MakeEmulatedReasonQuery() { return {"echo", "PD Resources"}; }

int RunEmulatedAllocation(const EmulatedRequest& request) { return EmulatedAllocation(request).Run(); }

void ReleaseEmulatedAllocations(const EmulatedHosts& hosts, const std::string& job_name) {
  std::vector<std::string> names;
  for (const EmulatedHost& host : hosts.hosts()) {
    const Path path = hosts.GetHostDirectory(host.name) / kAllocationFile;
    if (ReadFileIfExists(path) == job_name && !hosts.IsDown(host.name) && !TryLockFile(path))
      names.push_back(host.name);
  }
  hosts.KillProcesses(names);
}

std::optional<EmulatedTask> ReadEmulatedTask() {
  EmulatedTask task;
  double deadline_seconds = 0;
  if (!(std::istringstream(GetEnvironmentVariable(kTaskVariable)) >> task.index >> task.count >>
        deadline_seconds))
    return std::nullopt;
  if (deadline_seconds > 0) task.deadline = TimePoint(FromSeconds(deadline_seconds));
  return task;
}

}  // namespace metacomm
