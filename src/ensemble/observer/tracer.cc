#include "ensemble/observer/tracer.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sched.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/ptrace.h>
#include <sys/resource.h>
#include <sys/signalfd.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <deque>
#include <fstream>
#include <random>
#include <thread>
#include <utility>

#include "base/files/file_system.h"
#include "base/system/message_socket.h"
#include "base/system/process_status.h"
#include "ensemble/identity/code_pin.h"
#include "ensemble/observer/added_filters.h"
#include "ensemble/observer/append_redirection.h"
#include "ensemble/observer/code_view.h"
#include "ensemble/observer/copy_on_write.h"
#include "ensemble/observer/host_files.h"
#include "ensemble/observer/interrupted_call.h"
#include "ensemble/observer/mount_table.h"
#include "ensemble/observer/path_redirection.h"
#include "ensemble/observer/private_files.h"
#include "ensemble/observer/processor_binding.h"
#include "ensemble/observer/seen_files.h"
#include "ensemble/observer/srun_refusal.h"
#include "ensemble/observer/system_calls.h"
#include "ensemble/observer/tracer_process.h"
#include "wire/process_record.h"

namespace metacomm {
namespace {

using LockType = FileRules::LockType;
using Phase = SystemCallStop::Phase;

constexpr intptr_t kTraceOptions = kDescendantTraceOptions | PTRACE_O_TRACESECCOMP;
// Without a filter, the entry of a call also stands for the stop that a filter would cause.
constexpr int kFilterStatus = kSeccompEvent << 16 | W_STOPCODE(SIGTRAP);
// The stops with which one attempt's descriptors are followed: about 20 ms.
constexpr int kMaxStepCount = 2000;
constexpr size_t kMaxUnreportedFileCount = 200'000;
// A signal may be delivered after its sender has exited.
constexpr size_t kMaxRememberedExitCount = 256;
constexpr AddedFilter kTruncationFilter{AddedFilter::Kind::kTruncation},
    kWriteFilter{AddedFilter::Kind::kWrites};

// A descriptor that can read and write a shared file. Its thread stops at every system call, until it has
// done both or has closed it.
struct FollowedDescriptor {
  std::string path;
  bool was_read = false, was_written = false;
};

struct Tracee {
  bool is_forking = false;
  bool is_in_call = false;                     // Its next stop at a call is that at the exit.
  std::optional<SystemCallStop> checked_call;  // See WriteMonitor::HasLittleSpace.
  bool checks_writes = false;        // Of a thread of the rank. Those of other processes all do or do not.
  std::optional<int> parked_status;  // Of the stop at which it waits for the fence.
  bool is_killed_by_job = false;
  std::optional<uint64_t> max_processor_seconds;  // The hard RLIMIT_CPU, if a tracee has set it.
  InterruptedCall interrupted_call;
  bool is_step_launcher = false;  // Its exit status tells of a signal to the step, unless it got one itself.
  PathRedirection redirection;
  // While it is in sigwait(3), which takes a signal without a stop.
  std::optional<uint64_t> signal_information_address;
  std::optional<uint64_t> signal_buffer_address;  // While it reads from a signalfd.
  std::set<int> signal_descriptors;               // Its process's signalfds for a signal that may stop it.
  bool is_creating_signal_descriptor = false;
  bool runs_other_program = false;          // It or an ancestor has called exec.
  int outside_signal = 0;                   // The latest termination signal or warning from outside the job.
  std::optional<std::string> opening_path;  // Of a descriptor that will be followed.
  std::optional<std::string> tested_path;   // See FileRules::TakeUnconfirmedPath.
  std::map<int, FollowedDescriptor> descriptors;
  AddedFilters filters;
  // These three are for PrivateFiles. The paths are those of the running call.
  std::optional<std::string> created_path, old_output_path;
  std::map<int, std::string> old_output_descriptors;  // Until their first write.
  std::optional<MountTable> mounts;                   // Once any tracee has changed its mounts.
};

// The thread stops at every call until it has this filter.
std::optional<AddedFilter> FindMissingSignalFilter(const Tracee& tracee) {
  for (const int descriptor : tracee.signal_descriptors) {
    const AddedFilter filter{AddedFilter::Kind::kSignalDescriptor, descriptor};
    if (!tracee.filters.Contains(filter)) return filter;
  }
  return std::nullopt;
}

// Whether a stopped thread may be restricted to one processor until the tracer has continued it.
enum class Binding : uint8_t { kNone, kAllowed, kVfork };

MountTable ReadMounts(pid_t thread_id) {
  std::string text;
  std::getline(std::ifstream(fmt::format("/proc/{}/mountinfo", thread_id)), text, '\0');
  return MountTable(text);
}

// A batch system sends these before a time limit.
bool IsWarningSignal(int signal_number) {
  return signal_number == SIGUSR1 || signal_number == SIGUSR2 || signal_number == SIGXCPU;
}

bool MapsForWriting(const SystemCallStop& stop) {
  return (stop.arguments[2] & PROT_WRITE) != 0 && (stop.arguments[3] & MAP_SHARED) != 0;
}

pid_t ReadProcessId(pid_t thread_id) {
  return static_cast<pid_t>(ProcessFile(thread_id, "status").GetNumber("Tgid", 10));
}

// At the event of a fork. Returns 0 if the parent is gone.
pid_t ReadChildId(pid_t parent_id) {
  unsigned long child_id = 0;
  ptrace(PTRACE_GETEVENTMSG, parent_id, nullptr, &child_id);
  return static_cast<pid_t>(child_id);
}

class Tracer {
 public:
  Tracer(TracerOptions options, ObserverPage& page)
      : options_(std::move(options)),
        page_(page),
        files_(options_.table_directory, options_.run_id, [this] { ContinueExemptCalls(); }),
        rules_(files_, options_.directories, uint64_t{std::random_device()()} << 32),
        code_view_({options_.pin_directory, options_.working_directory, [this] { ContinueExemptCalls(); }},
                   files_, rules_),
        commit_gate_({[this] {
                        std::vector<pid_t> thread_ids;
                        for (const auto& [thread_id, tracee] : tracees_) {
                          if (!IsRankThread(thread_id)) thread_ids.push_back(thread_id);
                        }
                        return thread_ids;
                      },
                      std::bind_front(&Tracer::FindHostPath, this),
                      [this](pid_t thread_id) { ContinueTracee(thread_id, tracees_[thread_id], 0); }}) {
    rules_.SetInputCallback([this](const ObservedFile& file) {
      if (UsesCodeView()) code_view_.AddInput(file, IsRankThread(rules_.thread_id()));
    });
    rules_.SetOpenFileCallback([this] { return ListOpenFiles(); });
    files_.ReserveMarkSpace();
  }

  // Returns the reason if that fails.
  std::string AttachToRank() {
    const pid_t thread_id = options_.thread_id;
    if (ptrace(PTRACE_SEIZE, thread_id, nullptr, kTraceOptions) != 0)
      return fmt::format("ptrace failed: {}", std::strerror(errno));
    int status = 0;
    ptrace(PTRACE_INTERRUPT, thread_id, nullptr, nullptr);
    waitpid(thread_id, &status, __WALL);
    page_.architecture = ReadSystemCallStop(thread_id, Phase::kNone).architecture;
    if (char byte = 0; page_.architecture == 0 ||
                       !ReadTraceeMemory(thread_id, reinterpret_cast<uintptr_t>(&page_), &byte, 1)) {
      ptrace(PTRACE_DETACH, thread_id, nullptr, nullptr);
      return "the kernel is older than Linux 5.3 on an unknown architecture, or forbids reading a traced "
             "process";
    }
    HandleWaitStatus(thread_id, status);
    return "";
  }

