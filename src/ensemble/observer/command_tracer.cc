#include "ensemble/observer/command_tracer.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sched.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstring>
#include <fstream>

#include "base/system/message_socket.h"
#include "base/system/process_status.h"
#include "ensemble/observer/host_files.h"
#include "ensemble/observer/interrupted_call.h"
#include "ensemble/observer/registers.h"
#include "ensemble/observer/tracer_process.h"
#include "wire/command_tracing.h"

namespace metacomm {
namespace {

// A record is the kind, the stamp in hexadecimal digits, the path and a null byte.
constexpr size_t kStampDigitCount = 16;

std::string FormatPathUse(const PathUse& use) {
  return fmt::format("{}{:0{}x}{}", static_cast<char>(use.kind), use.stamp, kStampDigitCount, use.path) +
         '\0';
}

FileDescriptor OpenPathLog(const std::string& path, int flags) {
  FileDescriptor log(open(path.c_str(), flags | O_CLOEXEC, 0600));
  if (!log) ThrowSystemError("open " + path);
  return log;
}

void AppendRecord(const FileDescriptor& log, const std::string& record) {
  if (write(log.get(), record.data(), record.size()) != std::ssize(record))
    ThrowSystemError("cannot log the paths of a traced command");
}

class CommandTracer {
 public:
  explicit CommandTracer(const std::string& log_path) : log_(OpenPathLog(log_path, O_WRONLY | O_APPEND)) {}

  void ServeTracees() {
    int status = 0;
    for (pid_t thread_id = 0; (thread_id = waitpid(-1, &status, __WALL)) > 0;) {
      if (WIFSTOPPED(status)) {
        HandleStop(thread_id, status);
      } else {
        threads_.erase(thread_id);
      }
    }
  }

 private:
  using Kind = PathUse::Kind;
  using Phase = SystemCallStop::Phase;

  struct Thread {
    bool is_in_call = false;
    InterruptedCall interrupted_call;
  };

  static intptr_t GetDeliveredSignal(int status) {
    return status >> 16 == 0 && WSTOPSIG(status) != kSystemCallSignal ? WSTOPSIG(status) : 0;
  }

  void HandleStop(pid_t thread_id, int status) {
    const int event = status >> 16;
    Thread& thread = threads_[thread_id];
    bool stays_traced = std::ranges::none_of(
        released_ids_, [&](pid_t process_id) { return IsThreadOf(process_id, thread_id); });
    if (WSTOPSIG(status) == kSystemCallSignal) {
      const SystemCallStop stop =
          ReadSystemCallStop(thread_id, thread.is_in_call ? Phase::kExit : Phase::kEntry);
      thread.is_in_call = stop.phase == Phase::kEntry;
      if (thread.is_in_call) {
        thread.interrupted_call.HandleCallEntry(stop);
        stays_traced = stays_traced && HandleCall(thread_id, stop);
      } else {
        thread.interrupted_call.HandleCallExit(thread_id);
      }
    } else {
      thread.is_in_call = event != 0 && event != kGroupStopEvent;
      if (event == 0) thread.interrupted_call.HandleSignal(thread_id, WSTOPSIG(status), true);
    }
    if (!stays_traced && !thread.interrupted_call.is_writing()) return DetachThread(thread_id, status);
    // A stop for job control lasts until SIGCONT, which causes another stop with SIGTRAP.
    const bool is_job_control = event == kGroupStopEvent && WSTOPSIG(status) != SIGTRAP;
    ptrace(is_job_control ? PTRACE_LISTEN : PTRACE_SYSCALL, thread_id, nullptr, GetDeliveredSignal(status));
  }

  void DetachThread(pid_t thread_id, int status) {
    ptrace(PTRACE_DETACH, thread_id, nullptr, GetDeliveredSignal(status));
    threads_.erase(thread_id);
  }

  void LogUse(Kind kind, const std::string& path) {
    if (path.empty() || path.starts_with("/proc/")) return;
    const std::string record = FormatPathUse({kind, ReadFileState(path, true).stamp, path});
    if (logged_records_.insert(record).second) AppendRecord(log_, record);
  }

  // Returns false, as HandleCall then must.
  bool LogUntraced(pid_t thread_id, std::string_view cause) {
    std::string name;
    std::getline(std::ifstream(fmt::format("/proc/{}/comm", thread_id)), name);
    LogUse(Kind::kUntraced, fmt::format("{} {}", name, cause));
    return false;
  }

