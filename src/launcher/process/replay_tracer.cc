#include "launcher/process/replay_tracer.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>
#include <fstream>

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
#include "launcher/process/file_overlay.h"
#include "launcher/process/repeated_update_check.h"
#include "mpi/reissue/replay_files.h"
#include "wire/process_record.h"

namespace metacomm {
namespace {

using Access = FileOverlay::Access;
using Use = RepeatedUpdateCheck::Use;

// The calls with a path at which the observer does not stop.
constexpr std::pair<FilteredCall, Access> kOtherPathCalls[] = {
    {{SYS_readlinkat, Operation::kReadStatus, 1, true}, Access::kReadLink},
    {{SYS_fchmodat, Operation::kReadStatus, 1, true}, Access::kChangeStatus},
    {{SYS_fchownat, Operation::kReadStatus, 1, true}, Access::kChangeStatus},
    {{SYS_utimensat, Operation::kReadStatus, 1, true}, Access::kChangeStatus},
#ifdef SYS_open
    {{SYS_readlink, Operation::kReadStatus}, Access::kReadLink},
    {{SYS_chmod, Operation::kReadStatus}, Access::kChangeStatus},
    {{SYS_chown, Operation::kReadStatus}, Access::kChangeStatus},
    {{SYS_utime, Operation::kReadStatus}, Access::kChangeStatus},
    {{SYS_utimes, Operation::kReadStatus}, Access::kChangeStatus},
#endif
};

Access GetOpenAccess(uint64_t flags) {
  if ((flags & O_DIRECTORY) != 0 || ((flags & O_ACCMODE) == O_RDONLY && (flags & O_CREAT) == 0))
    return (flags & O_NOFOLLOW) != 0 ? Access::kReadLink : Access::kRead;
  return (flags & O_TRUNC) != 0    ? Access::kReplace
         : (flags & O_APPEND) != 0 ? Access::kAppend
                                   : Access::kUpdate;
}

// Returns what the call does to each of its paths.
std::vector<Access> ListAccesses(pid_t thread_id, const SystemCallStop& stop, const FilteredCall& call) {
  const uint64_t next_argument = stop.arguments.at(call.argument_index + 1);
  uint64_t flags = 0;
  switch (call.operation) {
    case Operation::kOpen:
      return {GetOpenAccess(next_argument)};
    case Operation::kOpenWithStructure:
      ReadTraceeMemory(thread_id, next_argument, &flags, sizeof flags);
      return {GetOpenAccess(flags)};
    case Operation::kTruncate:
#ifdef SYS_creat
      if (call.number == SYS_creat) return {Access::kReplace};
#endif
      return {Access::kTruncate};
    case Operation::kExecute:
    case Operation::kChangeDirectory:
      return {Access::kRead};
    case Operation::kReadStatus:
      return {FollowsLink(stop) ? Access::kRead : Access::kReadLink};
    case Operation::kRename:
    case Operation::kLink:
      return {Access::kRenameSource, Access::kSetEntry};
    case Operation::kRemove:
    case Operation::kSymbolicLink:
      return {Access::kSetEntry};
    case Operation::kCreateDirectory:
      return {Access::kCreateDirectory};
    default:
      return {};
  }
}

// Returns the bytes of a write, and none for a truncation.
std::string ReadWrittenText(pid_t thread_id, const SystemCallStop& stop) {
  const bool is_vector = stop.number_or_result == SYS_writev || stop.number_or_result == SYS_pwritev;
  if (!is_vector && stop.number_or_result != SYS_write && stop.number_or_result != SYS_pwrite64) return "";
  std::vector<std::array<uintptr_t, 2>> parts = {
      {static_cast<uintptr_t>(stop.arguments[1]), static_cast<uintptr_t>(stop.arguments[2])}};
  if (is_vector) {
    parts.resize(std::min<uint64_t>(stop.arguments[2], UIO_MAXIOV));
    ReadTraceeMemory(thread_id, stop.arguments[1], parts.data(), parts.size() * sizeof(iovec));
  }
  std::string text;
  for (const auto [address, size] : parts) {
    text.resize(text.size() + size);
    ReadTraceeMemory(thread_id, address, text.data() + text.size() - size, size);
  }
  return text;
}

std::set<std::string> ListSharedWritableMappings(pid_t pid) {
  std::set<std::string> paths;
  std::ifstream mappings(fmt::format("/proc/{}/maps", pid));
  for (std::string line; std::getline(mappings, line);) {
    const size_t offset = line.find('/');
    if (offset != std::string::npos && line.find(" rw-s ") < offset) paths.insert(line.substr(offset));
  }
  return paths;
}

FileOverlay::Options MakeOverlayOptions() {
  namespace fs = std::filesystem;
  std::error_code error;
  const fs::path data_directory =
      fs::weakly_canonical(GetEnvironmentVariable("METACOMM_DATA_DIRECTORY"), error);
  fs::create_directories(data_directory, error);
  FileOverlay::Options options{
      data_directory / fmt::format(".metacomm-replay-{}-{}", GetEnvironmentVariable("METACOMM_RANK"),
                                   GetEnvironmentVariable("METACOMM_INCARNATION")),
      {"/proc", "/sys", data_directory},
      fs::weakly_canonical(fs::temp_directory_path(error), error),
      fs::current_path(error)};
  if (!options.working_directory.native().starts_with("/dev/"))
    options.exempt_directories.emplace_back("/dev");
  if (const fs::path directory = GetCodeDirectory(); !directory.empty())
    options.exempt_directories.push_back(fs::weakly_canonical(directory, error));
  return options;
}

// Since the Unix epoch. It is 0 after a manual start.
Duration ReadLaunchTime() {
  return std::chrono::microseconds(
      ParseNumber<uint64_t>(GetEnvironmentVariable("METACOMM_LAUNCH")).value_or(0));
}

class ReplayTracer {
 public:
  bool has_replay_ended() const { return update_check_.has_value(); }