  void ServeRank() {
    int status = 0;
    while (true) {
      pid_t thread_id = 0;
      fence_.WaitWithTimer([&] {
        thread_id = WaitForTracee(status);
        if (thread_id < 0 && errno == EINTR) thread_id = 0;
      });
      if (thread_id < 0) break;
      if (thread_id > 0) HandleWaitStatus(thread_id, status);
      if (fence_.Poll()) HandleFenceTick();
      while (!deferred_statuses_.empty()) {
        std::tie(thread_id, status) = deferred_statuses_.front();
        deferred_statuses_.pop_front();
        HandleWaitStatus(thread_id, status);
      }
    }
    // Other workers must not take this one's attempt for a running one.
    TakeReport();
    fence_.EndExecution(FenceEnding::kFailure);
    if (ProcessRecord::Attach().IsFinished()) fence_.EndLaunch();
  }

 private:
  std::set<std::string> ListOpenFiles() const {
    std::set<std::string> paths;
    for (const auto& [id, tracee] : tracees_) paths.merge(ListOpenOrMappedFiles(id));
    return paths;
  }

  void HandleFenceTick() {
    if (fence_.is_outranked()) {
      RestartRank();
      for (const auto& [thread_id, tracee] : tracees_) kill(thread_id, SIGKILL);
      return;
    }
    for (auto& [thread_id, tracee] : tracees_) {
      if (const std::optional<int> status = std::exchange(tracee.parked_status, std::nullopt))
        deferred_statuses_.emplace_front(thread_id, *status);
    }
  }

  // Reads it once for each call of HandleWaitStatus, before any redirection.
  std::string ReadFirstPath(pid_t thread_id, const SystemCallStop& stop, const FilteredCall& call) {
    if (!first_path_) first_path_ = ReadPathArgument(thread_id, stop, call, 0);
    return *first_path_;
  }

  // Whether the thread may perform the system call at which it is stopped.
  bool IsAdmittedByFence(pid_t thread_id, const Tracee& tracee, const SystemCallStop& stop) {
    if (stop.phase == Phase::kEntry) {
      return std::ranges::all_of(tracee.descriptors, [&](const auto& entry) {
        const DescriptorUse use = FindDescriptorUse(stop, entry.first);
        return (use != DescriptorUse::kWrite && (use != DescriptorUse::kMap || !MapsForWriting(stop))) ||
               entry.second.was_written || fence_.AdmitDescriptorWrite(entry.second.path);
      });
    }
    const FilteredCall* call = stop.phase == Phase::kFilter ? FindFilteredCall(stop) : nullptr;
    if (call != nullptr && call->operation == Operation::kTruncateDescriptor) {
      const std::optional<std::string> path = FindAppendedPath(thread_id, stop.arguments[0]);
      return !path || fence_.AdmitDescriptorWrite(*path);
    }
    return call == nullptr || fence_.AdmitPathCall(thread_id, stop, *call, [&](size_t index) {
      const std::string path = index == 0 ? ReadFirstPath(thread_id, stop, *call)
                                          : ReadPathArgument(thread_id, stop, *call, index);
      return UsesCodeView() ? code_view_.GetOriginalPath(path) : FindHostPath(thread_id, path);
    });
  }

  // The kernel sends SIGKILL at the limit of processor time, which it counts in ticks.
  pid_t WaitForTracee(int& status, int flags = 0) {
    rusage usage{};
    const pid_t thread_id = wait4(-1, &status, __WALL | flags, &usage);
    const auto tracee = thread_id > 0 && WIFSIGNALED(status) ? tracees_.find(thread_id) : tracees_.end();
    if (tracee == tracees_.end()) return thread_id;
    const auto get_seconds = [](timeval time) {
      return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_usec) / 1e6;
    };
    if (const std::optional<uint64_t> limit = tracee->second.max_processor_seconds)
      tracee->second.is_killed_by_job |=
          get_seconds(usage.ru_utime) + get_seconds(usage.ru_stime) >= 0.8 * static_cast<double>(*limit);
    return thread_id;
  }

  // A container may lack the copies.
  bool UsesCodeView() const {
    return !options_.pin_directory.empty() && page_.is_in_attempt && page_.code_scope != CodeScope::kNone &&
           !own_mounts_ && PathRedirection::IsSupported();
  }

  // Without a filter, that includes each stop that a filter would not have caused.
  bool IsExemptStop(pid_t thread_id, int status) {
    const bool is_step = !has_filter_ && WIFSTOPPED(status) && WSTOPSIG(status) == kSystemCallSignal;
    if ((!is_step && status >> 16 != kSeccompEvent) || !IsRankThread(thread_id)) return false;
    Tracee& tracee = tracees_[thread_id];
    if (is_step && NeedsSteps(thread_id, tracee)) return false;
    const SystemCallStop stop =
        is_step ? ReadStep(thread_id, tracee) : ReadSystemCallStop(thread_id, Phase::kFilter);
    const FilteredCall* call = stop.phase == Phase::kExit ? nullptr : FindFilteredCall(stop);
    if (call == nullptr ? !is_step
                        : call->operation > Operation::kReadLink ||
                              !rules_.IsExempt(ReadPathArgument(
                                  thread_id, stop, *call, call->operation == Operation::kRename ? 1 : 0)))
      return false;
    tracee.is_in_call = stop.phase != Phase::kExit;
    return true;
  }

  static SystemCallStop ReadStep(pid_t thread_id, const Tracee& tracee) {
    return ReadSystemCallStop(thread_id, tracee.is_in_call ? Phase::kExit : Phase::kEntry);
  }

  // Runs while a large file is read. The threads that send heartbeats and write the log must not wait for
  // that.
  void ContinueExemptCalls() {
    int status = 0;
    for (pid_t thread_id = 0; (thread_id = WaitForTracee(status, WNOHANG)) > 0;) {
      if (IsExemptStop(thread_id, status)) {
        ContinueTracee(thread_id, tracees_[thread_id], 0);
      } else {
        deferred_statuses_.emplace_back(thread_id, status);
      }
    }
  }

  bool NeedsSteps(pid_t thread_id, const Tracee& tracee) const {
    return tracee.is_forking || tracee.checks_writes || tracee.checked_call ||
           tracee.is_creating_signal_descriptor || FindMissingSignalFilter(tracee) || tracee.opening_path ||
           tracee.tested_path || !tracee.descriptors.empty() || tracee.interrupted_call.is_writing() ||
           tracee.redirection.is_active() || tracee.signal_information_address ||
           tracee.signal_buffer_address || tracee.created_path || tracee.old_output_path ||
           !tracee.old_output_descriptors.empty() || tracee.filters.is_installing() ||
           commit_gate_.NeedsSteps(thread_id);
  }

  bool LacksWriteFilter(const Tracee& tracee) const {
    return checks_writes_ && !tracee.filters.Contains(kWriteFilter);
  }

  void ContinueTracee(pid_t thread_id, const Tracee& tracee, intptr_t signal_number) const {
    const bool is_stepping = NeedsSteps(thread_id, tracee) || (!has_filter_ && options_.is_rank_filtered) ||
                             ((!has_filter_ || LacksWriteFilter(tracee)) && !IsRankThread(thread_id));
    ptrace(is_stepping ? PTRACE_SYSCALL : PTRACE_CONT, thread_id, nullptr, signal_number);
  }

