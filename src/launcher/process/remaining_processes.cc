#include "launcher/process/remaining_processes.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/stat.h>

#include <algorithm>
#include <csignal>

#include "base/system/orphan_processes.h"
#include "base/system/process_status.h"
#include "launcher/config/host.h"

namespace metacomm {
namespace {

bool HasInputPipe(pid_t pid, uint64_t excluded_inode) {
  struct stat status{};
  return stat(fmt::format("/proc/{}/fd/0", pid).c_str(), &status) == 0 && S_ISFIFO(status.st_mode) &&
         status.st_ino != excluded_inode;
}

bool HasClosedInputPipe(pid_t pid, uint64_t excluded_inode) {
  if (!HasInputPipe(pid, excluded_inode)) return false;
  const Path path = fmt::format("/proc/{}/fd/0", pid);
  const FileDescriptor input(open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  pollfd request{input.get(), POLLIN, 0};
  return poll(&request, 1, 0) == 1 && (request.revents & POLLHUP) != 0;
}

bool HoldsAnyPipe(pid_t pid, const std::set<Path>& pipes) {
  std::error_code has_exited;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/fd", pid), has_exited), end;
       entry != end; entry.increment(has_exited)) {
    if (pipes.contains(std::filesystem::read_symlink(*entry, has_exited))) return true;
  }
  return false;
}

bool MayBeOutputFilter(pid_t orphan, const ExitedGroup& group) {
  return HasInputPipe(orphan, group.input_inode) &&
         (getpgid(orphan) == group.id || HoldsAnyPipe(orphan, {group.error_pipe}));
}

}  // namespace

RemainingProcesses ClassifyRemainingProcesses(const ExitedGroup& group) {
  const std::vector<pid_t> children = ListChildren();
  if (kill(-group.id, 0) != 0 &&
      std::ranges::none_of(children, [&](pid_t child) { return MayBeOutputFilter(child, group); }))
    return RemainingProcesses::kNone;
  // Outside the group, such a process may be a daemon, and is not awaited without a timeout.
  const auto is_filter = [&](pid_t child) {
    return getpgid(child) == group.id && HasClosedInputPipe(child, group.input_inode);
  };
  return std::ranges::any_of(children, is_filter) ? RemainingProcesses::kFilter : RemainingProcesses::kOther;
}

void KillProcessesExceptFilters(const ExitedGroup& group, bool kills_upstream_readers) {
  const std::vector<pid_t> children = ListChildren();
  std::set<Path> filter_pipes;
  for (const pid_t child : children) {
    if (MayBeOutputFilter(child, group)) filter_pipes.insert(ReadProcessLink(child, "fd/0"));
  }
  for (const pid_t child : children) {
    std::set<Path> pipes = filter_pipes;
    if (HasInputPipe(child, group.input_inode)) {
      pipes.erase(ReadProcessLink(child, "fd/0"));
      if (!kills_upstream_readers || !HoldsAnyPipe(child, pipes)) continue;
    }
    std::vector<pid_t> processes = ListDescendants(child);
    processes.insert(processes.begin(), child);
    for (const pid_t pid : processes) {
      if (getpgid(pid) == group.id || HoldsAnyPipe(pid, pipes)) kill(pid, SIGKILL);
    }
  }
}

}  // namespace metacomm