  // Returns when no tracee is left.
  void TraceCalls() {
    for (int status = 0;;) {
      const pid_t thread_id = waitpid(-1, &status, __WALL);
      if (thread_id < 0 && errno != EINTR) return;
      if (thread_id < 0) continue;
      if (WIFSTOPPED(status)) {
        HandleStop(thread_id, status);
      } else {
        threads_.erase(thread_id);
      }
      if (end_ && std::ranges::none_of(threads_, [](const auto& entry) { return entry.second.is_altered(); }))
        EndReplay();
    }
  }

 private:
  struct Thread {
    PathRedirection redirection;
    InterruptedCall interrupted_call;
    // Of a suppressed write: its descriptor and its result.
    std::optional<std::pair<uint64_t, int64_t>> suppressed_write;
    bool is_in_call = false;

    bool is_altered() const { return redirection.is_active() || suppressed_write; }
  };
  struct End {
    pid_t thread_id;  // It stays stopped.
    FileOverlay::Scope scope;
  };

  // After the replay and its check, each thread is detached at its next stop.
  void ContinueThread(pid_t thread_id, int signal_number = 0) {
    const bool stays_traced = overlay_ || threads_[thread_id].interrupted_call.is_writing();
    ptrace(stays_traced ? PTRACE_SYSCALL : PTRACE_DETACH, thread_id, nullptr, intptr_t{signal_number});
    if (!stays_traced) threads_.erase(thread_id);
  }