  void ContinueBoundTracee(pid_t thread_id, const Tracee& tracee, Binding binding) {
    const std::optional<cpu_set_t> affinity = binding_.BindThread(thread_id, binding == Binding::kVfork);
    ContinueTracee(thread_id, tracee, 0);
    if (!affinity) return;
    if (binding == Binding::kVfork) {
      // The child inherits the restriction, and so starts on this processor. It stays stopped until later.
      int status = 0;
      pid_t stopped_id = 0;
      while ((stopped_id = WaitForTracee(status)) > 0 && stopped_id != thread_id)
        deferred_statuses_.emplace_back(stopped_id, status);
      deferred_statuses_.emplace_front(thread_id, status);
      if (const pid_t child_id = status >> 16 == PTRACE_EVENT_VFORK ? ReadChildId(thread_id) : 0) {
        sched_setaffinity(child_id, sizeof *affinity, &*affinity);
        binding_.FollowChild(child_id);
      }
    }
    sched_setaffinity(thread_id, sizeof *affinity, &*affinity);
  }

  void ExchangeChunk() {
    if (unsent_reply_.empty()) {
      if (!page_.chunk.AppendTo(request_)) return;
      unsent_reply_ = reply_ = AnswerRequest(std::exchange(request_, {}));
    }
    page_.chunk.WriteFrom(unsent_reply_);
  }

  Bytes AnswerRequest(Bytes request) {
    if (request.empty()) return Serialize(TakeReport());
    auto [is_snapshot, paths, program_paths, shared_inodes, old_outputs, commit, fence_ending,
          checks_seen_files, inherited_tokens, candidate_paths] =
        Deserialize<ObserverRequest>(std::move(request));
    if (candidate_paths)
      return Serialize(files_.SelectOpenPaths(options_.process_id, std::move(*candidate_paths)));
    if (checks_seen_files) return Serialize(seen_files_.HasChangedPath([this] { ContinueExemptCalls(); }));
    if (fence_ending) return Serialize(fence_.EndExecution(*fence_ending));
    if (commit) {
      page_.has_report = true;
      const CommitStatus status = commit_gate_.AnswerRequest(*commit);
      page_.defers_termination = commit_gate_.DefersTermination();
      return Serialize(status);
    }
    if (inherited_tokens) {
      UpdateRunningUnit();
      page_.has_report = true;
      fence_.InheritTokens(std::move(*inherited_tokens));
      if (!fence_.HasLostInheritedFiles()) return Serialize(true);
      fence_.InheritTokens({});
      return Serialize(false);
    }
    if (old_outputs) {
      private_files_.SetOldOutputs(*old_outputs);
      page_.has_report = true;
      return {};
    }
    if (shared_inodes) {
      copy_on_write_.SetSharedInodes(*shared_inodes);
      return {};
    }
    for (const std::string& path : program_paths) rules_.ExecuteFile(path);
    if (is_snapshot) return Serialize(TakeSnapshot(paths));
    private_files_.SetDirectories(paths);
    code_view_.SetPrivateDirectories(paths);
    rules_.SetPrivateDirectories(std::move(paths));
    return {};
  }

  AttemptSnapshot TakeSnapshot(const std::vector<std::string>& read_paths) {
    for (const std::string& path : read_paths) rules_.OpenFile(path, O_RDONLY);
    if (rules_.HasReport()) page_.has_report = true;
    AttemptSnapshot snapshot = rules_.TakeSnapshot();
    snapshot.is_disturbed |= !interruption_.empty() || !unobservable_reason_.empty() || writes_.has_fault();
    snapshot.abandoned_versions = abandoned_versions_;
    snapshot.termination_time = termination_time_;
    snapshot.has_unobserved_process = has_unobserved_process_;
    snapshot.extended_paths = private_files_.extended_paths();
    snapshot.token_indices = fence_.ListTokenIndices();
    return snapshot;
  }

  // The process is about to close its descriptors.
  void RecordAbandonedFiles(pid_t thread_id) {
    unsigned long status = 0;
    if (ptrace(PTRACE_GETEVENTMSG, thread_id, nullptr, &status) == 0 && status == 0) return;
    for (const std::string& path : ListFilesOpenForWriting(thread_id)) {
      abandoned_versions_.insert(ReadFileVersion(path));
      page_.has_report = true;
    }
  }

  void UpdateRunningUnit() {
    const uint64_t unit_id = uint64_t{page_.unit_id_high} << 32 | page_.unit_id_low;
    rules_.SetRunningUnit(page_.is_in_attempt ? std::optional(unit_id) : std::nullopt);
    fence_.SetUnit(unit_id);
    if (page_.records_abandoned_files) fence_.KeepReleasedTokens();
    if (page_.is_in_attempt && !attempt_start_time_)
      attempt_start_time_ = std::chrono::system_clock::now().time_since_epoch();
    rules_.SetRevision(page_.revision, page_.allows_changes);
    code_view_.SetRound(uint64_t{page_.code_round_high} << 32 | page_.code_round_low, page_.code_scope);
    rules_.SetFunctionId(page_.function_id);
    rules_.SetStartTime(attempt_start_time_.value_or(Duration::max()));
  }

  AttemptReport TakeReport() {
    UpdateRunningUnit();
    for (auto& [thread_id, tracee] : tracees_) {
      LoseDescriptors(tracee);
      tracee.checked_call.reset();
      tracee.checks_writes = false;
    }
    AttemptReport report = rules_.TakeReport();
    if (fence_.HasLostInheritedFiles())
      report.interruption = "another site has written the unit's files since its checkpoint";
    if (!interruption_.empty()) report.interruption = std::exchange(interruption_, {});
    if (!srun_refusal_.empty()) report.conflict = std::exchange(srun_refusal_, {});
    report.unobservable_reason = unobservable_reason_;
    private_files_.FinishReport(report);
    writes_.RecordError(options_.table_directory, files_.FinishWrites());
    report.storage_fault = writes_.TakeFault();
    report.keeps_redirected_file = append_redirection_.EndAttempt([this] { return ListOpenFiles(); });
    commit_gate_.EndAttempt();
    seen_files_.EndAttempt();
    step_count_ = 0;
    checks_writes_ = false;
    code_view_.FinishReport(report);
    // Without a filter, the rank stops again before it has ended the attempt itself.
    page_.is_in_attempt = false;
    attempt_start_time_.reset();
    abandoned_versions_.clear();
    termination_time_ = {};
    has_unobserved_process_ = false;
    page_.defers_termination = page_.has_report = page_.has_fixed_output_path = false;
    return report;
  }

