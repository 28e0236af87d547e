#include "launcher/process/remaining_processes.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/syscall.h>

#include <algorithm>
#include <csignal>
#include <fstream>

#include "base/system/orphan_processes.h"
#include "base/system/process_status.h"
#include "launcher/config/host.h"

namespace metacomm {
namespace {

bool HasClosedInputPipe(pid_t pid, uint64_t excluded_inode) {
  const Path path = fmt::format("/proc/{}/fd/0", pid);
  std::error_code has_exited;
  const std::string target = std::filesystem::read_symlink(path, has_exited);
  if (!target.starts_with("pipe:") || target == fmt::format("pipe:[{}]", excluded_inode)) return false;
  const FileDescriptor input(open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  pollfd request{input.get(), POLLIN, 0};
  return poll(&request, 1, 0) == 1 && (request.revents & POLLHUP) != 0;
}

}  // namespace

RemainingProcesses ClassifyRemainingProcesses(pid_t group_id, uint64_t input_inode) {
  if (kill(-group_id, 0) != 0) return RemainingProcesses::kNone;
  const auto is_filter = [&](pid_t child) {
    return getpgid(child) == group_id && HasClosedInputPipe(child, input_inode);
  };
  return std::ranges::any_of(ListChildren(), is_filter) ? RemainingProcesses::kFilter
                                                        : RemainingProcesses::kOther;
}

bool IsWaitingForPipe(pid_t pid, int descriptor) {
  const Path pipe = ReadProcessLink(getpid(), fmt::format("fd/{}", descriptor));
  const auto is_waiting = [&](pid_t process) {
    long call_number = 0;
    unsigned first_argument = 0;
    std::ifstream call(fmt::format("/proc/{}/syscall", process));
    return call >> call_number >> std::hex >> first_argument &&
           (call_number == SYS_read || call_number == SYS_readv) &&
           ReadProcessLink(process, fmt::format("fd/{}", first_argument)) == pipe;
  };
  return is_waiting(pid) || std::ranges::any_of(ListDescendants(pid), is_waiting);
}

}  // namespace metacomm
