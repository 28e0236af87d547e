#include "table/member/command_runner.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <csignal>

#include "base/error.h"
#include "base/file_descriptor.h"

namespace metacomm {
namespace {

constexpr size_t kTailSize = 64 << 10;
// How often the exit is polled on kernels without pidfd_open.
constexpr Duration kExitPollInterval = 5ms;
constexpr unsigned kCloseRangeCloseOnExec = 1U << 2;

using PipeEnds = std::array<FileDescriptor, 2>;

PipeEnds CreatePipe() {
  int descriptors[2];
  if (pipe2(descriptors, O_CLOEXEC) != 0) ThrowSystemError("pipe2");
  return {FileDescriptor(descriptors[0]), FileDescriptor(descriptors[1])};
}

FileDescriptor OpenInput(std::string_view contents) {
  FileDescriptor input(contents.empty() ? open("/dev/null", O_RDONLY | O_CLOEXEC)
                                        : memfd_create("stdin", MFD_CLOEXEC));
  if (!input) ThrowSystemError("open the standard input of the command");
  for (size_t offset = 0; offset < contents.size();) {
    const ssize_t size = pwrite(input.get(), &contents[offset], contents.size() - offset, offset);
    if (size < 0) ThrowSystemError("write the standard input of the command");
    offset += size;
  }
  return input;
}

std::vector<char*> ListPointers(const std::vector<std::string>& strings) {
  std::vector<char*> pointers(strings.size() + 1);
  std::ranges::transform(strings, pointers.begin(),
                         [](const auto& text) { return const_cast<char*>(text.c_str()); });
  return pointers;
}

// Shared between the parent and the child, which runs on the parent's memory until it executes the command.
struct ChildSetup {
  const Command& command;
  std::vector<char*> arguments, environment;
  std::array<int, 3> standard_descriptors;
  const PipeEnds& lifeline;
  int error_number = 0;
};

int StartChild(void* argument) {
  ChildSetup& setup = *static_cast<ChildSetup*>(argument);
  setpgid(0, 0);
  // Closing one end of a pipe signals the owner of the other end. Only the parent keeps this pipe, so its
  // death sends SIGKILL to the whole group. PR_SET_PDEATHSIG would reach only the direct child.
  for (const FileDescriptor& end : setup.lifeline) {
    fcntl(end.get(), F_SETOWN, -getpid());
    fcntl(end.get(), F_SETSIG, SIGKILL);
    fcntl(end.get(), F_SETFL, O_ASYNC);
  }
  for (int descriptor = 0; descriptor < 3; ++descriptor)
    dup2(setup.standard_descriptors[descriptor], descriptor);
  syscall(SYS_close_range, 3, ~0U, kCloseRangeCloseOnExec);
  for (const int number : {SIGHUP, SIGINT, SIGPIPE, SIGTERM, SIGUSR1, SIGXFSZ}) signal(number, SIG_DFL);
  sigset_t no_signals;
  sigemptyset(&no_signals);
  sigprocmask(SIG_SETMASK, &no_signals, nullptr);
  if (chdir(setup.command.working_directory.c_str()) == 0) {
    execve(setup.command.executable.c_str(), setup.arguments.data(), setup.environment.data());
  }
  setup.error_number = errno;
  _exit(127);
}

// Unlike fork, this does not copy the page tables, so its cost does not grow with the worker's memory.
pid_t SpawnChild(ChildSetup& setup) {
  alignas(16) std::array<char, 64 << 10> stack;
  sigset_t all_signals, previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  const pid_t pid = clone(StartChild, stack.data() + stack.size(), CLONE_VM | CLONE_VFORK | SIGCHLD, &setup);
  pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
  if (pid < 0) ThrowSystemError("create a process for " + setup.command.executable);
  return pid;
}

// One captured stream.
class Capture {
 public:
  // Keeps everything up to `size_limit`, or only the tail if that is zero.
  Capture(std::string& text, uint64_t size_limit) : text_(text), size_limit_(size_limit) {
    fcntl(read_descriptor(), F_SETFL, O_NONBLOCK);
  }