  void HandleWaitStatus(pid_t thread_id, int status) {
    if (!WIFSTOPPED(status)) return HandleExit(thread_id, status);
    Tracee& tracee = tracees_[thread_id];
    tracee.parked_status.reset();
    first_path_.reset();
    const int event = status >> 16;
    int signal_number = WSTOPSIG(status);
    // A stop for job control lasts until SIGCONT, which causes another stop with SIGTRAP.
    if (event == kGroupStopEvent && signal_number != SIGTRAP)
      return static_cast<void>(ptrace(PTRACE_LISTEN, thread_id, nullptr, nullptr));
    if (signal_number == kRequestSignal && IsRankThread(thread_id) && page_.has_request.exchange(false)) {
      ExchangeChunk();
      return ContinueTracee(thread_id, tracee, 0);
    }
    if (signal_number == kSystemCallSignal && tracee.filters.is_installing()) {
      tracee.is_in_call = false;
      Tracee* main_thread = IsRankThread(thread_id) ? nullptr : FindMainThread(thread_id);
      if (!tracee.filters.EndInstallation(main_thread != nullptr ? &main_thread->filters : nullptr))
        StopObserving(thread_id, "cannot take another system call filter");
      return ContinueTracee(thread_id, tracee, 0);
    }
    UpdateRunningUnit();
    rules_.SetThread(thread_id);
    SystemCallStop stop;
    if (event == kSeccompEvent || signal_number == kSystemCallSignal) {
      stop = event == kSeccompEvent ? ReadSystemCallStop(thread_id, Phase::kFilter)
                                    : ReadStep(thread_id, tracee);
      if (BeginFilterInstallation(thread_id, tracee, stop)) return ContinueTracee(thread_id, tracee, 0);
      if (stop.architecture == page_.architecture && !IsAdmittedByFence(thread_id, tracee, stop))
        return static_cast<void>(tracee.parked_status = status);
    }
    if (event == 0 && signal_number != kSystemCallSignal)
      tracee.interrupted_call.HandleSignal(thread_id, signal_number, !IsRankThread(thread_id));
    // A thread without the filter has only the other stops.
    const bool is_filtered = event == PTRACE_EVENT_EXEC || event == PTRACE_EVENT_VFORK ||
                             signal_number == kSystemCallSignal || binding_.IsFollowedChild(thread_id);
    if (signal_number != kSystemCallSignal) tracee.is_in_call = event != 0 && event != kGroupStopEvent;
    Binding binding = is_filtered ? Binding::kAllowed : Binding::kNone;
    if (event == kSeccompEvent) {
      binding = HandleFilteredCall(thread_id, tracee, stop);
    } else if (event == PTRACE_EVENT_EXEC) {
      if (page_.records_abandoned_files)
        ptrace(PTRACE_SETOPTIONS, thread_id, nullptr, kTraceOptions | PTRACE_O_TRACEEXIT);
      HandleExec(thread_id, tracee);
    } else if (event == PTRACE_EVENT_EXIT) {
      RecordAbandonedFiles(thread_id);
      commit_gate_.RemoveThread(thread_id);
    } else if (event != 0 && event != kGroupStopEvent) {
      AddChild(thread_id, tracee);
      RecordClosedFiles(thread_id);
      tracee.is_forking = false;
      LoseDescriptors(tracee);
    } else if (signal_number == kSystemCallSignal) {
      HandleStep(thread_id, tracee, stop);
      if (!has_filter_ && tracee.is_in_call &&
          (stop.architecture != page_.architecture || FindFilteredCall(stop) != nullptr))
        return HandleWaitStatus(thread_id, kFilterStatus);
    } else if (siginfo_t signal{};
               event == 0 && ptrace(PTRACE_GETSIGINFO, thread_id, nullptr, &signal) == 0) {
      if (signal_number == SIGTERM && commit_gate_.DefersTermination() && !IsRankThread(thread_id) &&
          IsFromOutside(thread_id, signal)) {
        commit_gate_.DeferTermination();
        signal_number = 0;
      } else {
        RecordSignal(thread_id, tracee, signal);
      }
    }
    if (event != 0 || signal_number == kSystemCallSignal) signal_number = 0;
    // A master that has made its last input takes no more reports.
    if (!page_.is_in_attempt && rules_.CountFiles() > kMaxUnreportedFileCount) rules_.TakeReport();
    if (rules_.HasReport() || !interruption_.empty() || writes_.has_fault()) page_.has_report = true;
    page_.has_fixed_output_path = rules_.has_fixed_output_path();
    if (commit_gate_.IsHeld(thread_id)) return;
    if (binding == Binding::kNone || signal_number != 0)
      return ContinueTracee(thread_id, tracee, signal_number);
    ContinueBoundTracee(thread_id, tracee, binding);
  }

  // The parent may send SIGKILL to its child before the child's first stop is reported.
  void AddChild(pid_t parent_id, const Tracee& parent) {
    if (const pid_t child_id = ReadChildId(parent_id);
        child_id != 0 && std::ranges::count(exited_ids_, child_id) == 0) {
      Tracee& child = tracees_[child_id];
      child.max_processor_seconds = parent.max_processor_seconds;
      if (!parent.signal_descriptors.empty() && !IsThreadOf(child_id, child_id))
        child.signal_descriptors.insert(parent.signal_descriptors.begin(), parent.signal_descriptors.end());
      child.runs_other_program |= parent.runs_other_program;
      child.filters.InheritFrom(parent.filters);
    }
  }

  // No open(2) of the thread is in progress now.
  void RecordClosedFiles(pid_t thread_id) {
    rules_.SetThread(thread_id);
    rules_.RecordClosedFiles();
  }

  // Returns an empty path for a file that only the thread's container has.
  std::string FindHostPath(pid_t thread_id, std::string path) {
    if (!own_mounts_ || !path.starts_with('/')) return path;
    std::optional<MountTable>& mounts = tracees_[thread_id].mounts;
    if (!mounts) {
      mounts = ReadMounts(thread_id);
      own_mounts_ = ReadMounts(getpid());  // An automounter may have added to both.
    }
    return mounts->TranslatePath(path, *own_mounts_);
  }

  std::string ReadDescriptorPath(pid_t thread_id, uint64_t descriptor) {
    return FindHostPath(thread_id,
                        ReadProcessLink(thread_id, fmt::format("fd/{}", static_cast<int>(descriptor))));
  }

  Binding HandleFilteredCall(pid_t thread_id, Tracee& tracee, const SystemCallStop& stop) {
    if (stop.phase != Phase::kFilter) return Binding::kNone;
    tracee.interrupted_call.HandleCallEntry(stop);
    const bool is_foreign = stop.architecture != page_.architecture;
    if (is_foreign) StopObserving(thread_id, "is built for another word size");
    const FilteredCall* call = FindFilteredCall(stop);
    if (is_foreign) return Binding::kNone;
    if (checks_writes_ && tracee.filters.Contains(kWriteFilter)) tracee.checked_call = stop;
    FollowSignalDescriptorUse(thread_id, tracee, stop);
    if (call == nullptr) return Binding::kAllowed;
    if (call->operation > Operation::kReadLink) {
      HandleProcessCall(thread_id, tracee, stop, *call);
      return call->operation == Operation::kVfork ? Binding::kVfork : Binding::kNone;
    }
    if (call->operation != Operation::kReadLink) commit_gate_.BeginCall(thread_id, stop, *call);
    rules_.TakeUnconfirmedPath();  // That of a snapshot belongs to no call.
    const std::string path = ReadFirstPath(thread_id, stop, *call);
    if (UsesCodeView() && (call->operation != Operation::kReadLink || !IsRankThread(thread_id))) {
      HandleViewedPathCall(thread_id, tracee, stop, *call, path);
    } else if (const std::string host_path = FindHostPath(thread_id, path); !host_path.empty()) {
      HandlePathCall(thread_id, tracee, stop, *call, host_path);
    }
    tracee.tested_path = rules_.TakeUnconfirmedPath();
    if (tracee.tested_path && call->operation == Operation::kReadStatus)
      code_view_.RecordTestedPath(thread_id, *tracee.tested_path);
    // /proc shows the affinity, and exec changes the id of any thread but a process's first.
    const bool changes_id = call->operation == Operation::kExecute && !IsThreadOf(thread_id, thread_id);
    return path.starts_with("/proc/") || changes_id ? Binding::kNone : Binding::kAllowed;
  }

