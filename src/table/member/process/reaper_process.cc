#include "table/member/process/reaper_process.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/signalfd.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <map>
#include <thread>

#include "base/files/file_version.h"
#include "base/system/descriptor_pairs.h"
#include "base/system/executable.h"
#include "base/system/message_socket.h"
#include "base/system/old_kernel.h"
#include "base/system/orphan_processes.h"
#include "base/system/process_status.h"
#include "ensemble/observer/observer.h"

namespace metacomm {
namespace {

// How long descendants may outlive a successful command, as the compressor in `model > >(gzip > out)` does.
constexpr Duration kDescendantTimeout = 2s;
constexpr Duration kStepCancellationTimeout = 2s;
constexpr std::array kWatchedSignals = {SIGCHLD, SIGTERM, SIGINT, SIGHUP, SIGUSR1, SIGUSR2, SIGXCPU};

// The descriptors of the reaper. 0 to 2 are also those of the command.
constexpr int kSocketDescriptor = 3;

using TreeVersions = std::map<std::string, FileVersion>;  // By path.

TreeVersions ReadTreeVersions(const std::string& directory) {
  namespace fs = std::filesystem;
  TreeVersions versions;
  std::error_code error;
  for (fs::recursive_directory_iterator entry(fs::canonical(directory, error), error), end; entry != end;
       entry.increment(error)) {
    if (entry->is_regular_file(error)) versions[entry->path()] = ReadFileVersion(entry->path());
  }
  return versions;
}

// The tasks of a Slurm step are children of slurmstepd. They outlive an srun that gets SIGKILL.
void CancelJobSteps() {
  const auto is_srun = [](pid_t pid) { return ReadProcessLink(pid, "exe").filename() == "srun"; };
  std::vector<pid_t> pids = ListDescendants();
  if (std::ranges::none_of(pids, is_srun)) return;
  // A script must not go on to its next command.
  for (const pid_t pid : pids) kill(pid, is_srun(pid) ? SIGTERM : SIGSTOP);
  const TimePoint deadline = GetMonotonicTime() + kStepCancellationTimeout;
  while (std::ranges::any_of(pids, is_srun) && GetMonotonicTime() < deadline)
    std::this_thread::sleep_for(10ms);
}

// Returns the files that differ from `versions`, which it updates.
std::set<std::string> ListChangedFiles(const std::string& directory, TreeVersions& versions) {
  const TreeVersions previous_versions = std::exchange(versions, ReadTreeVersions(directory));
  std::set<std::string> paths;
  for (const auto& [path, version] : versions) {
    if (const auto previous = previous_versions.find(path);
        previous == previous_versions.end() || previous->second != version)
      paths.insert(path);
  }
  return paths;
}

// The loop of the reaper process.
class Reaper {
 public:
  Reaper() {
    AdoptOrphans();
    sigset_t signals;
    sigemptyset(&signals);
    for (const int number : kWatchedSignals) sigaddset(&signals, number);
    signals_ = FileDescriptor(signalfd(-1, &signals, SFD_CLOEXEC | SFD_NONBLOCK));
    if (!signals_) ThrowSystemError("signalfd");
    // The commands inherit these dispositions. This process blocks every signal.
    for (int number = 1; number < SIGRTMIN; ++number) signal(number, SIG_DFL);
    // Closing one end of a pipe signals the owner of the other end. Only this process keeps this pipe, so its
    // death sends SIGKILL to the command's whole group. PR_SET_PDEATHSIG would reach only the direct child.
    for (const int end : ListDeathPipeEnds()) {
      fcntl(end, F_SETSIG, SIGKILL);
      fcntl(end, F_SETFL, O_ASYNC);
    }
  }

  // Returns when the worker has closed the socket.
  void ServeRequests() {
    while (std::optional<Bytes> message = ReceiveMessage(kSocketDescriptor)) {
      // An empty message asks to kill a command, which has already ended.
      if (message->empty()) continue;
      report_ = {};
      const auto request = Deserialize<SpawnRequest>(std::move(*message));
      const pid_t pid = SpawnCommand(request);
      if (pid > 0) WaitForDescendants(pid, request);
      SendMessage(kSocketDescriptor, Serialize(report_));
    }
  }

 private:
  std::array<int, 2> ListDeathPipeEnds() const {
    return {death_pipe_.read_end.get(), death_pipe_.write_end.get()};
  }

  // Runs between vfork and exec, so it makes only system calls. Returns if exec fails.
  void ExecuteChild(const SpawnRequest& request, char** arguments, char** environment) const {
    setpgid(0, 0);
    for (const int end : ListDeathPipeEnds()) fcntl(end, F_SETOWN, -getpid());
    // An earlier command may have made the pipes non-blocking.
    for (const int descriptor : {STDOUT_FILENO, STDERR_FILENO}) fcntl(descriptor, F_SETFL, 0);
    if (!request.input_path.empty() &&
        dup2(open(request.input_path.c_str(), O_RDONLY | O_CLOEXEC), STDIN_FILENO) < 0)
      return;
    sigset_t no_signals;
    sigemptyset(&no_signals);
    sigprocmask(SIG_SETMASK, &no_signals, nullptr);
    execve(request.executable.c_str(), arguments, environment);
  }

