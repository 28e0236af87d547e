// Runs a WorkerNode. The calling thread computes, and a progress thread does I/O and heartbeats.
#include <fmt/format.h>
#include <sys/epoll.h>

#include <condition_variable>
#include <thread>

#include "ensemble/checkpoint/checkpoint_session.h"
#include "ensemble/ensemble_roles.h"
#include "ensemble/identity/process_code.h"
#include "ensemble/input/shared_file_client.h"
#include "ensemble/stores/stored_results.h"
#include "ensemble/worker/attempt_observation.h"
#include "ensemble/worker/changed_versions.h"
#include "ensemble/worker/drain_signal.h"
#include "ensemble/worker/input_wait_clock.h"
#include "ensemble/worker/member_processes.h"
#include "ensemble/worker/peak_memory.h"
#include "ensemble/worker/resources/unit_resources.h"
#include "ensemble/worker/worker_admission.h"
#include "store/stored_field.h"
#include "wire/process_record.h"

namespace metacomm {
namespace {

constexpr size_t kMaxFailureMessageSize = size_t{16} << 10;
// After a unit, at most this often, a worker checks whether the program has loaded a library.
constexpr Duration kLibraryCheckInterval = 1ms;
// The site is probably cut off if the verdict on such a library takes longer.
constexpr Duration kVerdictTimeout = 3s;
// For a host whose limit has been lifted.
constexpr Duration kUnlimitedHostTime = 10 * 365 * 24h;

[[noreturn]] void ExitWithError(const std::string& message) {
  LogMessage(message);
  std::fflush(nullptr);
  _exit(2);
}

ReturnReason GetReturnReason(ExecutionOutcome::Kind kind) {
  // The end of an allocation counts toward nothing.
  if (WasTerminatedFromOutside()) return ReturnReason::kPreemption;
  switch (kind) {
    case ExecutionOutcome::Kind::kRefusal:
      return ReturnReason::kRefusal;
    case ExecutionOutcome::Kind::kHostFault:
      return ReturnReason::kHostFault;
    case ExecutionOutcome::Kind::kInterruption:
      return ReturnReason::kInterruption;
    case ExecutionOutcome::Kind::kUnstarted:
      return ReturnReason::kUnstarted;
    case ExecutionOutcome::Kind::kPreemption:
      return ReturnReason::kPreemption;
    case ExecutionOutcome::Kind::kOutOfMemory:
      return ReturnReason::kOutOfMemory;
    default:
      return ReturnReason::kFailure;
  }
}

// Returns the input with which the task's stage executes the unit, or nullopt if it has nothing to scale.
std::optional<Bytes> MakeTaskInput(const EnsembleDefinition& ensemble, const Type& input_type,
                                   const ContextTask& task) {
  Bytes input(task.tail.view().begin(), task.tail.view().end());
  if (task.stage != ReproductionStage::kScaled) return input;
  if (ensemble.scale_input) {
    ensemble.scale_input(input_type, input, task.scale_factor);
  } else {
    ScaleFloats(input_type, input, task.scale_factor);
  }
  return std::ranges::equal(input, task.tail.view()) ? std::nullopt : std::optional(std::move(input));
}

class WorkerProcess : private WorkerEnvironment {
 public:
  WorkerProcess(const ProcessContext& context, const EnsembleDefinition& ensemble)
      : context_(context),
        ensemble_(ensemble),
        unit_timeout_(context.job.unit_timeout),
        node_(context, ensemble.result_type ? SerializeType(*ensemble.result_type) : Bytes(), *this),
        admission_(*this, context, code_.pin().ReadRevision(), ensemble.thread_setting),
        resources_(loop_, context, !ensemble.isolates_units,
                   {.send_invitation =
                        [this](const NodeInvitation& invitation) {
                          loop_.RunInline([&] { node_.SendInvitation(invitation); });
                        },
                    .end_attempt = std::bind_front(&WorkerProcess::EndRunningAttempt, this),
                    .begin_observation = std::bind_front(&AttemptObservation::BeginAttempt, &observation_),
                    .describe_execution = std::bind_front(&WorkerProcess::DescribeExecution, this)}),
        shared_files_(loop_, context, std::bind_front(&WorkerProcess::Send, this)),
        store_(loop_, context, GetStoreDirectory(context), std::bind_front(&WorkerProcess::Send, this)),
        checkpoints_(
            loop_, context,
            {.send = std::bind_front(&WorkerProcess::Send, this),
             .report =
                 [this](const CheckpointReport& report) { Update([&] { node_.ReportCheckpoint(report); }); },
             .abandon_attempt = [this] { Update([&] { RetireWorker(); }); }}),
        client_(loop_, context, ClientRole::kWorker,
                {.on_connected =
                     [this](size_t index) {
                       admission_.HandleConnected(index);
                       shared_files_.HandleConnected(index);
                       store_.client().HandleConnected(index);
                       checkpoints_.HandleConnected(index);
                       Update([&] { node_.HandleConnected(index); });
                     },
                 .on_disconnected =
                     [this](size_t index) {
                       admission_.HandleDisconnected(index);
                       shared_files_.HandleDisconnected(index);
                       store_.client().HandleDisconnected(index);
                       checkpoints_.HandleDisconnected(index);
                       Update([&] { node_.HandleDisconnected(index); });
                     },
                 .on_frame =
                     [this](size_t index, FrameType type, const SharedBytes& frame) {
                       if (type != FrameType::kEnsemble) return;
                       Message message = DecodeMessage(frame);
                       Update([&] {
                         if (!admission_.HandleMessage(index, message) &&
                             !shared_files_.HandleMessage(message) && !store_.HandleMessage(index, message) &&
                             !checkpoints_.HandleMessage(index, message))
                           node_.HandleMessage(index, std::move(message));
                         if (is_computing_ && !is_awaiting_verdict_)
                           admission_.PrefetchVerdict(node_.ensemble().hash);
                       });
                     },
                 .on_fatal_error =
                     [this](const Error& error) {
                       record_.SetExitReason(ExitReason::kRejected);
                       ExitWithError(error.what());
                     }}) {
    node_.SetContextId(admission_.context_id());
    WatchDrainSignal();
    if (ensemble.accept_blob_reader) ensemble.accept_blob_reader(input_waits_);
    if (ensemble.accept_blob_writer)
      ensemble.accept_blob_writer(std::bind_front(&StoreConnection::WriteFieldBlob, &store_));
    if (ensemble.accept_shared_file_reader) ensemble.accept_shared_file_reader(input_waits_);
  }