  void HandleProcessCall(pid_t thread_id, Tracee& tracee, const SystemCallStop& stop,
                         const FilteredCall& call) {
    const auto& arguments = stop.arguments;
    switch (call.operation) {
      case Operation::kTruncateDescriptor:
        if (const std::optional<std::string> path = FindAppendedPath(thread_id, arguments[0]))
          rules_.WriteDescriptor(*path, false);
        return;
      case Operation::kLockFile:
        return rules_.LockFile(ReadDescriptorPath(thread_id, arguments[0]),
                               (arguments[1] & LOCK_EX) != 0   ? LockType::kExclusive
                               : (arguments[1] & LOCK_SH) != 0 ? LockType::kShared
                                                               : LockType::kUnlocked);
      case Operation::kLockRange: {
        struct flock lock{.l_type = F_UNLCK};
        ReadTraceeMemory(thread_id, arguments[2], &lock, sizeof lock);
        const std::string path = ReadDescriptorPath(thread_id, arguments[0]);
        if (path.ends_with("-shm")) RecordDatabaseLock(thread_id, path, lock);
        return rules_.LockFile(path, lock.l_type == F_WRLCK   ? LockType::kExclusive
                                     : lock.l_type == F_RDLCK ? LockType::kShared
                                                              : LockType::kUnlocked);
      }
      case Operation::kClone:
        // LeakSanitizer creates its tracer like this.
        if ((arguments[0] & CLONE_UNTRACED) != 0) return StopObserving(thread_id, "uses a sanitizer");
        [[fallthrough]];
      case Operation::kFork:
      case Operation::kVfork:
        // Success causes an event, and failure a stop at the call's exit.
        tracee.is_forking = true;
        return;
      case Operation::kKill:
        return RecordKill(static_cast<pid_t>(arguments[call.argument_index]));
      case Operation::kWaitForSignal:
        tracee.signal_information_address = arguments[call.argument_index];
        return;
      case Operation::kCreateSignalDescriptor:
        return RecordSignalDescriptor(thread_id, tracee, arguments[call.argument_index]);
      case Operation::kSetParentDeathSignal:
        return RecordKill(thread_id);
      case Operation::kLimitProcessorTime:
        if (std::array<uint64_t, 2> limits{};
            arguments[0] == 0 &&
            ReadTraceeMemory(thread_id, arguments[call.argument_index], &limits, sizeof limits))
          tracee.max_processor_seconds = limits[1];
        return;
      case Operation::kChangeMounts:
        own_mounts_.emplace("");
        for (auto& [id, other] : tracees_) other.mounts.reset();
        return;
      case Operation::kTrace:
        return StopObserving(thread_id, "calls ptrace");
      default:
        return;
    }
  }

  void FollowSignalDescriptorUse(pid_t thread_id, Tracee& tracee, const SystemCallStop& stop) {
    const bool is_read = stop.number_or_result == SYS_read;
    if ((!is_read &&
         !(IsDuplication(stop) && tracee.signal_descriptors.contains(static_cast<int>(stop.arguments[0])))) ||
        ReadDescriptorPath(thread_id, stop.arguments[0]) != "anon_inode:[signalfd]")
      return;
    if (is_read) tracee.signal_buffer_address = stop.arguments[1];
    tracee.is_creating_signal_descriptor = !is_read;
  }

  // The filter stops only at the read of one signal. The runtime's own processes report their signals.
  void RecordSignalDescriptor(pid_t thread_id, Tracee& tracee, uint64_t mask_address) {
    sigset_t mask{};
    if ((!tracee.runs_other_program && !IsRankThread(thread_id)) ||
        !ReadTraceeMemory(thread_id, mask_address, &mask, NSIG / 8))
      return;
    for (int number = 1; number < SIGRTMIN; ++number)
      tracee.is_creating_signal_descriptor |=
          (IsTerminationSignal(number) || IsWarningSignal(number)) && sigismember(&mask, number) == 1;
  }

  void AddSignalDescriptor(pid_t thread_id, int descriptor) {
    const pid_t process_id = ReadProcessId(thread_id);
    for (auto& [id, tracee] : tracees_) {
      if (IsThreadOf(process_id, id)) tracee.signal_descriptors.insert(descriptor);
    }
  }

  void HandleViewedPathCall(pid_t thread_id, Tracee& tracee, const SystemCallStop& stop,
                            const FilteredCall& call, const std::string& named_path) {
    const std::string path = code_view_.GetOriginalPath(named_path);
    if (path.empty() ||
        code_view_.RedirectCall(thread_id, stop, call, path, IsRankThread(thread_id), tracee.redirection))
      return;
    // A program may write beside itself.
    HandlePathCall(thread_id, tracee, stop, call,
                   RedirectFromMirror(thread_id, tracee, call.argument_index, named_path));
  }

  // Makes the call use the original of `named_path`, and returns that.
  std::string RedirectFromMirror(pid_t thread_id, Tracee& tracee, size_t argument_index,
                                 const std::string& named_path) {
    if (!UsesCodeView()) return named_path;
    std::string path = code_view_.GetOriginalPath(named_path);
    if (path != named_path) tracee.redirection.Begin(thread_id, argument_index, path);
    return path;
  }

  // Both executions would otherwise read the lines of both. The kernel skips the call of a killed thread.
  bool KillSecondAppender(pid_t thread_id, const std::string& path) {
    if (!attempt_start_time_ || IsRankThread(thread_id) || !rules_.IsSecondAppender(path)) return false;
    interruption_ = "another execution of this unit is writing " + path;
    RecordKill(thread_id);
    kill(thread_id, SIGKILL);
    return true;
  }

  void RedirectAppend(pid_t thread_id, Tracee& tracee, const FilteredCall& call, const std::string& path,
                      int flags) {
    if (!page_.fence.is_enabled || !page_.fence.execution.redirects_appends ||
        !PathRedirection::IsSupported())
      return;
    // A container may have another temporary directory.
    if (const std::optional<std::string> substitute = append_redirection_.FindSubstitute(path, flags);
        substitute && FindHostPath(thread_id, *substitute) == *substitute) {
      tracee.redirection.Begin(thread_id, call.argument_index, *substitute);
      page_.has_report = true;
    }
  }

  // SQLite takes WAL_WRITE_LOCK in DATABASE-shm to write, and also to rebuild that file. Only in the first
  // case does it hold a WAL_READ_LOCK.
  void RecordDatabaseLock(pid_t thread_id, const std::string& path, const struct flock& lock) {
    constexpr off_t kWriteLockOffset = 120, kFirstReadLockOffset = 123, kLastReadLockOffset = 127;
    const std::pair key(path, ReadProcessId(thread_id));
    std::set<off_t>& offsets = database_read_locks_[key];
    if (lock.l_type == F_RDLCK && lock.l_start >= kFirstReadLockOffset && lock.l_start <= kLastReadLockOffset)
      offsets.insert(lock.l_start);
    if (lock.l_type == F_UNLCK) offsets.erase(lock.l_start);
    if (offsets.empty()) {
      database_read_locks_.erase(key);
    } else if (lock.l_type == F_WRLCK && lock.l_start == kWriteLockOffset) {
      rules_.WriteDatabase(path.substr(0, path.rfind('-')));
    }
  }

  void CopySharedInode(const std::string& path, int flags) {
    try {
      copy_on_write_.PrepareOpen(path, flags);
    } catch (const std::filesystem::filesystem_error& error) {
      interruption_ = error.what();
    }
  }

  // Whether a result may depend on a write to `path`.
  bool IsWatchedPath(const std::string& path) const {
    return page_.is_in_attempt && path.starts_with('/') &&
           (private_files_.Contains(path) || !rules_.IsExempt(path));
  }

  // The thread is about to open `path` for writing, which in /dev/shm may be a mapped segment. Returns
  // whether its writes are checked for that reason.
  bool WatchWrites(pid_t thread_id, Tracee& tracee, const std::string& path) {
    if (!IsWatchedPath(path) || (!private_files_.Contains(path) && path.starts_with("/dev/")) ||
        !writes_.HasLittleSpace(GetParentDirectory(path)))
      return false;
    tracee.checks_writes |= IsRankThread(thread_id);
    page_.has_report = checks_writes_ = true;
    return true;
  }

