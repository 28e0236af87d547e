#include "ensemble/observer/repetition_tracer.h"

#include <fcntl.h>
#include <sys/wait.h>
#include <unistd.h>

#include "base/system/message_socket.h"
#include "ensemble/observer/append_redirection.h"
#include "ensemble/observer/host_files.h"
#include "ensemble/observer/interrupted_call.h"
#include "ensemble/observer/path_redirection.h"
#include "ensemble/observer/registers.h"
#include "ensemble/observer/tracer_process.h"

namespace metacomm {
namespace {

class RepetitionTracer {
 public:
  RepetitionTracer(const std::string& table_directory, uint64_t run_id, const RuleDirectories& directories)
      : files_(table_directory, run_id),
        rules_(files_, directories, 0),
        appends_(files_, rules_, directories) {}

  void ServeTracees() {
    int status = 0;
    for (pid_t thread_id = 0; (thread_id = waitpid(-1, &status, __WALL)) > 0;) {
      if (WIFSTOPPED(status)) {
        HandleStop(thread_id, status);
      } else {
        threads_.erase(thread_id);
      }
    }
    appends_.EndAttempt([] { return std::set<std::string>(); });
  }

 private:
  struct Thread {
    PathRedirection redirection;
    InterruptedCall interrupted_call;
  };

  void HandleStop(pid_t thread_id, int status) {
    Thread& thread = threads_[thread_id];
    const int event = status >> 16;
    intptr_t delivered_signal = 0;
    if (event == kGroupStopEvent && WSTOPSIG(status) != SIGTRAP)
      return static_cast<void>(ptrace(PTRACE_LISTEN, thread_id, nullptr, nullptr));
    if (event == kSeccompEvent) {
      HandleCall(thread_id, thread, ReadSystemCallStop(thread_id, SystemCallStop::Phase::kFilter));
    } else if (WSTOPSIG(status) == kSystemCallSignal) {
      if (ReadSystemCallStop(thread_id, SystemCallStop::Phase::kExit).phase == SystemCallStop::Phase::kExit) {
        thread.interrupted_call.HandleCallExit(thread_id);
        thread.redirection.End(thread_id);
      }
    } else if (event == 0) {
      delivered_signal = WSTOPSIG(status);
      thread.interrupted_call.HandleSignal(thread_id, WSTOPSIG(status), true);
    }
    const bool awaits_exit = thread.redirection.is_active() || thread.interrupted_call.is_writing();
    ptrace(awaits_exit ? PTRACE_SYSCALL : PTRACE_CONT, thread_id, nullptr, delivered_signal);
  }

  void HandleCall(pid_t thread_id, Thread& thread, const SystemCallStop& stop) {
    thread.interrupted_call.HandleCallEntry(stop);
    const FilteredCall* call =
        stop.architecture == Registers::GetNativeArchitecture() ? FindFilteredCall(stop) : nullptr;
    const std::optional<int> flags = call != nullptr ? ReadOpenFlags(thread_id, stop, *call) : std::nullopt;
    if (!flags || (*flags & O_ACCMODE) == O_RDONLY) return;
    const std::string path = ReadPathArgument(thread_id, stop, *call, 0);
    if (const auto substitute = path.empty() ? std::nullopt : appends_.FindSubstitute(path, *flags))
      thread.redirection.Begin(thread_id, call->argument_index, *substitute);
  }

  HostFiles files_;
  FileRules rules_;
  AppendRedirection appends_;
  std::map<pid_t, Thread> threads_;
};

}  // namespace

void StartRepetitionTracer(const std::string& table_directory, uint64_t run_id,
                           const RuleDirectories& directories) {
  if (!IsFilterSupported() || !PathRedirection::IsSupported()) return;
  const std::string failure = StartTracerProcess([&, process_id = getpid()](int socket) {
    RepetitionTracer tracer(table_directory, run_id, directories);
    const bool is_attached =
        ptrace(PTRACE_SEIZE, process_id, nullptr, kDescendantTraceOptions | PTRACE_O_TRACESECCOMP) == 0;
    SendMessage(socket, AsBytes(is_attached ? "" : "ptrace failed"));
    tracer.ServeTracees();
  });
  if (failure.empty()) InstallSystemCallFilter(Registers::GetNativeArchitecture());
}

}  // namespace metacomm
