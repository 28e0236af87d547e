#include "launcher/process/replay_tracer.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sched.h>
#include <sys/file.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>

#include "base/files/file_system.h"
#include "base/system/executable.h"
#include "base/system/message_socket.h"
#include "base/system/process_status.h"
#include "base/text.h"
#include "ensemble/identity/code_pin.h"
#include "ensemble/observer/interrupted_call.h"
#include "ensemble/observer/path_redirection.h"
#include "ensemble/observer/registers.h"
#include "ensemble/observer/tracer_process.h"
#include "launcher/config/host.h"
#include "launcher/process/rank_files.h"
#include "wire/process_record.h"
#include "wire/rank_tracing.h"

namespace metacomm {
namespace {

// The tracer of a dead process needs a moment to store its history, unless it is stopped.
constexpr Duration kHistoryLockTimeout = 5s;
constexpr intptr_t kSeccompOption = 1 << kSeccompEvent;  // PTRACE_O_TRACESECCOMP.

FileOverlay::Options MakeOverlayOptions() {
  namespace fs = std::filesystem;
  std::error_code error;
  const fs::path data_directory =
      fs::weakly_canonical(GetEnvironmentVariable("METACOMM_DATA_DIRECTORY"), error);
  fs::create_directories(data_directory, error);
  FileOverlay::Options options{
      data_directory / fmt::format(".metacomm-replay-{}-{}", GetEnvironmentVariable("METACOMM_RANK"),
                                   GetEnvironmentVariable("METACOMM_INCARNATION")),
      {"/proc", "/sys", data_directory,
       fs::weakly_canonical(GetEnvironmentVariable("METACOMM_JOB_DIRECTORY"), error)},
      fs::weakly_canonical(fs::temp_directory_path(error), error),
      fs::current_path(error)};
  if (!options.working_directory.native().starts_with("/dev/"))
    options.exempt_directories.emplace_back("/dev");
  if (const fs::path directory = GetCodeDirectory(); !directory.empty())
    options.exempt_directories.push_back(fs::weakly_canonical(directory, error));
  return options;
}

// Passes the FileHistory from the tracer of a dead process to that of the next one on the same host. A tracer
// that is killed leaves none.
class HistoryFile {
 public:
  explicit HistoryFile(const Path& directory)
      : path_(directory / ("file-history@" + GetEnvironmentVariable("METACOMM_HOST"))),
        lock_(open((path_ + ".lock").c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600)) {}

