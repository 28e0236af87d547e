#include "launcher/batch/allocation_release.h"

#include <thread>

#include "launcher/batch/slurm_commands.h"
#include "launcher/config/host.h"
#include "launcher/process/background_command.h"

namespace metacomm {
namespace {

constexpr const char* kCommandName = "release-allocation";
constexpr Duration kRetryInterval = 5s, kReleaseTimeout = 24h;

ExitCode RunWithArgument(CommandLine command, const std::string& argument) {
  command.push_back(argument);
  return RunCommand(command, "", kBatchCommandTimeout).exit;
}

void StartReleaseDaemon(const CommandLine& arguments) {
  CommandLine command = {GetExecutablePath(), kCommandName};
  AppendWords(command, arguments);
  try {
    const pid_t pid = SpawnProcess({.command = command, .is_daemon = true});
    // Its arguments appear shortly after the exec, and an agent that ends kills every other child.
    WaitUntil(1s, [pid] { return IsAllocationRelease(pid); });
  } catch (const Error& error) {
    LogMessage(error.what());
  }
}

}  // namespace

void StartAllocationRelease(const CommandLine& release_command, const std::string& job_id) {
  CommandLine arguments = {"--job-id=" + job_id, "--"};
  AppendWords(arguments, release_command);
  StartReleaseDaemon(arguments);
}

void RunAllocationRelease(const CommandLine& release_command, const std::string& job_id) {
  CloseInheritedDescriptors();
  for (const TimePoint deadline = GetMonotonicTime() + kReleaseTimeout; GetMonotonicTime() < deadline;
       std::this_thread::sleep_for(kRetryInterval)) {
    // scancel fails for an id that the controller has forgotten, but not for a name that matches no job.
    const ExitCode probe = RunWithArgument(release_command, "--name=metacomm-controller-probe");
    if (probe.status == kCommandNotFoundStatus) return;
    if (probe.IsSuccess()) return static_cast<void>(RunWithArgument(release_command, job_id));
  }
}

bool CancelPilotJobs(BatchSystemKind system, const JobNames& names, const std::vector<std::string>& job_ids,
                     Duration timeout) {
  const BatchSystem& commands = GetBatchSystem(system);
  CommandLine list_command = {"sh", "-c", R"(exec "$@" 2>&1)", "sh"};
  AppendWords(list_command, commands.MakeListCommand(job_ids));
  const CommandResult list = RunCommand(list_command, "", timeout);
  if (list.exit.status == kCommandNotFoundStatus) return true;
  const auto jobs = commands.ParseJobList(list.exit.IsSuccess(), list.output, "");
  if (!jobs) return false;
  std::vector<std::string> listed_ids, unlisted_ids = job_ids;
  for (const ListedJob& job : *jobs) {
    if (names.IsOwnName(job.name)) listed_ids.push_back(job.id);
    std::erase(unlisted_ids, job.id);
  }
  // This fails for those that have ended.
  if (!unlisted_ids.empty()) RunCommand(commands.MakeCancelCommand(unlisted_ids), "", timeout);
  return listed_ids.empty() ||
         RunCommand(commands.MakeCancelCommand(listed_ids), "", timeout).exit.IsSuccess();
}

void StartPilotRelease(BatchSystemKind system, const JobNames& names,
                       const std::vector<std::string>& job_ids) {
  CommandLine arguments = {"--system=" + std::to_string(static_cast<int>(system)), "--prefix=" + names.prefix,
                           "--agent-id=" + std::to_string(names.agent_id)};
  for (const std::string& job_id : job_ids) arguments.push_back("--pilot-job-id=" + job_id);
  StartReleaseDaemon(arguments);
}

void RunPilotRelease(BatchSystemKind system, const JobNames& names, const std::vector<std::string>& job_ids) {
  CloseInheritedDescriptors();
  // The first interval lets a submission that the agent has interrupted take effect.
  for (const TimePoint deadline = GetMonotonicTime() + kReleaseTimeout; GetMonotonicTime() < deadline;) {
    std::this_thread::sleep_for(kRetryInterval);
    if (CancelPilotJobs(system, names, job_ids, kBatchCommandTimeout)) return;
  }
}

bool IsAllocationRelease(pid_t pid) { return ReadMetacommCommand(pid) == kCommandName; }

}  // namespace metacomm
