#include "launcher/supervisor/emulated_origin.h"

#include <poll.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <algorithm>

#include "base/system/emulated_host.h"
#include "base/system/termination_signal.h"
#include "launcher/agent/agent_daemon.h"
#include "launcher/emulation/emulated_hosts.h"
#include "launcher/process/child_process.h"
#include "launcher/supervisor/job_monitor.h"
#include "launcher/supervisor/status_reader.h"
#include "launcher/supervisor/supervisor.h"
#include "launcher/takeover/holder_directory.h"
#include "result_log/reader/log_location.h"
#include "wire/directory_layout.h"

namespace metacomm {
namespace {

constexpr int kOriginPollMilliseconds = 50;
constexpr Duration kTestbedStopTimeout = 20s, kCancelTimeout = 1min, kAnnouncementTimeout = 10s;

// Returns the number of a termination signal that arrives within the poll interval, or 0.
int PollSignal(const FileDescriptor& signals) {
  pollfd request{.fd = signals.get(), .events = POLLIN};
  signalfd_siginfo information{};
  if (poll(&request, 1, kOriginPollMilliseconds) > 0)
    std::ignore = read(signals.get(), &information, sizeof information);
  return static_cast<int>(information.ssi_signo);
}

// Returns the launcher's exit status, or nullopt if its host has gone down.
std::optional<int> AwaitLauncher(pid_t pid, const EmulatedHosts& hosts, const FileDescriptor& signals) {
  int status = 0;
  while (!hosts.IsDown(GetHostName())) {
    if (waitpid(pid, &status, WNOHANG) == pid)
      return WIFEXITED(status) ? WEXITSTATUS(status) : kExitInterrupted;
    if (const int signal = PollSignal(signals)) kill(pid, signal);
  }
  kill(pid, SIGKILL);
  waitpid(pid, &status, 0);
  return std::nullopt;
}

// Returns the exit status with which the job has ended at the replicas.
std::optional<int> FindReplicaOutcome(const Path& output_directory) {
  std::optional<int> exit_status;
  for (const Path& directory : ListLocalHolders(output_directory)) {
    const std::optional<int> holder_status = ReadRunStatus(directory).exit_status;
    if (holder_status) exit_status = std::min(*holder_status, exit_status.value_or(*holder_status));
  }
  return exit_status;
}

// A Python script reads its results in the output directory, and only then adds calls or ends the job.
bool IsWaitingForScript(const Path& output_directory) {
  if (!std::filesystem::exists((output_directory / kFirstCallFile).parent_path())) return false;
  return std::ranges::any_of(ListLocalHolders(output_directory), [](const Path& directory) {
    const HolderState state = ReadHolderState(directory);
    if (!state.has_live_master || state.IsStandby() || !IsHolderLive(directory)) return false;
    const auto status = ConvertOrDefault<JobStatus>(ReadJsonFile(directory / kMasterStatusFile));
    return status.unit_count > 0 && status.saved_count + status.failed_count >= status.unit_count;
  });
}

// The host of `metacomm run` reaches the other sites only through the gateways of its own.
std::vector<std::string> ListOriginSiteHosts(const EmulatedHosts& hosts) {
  std::vector<std::string> names;
  for (const EmulatedHost& host : hosts.hosts()) {
    if (host.site == hosts.hosts().front().site) names.push_back(host.name);
  }
  const bool is_site_down = std::ranges::all_of(names, std::bind_front(&EmulatedHosts::IsDown, &hosts));
  return is_site_down ? names : std::vector{GetHostName()};
}

// Returns the job's exit status if it has ended meanwhile.
std::optional<int> AwaitOrigin(const Path& output_directory, const EmulatedHosts& hosts,
                               const FileDescriptor& signals) {
  LogMessage("the emulated host of this command is down; `metacomm status` shows the job meanwhile");
  std::optional<int> exit_status = FindReplicaOutcome(output_directory);
  for (; !exit_status && hosts.IsDown(GetHostName()); exit_status = FindReplicaOutcome(output_directory)) {
    if (IsWaitingForScript(output_directory)) hosts.RestoreHosts(ListOriginSiteHosts(hosts));
    if (PollSignal(signals) == 0) continue;
    RunCommand({GetExecutablePath(), "cancel", output_directory}, "", kCancelTimeout);
    exit_status = kExitInterrupted;
    break;
  }
  if (!exit_status) return std::nullopt;
  // The emulated links and ssh end with the agents below. A site that is cut off never gets the outcome.
  WaitUntil(kAnnouncementTimeout, [&] {
    return std::ranges::none_of(ListLocalHolders(output_directory), [](const Path& directory) {
      return IsHolderLive(directory) && !ReadHolderState(directory).outcome;
    });
  });
  // Only the origin's supervisor would have stopped the agents of its host.
  for (const AgentPlan& agent : ReadLaunchPlan(output_directory).value_or(LaunchPlan()).agents) {
    if (!agent.is_remote) TerminateAgent(output_directory, agent.name);
  }
  hosts.RestoreAllHosts();
  WaitUntil(kTestbedStopTimeout, [&] { return !FindLivePlan(output_directory); });
  return exit_status;
}

}  // namespace

int RunJobOnEmulatedOrigin(RunOptions options) {
  const Path directory =
      std::filesystem::weakly_canonical(std::filesystem::absolute(options.output_directory));
  const EmulatedHosts hosts(directory);
  if (!FindLivePlan(directory)) hosts.RestoreAllHosts();
  sigset_t original_mask;
  sigprocmask(SIG_SETMASK, nullptr, &original_mask);
  const FileDescriptor signals = OpenTerminationSignal();
  while (true) {
    const pid_t pid = fork();
    if (pid < 0) ThrowSystemError("cannot create a process for the launcher");
    if (pid == 0) {
      setpgid(0, 0);  // The terminal's signals would otherwise arrive twice.
      prctl(PR_SET_PDEATHSIG, SIGKILL);
      sigprocmask(SIG_SETMASK, &original_mask, nullptr);
      setenv(kEmulatedHostVariable, hosts.GetHostDirectory(GetHostName()).c_str(), 1);
      return RunJob(options);
    }
    if (const std::optional<int> exit_status = AwaitLauncher(pid, hosts, signals)) return *exit_status;
    const std::optional<int> exit_status = AwaitOrigin(directory, EmulatedHosts(directory), signals);
    if (exit_status > kExitFailure) {
      LogMessage("the job has stopped; the same command resumes it");
      return *exit_status;
    }
    options.fault_schedule.clear();
    options.accepts_changes = options.recomputes = options.adopts_run = false;
  }
}

}  // namespace metacomm