  [[noreturn]] void Run() {
    std::thread([this] {
      try {
        loop_.Run();
      } catch (const std::exception& error) {
        ExitWithError(error.what());
      }
    }).detach();
    try {
      ComputeUnits();
    } catch (const std::exception& error) {
      ExitWithError(error.what());
    }
    std::exit(0);
  }

 private:
  void Send(uint16_t gateway_index, const Message& message) override {
    // The gateways get the discard first, so that the unit's next attempt starts from the beginning.
    const auto* unit_return = std::get_if<UnitReturn>(&message);
    if (unit_return != nullptr && unit_return->reason == ReturnReason::kFailure)
      checkpoints_.DiscardCheckpoints();
    SendEnsembleMessage(client_, gateway_index, message);
  }

  // The code of other units runs until this process exits.
  void EndUnitProcesses() override {
    if (ensemble_.isolates_units) KillMemberProcesses();
  }

  HostDescription DescribeHost() const override { return resources_.DescribeHost(); }

  void EndRunningAttempt(const ExecutionOutcome& outcome) {
    KillMemberProcesses();
    if (ensemble_.isolates_units) return;
    Update(
        [&] { node_.AbandonUnit(GetReturnReason(outcome.kind), outcome.message, outcome.peak_memory_size); });
  }

  void ServeInvitation(std::unique_lock<std::mutex>& lock) {
    record_.ClearRunningUnit();
    FlushFromComputeThread();
    is_computing_ = true;
    const AttemptReport report = resources_.ServeInvitation(node_.invitation().value(), lock);
    is_computing_ = false;
    node_.EndInvitation();
    if (!report.unobservable_reason.empty()) node_.BeginRestart();
  }