  void HandleStop(pid_t thread_id, int status) {
    Thread& thread = threads_[thread_id];
    const int signal_number = WSTOPSIG(status), event = status >> 16;
    if (event == kGroupStopEvent && signal_number != SIGTRAP && overlay_) {
      ptrace(PTRACE_LISTEN, thread_id, nullptr, nullptr);
      return;
    }
    if (event == PTRACE_EVENT_EXEC) {
      unsigned long former_id = 0;
      ptrace(PTRACE_GETEVENTMSG, thread_id, nullptr, &former_id);
      threads_.erase(static_cast<pid_t>(former_id));
      threads_[thread_id] = {.is_in_call = true};
    }
    if (event != 0) return ContinueThread(thread_id);
    if (signal_number != kSystemCallSignal) {
      thread.interrupted_call.HandleSignal(thread_id, signal_number, true);
      return ContinueThread(thread_id, signal_number);
    }
    using Phase = SystemCallStop::Phase;
    const SystemCallStop stop =
        ReadSystemCallStop(thread_id, thread.is_in_call ? Phase::kExit : Phase::kEntry);
    thread.is_in_call = stop.phase == Phase::kEntry;
    if (!thread.is_in_call) {
      thread.interrupted_call.HandleCallExit(thread_id);
      EndCall(thread_id, thread);
    } else {
      thread.interrupted_call.HandleCallEntry(stop);
      if (overlay_) BeginCall(thread_id, thread, stop);
    }
    if (!end_ || end_->thread_id != thread_id) ContinueThread(thread_id);
  }

  void BeginCall(pid_t thread_id, Thread& thread, const SystemCallStop& stop) {
    if (stop.architecture != Registers::GetNativeArchitecture())
      throw Error(ErrorCode::kSystem,
                  ReadProcessLink(thread_id, "exe").string() + " has another architecture");
    const auto descriptor = static_cast<int>(stop.arguments[0]);
    if (update_check_ || overlay_->has_unused_copy()) RecordDescriptorUse(thread_id, stop);
    if (!update_check_ && overlay_->has_appended_file() &&
        FindDescriptorUse(stop, descriptor) == DescriptorUse::kWrite)
      return SuppressAppend(thread_id, thread, stop);
    const FilteredCall* call = FindFilteredCall(stop);
    std::vector<Access> accesses;
    if (call != nullptr) accesses = ListAccesses(thread_id, stop, *call);
    for (const auto& [other_call, access] : kOtherPathCalls) {
      if (std::cmp_not_equal(other_call.number, stop.number_or_result)) continue;
      call = &other_call;
      accesses = {access};
    }
    std::vector<std::string> paths;
    paths.reserve(accesses.size());
    for (size_t index = 0; index < accesses.size(); ++index)
      paths.push_back(ReadPathArgument(thread_id, stop, *call, index));
    if (update_check_ && !paths.empty()) return RecordPathUses(stop, *call, paths, accesses);
    if (paths.empty() || RequestEnd(thread_id, paths[0]) ||
        (call->operation == Operation::kRename && overlay_->RenameOwnDirectory(paths[0], paths[1])))
      return;
    for (size_t index = 0; index < paths.size(); ++index) {
      const auto path =
          paths[index].empty() ? std::nullopt : overlay_->RedirectPath(paths[index], accesses[index]);
      if (path && !thread.redirection.Begin(thread_id, call->GetPathArgumentIndex(index), *path) &&
          errno != ESRCH)
        throw Error(ErrorCode::kSystem, "a call with the path " + paths[index] + " cannot be redirected");
    }
  }

  void RecordDescriptorUse(pid_t thread_id, const SystemCallStop& stop) {
    for (const uint64_t argument : {stop.arguments[0], stop.arguments[4]}) {  // mmap has the latter.
      const auto descriptor = static_cast<int>(argument);
      const DescriptorUse use = FindDescriptorUse(stop, descriptor);
      const bool is_write = use == DescriptorUse::kWrite;
      if (!is_write && use != DescriptorUse::kRead && use != DescriptorUse::kMap) continue;
      const Path path = ReadProcessLink(thread_id, fmt::format("fd/{}", descriptor));
      if (!update_check_) return overlay_->RecordDescriptorUse(path, is_write);
      if (!is_write) return update_check_->RecordUse(path, Use::kRead);
      if (appended_paths_.contains(path)) return update_check_->RecordUse(path, Use::kAppend);
      return update_check_->RecordUse(path,
                                      CompletesRewrite(thread_id, stop, path) ? Use::kReplace : Use::kWrite);
    }
  }

