#include "ensemble/observer/tracer_process.h"

#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <sys/xattr.h>
#include <unistd.h>

#include "base/error.h"
#include "base/serialization.h"
#include "base/system/descriptor_pairs.h"
#include "base/system/executable.h"
#include "base/system/message_socket.h"
#include "base/system/old_kernel.h"

namespace metacomm {
namespace {

constexpr int kSocketDescriptor = 3;

// The tracer is no child of its tracee, whose program may wait for all of its children.
void ForkTracer(const std::function<void(int socket)>& run_tracer, int socket) {
  const pid_t child = ForkWithBlockedSignals();
  if (child == 0) {
    if (fork() != 0) _exit(0);
    // The agent kills the process group of a rank that has exited, whose reaper may still be cleaning up.
    setpgid(0, 0);
    prctl(PR_SET_NAME, "metacomm-tracer");
    dup2(socket, kSocketDescriptor);
    CloseDescriptorsFrom(kSocketDescriptor + 1);
    // A signal for each stop would only cost time.
    struct sigaction action{};
    action.sa_flags = SA_NOCLDSTOP;
    sigaction(SIGCHLD, &action, nullptr);
    try {
      SendMessage(kSocketDescriptor, Serialize(getpid()));
      if (ReceiveMessage(kSocketDescriptor)) run_tracer(kSocketDescriptor);
    } catch (const std::exception& error) {
      LogMessage(error.what());
    }
    _exit(0);
  }
  while (child > 0 && waitpid(child, nullptr, 0) < 0 && errno == EINTR) continue;
}

}  // namespace

std::string StartTracerProcess(const std::function<void(int socket)>& run_tracer) {
  SocketPair sockets;
  ForkTracer(run_tracer, sockets.child_end.get());
  sockets.child_end = {};
  const int socket = sockets.parent_end.get();
  std::optional<Bytes> message = ReceiveMessage(socket);
  if (!message)
    throw Error(ErrorCode::kSystem, "the observer's process could not be created; see `ulimit -u`");
  // With Yama's ptrace_scope 1, only an ancestor or this process may attach.
  prctl(PR_SET_PTRACER, Deserialize<pid_t>(std::move(*message)));
  SendMessage(socket, {});
  message = ReceiveMessage(socket);
  // A seccomp filter may kill the caller of ptrace.
  return message ? std::string(AsText(*message)) : "the observer's process has ended as it called ptrace";
}

bool IsThreadOf(pid_t process_id, pid_t thread_id) {
  return syscall(SYS_tgkill, process_id, thread_id, 0) == 0;
}

bool IsPrivilegedProgram(const std::string& path) {
  struct stat status{};
  return (stat(path.c_str(), &status) == 0 && (status.st_mode & S_IXGRP) != 0 &&
          (status.st_mode & S_ISGID) != 0) ||
         (status.st_mode & S_ISUID) != 0 || getxattr(path.c_str(), "security.capability", nullptr, 0) > 0;
}

}  // namespace metacomm