  void RecordSeenPath(pid_t thread_id, const SystemCallStop& stop, const FilteredCall& call,
                      const std::string& path) {
    uint64_t flags = stop.arguments[call.argument_index + 1];
    if (call.operation == Operation::kOpenWithStructure &&
        !ReadTraceeMemory(thread_id, flags, &flags, sizeof flags))
      return;
    const bool has_new_path = call.operation == Operation::kRename || call.operation == Operation::kLink;
    seen_files_.RecordCall(
        call.operation,
        has_new_path ? FindHostPath(thread_id, ReadPathArgument(thread_id, stop, call, 1)) : path,
        static_cast<int>(flags));
    page_.has_seen_files = !seen_files_.empty();
    if (seen_files_.needs_attempt_end()) page_.has_report = true;
  }

  void HandlePathCall(pid_t thread_id, Tracee& tracee, const SystemCallStop& stop, const FilteredCall& call,
                      const std::string& path) {
    uint64_t flags = stop.arguments[call.argument_index + 1];
    if (page_.records_seen_files && page_.searching_thread_id != thread_id)
      RecordSeenPath(thread_id, stop, call, path);
    const auto follow_creation = [&] {
      if (WatchWrites(thread_id, tracee, path) || private_files_.Contains(path)) tracee.created_path = path;
    };
    switch (call.operation) {
      case Operation::kOpenWithStructure:
        if (!ReadTraceeMemory(thread_id, flags, &flags, sizeof flags)) return;
        [[fallthrough]];
      case Operation::kOpen:
        if ((flags & O_APPEND) != 0 && KillSecondAppender(thread_id, path)) return;
        RedirectAppend(thread_id, tracee, call, path, static_cast<int>(flags));
        CopySharedInode(path, static_cast<int>(flags));
        // Fortran opens the files that exist with O_CREAT too, which takes no space.
        if ((flags & O_CREAT) != 0 && ((flags & O_TRUNC) != 0 || access(path.c_str(), F_OK) != 0)) {
          follow_creation();
        } else if ((flags & O_ACCMODE) != O_RDONLY) {
          WatchWrites(thread_id, tracee, path);
        }
        if (page_.records_abandoned_files && private_files_.RecordExtension(path, static_cast<int>(flags)))
          page_.has_report = true;
        tracee.old_output_path = private_files_.OpenFile(path, static_cast<int>(flags));
        tracee.opening_path = rules_.OpenFile(path, static_cast<int>(flags));
        // The descriptor would be lost at the call's exit. That stop is needed only if the call may fail, or
        // if it creates or truncates the file.
        if (tracee.opening_path && step_count_ > kMaxStepCount && !rules_.HasWritten(*tracee.opening_path) &&
            access(path.c_str(), R_OK | W_OK) == 0)
          rules_.LoseDescriptor(*std::exchange(tracee.opening_path, {}));
        return;
      case Operation::kTruncate:
        // truncate(2) may keep a part of the contents.
        CopySharedInode(path, O_WRONLY);
        follow_creation();
        private_files_.PrepareRemoval(path);
        return static_cast<void>(rules_.OpenFile(path, O_WRONLY | O_CREAT | O_TRUNC));
      case Operation::kExecute:
        return rules_.ExecuteFile(path);
      case Operation::kRemove:
        private_files_.PrepareRemoval(path);
        return rules_.RemoveFile(path);
      case Operation::kCreateDirectory:
        follow_creation();
        return rules_.CreateDirectory(path);
      case Operation::kChangeDirectory:
        rules_.EnterDirectory(path);
        // A script may choose its data with `cd update || cd base`.
        [[fallthrough]];
      case Operation::kReadStatus:
      case Operation::kReadLink:
        // rm(1) does not follow a link.
        if (call.operation == Operation::kReadStatus && FollowsLink(stop)) private_files_.RecordLookup(path);
        return rules_.ReadStatus(path);
      case Operation::kSymbolicLink:
        return rules_.CreateSymbolicLink(
            RedirectFromMirror(thread_id, tracee, 0, ReadTraceeString(thread_id, stop.arguments[0])), path);
      default:
        const std::string new_path =
            RedirectFromMirror(thread_id, tracee, call.GetPathArgumentIndex(1),
                               FindHostPath(thread_id, ReadPathArgument(thread_id, stop, call, 1)));
        if (new_path.empty()) return;
        if (call.operation == Operation::kLink) return rules_.CreateHardLink(path, new_path);
        private_files_.PrepareRemoval(new_path);
        return rules_.RenameFile(path, new_path);
    }
  }

  void HandleStep(pid_t thread_id, Tracee& tracee, const SystemCallStop& stop) {
    commit_gate_.HandleStep(thread_id, stop);
    tracee.is_in_call = stop.phase == Phase::kEntry;
    if (tracee.is_in_call) {
      tracee.interrupted_call.HandleCallEntry(stop);
      if (checks_writes_) tracee.checked_call = stop;
      if (!tracee.signal_descriptors.empty()) FollowSignalDescriptorUse(thread_id, tracee, stop);
      for (auto entry = tracee.descriptors.begin(); entry != tracee.descriptors.end();)
        entry = FollowDescriptor(thread_id, stop, entry->first, entry->second)
                    ? std::next(entry)
                    : tracee.descriptors.erase(entry);
      std::erase_if(tracee.old_output_descriptors, [&](const auto& entry) {
        return !FollowOldOutput(thread_id, stop, entry.first, entry.second);
      });
    } else {
      tracee.interrupted_call.HandleCallExit(thread_id);
      tracee.redirection.End(thread_id);
      if (const std::optional<SystemCallStop> call = std::exchange(tracee.checked_call, {})) {
        const std::optional<FailedWrite> write = FindFailedWrite(*call, stop);
        // A write to a pipe may be short for other reasons.
        if (const std::string path = write ? ReadDescriptorPath(thread_id, write->descriptor) : "";
            IsWatchedPath(path) && files_.ReadState(path).type != FileState::Type::kOther)
          writes_.RecordError(path, write->error_number);
      }
      const auto result = static_cast<int>(stop.number_or_result);
      if (const auto address = std::exchange(tracee.signal_information_address, {}); address && result > 0) {
        siginfo_t signal{};  // If the caller has passed none, the unknown sender counts as outside the job.
        signal.si_signo = result;
        if (*address != 0) ReadTraceeMemory(thread_id, *address, &signal, sizeof signal);
        RecordSignal(thread_id, tracee, signal, *address != 0);
      }
      if (std::exchange(tracee.is_creating_signal_descriptor, false) && result >= 0)
        AddSignalDescriptor(thread_id, result);
      const std::optional<uint64_t> buffer_address = std::exchange(tracee.signal_buffer_address, {});
      signalfd_siginfo entry{};
      for (size_t offset = 0; buffer_address && std::cmp_less(offset, result) &&
                              ReadTraceeMemory(thread_id, *buffer_address + offset, &entry, sizeof entry);
           offset += sizeof entry) {
        siginfo_t signal{};
        signal.si_signo = static_cast<int>(entry.ssi_signo);
        signal.si_code = entry.ssi_code;
        signal.si_pid = static_cast<pid_t>(entry.ssi_pid);
        RecordSignal(thread_id, tracee, signal, true);
      }
      if (std::exchange(tracee.is_forking, false) && (result == -EAGAIN || result == -ENOMEM)) {
        interruption_ = fmt::format("{} could not create a process or a thread: {}; see `ulimit -u`",
                                    ReadProcessLink(thread_id, "exe").native(), std::strerror(-result));
      }
      if (std::optional<std::string> path = std::exchange(tracee.opening_path, {}); path && result >= 0)
        tracee.descriptors[result] = {std::move(*path)};
      if (const auto path = std::exchange(tracee.tested_path, {}); path && (result >= 0 || result == -ENOENT))
        rules_.ConfirmExistence(*path, result >= 0);
      if (std::optional<std::string> path = std::exchange(tracee.old_output_path, {}); path && result >= 0)
        tracee.old_output_descriptors[result] = std::move(*path);
      if (const std::optional<std::string> path = std::exchange(tracee.created_path, {}))
        writes_.RecordError(*path, -result);
    }
    if ((!tracee.descriptors.empty() || !tracee.old_output_descriptors.empty()) &&
        ++step_count_ > kMaxStepCount)
      LoseDescriptors(tracee);
  }