  // Whether the call truncates the file, or ends a series of writes from its start to its end.
  bool CompletesRewrite(pid_t thread_id, const SystemCallStop& stop, const Path& path) {
    const FilteredCall* call = FindFilteredCall(stop);
    if (call != nullptr && call->operation == Operation::kTruncateDescriptor) return true;
    if (stop.number_or_result != SYS_write && stop.number_or_result != SYS_writev) return false;
    const uint64_t offset =
        ProcessFile(thread_id, fmt::format("fdinfo/{}", static_cast<int>(stop.arguments[0])))
            .GetNumber("pos", 10);
    uint64_t& rewritten_size = rewritten_sizes_[path];
    if (offset > rewritten_size) return false;
    rewritten_size = offset + (stop.number_or_result == SYS_write ? stop.arguments[2]
                                                                  : ReadWrittenText(thread_id, stop).size());
    std::error_code ignored;
    return rewritten_size >= std::filesystem::file_size(path, ignored);
  }

  void RecordPathUses(const SystemCallStop& stop, const FilteredCall& call,
                      const std::vector<std::string>& paths, const std::vector<Access>& accesses) {
    if (paths[0] == mpi::kNewOutputPath) return EndTracing();
    const Operation operation = call.operation;
    // cp opens its target with these flags, to test for a directory.
    const bool is_open = operation == Operation::kOpen &&
                         (stop.arguments.at(call.argument_index + 1) & (O_PATH | O_DIRECTORY)) == 0;
    for (size_t index = 0; index < paths.size(); ++index) {
      const Access access = accesses[index];
      const Path path = overlay_->ResolveLinks(paths[index], access <= Access::kChangeStatus);
      if (access == Access::kAppend) appended_paths_.insert(path);
      if (access == Access::kRenameSource ||
          (is_open && (access == Access::kRead || access == Access::kReadLink)))
        update_check_->RecordUse(path, Use::kRead);
      std::error_code ignored;
      const bool is_created =
          (access == Access::kUpdate || access == Access::kAppend) && !std::filesystem::exists(path, ignored);
      if (access == Access::kReplace || (access == Access::kSetEntry && operation == Operation::kRename)) {
        update_check_->RecordUse(path, Use::kReplace);
      } else if (is_created || access == Access::kSetEntry ||
                 (access == Access::kRenameSource && operation == Operation::kRename)) {
        update_check_->RecordUse(path, Use::kWrite);
      }
    }
  }

  // The call fails for its descriptor, and EndCall gives it the result of a success.
  void SuppressAppend(pid_t thread_id, Thread& thread, const SystemCallStop& stop) {
    const Path path = ReadProcessLink(thread_id, fmt::format("fd/{}", static_cast<int>(stop.arguments[0])));
    if (!overlay_->IsAppended(path)) return;
    std::optional<Registers> registers = Registers::ReadFromThread(thread_id);
    if (!registers) return;
    const std::string text = ReadWrittenText(thread_id, stop);
    overlay_->KeepAppendedText(path, text);
    thread.suppressed_write = {stop.arguments[0], text.size()};
    registers->SetArgument(0, INT32_MAX);
    registers->WriteToThread();
  }

  static void EndCall(pid_t thread_id, Thread& thread) {
    thread.redirection.End(thread_id);
    const auto write = std::exchange(thread.suppressed_write, std::nullopt);
    std::optional<Registers> registers = write ? Registers::ReadFromThread(thread_id) : std::nullopt;
    if (!registers) return;
    registers->RestoreArgument(0, write->first);
    registers->SetResult(write->second);
    registers->WriteToThread();
  }

  bool RequestEnd(pid_t thread_id, const std::string& path) {
    using enum FileOverlay::Scope;
    for (const auto& [end_path, scope] : {std::pair(mpi::kReplayEndPath, kOpenFiles),
                                          {mpi::kMovedReplayEndPath, kMissingFiles},
                                          {mpi::kEmptyReplayEndPath, kAllChanges}}) {
      if (path == end_path) end_ = {thread_id, scope};
    }
    return end_ && end_->thread_id == thread_id;
  }