  int read_descriptor() const { return pipe_[0].get(); }  // -1 after the end of the stream.
  int write_descriptor() const { return pipe_[1].get(); }
  void CloseWriteEnd() { pipe_[1] = {}; }
  bool is_too_large() const { return size_limit_ > 0 && text_.size() > size_limit_; }

  // Reads what the pipe holds, but a bounded amount, because a writer may never pause.
  void ReadAvailable() {
    std::array<char, 64 << 10> buffer;
    for (int count = 0; count < 32 && pipe_[0]; ++count) {
      const ssize_t size = read(read_descriptor(), buffer.data(), buffer.size());
      if (size < 0) return;
      if (size == 0) pipe_[0] = {};
      text_.append(buffer.data(), size);
      if (size_limit_ == 0 && text_.size() > 2 * kTailSize) text_.erase(0, text_.size() - kTailSize);
    }
  }

 private:
  PipeEnds pipe_ = CreatePipe();
  std::string& text_;
  uint64_t size_limit_;
};

// Leaves the child unreaped, so that its process group id cannot be reused.
bool HasExited(pid_t pid) {
  siginfo_t information{};
  return waitid(P_PID, pid, &information, WEXITED | WNOHANG | WNOWAIT) != 0 || information.si_pid != 0;
}

// Returns false at the timeout. Also returns when `output` is too large.
bool WaitForExit(pid_t pid, Duration timeout, Capture& output, Capture& error) {
  const FileDescriptor process(static_cast<int>(syscall(SYS_pidfd_open, pid, 0)));
  const TimePoint deadline = timeout > 0s ? GetMonotonicTime() + timeout : TimePoint::max();
  while (!HasExited(pid) && !output.is_too_large()) {
    const Duration wait_time =
        std::min(deadline - GetMonotonicTime(), process ? Duration(1h) : kExitPollInterval);
    if (wait_time <= 0s) return false;
    pollfd events[] = {
        {output.read_descriptor(), POLLIN}, {error.read_descriptor(), POLLIN}, {process.get(), POLLIN}};
    poll(events, std::size(events), std::chrono::ceil<std::chrono::milliseconds>(wait_time).count());
    if (events[0].revents != 0) output.ReadAvailable();
    if (events[1].revents != 0) error.ReadAvailable();
  }
  return true;
}

}  // namespace

CommandOutcome ExecuteCommand(const Command& command) {
  CommandOutcome outcome;
  const PipeEnds lifeline = CreatePipe();
  const FileDescriptor input = OpenInput(command.standard_input);
  Capture output(outcome.standard_output, command.output_size_limit);
  Capture error(outcome.standard_error, 0);
  ChildSetup setup{command,
                   ListPointers(command.arguments),
                   ListPointers(command.environment),
                   {input.get(), output.write_descriptor(), error.write_descriptor()},
                   lifeline};
  const pid_t pid = SpawnChild(setup);
  output.CloseWriteEnd();
  error.CloseWriteEnd();
  const bool is_in_time = WaitForExit(pid, command.timeout, output, error);
  kill(-pid, SIGKILL);
  kill(pid, SIGKILL);  // It may have changed its group.
  int status = 0;
  while (waitpid(pid, &status, 0) < 0) {
    if (errno != EINTR) ThrowSystemError("wait for " + command.executable);
  }
  output.ReadAvailable();
  error.ReadAvailable();

  using Kind = CommandOutcome::Kind;
  outcome.kind = WIFEXITED(status) ? Kind::kExited : Kind::kSignaled;
  outcome.code = WIFEXITED(status) ? WEXITSTATUS(status) : WTERMSIG(status);
  if (!is_in_time) outcome.kind = Kind::kTimedOut;
  if (output.is_too_large()) outcome.kind = Kind::kOutputTooLarge;
  if (setup.error_number != 0) outcome = {Kind::kNotStarted, setup.error_number};
  return outcome;
}

}  // namespace metacomm