  // Whether the call opens a file for appending that another execution may use.
  bool NeedsTruncationFilter(pid_t thread_id, const SystemCallStop& stop) {
    const FilteredCall* call = stop.architecture == page_.architecture ? FindFilteredCall(stop) : nullptr;
    if (call == nullptr || (ReadOpenFlags(thread_id, stop, *call).value_or(0) & O_APPEND) == 0) return false;
    const std::string path = FindHostPath(thread_id, ReadFirstPath(thread_id, stop, *call));
    return !path.empty() && rules_.FindOutputPath(path, true);
  }

  std::optional<AddedFilter> FindMissingFilter(pid_t thread_id, const Tracee& tracee,
                                               const SystemCallStop& stop) {
    if (stop.phase == Phase::kFilter && !tracee.filters.Contains(kTruncationFilter) &&
        NeedsTruncationFilter(thread_id, stop))
      return kTruncationFilter;
    if (stop.phase != Phase::kEntry || stop.architecture != page_.architecture ||
        tracee.filters.refuses_optional_filters() || tracee.interrupted_call.is_writing())
      return std::nullopt;
    // A filter cannot be removed, and the runtime's own processes outlive the attempt.
    if (LacksWriteFilter(tracee) && tracee.runs_other_program && !IsRankThread(thread_id))
      return kWriteFilter;
    return FindMissingSignalFilter(tracee);
  }

  // Returns whether the thread installs a filter instead of making its call.
  bool BeginFilterInstallation(pid_t thread_id, Tracee& tracee, const SystemCallStop& stop) {
    const std::optional<AddedFilter> filter =
        CanAddFilters() ? FindMissingFilter(thread_id, tracee, stop) : std::nullopt;
    if (!filter) return false;
    if (const Tracee* main_thread = FindMainThread(thread_id))
      tracee.filters.InheritFromProcess(main_thread->filters);
    if (tracee.filters.Contains(*filter) ||
        (*filter != kTruncationFilter && !tracee.filters.AcceptsOptionalFilter(thread_id)))
      return false;
    tracee.filters.BeginInstallation(thread_id, *filter, !IsRankThread(thread_id));
    return true;
  }

  Tracee* FindMainThread(pid_t thread_id) {
    const auto entry = tracees_.find(ReadProcessId(thread_id));
    return entry != tracees_.end() ? &entry->second : nullptr;
  }

  // Returns nullopt unless `descriptor` appends to such a file. Any other was fenced when it was opened.
  std::optional<std::string> FindAppendedPath(pid_t thread_id, uint64_t descriptor) {
    const ProcessFile status(thread_id, fmt::format("fdinfo/{}", static_cast<int>(descriptor)));
    if (!page_.is_in_attempt || !page_.fence.is_enabled || (status.GetNumber("flags", 8) & O_APPEND) == 0)
      return std::nullopt;
    const std::string path = ReadDescriptorPath(thread_id, descriptor);
    if (!path.starts_with('/') || append_redirection_.IsSubstitute(path) ||
        files_.ReadState(path).type != FileState::Type::kRegular)
      return std::nullopt;
    return rules_.FindOutputPath(path, true);
  }

  // This and the next return false if the descriptor needs no more steps.
  bool FollowOldOutput(pid_t thread_id, const SystemCallStop& stop, int descriptor, const std::string& path) {
    const DescriptorUse use = FindDescriptorUse(stop, descriptor);
    if (use == DescriptorUse::kWrite && stop.number_or_result == SYS_write)
      private_files_.RecordWrite(
          path, ProcessFile(thread_id, fmt::format("fdinfo/{}", descriptor)).GetNumber("pos", 10));
    return use == DescriptorUse::kNone || use == DescriptorUse::kRead;
  }

  bool FollowDescriptor(pid_t thread_id, const SystemCallStop& stop, int descriptor,
                        FollowedDescriptor& file) {
    switch (FindDescriptorUse(stop, descriptor)) {
      case DescriptorUse::kRead:
        if (!std::exchange(file.was_read, true)) rules_.ReadDescriptor(file.path);
        break;
      case DescriptorUse::kWrite:
        if (!std::exchange(file.was_written, true)) {
          const ProcessFile status(thread_id, fmt::format("fdinfo/{}", descriptor));
          // Another unit may have appended since this one has sought the end.
          rules_.WriteDescriptor(file.path,
                                 (status.GetNumber("flags", 8) & O_APPEND) != 0 ||
                                     (status.GetNumber("pos", 10) > 0 && stop.number_or_result == SYS_write));
        }
        break;
      case DescriptorUse::kMap:
        // Units that map one array each write their own part of it.
        if (MapsForWriting(stop)) rules_.MapDescriptor(file.path);
        return false;
      case DescriptorUse::kDuplicate:
        rules_.LoseDescriptor(file.path);
        return false;
      case DescriptorUse::kClose:
        return false;
      case DescriptorUse::kNone:
        break;
    }
    return !file.was_read || !file.was_written;
  }

  void LoseDescriptors(Tracee& tracee) {
    tracee.old_output_descriptors.clear();
    for (const auto& [descriptor, file] : std::exchange(tracee.descriptors, {}))
      rules_.LoseDescriptor(file.path);
  }

  // The kernel opens the interpreter of a script by itself.
  void HandleExec(pid_t thread_id, Tracee& tracee) {
    LoseDescriptors(tracee);
    tracee.mounts.reset();
    tracee.redirection = {};
    tracee.signal_descriptors.clear();
    tracee.runs_other_program = true;
    const std::string path = ReadProcessLink(thread_id, "exe");
    // The link of a program that the user may only execute, as is usual for setuid, cannot be read.
    if (path.empty() ? errno == EACCES
                     : IsPrivilegedProgram(own_mounts_ ? fmt::format("/proc/{}/exe", thread_id) : path))
      return StopObserving(thread_id, "is a setuid program");
    if (const std::string host_path = FindHostPath(thread_id, path); !host_path.empty())
      rules_.ExecuteFile(host_path);
    // A daemon starts the processes of these.
    const std::string name = std::filesystem::path(path).filename();
    tracee.is_step_launcher = name == "srun";
    if (name != "srun" && name != "docker") return;
    if (!options_.has_declared_files) return StopObserving(thread_id, "has a daemon start its processes");
    rules_.RecordUnobserved("units call " + name);
    commit_gate_.RecordUnobserved();
    has_unobserved_process_ = true;
    // A member's PATH has a command that refuses it earlier.
    if (const auto refusal = tracee.is_step_launcher ? FindSrunRefusal(thread_id) : std::nullopt) {
      srun_refusal_ = *refusal;
      page_.has_report = true;
      kill(thread_id, SIGKILL);
    }
  }

  void StopObserving(pid_t thread_id, std::string_view cause) {
    if (unobservable_reason_.empty()) {
      std::string name;
      std::getline(std::ifstream(fmt::format("/proc/{}/comm", thread_id)), name);
      unobservable_reason_ = fmt::format("{} {}", name, cause);
      std::ofstream(options_.unobservable_path) << unobservable_reason_;
    }
    page_.has_report = true;
    if (page_.is_in_attempt && !IsRankThread(thread_id)) return static_cast<void>(kill(thread_id, SIGKILL));
    RestartRank();
    kill(thread_id, SIGKILL);
  }