  // Sets `is_restart` if this launch has stored one, of which a new agent does not know.
  FileHistory TakeHistory(bool& is_restart) {
    const TimePoint deadline = GetMonotonicTime() + kHistoryLockTimeout;
    while (flock(lock_.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK &&
           GetMonotonicTime() < deadline)
      usleep(10'000);
    // It is the time of the launch in microseconds since the Unix epoch, and 0 after a manual start.
    const uint64_t launch_id = ParseNumber<uint64_t>(GetEnvironmentVariable("METACOMM_LAUNCH")).value_or(0);
    FileHistory history;
    history.launch_id = launch_id;
    history.is_complete = !is_restart;
    try {
      auto stored = Deserialize<FileHistory>(SharedBytes(ToBytes(ReadFile(path_))));
      if (stored.launch_id == launch_id && (is_restart || launch_id != 0)) {
        history = std::move(stored);
        is_restart = true;
      }
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the history is then incomplete.
    }
    unlink(path_.c_str());
    return history;
  }

  void StoreHistory(const FileHistory& history) const {
    try {
      ReplaceFile(path_, AsText(Serialize(history)), {.is_durable = false, .is_private = true});
    } catch (const Error& error) {
      LogMessage(error.what());
    }
  }

 private:
  static Bytes ToBytes(const std::string& text) { return {text.begin(), text.end()}; }

  const std::string path_;
  const FileDescriptor lock_;
};

class ReplayTracer {
 public:
  ReplayTracer(pid_t command_id, ProcessRecord& record, RankFiles& files)
      : command_id_(command_id), record_(record), files_(files) {}

  // Returns when no tracee is left, or when the rank has died: then, whether it was killed. The exit of the
  // tracer kills the remaining tracees.
  std::optional<bool> TraceCalls() {
    for (int status = 0;;) {
      const pid_t thread_id = waitpid(-1, &status, __WALL);
      if (thread_id < 0 && errno != EINTR) return std::nullopt;
      if (thread_id < 0) continue;
      // An ensemble's worker needs its own tracer, and the agent now knows that it is one.
      if (record_.GetMode() == ProcessMode::kEnsemble) {
        record_.SetExitReason(ExitReason::kRestart);
        return std::nullopt;
      }
      files_.SetEventCounts(record_.GetEventCounts());
      if (WIFSTOPPED(status)) {
        HandleStop(thread_id, status);
      } else if (HandleExit(thread_id, status)) {
        for (const auto& [other_id, thread] : threads_) files_.EndCall(other_id, thread.plan, std::nullopt);
        return was_killed_;
      }
      if (end_ &&
          std::ranges::none_of(threads_, [](const auto& entry) { return entry.second.plan.IsAltered(); }))
        EndReplay();
    }
  }

 private:
  struct Thread {
    PathRedirection redirection;
    InterruptedCall interrupted_call;
    CallPlan plan;
    uint64_t first_argument = 0;
    bool is_in_call = false;
    bool has_filter = false;
    bool is_internal = false;
    bool is_released = false;  // It is detached at its next stop.
  };
  struct End {
    pid_t thread_id;  // It stays stopped.
    bool has_moved;
  };

  // Returns whether the rank has died.
  bool HandleExit(pid_t thread_id, int status) {
    if (auto thread = threads_.extract(thread_id))
      files_.EndCall(thread_id, thread.mapped().plan, std::nullopt);
    if (end_ && end_->thread_id == thread_id) end_.reset();
    if (thread_id == rank_id_ || (thread_id == command_id_ && rank_id_ == 0))
      was_killed_ = WIFSIGNALED(status) && (WTERMSIG(status) == SIGKILL || WTERMSIG(status) == SIGTERM);
    if (thread_id != command_id_ || record_.IsFinished()) return false;
    was_killed_ |= WIFSIGNALED(status) && WTERMSIG(status) == SIGKILL;
    return status != 0 || record_.GetMode() == ProcessMode::kMpi;
  }

  void ContinueThread(pid_t thread_id, int signal_number = 0) {
    const Thread& thread = threads_[thread_id];
    const bool stays_traced = !thread.is_released || thread.interrupted_call.is_writing();
    const bool needs_call_stop =
        thread.is_in_call || thread.interrupted_call.is_writing() ||
        (!thread.is_internal && (!thread.has_filter || !are_filters_complete_ || files_.NeedsAllCalls()));
    ptrace(!stays_traced     ? PTRACE_DETACH
           : needs_call_stop ? PTRACE_SYSCALL
                             : PTRACE_CONT,
           thread_id, nullptr, intptr_t{signal_number});
    if (!stays_traced) threads_.erase(thread_id);
  }

  void HandleStop(pid_t thread_id, int status) {
    Thread& thread = threads_[thread_id];
    const int signal_number = WSTOPSIG(status), event = status >> 16;
    if (event == kGroupStopEvent && signal_number != SIGTRAP) {
      ptrace(PTRACE_LISTEN, thread_id, nullptr, nullptr);
      return;
    }
    if (event == PTRACE_EVENT_EXEC) {
      unsigned long former_id = 0;
      ptrace(PTRACE_GETEVENTMSG, thread_id, nullptr, &former_id);
      threads_.erase(static_cast<pid_t>(former_id));
      threads_[thread_id] = {.is_in_call = true};
    }
    const bool is_filter_stop = event == kSeccompEvent;
    thread.has_filter |= is_filter_stop;
    // The stop of the filter follows that at the call's entry.
    if (event != 0 && (!is_filter_stop || thread.is_in_call || thread.is_internal))
      return ContinueThread(thread_id);
    if (!is_filter_stop && signal_number != kSystemCallSignal) {
      thread.interrupted_call.HandleSignal(thread_id, signal_number, true);
      return ContinueThread(thread_id, signal_number);
    }
    using Phase = SystemCallStop::Phase;
    const SystemCallStop stop = ReadSystemCallStop(thread_id, is_filter_stop      ? Phase::kFilter
                                                              : thread.is_in_call ? Phase::kExit
                                                                                  : Phase::kEntry);
    if (stop.phase == Phase::kNone) return;  // It was killed.
    thread.is_in_call = stop.phase != Phase::kExit;
    if (!thread.is_in_call) {
      thread.interrupted_call.HandleCallExit(thread_id);
      EndCall(thread_id, thread, static_cast<int64_t>(stop.number_or_result));
    } else {
      thread.interrupted_call.HandleCallEntry(stop);
      BeginCall(thread_id, thread, stop);
    }
    if (!end_ || end_->thread_id != thread_id) ContinueThread(thread_id);
  }

  // For a thread that cannot do its work while it is traced.
  void ReleaseThread(pid_t thread_id, Thread& thread, std::string_view cause) {
    if (files_.is_replaying())
      throw Error(ErrorCode::kSystem,
                  fmt::format("{} {}", ReadProcessLink(thread_id, "exe").string(), cause));
    files_.MarkHistoryIncomplete();
    // Without a tracer, each filtered call would fail.
    thread.is_released =
        !has_filtered_thread_ || ProcessFile(thread_id, "status").GetNumber("Seccomp", 10) == 0;
    if (thread.is_released || std::exchange(has_warned_of_release_, true)) return;
    fmt::print(stderr, "metacomm: {} {}, and is traced for [mpi_reissue]; if it fails, set observe = false\n",
               ReadProcessLink(thread_id, "exe").string(), cause);
  }

  void BeginCall(pid_t thread_id, Thread& thread, const SystemCallStop& stop) {
    if (stop.architecture != Registers::GetNativeArchitecture())
      return ReleaseThread(thread_id, thread, "has another architecture");
    const FilteredCall* call = files_.is_replaying() ? nullptr : FindFilteredCall(stop);
    if (call != nullptr &&
        (call->operation == Operation::kTrace ||
         (call->operation == Operation::kClone && (stop.arguments[0] & CLONE_UNTRACED) != 0)))
      return ReleaseThread(thread_id, thread, "is a debugger or a sanitizer");
    const std::optional<PathCall> path_call = DecodePathCall(thread_id, stop);
    if (path_call && path_call->paths[0].starts_with(kTracerNoticePrefix))
      return HandleNotice(thread_id, thread, path_call->paths[0].substr(kTracerNoticePrefix.size()));
    if (call != nullptr && path_call && call->operation == Operation::kExecute &&
        IsPrivilegedProgram(path_call->paths[0]))
      return ReleaseThread(thread_id, thread, "starts a setuid program");
    thread.plan = files_.BeginCall(thread_id, stop, path_call);
    for (const auto& [index, path] : thread.plan.redirected_paths) {
      if (!thread.redirection.Begin(thread_id, index, path) && errno != ESRCH)
        throw Error(ErrorCode::kSystem, "a call cannot be redirected to " + path);
    }
    // The call fails for its descriptor, and EndCall gives it its result.
    std::optional<Registers> registers =
        thread.plan.result ? Registers::ReadFromThread(thread_id) : std::nullopt;
    if (!registers) return;
    thread.first_argument = stop.arguments[0];
    registers->SetArgument(0, INT32_MAX);
    registers->WriteToThread();
  }

  void EndCall(pid_t thread_id, Thread& thread, int64_t result) {
    thread.redirection.End(thread_id);
    const CallPlan plan = std::exchange(thread.plan, {});
    files_.EndCall(thread_id, plan, result);
    std::optional<Registers> registers = plan.result ? Registers::ReadFromThread(thread_id) : std::nullopt;
    if (!registers || !plan.result) return;
    registers->RestoreArgument(0, thread.first_argument);
    registers->SetResult(*plan.result);
    registers->WriteToThread();
  }

  void HandleNotice(pid_t thread_id, Thread& thread, const std::string& notice) {
    if (rank_id_ == 0) rank_id_ = static_cast<pid_t>(ProcessFile(thread_id, "status").GetNumber("Tgid", 10));
    const uint64_t number = notice.empty() ? 0 : ParseNumber<uint64_t>(notice.substr(1)).value_or(0);
    switch (static_cast<TracerNotice>(notice[0])) {
      case TracerNotice::kFilter:
        has_filtered_thread_ = true;
        are_filters_complete_ = number != 0;
        return;
      case TracerNotice::kReplayEnd:
        end_ = {thread_id, number != 0};
        return;
      case TracerNotice::kFreshInput:
        return files_.EndUpdateCheck();
      case TracerNotice::kUnknownPast:
        if (!files_.is_replaying()) files_.MarkHistoryIncomplete();
        return;
      case TracerNotice::kInternalThread:
        thread.is_internal = true;
    }
  }

  void EndReplay() {
    const auto [rank_thread_id, has_moved] = *std::exchange(end_, std::nullopt);
    std::vector<pid_t> thread_ids;
    thread_ids.reserve(threads_.size());
    for (const auto& [thread_id, thread] : threads_) thread_ids.push_back(thread_id);
    files_.EndReplay(rank_thread_id, thread_ids, has_moved);
    ContinueThread(rank_thread_id);
  }

  const pid_t command_id_;  // It may be a wrapper.
  ProcessRecord& record_;
  RankFiles& files_;
  pid_t rank_id_ = 0;
  bool was_killed_ = false;
  bool has_filtered_thread_ = false, are_filters_complete_ = false, has_warned_of_release_ = false;
  std::map<pid_t, Thread> threads_;
  std::optional<End> end_;  // It waits for the altered calls that have begun.
};

std::string DescribeReplayFailure(const std::exception& failure, bool is_replaying) {
  const auto* error = dynamic_cast<const Error*>(&failure);
  if (error != nullptr && error->code() == ErrorCode::kNotFound)
    return fmt::format("{}; give each version of that file a new name, and keep it", failure.what());
  if (is_replaying) {
    return fmt::format(
        "its replay cannot keep a change of files private: {}; if its tasks can be repeated, set "
        "stateless_workers = true in [mpi_reissue]",
        failure.what());
  }
  return fmt::format(
      "{}; if no other rank writes this rank's files, set observe = false, so that its replay writes them "
      "again",
      failure.what());
}

void RunReplayTracer(pid_t command_id, int socket, ProcessRecord& record, bool is_restart) {
  const FileDescriptor null_device(open("/dev/null", O_RDWR));
  dup2(null_device.get(), STDIN_FILENO);
  FileOverlay::Options options = MakeOverlayOptions();
  HistoryFile history_file(options.private_directory.parent_path());
  FileHistory history = history_file.TakeHistory(is_restart);
  RankFiles files(std::move(options), std::move(history), is_restart,
                  ReadFileVersion("/proc/self/fd/1").inode_number);
  const bool is_attached =
      ptrace(PTRACE_SEIZE, command_id, nullptr, kDescendantTraceOptions | kSeccompOption) == 0 &&
      ptrace(PTRACE_INTERRUPT, command_id, nullptr, nullptr) == 0;
  SendMessage(socket, AsBytes(is_attached ? "" : fmt::format("ptrace failed: {}", std::strerror(errno))));
  try {
    if (const std::optional<bool> was_killed = ReplayTracer(command_id, record, files).TraceCalls())
      history_file.StoreHistory(files.TakeHistory(*was_killed));
  } catch (const std::exception& error) {
    fmt::print(stderr, "metacomm: rank {} was restarted, and {}\n", GetEnvironmentVariable("METACOMM_RANK"),
               DescribeReplayFailure(error, files.is_replaying()));
    record.SetMode(ProcessMode::kMpi);
    record.SetAborted();
  }
}

// Returns why this process is not traced, or nothing.
std::string StartReplayTracer(bool is_restart) {
  if (!PathRedirection::IsSupported()) return "paths cannot be redirected on this architecture";
  // Attach closes the record's descriptor, which the program needs too.
  const int descriptor = std::stoi(GetEnvironmentVariable("METACOMM_RECORD_DESCRIPTOR"));
  const FileDescriptor copy(dup(descriptor));
  ProcessRecord& record = ProcessRecord::Attach();
  dup2(copy.get(), descriptor);
  return StartTracerProcess(
      [&, command_id = getpid()](int socket) { RunReplayTracer(command_id, socket, record, is_restart); });
}

}  // namespace

int ExecuteUnderReplayTracer(const CommandLine& program, bool is_restart) {
  setenv(kReplayTracerVariable, StartReplayTracer(is_restart).c_str(), 1);
  if (!is_restart) setenv(kFirstProcessVariable, "", 1);
  execvp(program.front().c_str(), ListStringPointers(program).data());
  fmt::print(stderr, "metacomm: cannot execute {}: {}\n", program.front(), std::strerror(errno));
  return 127;
}

}  // namespace metacomm