  // Returns whether the thread stays traced.
  bool HandleCall(pid_t thread_id, const SystemCallStop& stop) {
    if (stop.architecture != Registers::GetNativeArchitecture())
      return LogUntraced(thread_id, "is built for another word size");
    const FilteredCall* call = FindFilteredCall(stop);
    if (call == nullptr) return true;
    if (call->operation == Operation::kClone && (stop.arguments[0] & CLONE_UNTRACED) != 0)
      return LogUntraced(thread_id, "uses a sanitizer");
    if (call->operation == Operation::kTrace) {
      // A debugger attaches to its child.
      const auto target_id = static_cast<pid_t>(stop.arguments[1]);
      if (int status = 0; stop.arguments[0] != PTRACE_TRACEME && target_id != thread_id &&
                          ptrace(PTRACE_INTERRUPT, target_id, nullptr, nullptr) == 0 &&
                          waitpid(target_id, &status, __WALL) == target_id)
        DetachThread(target_id, status);
      return LogUntraced(thread_id, "calls ptrace");
    }
    return call->operation > Operation::kReadLink || HandlePathCall(thread_id, stop, *call);
  }

  bool HandlePathCall(pid_t thread_id, const SystemCallStop& stop, const FilteredCall& call) {
    const std::string path = ReadPathArgument(thread_id, stop, call, 0);
    uint64_t flags = stop.arguments[call.argument_index + 1];
    switch (call.operation) {
      case Operation::kOpenWithStructure:
        if (!ReadTraceeMemory(thread_id, flags, &flags, sizeof flags)) return true;
        [[fallthrough]];
      case Operation::kOpen:
        // Fortran opens its inputs with O_RDWR | O_CREAT.
        LogUse((flags & O_PATH) != 0 ? Kind::kTest
               : (flags & O_ACCMODE) == O_WRONLY || (flags & (O_TRUNC | O_APPEND | O_EXCL)) != 0
                   ? Kind::kWrite
               : (flags & O_DIRECTORY) != 0 ? Kind::kList
                                            : Kind::kRead,
               path);
        return true;
      case Operation::kExecute:
        LogUse(Kind::kExecute, path);
        return !IsPrivilegedProgram(path) || LogUntraced(thread_id, "starts the setuid program " + path);
      case Operation::kReadStatus:
      case Operation::kReadLink:
      case Operation::kChangeDirectory:
        if (path == kCommandTracerExitPath) {
          released_ids_.insert(static_cast<pid_t>(ProcessFile(thread_id, "status").GetNumber("Tgid", 10)));
          return false;
        }
        LogUse(Kind::kTest, path);
        return true;
      case Operation::kRename:
      case Operation::kLink:
        LogUse(call.operation == Operation::kLink ? Kind::kRead : Kind::kWrite, path);
        LogUse(Kind::kWrite, ReadPathArgument(thread_id, stop, call, 1));
        return true;
      default:
        LogUse(Kind::kWrite, path);
        return true;
    }
  }

  const FileDescriptor log_;
  std::map<pid_t, Thread> threads_;
  std::set<pid_t> released_ids_;  // Of processes, whose other threads are detached at their next stops.
  std::set<std::string> logged_records_;
};

}  // namespace

void StartCommandTracer(const std::string& log_path) {
  // The tracer of an earlier command may still have the file open.
  unlink(log_path.c_str());
  const FileDescriptor log = OpenPathLog(log_path, O_WRONLY | O_APPEND | O_CREAT);
  const auto thread_id = static_cast<pid_t>(syscall(SYS_gettid));
  const std::string failure = StartTracerProcess([&](int socket) {
    CommandTracer tracer(log_path);
    // Whoever reads the command's output waits for all of its writers.
    const FileDescriptor null_device(open("/dev/null", O_RDWR));
    for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO}) dup2(null_device.get(), descriptor);
    const bool is_attached = ptrace(PTRACE_SEIZE, thread_id, nullptr, kDescendantTraceOptions) == 0 &&
                             ptrace(PTRACE_INTERRUPT, thread_id, nullptr, nullptr) == 0;
    SendMessage(socket, AsBytes(is_attached ? "" : fmt::format("ptrace failed: {}", std::strerror(errno))));
    tracer.ServeTracees();
  });
  if (!failure.empty()) AppendRecord(log, FormatPathUse({PathUse::Kind::kUntraced, 0, failure}));
}

PathLogReader::PathLogReader(const std::string& log_path) : file_(OpenPathLog(log_path, O_RDONLY)) {}

std::vector<PathUse> PathLogReader::ReadNewUses() {
  std::array<char, 4096> block;
  for (ssize_t size = 0; (size = read(file_.get(), block.data(), block.size())) > 0;)
    partial_record_.append(block.data(), size);
  std::vector<PathUse> uses;
  size_t begin = 0;
  for (size_t end = 0; (end = partial_record_.find('\0', begin)) != std::string::npos; begin = end + 1) {
    const std::string record = partial_record_.substr(begin, end - begin);
    uses.push_back({static_cast<PathUse::Kind>(record.at(0)),
                    std::stoull(record.substr(1, kStampDigitCount), nullptr, 16),
                    record.substr(1 + kStampDigitCount)});
  }
  partial_record_.erase(0, begin);
  return uses;
}

}  // namespace metacomm