  // Its running unit loses no attempt.
  void RestartRank() const {
    ProcessRecord& record = ProcessRecord::Attach();
    record.ClearRunningUnit();
    record.SetExitReason(ExitReason::kRestart);
    if (tracees_.contains(options_.thread_id)) kill(options_.process_id, SIGKILL);
  }

  bool IsRankThread(pid_t thread_id) const { return IsThreadOf(options_.process_id, thread_id); }

  // The kernel names no sender of SIGKILL. A target that is no tracee is a group, or is in another namespace.
  void RecordKill(pid_t target_id) {
    const bool is_known = tracees_.contains(target_id);
    if (!is_known && std::ranges::count(exited_ids_, target_id) > 0) return;
    for (auto& [thread_id, tracee] : tracees_) {
      if (!is_known || IsThreadOf(target_id, thread_id)) tracee.is_killed_by_job = true;
    }
    if (is_known) tracees_[target_id].is_killed_by_job = true;
  }

  // A worker chains the program's handlers only once it has entered the ensemble.
  static bool HasUnchainedHandler(pid_t thread_id, int signal_number) {
    return ProcessRecord::Attach().GetMode() != ProcessMode::kEnsemble &&
           HasSignalHandler(thread_id, signal_number);
  }

  // `is_read` is whether the program has taken the signal, of a known sender, without a handler.
  void RecordSignal(pid_t thread_id, Tracee& tracee, const siginfo_t& signal, bool is_read = false) {
    const int number = signal.si_signo;
    if (page_.records_abandoned_files && signal.si_code <= SI_USER && !IsRankThread(thread_id) &&
        (signal.si_pid == options_.process_id || IsFromOutside(thread_id, signal)))
      commit_gate_.RecordSignal(number);
    if (!IsTerminationSignal(number) && !IsWarningSignal(number)) return;
    const bool is_from_outside = IsFromOutside(thread_id, signal);
    if (IsRankThread(thread_id)) {
      if (is_from_outside && (number == SIGTERM || is_read || HasUnchainedHandler(thread_id, number)))
        page_.was_rank_terminated = true;
    } else if (is_from_outside) {
      tracee.outside_signal = number;
      if (IsTerminationSignal(number)) page_.outside_signal = number;
    } else if (IsTerminationSignal(number) && signal.si_code != SI_TKILL) {
      // Any thread of srun may take the signal. At its end, srun wakes one with pthread_kill(SIGINT).
      for (auto& [id, other] : tracees_) other.is_step_launcher &= !IsThreadOf(id, thread_id);
    }
  }

  bool IsFromOutside(pid_t thread_id, const siginfo_t& signal) const {
    if (signal.si_code > SI_USER) return false;
    // In a container's PID namespace, a sender outside it has the id 0.
    if (ReadProcessLink(thread_id, "ns/pid") != ReadProcessLink(getpid(), "ns/pid"))
      return signal.si_pid == 0;
    return signal.si_pid != options_.process_id && !tracees_.contains(signal.si_pid) &&
           std::ranges::count(exited_ids_, signal.si_pid) == 0;
  }

  void HandleExit(pid_t thread_id, int status) {
    const auto tracee = tracees_.extract(thread_id);
    commit_gate_.RemoveThread(thread_id);
    commit_gate_.RecordExit(thread_id, status);
    if (thread_id == options_.thread_id) commit_gate_.EndAttempt();
    RecordClosedFiles(thread_id);
    exited_ids_.push_back(thread_id);
    if (exited_ids_.size() > kMaxRememberedExitCount) exited_ids_.pop_front();
    if (tracee && tracee.mapped().is_step_launcher && WIFEXITED(status) &&
        IsTerminationSignal(WEXITSTATUS(status) - 128))
      RecordTermination(WEXITSTATUS(status) - 128, false);
    // A process without an entry was killed before its first instruction.
    if (WIFSIGNALED(status) && WTERMSIG(status) == SIGKILL && tracee && !tracee.mapped().is_killed_by_job)
      page_.outside_signal = SIGKILL;
    const int signal_number = tracee ? tracee.mapped().outside_signal : 0;
    if (IsTerminationSignal(signal_number) || (WIFSIGNALED(status) && WTERMSIG(status) == signal_number))
      RecordTermination(signal_number, WIFSIGNALED(status));
  }

  // The processes that remain may go on without what the ended one was to compute.
  void RecordTermination(int signal_number, bool was_killed) {
    if (!page_.is_in_attempt || termination_time_ > 0s) return;
    commit_gate_.RecordTermination();
    timespec time{};
    // Files have the coarse time. What a process has written before its own exit must precede this one.
    clock_gettime(was_killed ? CLOCK_REALTIME_COARSE : CLOCK_REALTIME, &time);
    termination_time_ = time.tv_sec * 1s + time.tv_nsec * 1ns;
    if (page_.outside_signal == 0) page_.outside_signal = signal_number;
    page_.has_report = true;
  }

  const TracerOptions options_;
  ObserverPage& page_;
  const bool has_filter_ = IsFilterSupported();
  bool checks_writes_ = false;  // See WriteMonitor::HasLittleSpace.
  HostFiles files_;
  FileRules rules_;
  CodeView code_view_;
  SeenFiles seen_files_{[this](const std::string& path) { return rules_.IsExempt(path); }};
  CommitGate commit_gate_;
  FenceGuard fence_{page_.fence, files_, rules_, options_.run_id, options_.directories.temporary};
  AppendRedirection append_redirection_{files_, rules_, options_.directories};
  CopyOnWrite copy_on_write_;
  WriteMonitor writes_;
  PrivateFiles private_files_{writes_};
  ProcessorBinding binding_;
  std::optional<MountTable> own_mounts_;  // Set once any tracee has changed its mounts.
  std::map<pid_t, Tracee> tracees_;       // By thread id.
  std::deque<pid_t> exited_ids_;
  std::set<FileVersion> abandoned_versions_;
  Duration termination_time_{};  // See AttemptSnapshot, also for the next.
  bool has_unobserved_process_ = false;
  std::map<std::pair<std::string, pid_t>, std::set<off_t>> database_read_locks_;  // By path and process id.
  std::optional<Duration> attempt_start_time_;           // Of its first stop, since the Unix epoch.
  std::deque<std::pair<pid_t, int>> deferred_statuses_;  // From waitpid.
  std::optional<std::string> first_path_;                // See ReadFirstPath.
  Bytes request_, reply_;
  ByteView unsent_reply_;  // The end of reply_.
  int step_count_ = 0;
  std::string interruption_, unobservable_reason_, srun_refusal_;
};

}  // namespace

void MessageChunk::WriteFrom(ByteView& message) {
  size_ = std::min(message.size(), bytes_.size());
  std::ranges::copy(message.first(size_), bytes_.begin());
  message = message.subspan(size_);
  is_last_ = message.empty();
}

bool MessageChunk::AppendTo(Bytes& message) const {
  message.insert(message.end(), bytes_.begin(), bytes_.begin() + size_);
  return is_last_;
}

bool IsTerminationSignal(int signal_number) {
  return signal_number == SIGKILL || signal_number == SIGTERM || signal_number == SIGINT ||
         signal_number == SIGHUP;
}

void RunTracer(TracerOptions options, ObserverPage& page, int socket) {
  Tracer tracer(std::move(options), page);
  const std::string failure = tracer.AttachToRank();
  SendMessage(socket, AsBytes(failure));
  if (failure.empty()) tracer.ServeRank();
}

}  // namespace metacomm