  // The running unit continues from its checkpoint on another host.
  void RetireWorker() {
    const std::string message = "the host is about to end";
    if (!is_computing_) node_.FailUnit(ReturnReason::kPreemption, message);
    node_.AbandonUnit(ReturnReason::kPreemption, message);
    // After a mere SIGTERM, the agent starts this worker again.
    if (!WasTerminated()) record_.SetExitReason(ExitReason::kTimeLimit);
  }

  void FollowHostDeadline() {
    const std::optional<TimePoint> deadline = record_.GetHostDeadline();
    if (std::exchange(host_deadline_, deadline) != deadline)
      node_.SetHostDeadline(deadline.value_or(GetMonotonicTime() + kUnlimitedHostTime));
  }

  void WatchDrainSignal() {
    InstallWarningHandlers();
    const int descriptor = InstallDrainHandler();
    if (descriptor < 0) return;
    loop_.Watch(descriptor, EPOLLIN, [this, descriptor](uint32_t) {
      loop_.Unwatch(descriptor);
      Update([&] { node_.BeginDrain(); });
    });
  }

  // Applies a change to the node on the progress thread.
  template <typename Function>
  void Update(Function&& change) {
    FollowHostDeadline();
    change();
    if (deferred_hash_ != 0 && !admission_.IsRequiredFor(deferred_hash_) &&
        admission_.pinned_revision() == revision_)
      node_.input_reporter().SetPendingAdmission({});
    if (node_.is_released()) record_.SetExitReason(ExitReason::kTimeLimit);
    node_.Flush();
    ScheduleTick();
    if (node_.is_finished()) {
      if (node_.is_aborted()) record_.SetAborted();
      record_.SetFinished();
      // The running unit is a duplicate whose result is no longer needed.
      if (is_computing_) _exit(0);
    }
    if (is_computing_ && node_.IsDrained()) {
      // The node has abandoned the running unit, so the agent must not report it as a crash.
      record_.ClearRunningUnit();
      client_.Flush();
      _exit(0);
    }
    if (is_awaiting_verdict_ || (!is_computing_ && HasWorkOrEnd())) work_available_.notify_one();
  }

  bool HasContextTask() const {
    return admission_.task() && node_.ensemble().hash != 0 && !node_.is_draining() && !node_.IsPaused();
  }

  // Only units may precede a deferred verdict. The gateways have it by the time that it is requested again.
  bool NeedsAdmission() const {
    const uint64_t hash = node_.ensemble().hash;
    if (deferred_hash_ == 0) return admission_.IsRequiredFor(hash);
    return hash != deferred_hash_ || admission_.verdict() || HasContextTask();
  }

  bool HasWorkOrEnd() const {
    return node_.CanStartUnit() || node_.invitation() || HasContextTask() || NeedsAdmission() ||
           node_.is_finished() || node_.IsDrained();
  }

  void SelectStageRow(ByteView input) {
    if (!ensemble_.find_stage_row) return;
    stage_row_ = ensemble_.find_stage_row(input);
    observation_.SetStage(stage_row_ ? std::optional(stage_row_->stage_index) : std::nullopt);
  }

  // The units of one row of a study exclude each other, and the one with the higher id outranks.
  FenceExecution DescribeExecution() const {
    FenceExecution execution = node_.DescribeExecution();
    execution.execution_id = resources_.GetExecutionId();
    if (stage_row_) {
      execution.member_key = (stage_row_->stage_index + uint64_t{1}) << 32 | stage_row_->row_index;
      execution.generation = node_.GetFencedUnit().value();
    }
    return execution;
  }

  void FollowFence() {
    node_.SetFenceStatus(resources_.UpdateFences(node_.granted_epoch()), GetMonotonicTime());
  }

  // The node has no ticks during a ContextTask.
  void ScheduleCheckTick() {
    check_timer_ = loop_.StartTimer(WorkerNode::kTickInterval, [this] {
      ScheduleCheckTick();
      Update([&] { FollowFence(); });
    });
  }

  void ScheduleCheckTimeout(Duration timeout) {
    check_timeout_timer_ = loop_.StartTimer(timeout, [this] {
      if (const Duration wait_time = input_waits_.TakeWaitTime(); wait_time > 0s)
        return ScheduleCheckTimeout(wait_time);
      Update([&] { node_.BeginDrain(); });
    });
  }

