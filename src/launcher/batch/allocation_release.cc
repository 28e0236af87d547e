#include "launcher/batch/allocation_release.h"

#include <thread>

#include "launcher/batch/slurm_commands.h"
#include "launcher/config/host.h"

namespace metacomm {
namespace {

constexpr const char* kCommandName = "release-allocation";
constexpr Duration kRetryInterval = 5s, kReleaseTimeout = 24h;

ExitCode RunWithArgument(CommandLine command, const std::string& argument) {
  command.push_back(argument);
  return RunCommand(command, "", kBatchCommandTimeout).exit;
}

}  // namespace

void StartAllocationRelease(const CommandLine& release_command, const std::string& job_id) {
  CommandLine command = {GetExecutablePath(), kCommandName, "--job-id=" + job_id, "--"};
  AppendWords(command, release_command);
  try {
    const pid_t pid = SpawnProcess({.command = command, .is_daemon = true});
    // Its arguments appear shortly after the exec, and an agent that ends kills every other child.
    WaitUntil(1s, [pid] { return IsAllocationRelease(pid); });
  } catch (const Error& error) {
    LogMessage(error.what());
  }
}

void RunAllocationRelease(const CommandLine& release_command, const std::string& job_id) {
  constexpr int kCommandNotFoundStatus = 127;
  CloseInheritedDescriptors();
  for (const TimePoint deadline = GetMonotonicTime() + kReleaseTimeout; GetMonotonicTime() < deadline;
       std::this_thread::sleep_for(kRetryInterval)) {
    // scancel fails for an id that the controller has forgotten, but not for a name that matches no job.
    const ExitCode probe = RunWithArgument(release_command, "--name=metacomm-controller-probe");
    if (probe.status == kCommandNotFoundStatus) return;
    if (probe.IsSuccess()) return static_cast<void>(RunWithArgument(release_command, job_id));
  }
}

bool IsAllocationRelease(pid_t pid) { return ReadMetacommCommand(pid) == kCommandName; }

}  // namespace metacomm