  pid_t SpawnCommand(const SpawnRequest& request) {
    // Most commands find the directory of the previous one, and chdir would stop for the observer.
    if (std::error_code error; !std::filesystem::equivalent(".", request.working_directory, error) &&
                               chdir(request.working_directory.c_str()) != 0) {
      report_.error_number = errno;
      return -1;
    }
    std::vector<char*> arguments = ListStringPointers(request.arguments);
    std::vector<char*> environment = ListStringPointers(request.environment);
    const StartedChild child =
        StartChild([&] { ExecuteChild(request, arguments.data(), environment.data()); });
    report_.error_number = child.error_number;
    return child.pid;
  }

  void ReadSignals() {
    std::array<signalfd_siginfo, kWatchedSignals.size()> signals{};
    const ssize_t size = read(signals_.get(), signals.data(), sizeof signals);
    for (size_t index = 0; size > 0 && index < size / sizeof signals[0]; ++index) {
      if (signals[index].ssi_signo != SIGCHLD)
        report_.outside_signal = static_cast<int>(signals[index].ssi_signo);
    }
  }

  // The signal ends a shell that has no trap for it, while its model may be writing a checkpoint.
  bool IsWritingCheckpoint(int checkpoint_signal) const {
    const int status = report_.wait_status;
    return checkpoint_signal != 0 && WIFSIGNALED(status) && WTERMSIG(status) == checkpoint_signal &&
           !ListDescendantsWithHandler(checkpoint_signal).empty();
  }

  void WaitForDescendants(pid_t pid, const SpawnRequest& request) {
    if (ReapChildren(pid)) return;
    if (!report_.was_killed && report_.wait_status == 0 && WaitForWriters(request.working_directory)) return;
    while (IsWritingCheckpoint(request.checkpoint_signal) && !IsKillRequested()) {
      // The last period is for what the model's parents do after it.
      if (ReapChildren(0) || (!IsWritingCheckpoint(request.checkpoint_signal) && ReapChildren(0))) return;
    }
    report_.has_killed_descendants = true;
    CancelJobSteps();
    kill(-pid, SIGKILL);
    KillChildren();
  }

  static bool IsKillRequested() {
    pollfd event{kSocketDescriptor, POLLIN};
    return poll(&event, 1, 0) > 0;
  }

  // Returns whether no child is left. A writer may close its file between steps; one that has just finished
  // leaves it unchanged for a second period.
  bool WaitForWriters(const std::string& directory) {
    TreeVersions versions = ReadTreeVersions(directory);
    if (ReapChildren(0)) return true;
    if (!ListChangedFiles(directory, versions).empty()) {
      if (ReapChildren(0)) return true;
      report_.unfinished_paths = ListChangedFiles(directory, versions);
    }
    for (const pid_t pid : ListDescendants()) report_.unfinished_paths.merge(ListFilesOpenForWriting(pid));
    return false;
  }

  // Waits until the command `pid` has ended or, if that is 0, for kDescendantTimeout. Returns whether no
  // child is left.
  bool ReapChildren(pid_t pid) {
    const TimePoint deadline = GetMonotonicTime() + kDescendantTimeout;
    for (TimePoint now = GetMonotonicTime(); pid != 0 || now < deadline; now = GetMonotonicTime()) {
      pollfd events[] = {{signals_.get(), POLLIN}, {kSocketDescriptor, POLLIN}};
      poll(events, std::size(events),
           pid == 0 ? std::chrono::ceil<std::chrono::milliseconds>(deadline - now).count() : -1);
      if (events[1].revents != 0) break;
      ReadSignals();
      int status = 0;
      pid_t child = 0;
      bool has_command_ended = false;
      for (rusage usage{}; (child = wait4(-1, &status, WNOHANG, &usage)) > 0;) {
        report_.peak_memory_size =
            std::max(report_.peak_memory_size, static_cast<uint64_t>(usage.ru_maxrss) << 10);
        if (child != pid) continue;
        report_.wait_status = status;
        has_command_ended = true;
      }
      if (child < 0 || has_command_ended) return child < 0;
    }
    report_.was_killed = pid != 0;
    return false;
  }

  const Pipe death_pipe_;
  FileDescriptor signals_;
  ExitReport report_;
};

}  // namespace

void RunReaper(std::array<int, 3> descriptors, const std::function<void()>& clean_up) {
  // The agent kills the process group of a worker that has exited.
  setpgid(0, 0);
  prctl(PR_SET_NAME, kReaperName);
  for (int& descriptor : descriptors) descriptor = fcntl(descriptor, F_DUPFD, kSocketDescriptor + 1);
  for (size_t index = 0; index < descriptors.size(); ++index)
    dup2(descriptors[index], STDOUT_FILENO + static_cast<int>(index));
  fcntl(kSocketDescriptor, F_SETFD, FD_CLOEXEC);
  dup2(open("/dev/null", O_RDONLY), STDIN_FILENO);
  CloseDescriptorsFrom(kSocketDescriptor + 1);
  try {
    Observer::GetInstance().InstallFilter();
    Reaper().ServeRequests();
    clean_up();
  } catch (const std::exception& error) {
    LogMessage(error.what());
  }
  _exit(0);
}

}  // namespace metacomm