  [[gnu::hot]] void ScheduleTick() {
    if (!node_.NeedsTick() || tick_interval_ <= node_.GetTickInterval()) return;
    if (tick_interval_ != Duration::max()) loop_.CancelTimer(tick_timer_);
    tick_interval_ = node_.GetTickInterval();
    tick_timer_ = loop_.StartTimer(tick_interval_, [this] {
      tick_interval_ = Duration::max();
      RestoreDrainHandler();
      if (Observer::GetInstance().HasFixedOutputPath()) node_.RecordSideEffects();
      Update([&] {
        FollowFence();
        node_.AddWaitTime(input_waits_.TakeWaitTime(), GetMonotonicTime());
        node_.Tick(GetMonotonicTime());
      });
    });
  }

  void AcceptDescription(const EnsembleDescription& description) {
    const TypePtr result_type = ParseType(description.result_type);
    if (ensemble_.result_type && !HaveSameSignature(*result_type, *ensemble_.result_type)) {
      record_.SetExitReason(ExitReason::kRejected);
      throw Error(ErrorCode::kInvalidArgument,
                  fmt::format("this worker's result type {} differs from the master's, {}",
                              DescribeType(*ensemble_.result_type), DescribeType(*result_type)));
    }
    if (const auto difference = ensemble_.result_type
                                    ? CompareStorePolicies(*result_type, *ensemble_.result_type)
                                    : std::nullopt) {
      record_.SetExitReason(ExitReason::kRejected);
      throw Error(ErrorCode::kInvalidArgument, "this worker differs from the master in the " + *difference);
    }
    input_type_ = ParseType(description.input_type);
    shared_input_refusal_.reset();
    if (description.shared_input_type.empty() || !ensemble_.accept_shared_input) return;
    try {
      ensemble_.accept_shared_input(ParseType(description.shared_input_type), description.tail);
    } catch (const Error& error) {
      if (error.code() != ErrorCode::kConversion) throw;
      shared_input_refusal_ = error.what();
    }
  }

  ExecutionOutcome Execute(const WorkerNode::Unit& unit, uint64_t generation, Bytes& result) {
    has_executed_ = true;
    // It stays set until the result has left: a unit that corrupts the heap may crash the code that follows
    // it.
    record_.SetRunningUnit(unit.id);
    store_.SetExecution(unit.id, generation);
    observation_.BeginAttempt(unit.id);
    ExecutionOutcome outcome = ComputeUnit(ensemble_, unit.id, input_type_, unit.input, result);
    observation_.EndAttempt(outcome);
    if (const TypePtr& type = outcome.result_type ? outcome.result_type : ensemble_.result_type;
        outcome.kind == ExecutionOutcome::Kind::kSuccess && HasStoredFields(*type))
      outcome = input_waits_.MeasureWait([&] { return StoreResultFields(store_, *type, result, outcome); });
    if (outcome.kind == ExecutionOutcome::Kind::kSuccess && result.size() > kMaxResultSize) {
      outcome = {ExecutionOutcome::Kind::kFailure,
                 fmt::format("the result exceeds the limit of 2 GiB\nsize: {} bytes", result.size())};
    }
    return outcome;
  }

