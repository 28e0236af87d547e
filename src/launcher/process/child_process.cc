#include "launcher/process/child_process.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/epoll.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <fstream>
#include <thread>

#include "base/system/executable.h"
#include "base/system/old_kernel.h"
#include "launcher/config/host.h"

namespace metacomm {
namespace {

bool IsContextVariable(std::string_view assignment) {
  constexpr std::string_view kPrefix = "METACOMM_";
  constexpr std::array<std::string_view, 15> kNames = {"RUN",
                                                       "LAUNCH",
                                                       "AGENT_SOCKET",
                                                       "JOB_DIRECTORY",
                                                       "SITE",
                                                       "RANK",
                                                       "INDEX",
                                                       "INCARNATION",
                                                       "HOST",
                                                       "DATA_DIRECTORY",
                                                       "OUTPUT_DIRECTORY",
                                                       "CODE_DIRECTORY",
                                                       "LAUNCH_SCRIPT",
                                                       "WRAPPER_LOG",
                                                       "RECORD_DESCRIPTOR"};
  if (!assignment.starts_with(kPrefix)) return false;
  assignment.remove_prefix(kPrefix.size());
  return std::ranges::count(kNames, assignment.substr(0, assignment.find('='))) != 0;
}

// Returns the path of qemu-user if that runs this process, since the kernel may be unable to execute it
// again. qemu emulates /proc/self/exe, but not the link of a thread.
std::string FindEmulator() {
  std::error_code ignored;
  const Path path = std::filesystem::read_symlink(fmt::format("/proc/self/task/{}/exe", getpid()), ignored);
  return path.filename().native().starts_with("qemu-") ? path : "";
}

// Runs between vfork and exec, so it makes only system calls. Returns if exec fails.
void ExecuteChild(const SpawnOptions& options, pid_t parent, int null_device, char** arguments,
                  char** variables) {
  if (options.is_daemon) {
    setsid();
  } else {
    setpgid(0, 0);
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    if (getppid() != parent) return;
  }
  int target = STDIN_FILENO;
  for (const int source : {options.input, options.output, options.error}) {
    dup2(source < 0 ? null_device : source, target++);
  }
  if (options.inherited_descriptor >= 0) fcntl(options.inherited_descriptor, F_SETFD, 0);
  std::ignore = chdir(options.working_directory.c_str());
  for (const int number : {SIGPIPE, SIGINT, SIGTERM, SIGTTIN}) signal(number, SIG_DFL);
  sigset_t no_signals;
  sigemptyset(&no_signals);
  sigprocmask(SIG_SETMASK, &no_signals, nullptr);
  execvpe(arguments[0], arguments, variables);
}

}  // namespace

ExitCode DecodeWaitStatus(int status) {
  return WIFSIGNALED(status) ? ExitCode{.signal = WTERMSIG(status)} : ExitCode{.status = WEXITSTATUS(status)};
}

FileDescriptor CreateMemoryFile(std::string_view content) {
  FileDescriptor file = CreateAnonymousFile("metacomm-command");
  if (!file || !WriteAll(file.get(), content)) ThrowSystemError("cannot create a temporary file");
  lseek(file.get(), 0, SEEK_SET);
  return file;
}

std::string ReadMemoryFile(const FileDescriptor& file) {
  return ReadFile(fmt::format("/proc/self/fd/{}", file.get()));
}

pid_t SpawnProcess(const SpawnOptions& options) {
  static const FileDescriptor null_device = OpenFile("/dev/null", O_RDWR);
  std::vector<char*> arguments = ListStringPointers(options.command);
  static const std::string emulator = FindEmulator();
  if (!emulator.empty() && options.command.front() == GetExecutablePath())
    arguments.insert(arguments.begin(), const_cast<char*>(emulator.c_str()));
  std::vector<std::string> assignments;
  for (const auto& [name, value] : options.inherited_variables.value_or(GetProcessVariables())) {
    const std::string prefix = name + '=';
    const auto has_same_name = [&](const std::string& assignment) { return assignment.starts_with(prefix); };
    if (!IsContextVariable(prefix) && std::ranges::none_of(options.variables, has_same_name))
      assignments.push_back(prefix + value);
  }
  std::ranges::copy(options.variables, std::back_inserter(assignments));
  std::vector<char*> variables = ListStringPointers(assignments);

  const pid_t parent = getpid();
  const auto [pid, exec_error] = StartChild(
      [&] { ExecuteChild(options, parent, null_device.get(), arguments.data(), variables.data()); });
  if (pid < 0) ThrowSystemError("cannot create a process for " + options.command.front());
  if (exec_error != 0) {
    waitpid(pid, nullptr, 0);
    throw Error(ErrorCode::kInvalidArgument,
                fmt::format("cannot execute {}: {}", options.command.front(), std::strerror(exec_error)));
  }
  return pid;
}

std::string ReadMetacommCommand(pid_t pid) {
  std::ifstream words(fmt::format("/proc/{}/cmdline", pid));
  std::string executable, command;
  std::getline(std::getline(words, executable, '\0'), command, '\0');
  return executable == GetExecutablePath() ? command : "";
}

void SetVariables(const CommandLine& assignments) {
  for (const std::string& assignment : assignments) {
    const size_t separator = assignment.find('=');
    setenv(assignment.substr(0, separator).c_str(), &assignment[separator + 1], 1);
  }
}

void SetNonBlocking(int descriptor, bool is_non_blocking) {
  const int flags = fcntl(descriptor, F_GETFL) & ~O_NONBLOCK;
  fcntl(descriptor, F_SETFL, is_non_blocking ? flags | O_NONBLOCK : flags);
}

std::string ExitCode::Describe() const {
  return signal == 0 ? fmt::format("exited with status {}", status)
                     : fmt::format("was killed by signal {} ({})", signal, strsignal(signal));
}

CommandResult RunCommand(const CommandLine& command, std::string_view input, Duration timeout,
                         const std::function<bool()>& is_abandoned) {
  const FileDescriptor input_file = CreateMemoryFile(input);
  const FileDescriptor output_file = CreateMemoryFile("");
  const FileDescriptor error_file = CreateMemoryFile("");
  const pid_t pid = SpawnProcess({.command = command,
                                  .input = input_file.get(),
                                  .output = output_file.get(),
                                  .error = error_file.get()});
  const TimePoint deadline = GetMonotonicTime() + timeout;
  int status = 0;
  while (waitpid(pid, &status, WNOHANG) == 0) {
    if (GetMonotonicTime() > deadline || (is_abandoned && is_abandoned())) kill(-pid, SIGKILL);
    std::this_thread::sleep_for(5ms);
  }
  CommandResult result{DecodeWaitStatus(status), ReadMemoryFile(output_file)};
  if (!result.exit.IsSuccess()) result.output += ReadMemoryFile(error_file);
  return result;
}

SignalHandler::SignalHandler(EventLoop& loop, std::function<void()> on_stop_request,
                             std::function<void(pid_t, ExitCode)> on_child_exit) {
  signal(SIGPIPE, SIG_IGN);
  // A batch system warns every process of a job with these. Children inherit the disposition.
  for (const int number : {SIGUSR1, SIGUSR2}) signal(number, SIG_IGN);
  signal(SIGCHLD, SIG_DFL);
  sigset_t signals;
  sigemptyset(&signals);
  for (const int number : {SIGINT, SIGTERM, SIGCHLD}) sigaddset(&signals, number);
  sigprocmask(SIG_BLOCK, &signals, nullptr);
  descriptor_ = FileDescriptor(signalfd(-1, &signals, SFD_CLOEXEC | SFD_NONBLOCK));
  if (!descriptor_) ThrowSystemError("signalfd");
  loop.Watch(descriptor_.get(), EPOLLIN,
             [this, on_stop_request = std::move(on_stop_request),
              on_child_exit = std::move(on_child_exit)](uint32_t) {
               signalfd_siginfo information{};
               while (read(descriptor_.get(), &information, sizeof information) > 0) {
                 if (information.ssi_signo == SIGCHLD) continue;
                 stop_signal_ = static_cast<int>(information.ssi_signo);
                 on_stop_request();
               }
               ReapChildren(on_child_exit);
             });
}

void ReapChildren(const std::function<void(pid_t, ExitCode)>& on_child_exit) {
  int status = 0;
  for (pid_t pid = 0; (pid = waitpid(-1, &status, WNOHANG | __WNOTHREAD)) > 0;)
    on_child_exit(pid, DecodeWaitStatus(status));
}

void CloseInheritedDescriptors() { CloseDescriptorsFrom(STDERR_FILENO + 1); }

}  // namespace metacomm