  void EndReplay() {
    const auto [rank_thread_id, scope] = *std::exchange(end_, std::nullopt);
    FileOverlay::OpenFiles files;
    // The rank opens its own files again. Its children may only have inherited them.
    const std::set<std::string> rank_paths = ListFilesOpenForWriting(rank_thread_id);
    for (const auto& [thread_id, thread] : threads_) {
      for (const std::string& path : ListFilesOpenForWriting(thread_id)) {
        files.written_paths.insert(path);
        if (!rank_paths.contains(path)) files.fixed_paths.insert(path);
      }
      for (const std::string& path : ListSharedWritableMappings(thread_id)) {
        files.written_paths.insert(path);
        files.fixed_paths.insert(path);
      }
    }
    update_check_.emplace(overlay_->ApplyChanges(scope, files), ReadLaunchTime(), start_time_);
    ContinueThread(rank_thread_id);
  }

  void EndTracing() {
    update_check_.reset();
    overlay_.reset();
  }

  std::unique_ptr<FileOverlay> overlay_ =
      std::make_unique<FileOverlay>(MakeOverlayOptions());  // Until the end.
  std::optional<RepeatedUpdateCheck> update_check_;         // While it is set, no call is altered.
  std::set<Path> appended_paths_;                           // Opened for that during the check.
  std::map<Path, uint64_t> rewritten_sizes_;                // From the start of each file, during the check.
  const Duration start_time_ = std::chrono::system_clock::now().time_since_epoch();
  std::map<pid_t, Thread> threads_;
  std::optional<End> end_;  // It waits for the altered calls that have begun.
};

void RunReplayTracer(pid_t rank_id, int socket, ProcessRecord& record) {
  // Whoever reads the rank's output waits for all of its writers.
  const FileDescriptor null_device(open("/dev/null", O_RDWR));
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO}) dup2(null_device.get(), descriptor);
  const bool is_attached = ptrace(PTRACE_SEIZE, rank_id, nullptr, kDescendantTraceOptions) == 0 &&
                           ptrace(PTRACE_INTERRUPT, rank_id, nullptr, nullptr) == 0;
  SendMessage(socket, AsBytes(is_attached ? "" : fmt::format("ptrace failed: {}", std::strerror(errno))));
  std::optional<ReplayTracer> tracer;
  try {
    tracer.emplace().TraceCalls();
  } catch (const std::exception& error) {
    const std::string rank = GetEnvironmentVariable("METACOMM_RANK");
    if (tracer && tracer->has_replay_ended()) {
      fmt::print(stderr,
                 "metacomm: rank {} was restarted, and {}; if no other rank writes this rank's files, set "
                 "observe = false, so that its replay writes them again\n",
                 rank, error.what());
    } else {
      fmt::print(stderr,
                 "metacomm: rank {} was restarted, and its replay cannot keep a change of files private: {}; "
                 "if its tasks can be repeated, set stateless_workers = true in [mpi_reissue]\n",
                 rank, error.what());
    }
    record.SetMode(ProcessMode::kMpi);
    record.SetAborted();
  }
}

// Returns why this process is not traced, or nothing.
std::string StartReplayTracer() {
  if (!PathRedirection::IsSupported()) return "paths cannot be redirected on this architecture";
  // Attach closes the record's descriptor, which the program needs too.
  const int descriptor = std::stoi(GetEnvironmentVariable("METACOMM_RECORD_DESCRIPTOR"));
  const FileDescriptor copy(dup(descriptor));
  ProcessRecord& record = ProcessRecord::Attach();
  dup2(copy.get(), descriptor);
  return StartTracerProcess(
      [&, rank_id = getpid()](int socket) { RunReplayTracer(rank_id, socket, record); });
}

}  // namespace

int ExecuteUnderReplayTracer(const CommandLine& program) {
  setenv(mpi::kReplayTracerVariable, StartReplayTracer().c_str(), 1);
  execvp(program.front().c_str(), ListStringPointers(program).data());
  fmt::print(stderr, "metacomm: cannot execute {}: {}\n", program.front(), std::strerror(errno));
  return 127;
}

}  // namespace metacomm