  // Presents the fingerprint, and returns true once it is admitted, or false if the description has changed
  // or the worker ends first. Does not return if it is turned away. With `may_defer`, a late verdict also
  // gives true, and the master then checks the fingerprint with each result.
  bool RequestAdmission(std::unique_lock<std::mutex>& lock, uint64_t ensemble_hash,
                        const Fingerprint& fingerprint, bool may_defer = false,
                        const std::optional<std::vector<ObservedFile>>& changed_files = std::nullopt) {
    record_.ClearRunningUnit();
    loop_.RunInline([&] { admission_.PresentFingerprint(ensemble_hash, fingerprint, changed_files); });
    const auto is_decided = [&] {
      return admission_.verdict() || node_.ensemble().hash != ensemble_hash || node_.is_finished() ||
             node_.IsDrained();
    };
    is_awaiting_verdict_ = true;
    const bool is_deferred = may_defer && !work_available_.wait_for(lock, kVerdictTimeout, is_decided);
    if (!is_deferred) work_available_.wait(lock, is_decided);
    is_awaiting_verdict_ = false;
    deferred_hash_ = is_deferred ? ensemble_hash : 0;
    if (is_deferred) {
      node_.input_reporter().SetPendingAdmission(
          Serialize(AdmissionRequest{.fingerprint = fingerprint, .pinned_revision = revision_}));
    }
    if (!admission_.verdict()) return is_deferred;
    const AdmissionVerdict verdict = admission_.verdict().value();
    if (verdict.kind == AdmissionVerdict::Kind::kFilesRequested) {
      lock.unlock();
      const std::vector<ObservedFile> files = ListChangedVersions(context_, verdict.files);
      lock.lock();
      return RequestAdmission(lock, ensemble_hash, fingerprint, may_defer, files);
    }
    const bool is_admitted = verdict.kind == AdmissionVerdict::Kind::kAdmitted;
    // The program may keep what it has derived from an earlier revision's shared input or files.
    if (is_admitted && (revision_ == 0 || revision_ == verdict.revision || ensemble_.isolates_units)) {
      revision_ = verdict.revision;
      observation_.SetRevision(revision_);
      node_.input_reporter().SetPendingAdmission({});
      lock.unlock();
      code_.PinFiles(verdict.revision);
      lock.lock();
      return true;
    }
    node_.BeginDrain();
    FlushFromComputeThread();
    if (is_admitted) RestartProcess(fmt::format("the job has moved on to revision {}", verdict.revision));
    if (verdict.kind == AdmissionVerdict::Kind::kOtherEnvironment) {
      SelectEnvironment(verdict.environment_id);
      RestartProcess(verdict.message);
    }
    if (verdict.kind == AdmissionVerdict::Kind::kOutdated) {
      code_.pin().RemoveCopies(admission_.pinned_revision());
      RestartProcess(verdict.message);
    }
    record_.SetExitReason(verdict.kind == AdmissionVerdict::Kind::kExcluded ? ExitReason::kExcluded
                                                                            : ExitReason::kRejected);
    ExitWithError(verdict.message);
  }

  [[gnu::hot]] void ApplyObservation(std::unique_lock<std::mutex>& lock) {
    if (observation_.report() == nullptr) return node_.input_reporter().DropAttemptFiles();
    observation_.ReportToNode(node_);
    const AttemptReport& report = *observation_.report();
    if (!report.unobservable_reason.empty()) {
      LogMessage("restarting without the observer, because " + report.unobservable_reason);
      record_.SetExitReason(ExitReason::kRestart);
      node_.FailUnit(ReturnReason::kUnstarted, "");
      node_.BeginDrain();
    } else if (!report.conflict.empty()) {
      RequestAdmission(lock, node_.ensemble().hash, {{kConflictComponent, report.conflict}});
    }
  }

  // A checkpoint is valid only if its attempt's result would be. An attempt that a signal has ended has saved
  // none since then.
  [[gnu::hot]] void DiscardInvalidCheckpoints(ExecutionOutcome& outcome) {
    const AttemptReport* report = observation_.report();
    if (report == nullptr) return;
    if (checkpoints_.HasLateInput(report->files)) {
      outcome = {ExecutionOutcome::Kind::kInterruption,
                 "an input file was added after the unit's checkpoint"};
    } else if (report->conflict.empty() &&
               (report->interruption.empty() || Observer::GetInstance().GetOutsideSignal() != 0)) {
      return;
    }
    loop_.RunInline([this] { checkpoints_.DiscardCheckpoints(); });
  }

  FenceEnding GetFenceEnding(bool is_success) const {
    const AttemptReport* report = observation_.report();
    return !is_success                                     ? FenceEnding::kFailure
           : report != nullptr && report->has_side_effects ? FenceEnding::kSuccessWithSideEffects
                                                           : FenceEnding::kSuccess;
  }

