#include "launcher/emulation/emulated_shell.h"

#include <fmt/format.h>
#include <poll.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "launcher/process/child_process.h"

namespace metacomm {
namespace {

constexpr int kSshErrorStatus = 255;
// That of a real ssh with the options of ssh_wrapper.cc.
constexpr Duration kServerAliveTimeout = 45s;
constexpr int kReachabilityIntervalMilliseconds = 1000;

[[noreturn]] void ExitWithSshError(const std::string& name, const char* reason) {
  WriteAll(STDERR_FILENO, fmt::format("ssh: emulated host {}: {}\n", name, reason));
  _exit(kSshErrorStatus);
}

void ForwardUntilClosed(int source, int destination, const std::function<void()>& wait_until_reachable) {
  char buffer[65536];
  while (true) {
    pollfd request{.fd = source, .events = POLLIN};
    const bool is_readable = poll(&request, 1, kReachabilityIntervalMilliseconds) > 0;
    wait_until_reachable();
    if (!is_readable) continue;
    const ssize_t size = read(source, buffer, sizeof buffer);
    if (size <= 0 || !WriteAll(destination, {buffer, static_cast<size_t>(size)})) return;
  }
}

}  // namespace

int RunEmulatedShell(const EmulatedHosts& hosts, const std::string& name, const std::string& script) {
  const EmulatedHost* target = hosts.FindHost(name);
  if (target == nullptr) ExitWithSshError(name, "the output directory has no such host");
  const EmulatedHost* own_host = hosts.FindHost(GetHostName());
  const EmulatedHost& source = own_host != nullptr ? *own_host : hosts.hosts().front();
  if (source.site != target->site && !source.has_ssh_to_other_sites)
    ExitWithSshError(name, "Connection refused");
  if (!hosts.CanReach(source, *target)) ExitWithSshError(name, "No route to host");
  const auto wait_until_reachable = [&] {
    if (!WaitUntil(kServerAliveTimeout, [&] { return hosts.CanReach(source, *target); }))
      ExitWithSshError(name, "Timeout, server not responding");
  };

  signal(SIGPIPE, SIG_IGN);
  Pipe input, output;
  const pid_t pid = SpawnProcess({.command = {"sh", "-c", script},
                                  .variables = hosts.ListVariables(*target),
                                  .input = input.read_end.get(),
                                  .output = output.write_end.get(),
                                  .error = STDERR_FILENO});
  input.read_end = {};
  output.write_end = {};
  std::thread([&] {
    ForwardUntilClosed(STDIN_FILENO, input.write_end.get(), wait_until_reachable);
    input.write_end = {};
  }).detach();
  ForwardUntilClosed(output.read_end.get(), STDOUT_FILENO, wait_until_reachable);
  output.read_end = {};
  int status = 0;
  waitpid(pid, &status, 0);
  _exit(WIFEXITED(status) ? WEXITSTATUS(status) : kSshErrorStatus);  // The other thread still runs.
}

}  // namespace metacomm