  // `node_epoch` is from UnitResources::EndNodeFences. All finished tokens must have the result's epoch.
  [[gnu::hot]] std::optional<uint32_t> EndFence(bool is_success, std::optional<uint32_t> node_epoch = 0) {
    Observer& observer = Observer::GetInstance();
    if (node_epoch == 0U) return observer.EndFence(GetFenceEnding(is_success));
    observer.UpdateFence(node_epoch.value_or(0));
    const std::optional<uint32_t> epoch = observer.EndFence(GetFenceEnding(is_success && node_epoch));
    return epoch == 0U || epoch == node_epoch ? node_epoch : std::nullopt;
  }

  bool HasLoadedLibrary(TimePoint now) {
    if (now < next_library_check_time_) return false;
    next_library_check_time_ = now + kLibraryCheckInterval;
    return code_.HasLoadedLibrary();
  }

  // A worker that cannot answer exits, and the task passes to the next process.
  void ExecuteContextTask(std::unique_lock<std::mutex>& lock) {
    record_.ClearRunningUnit();
    const ContextTask task = admission_.task().value();
    const std::optional<Bytes> input = MakeTaskInput(ensemble_, *input_type_, task);
    if (!input || shared_input_refusal_)
      return loop_.RunInline([&] { admission_.AnswerTask({.task_id = task.id}); });
    if (std::exchange(has_executed_, true) && task.stage != ReproductionStage::kFirst &&
        !ensemble_.isolates_units)
      return node_.BeginDrain();
    node_.SetBusy(true);
    node_.BeginCheck(task, GetMonotonicTime());
    SelectStageRow(*input);
    FenceExecution execution = DescribeExecution();
    execution.redirects_appends = !task.is_exclusive;
    Observer::GetInstance().BeginFence(execution);
    ScheduleCheckTick();
    FlushFromComputeThread();
    input_waits_.TakeWaitTime();
    if (unit_timeout_) ScheduleCheckTimeout(*unit_timeout_);
    is_computing_ = true;
    const std::optional<ExecutionOutcome> obstacle =
        resources_.BeginAttempt(task.unit_id, task.needs, true, lock);
    lock.unlock();
    Bytes result;
    observation_.BeginAttempt(task.unit_id);
    ExecutionOutcome outcome =
        obstacle ? *obstacle : ComputeUnit(ensemble_, task.unit_id, input_type_, *input, result);
    observation_.EndAttempt(outcome);
    observation_.KeepAttemptFiles();
    std::vector<ObservedFile> files = observation_.ListCheckedFiles();
    const bool has_erased_file = observation_.report() != nullptr && observation_.report()->has_erased_file;
    const bool lacks_side_effects =
        observation_.report() != nullptr && !observation_.report()->has_side_effects;
    const bool needs_restart =
        observation_.report() != nullptr && observation_.report()->keeps_redirected_file;
    std::optional<ValueSample> sample;
    if (outcome.kind == ExecutionOutcome::Kind::kSuccess)
      sample = SampleValues(*(outcome.result_type ? outcome.result_type : ensemble_.result_type), result,
                            ensemble_.decode_file);
    const bool has_gained_code = code_.UpdateFingerprint();
    lock.lock();
    resources_.EndAttempt(outcome, false, lock);
    if (outcome.kind != ExecutionOutcome::Kind::kSuccess) sample.reset();
    if (unit_timeout_) loop_.CancelTimer(check_timeout_timer_);
    loop_.CancelTimer(check_timer_);
    node_.EndCheck();
    EndFence(false);
    if (has_gained_code && !RequestAdmission(lock, node_.ensemble().hash, code_.fingerprint()))
      sample.reset();
    ApplyObservation(lock);
    is_computing_ = false;
    node_.SetBusy(false);
    if (!sample && has_erased_file) loop_.RunInline([&] { admission_.ReportErasedFile(); });
    // The unit's saved execution may have had more than its declared memory, for the same reason.
    if (outcome.kind == ExecutionOutcome::Kind::kOutOfMemory && task.needs && task.needs->memory_size > 0 &&
        task.needs->memory_size * task.needs->GetHostCount() < LoadHostResources().memory_size) {
      loop_.RunInline([&] {
        admission_.AnswerTask({.task_id = task.id, .needed_memory_size = 2 * task.needs->memory_size});
      });
    }
    if (!sample) return node_.BeginDrain();
    loop_.RunInline([&] {
      admission_.AnswerTask(
          {.task_id = task.id, .sample = std::move(sample), .lacks_side_effects = lacks_side_effects},
          std::move(files));
    });
    if (needs_restart) node_.BeginDrain();
  }

  // After a unit that sleeps or computes, each page of code on this path misses the TLB and the caches. The
  // linker puts the functions with gnu::hot next to each other.
  [[gnu::hot, gnu::noinline]] void ComputeUnits() {
    uint64_t description_hash = 0;
    Bytes result;
    std::unique_lock lock(loop_.mutex());
    TimePoint now = GetMonotonicTime();
    while (true) {
      if (!HasWorkOrEnd()) {
        resources_.ReleaseResources();
        FlushFromComputeThread();
        if (!node_.HasUndeliveredUnits()) record_.ClearRunningUnit();
        work_available_.wait(lock, [&] { return HasWorkOrEnd(); });
        now = GetMonotonicTime();
      }
      if (node_.is_finished() || node_.IsDrained()) break;
      if (node_.ensemble().GetContentHash() != description_hash) {
        record_.ClearRunningUnit();
        EnsembleDescription description = node_.ensemble();
        // Fetching shared files may take hours, which neither a drain nor the end of the run waits for.
        is_computing_ = !description.shared_files.empty();
        lock.unlock();
        if (!shared_files_.AttachSharedInput(description)) {
          lock.lock();
          is_computing_ = false;
          continue;
        }
        AcceptDescription(description);
        code_.UpdateFingerprint();
        observation_.EndPreparation(checkpoints_.inputs());
        lock.lock();
        observation_.ReportToNode(node_);
        is_computing_ = false;
        description_hash = description.GetContentHash();
        node_.SetPreparedHash(description_hash);
        FlushFromComputeThread();
        now = GetMonotonicTime();
        continue;
      }
      const uint64_t ensemble_hash = node_.ensemble().hash;
      if (NeedsAdmission()) {
        RequestAdmission(lock, ensemble_hash, code_.fingerprint());
        now = GetMonotonicTime();
        continue;
      }
      if (node_.invitation()) {
        ServeInvitation(lock);
        now = GetMonotonicTime();
        continue;
      }
      if (HasContextTask()) {
        ExecuteContextTask(lock);
        now = GetMonotonicTime();
        continue;
      }
      const WorkerNode::Unit unit = node_.StartUnit(now).value();
      is_computing_ = true;
      SelectStageRow(unit.input);
      // A fold of a study is no unit of the user's.
      if (ensemble_.find_stage_row && !stage_row_) node_.StopTimeouts();
      if (std::optional<ExecutionOutcome> obstacle =
              resources_.BeginAttempt(unit.id, node_.needs(), false, lock)) {
        resources_.EndAttempt(*obstacle, false, lock);
        resources_.EndNodeFences(FenceEnding::kFailure, lock);
        is_computing_ = false;
        node_.FailUnit(GetReturnReason(obstacle->kind), obstacle->message);
        if (resources_.needs_new_process()) node_.BeginRestart();
        now = GetMonotonicTime();
        continue;
      }
      const uint64_t min_generation =
          std::max(node_.ensemble().discards.GetUnitGeneration(unit.id), admission_.min_generation());
      checkpoints_.BeginAttempt({unit.id, min_generation, &node_.ensemble(), revision_, unit.input, now});
      const uint64_t generation = node_.ensemble().generation;
      FlushFromComputeThread();
      Observer::GetInstance().BeginFence(DescribeExecution());
      lock.unlock();
      result.clear();
      ExecutionOutcome outcome =
          shared_input_refusal_ ? ExecutionOutcome{ExecutionOutcome::Kind::kRefusal, *shared_input_refusal_}
                                : Execute(unit, generation, result);
      now = GetMonotonicTime();
      if (outcome.peak_memory_size == 0) outcome.peak_memory_size = memory_meter_.TakePeakSize(now);
      const bool has_gained_code = HasLoadedLibrary(now) && code_.UpdateFingerprint();
      lock.lock();
      for (AttemptReport& report : resources_.EndAttempt(outcome, node_.HasQueuedUnits(), lock))
        observation_.AddNodeReport(std::move(report), outcome);
      const std::optional<uint32_t> node_epoch =
          resources_.EndNodeFences(GetFenceEnding(outcome.kind == ExecutionOutcome::Kind::kSuccess), lock);
      // A failure may be that of a library which the master will not admit.
      const bool may_defer = outcome.kind == ExecutionOutcome::Kind::kSuccess;
      const bool needs_verdict = has_gained_code || (deferred_hash_ != 0 && !may_defer);
      if (needs_verdict) node_.StopTimeouts();
      if (needs_verdict && !RequestAdmission(lock, node_.ensemble().hash, code_.fingerprint(), may_defer))
        outcome = {ExecutionOutcome::Kind::kInterruption, "the job changed while the unit was running"};
      DiscardInvalidCheckpoints(outcome);
      ApplyObservation(lock);
      const bool is_success = outcome.kind == ExecutionOutcome::Kind::kSuccess;
      checkpoints_.EndAttempt(lock, !is_success && GetReturnReason(outcome.kind) != ReturnReason::kFailure);
      is_computing_ = false;
      const std::optional<uint32_t> fence_epoch =
          EndFence(is_success && !checkpoints_.is_retired(), node_epoch);
      if (checkpoints_.is_retired()) {
        RetireWorker();
      } else if (!fence_epoch) {
        node_.FailUnit(ReturnReason::kUnstarted, "");
      } else if (is_success) {
        node_.SetFenceEpoch(*fence_epoch);
        if (outcome.result_type) node_.SetResultType(*outcome.result_type);
        node_.FinishUnit(result, now, outcome.peak_memory_size);
      } else {
        node_.FailUnit(GetReturnReason(outcome.kind), outcome.message.substr(0, kMaxFailureMessageSize),
                       outcome.peak_memory_size);
        // The attempt may have left the program's state half changed. The agent starts another process.
        if (outcome.kind != ExecutionOutcome::Kind::kRefusal && !ensemble_.isolates_units)
          node_.BeginRestart();
      }
    }
    FlushFromComputeThread();
    record_.ClearRunningUnit();
  }

  // Writes to the sockets directly, so that a result is out of this process before the next unit can crash
  // it.
  void FlushFromComputeThread() {
    if (node_.needs_flush()) loop_.RunInline([this] { node_.Flush(); });
    ScheduleTick();
  }

  const ProcessContext& context_;
  const EnsembleDefinition& ensemble_;
  const std::optional<Duration> unit_timeout_;
  ProcessRecord& record_ = ProcessRecord::Attach();
  ProcessCode code_{ensemble_};
  AttemptObservation observation_{ensemble_};
  TimePoint next_library_check_time_;
  TypePtr input_type_;
  bool has_executed_ = false;
  std::optional<StageRow> stage_row_;  // Of the running unit, or the latest.
  std::optional<std::string> shared_input_refusal_;

  // The loop's mutex guards the members below.
  EventLoop loop_;
  WorkerNode node_;
  PeakMemoryMeter memory_meter_;
  WorkerAdmission admission_;
  UnitResources resources_;
  SharedFileClient shared_files_;
  StoreConnection store_;
  InputWaitClock input_waits_{store_, shared_files_};
  CheckpointSession checkpoints_;
  SiteClient client_;
  uint32_t revision_ = 0;  // In which this worker was admitted.
  std::optional<TimePoint> host_deadline_;
  std::condition_variable work_available_;
  bool is_computing_ = false;
  bool is_awaiting_verdict_ = false;
  uint64_t deferred_hash_ = 0;  // Of the description for which units run before the verdict.
  EventLoop::TimerId tick_timer_, check_timer_, check_timeout_timer_;
  Duration tick_interval_ = Duration::max();  // Of tick_timer_, while it runs.
};

}  // namespace

void RunWorker(const ProcessContext& context, const EnsembleDefinition& ensemble) {
  Observer::GetInstance().Start(Observer::Scope::kRank);
  WorkerProcess(context, ensemble).Run();
}

}  // namespace metacomm
