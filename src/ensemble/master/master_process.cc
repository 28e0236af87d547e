// Runs a MasterNode. The calling thread runs the user's callbacks, and a progress thread does the rest.
#include <fmt/format.h>

#include <future>

#include "base/files/pinned_directory.h"
#include "base/files/process_lock.h"
#include "base/system/allocator_tuning.h"
#include "base/system/task_thread.h"
#include "ensemble/ensemble_roles.h"
#include "ensemble/identity/process_code.h"
#include "ensemble/input/shared_file_server.h"
#include "ensemble/master/contexts/failed_contexts.h"
#include "ensemble/master/experiment_guard.h"
#include "ensemble/master/job_reconciliation.h"
#include "ensemble/master/loss_recovery.h"
#include "ensemble/master/master_callbacks.h"
#include "ensemble/master/master_status.h"
#include "ensemble/master/result_type_selector.h"
#include "ensemble/master/run_stopped.h"
#include "ensemble/master/unit_source.h"
#include "ensemble/observer/observer.h"
#include "liveness/running_clock.h"
#include "wire/directory_layout.h"
#include "wire/process_record.h"

namespace metacomm {
namespace {

constexpr Duration kStatusInterval = 200ms;

[[noreturn]] void ThrowCancellation() {
  throw RunStopped(JobState::kCancelled, ErrorCode::kSystem, "the run was cancelled");
}

class MasterProcess : private MasterEnvironment, private MasterCallbacks::Environment {
 public:
  MasterProcess(const ProcessContext& context, const EnsembleDefinition& ensemble)
      : context_(context), ensemble_(ensemble), status_(context) {}

  uint64_t Run() {
    try {
      Start();
      RunCallbacks();
      StopProgressThread();
      WaitForWriteBack();
      if (!log_->state().steering.pending_retries.empty())
        throw RestartRequired("`metacomm retry` was requested as the last unit ended");
      RefuseDisputedResults(log_->state().contexts);
    } catch (const RestartRequired& restart) {
      StopProgressThread();
      log_.reset();
      RestartProcess(restart.what());
    } catch (const std::exception& exception) {
      StopProgressThread();
      const auto* stop = dynamic_cast<const RunStopped*>(&exception);
      const auto* error = dynamic_cast<const Error*>(&exception);
      const bool is_unopened = !log_ && error != nullptr;
      if (error != nullptr && error->code() == ErrorCode::kFenced)
        record_.SetMasterFault(MasterFault::kFenced);
      // The status file belongs to the master that has the log, or to the one that takes over.
      if (record_.GetMasterFault() == MasterFault::kFenced && is_unopened) throw;
      if (record_.GetMasterFault() != MasterFault::kNone && record_.GetMasterIndex()) throw;
      const bool is_refused = is_unopened && error->code() == ErrorCode::kInvalidArgument;
      WriteFinalStatus(stop != nullptr ? stop->run_state
                       : is_refused    ? JobState::kRefused
                                       : JobState::kError,
                       exception.what());
      throw;
    }
    const uint64_t failed_count = node_->GetFailedCount();
    WriteFinalStatus(failed_count == 0 ? JobState::kComplete : JobState::kFailed, "");
    record_.SetFinished();
    AnnounceEnd({});
    return failed_count;
  }

 private:
  void AnnounceEnd(const EnsembleEnd& end) {
    for (size_t index = 0; index < client_->GetGatewayCount(); ++index) Send(index, end);
    client_->Flush();
  }

  void Start() {
    const LogDirectory directory(GetPosixFileSystem(), context_.data_directory);
    const auto on_commit = [this](uint64_t sequence, const CommitPoint& point) {
      if (node_) record_.CountHeartbeat();
      if (node_) guard_->HandleCommit(sequence);
      if (node_) Update([&](TimePoint) { node_->HandleCommit(sequence, point); });
      if (source_) source_->HandleCommit();
    };
    // Before the wait for the replicas, during which the files of the shared input may be edited.
    EnsembleDescription description = DescribeEnsemble(ensemble_);
    const auto start_time = std::filesystem::file_time_type::clock::now();
    log_ = ResultLog::Open(loop_, context_,
                           {on_commit, [](const Error& error) { throw error; },
                            std::bind_front(&MasterProcess::ReportOpeningWait, this)},
                           directory.ReadRequestedSteering().accepts_loss);
    const SteeringState& steering = log_->state().steering;
    guard_.emplace(context_, ensemble_, description, *log_, steering.acceptance_id, start_time);
    DiscardDependentOutcomes(*log_, directory, steering.accepts_loss,
                             ensemble_.plan_next_round || !log_->state().dependent_units.empty());
    guard_->ApplyRetries();
    guard_->ResolveSavedResults();
    node_.emplace(context_.job, *log_, std::move(description), static_cast<MasterEnvironment&>(*this),
                  steering.accepts_loss, GetRunningTime());
    guard_->Start(*node_, *this, loop_, GetRunningTime());
    ApplySteering();
    callbacks_.emplace(ensemble_, GetPosixFileSystem(), context_.data_directory, log_->state(),
                       guard_->MakeInputAudit(), guard_->accepts_changes(),
                       static_cast<MasterCallbacks::Environment&>(*this));
    if (ensemble_.selects_result_type) type_selector_.emplace(log_->state(), context_.data_directory);
    if (ensemble_.make_unit_source) {
      source_ = ensemble_.make_unit_source(
          {loop_, context_, *log_, *node_, std::bind_front(&MasterProcess::OpenUnitsBelow, this)});
    }
    client_.emplace(
        loop_, context_, ClientRole::kMaster,
        SiteClient::Callbacks{
            .on_disconnected =
                [this](size_t index) { Update([&](TimePoint) { node_->HandleDisconnected(index); }); },
            .on_frame =
                [this](size_t index, FrameType type, const SharedBytes& frame) {
                  if (type != FrameType::kEnsemble) return;
                  const Message message = DecodeMessage(frame);
                  if (const auto* request = std::get_if<SharedChunkRequest>(&message))
                    return SendSharedChunk(index, request->id);
                  Update([&](TimePoint now) {
                    if (!guard_->HandleMessage(index, message)) node_->HandleMessage(index, message, now);
                  });
                },
            .on_fatal_error =
                [](const Error& error) {
                  throw RunStopped(JobState::kError, ErrorCode::kSystem, error.what());
                }});
    loop_.StartPeriodicTimer(MasterNode::kTickInterval,
                             [this] { Update([&](TimePoint) { clock_.Update(GetMonotonicTime()); }); });
    loop_.StartPeriodicTimer(kStatusInterval, [this] {
      Update([&](TimePoint) { ApplySteering(); });
      ReportStatus();
    });
    record_.CountHeartbeat();
    progress_thread_ = std::thread([this] {
      try {
        loop_.Run();
      } catch (const std::exception&) {
        callbacks_->Abort(std::current_exception());
      }
    });
  }

  void ReportOpeningWait(const std::string& cause, bool is_cancel_requested) {
    if (is_cancel_requested) ThrowCancellation();
    has_waited_ |= !cause.empty();
    if (!has_waited_ || GetMonotonicTime() < next_wait_report_time_) return;
    next_wait_report_time_ = GetMonotonicTime() + kStatusInterval;
    status_.Write(FormatStatus(cause.empty() ? JobState::kStarting : JobState::kStalled, cause), false);
  }

  void RunCallbacks() {
    try {
      callbacks_->Run();
    } catch (const InputsChanged& change) {
      StopProgressThread();
      guard_->HandleChangedInputs(change);
    }
  }

  TimePoint GetCallbackTime() const override { return GetMonotonicTime(); }
  void HandleInputs(InputRequest request, std::vector<InputBlock> inputs, Duration production_time) override {
    if (auto files = Observer::GetInstance().TakeLoggedFiles(); !files.empty())
      loop_.Post([this, files = std::move(files)] { guard_->CheckMasterFiles(files); });
    loop_.Post([this, request = std::move(request), inputs = std::move(inputs), production_time]() mutable {
      if (guard_->contexts().HandleInputs(request, inputs)) return;
      guard_->RecordInputs(inputs);
      guard_->RunWhenDurable([this, request = std::move(request), inputs = std::move(inputs),
                              production_time]() mutable {
        Update([&](TimePoint now) { node_->HandleInputs(request, std::move(inputs), production_time, now); });
      });
    });
  }
  void OpenUnits(const AdditionRecord& addition) override {
    loop_.Post([this, addition] {
      guard_->RecordAddition(addition);
      is_round_open_ = true;
      OpenUnitsBelow(addition.end_unit);
    });
  }
  void RecordExtendedTable(ExtendedTable table) override {
    loop_.Post([this, table = std::move(table)] {
      guard_->RecordExtendedTable(table);
      shared_files_.AddFiles(table.shared_files);
    });
  }
  void OpenUnitsBelow(uint64_t unit_count) {
    Update([&](TimePoint) {
      if (unit_count > open_unit_count_) node_->scheduler().OpenUnits(open_unit_count_ = unit_count);
    });
  }
  void HandleAuditEnd() override {
    loop_.Post([this] { guard_->RecordAuditEnd(); });
  }

  // Applies a change to the node on the progress thread, and flushes after the current round of events.
  template <typename Function>
  void Update(Function&& change) {
    if (!std::exchange(is_flush_scheduled_, true)) loop_.Defer([this] { Flush(); });
    change(GetRunningTime());
  }

  TimePoint GetRunningTime() const { return clock_.GetTime(GetMonotonicTime()); }

  void Flush() {
    is_flush_scheduled_ = false;
    if (log_->state().steering.command_ids.size() != applied_command_count_) ApplySteering();
    const TimePoint now = GetRunningTime();
    if (const Duration delay = node_->Flush(now) - now;
        delay < MasterNode::kTickInterval && !std::exchange(is_plan_timer_running_, true)) {
      loop_.StartTimer(delay, [this] { Update([&](TimePoint) { is_plan_timer_running_ = false; }); });
    }
    if (node_->scheduler().HasStallTimedOut()) {
      throw RunStopped(JobState::kError, ErrorCode::kSystem,
                       fmt::format("the job was stalled for stall_timeout ({:g} s): {}",
                                   ToSeconds(context_.job.stall_timeout),
                                   node_->scheduler().GetStallCause().value_or("")));
    }
    if (!is_verified_ && log_->IsVerified()) {
      is_verified_ = true;
      callbacks_->AllowReplay();
    }
    if (type_selector_ && is_verified_) type_selector_->CheckResults(*log_, *node_, GetMonotonicTime());
    if (!is_round_open_ || !is_verified_) return;
    const bool has_all_outcomes =
        (!source_ || source_->IsClosed()) && node_->HasAllOutcomes(open_unit_count_);
    const bool awaits_check =
        guard_->contexts().checker().Update(open_unit_count_, has_all_outcomes, GetRunningTime());
    if (has_all_outcomes && !awaits_check) {
      is_round_open_ = false;
      callbacks_->SetUnitsEnded(open_unit_count_);
    }
  }

  void ApplySteering() {
    if (log_->IsCancelRequested()) ThrowCancellation();
    const SteeringState& steering = log_->state().steering;
    applied_command_count_ = steering.command_ids.size();
    node_->scheduler().SetControl(steering.is_paused || log_->IsDiskFull(), steering.excluded_hosts);
    if (is_round_open_) guard_->ApplyRetries();
    if (node_->ApplyUnitLimit() && callbacks_ && (ensemble_.handle_result || !is_round_open_))
      throw RestartRequired("`metacomm limit` has restored units");
    if (callbacks_ && ensemble_.load_extended_table &&
        steering.appended_row_count > log_->state().job->unit_count)
      callbacks_->SetRowCount(steering.appended_row_count);
  }

  std::string FormatStatus(JobState run_state, const std::string& message) {
    if (guard_) status_.rejected_workers = guard_->ListRejections();
    if (guard_) status_.observation_warnings = guard_->files().ListWarnings();
    if (node_) status_.resume_warning = guard_->contexts().checker().GetResumeWarning();
    if (ensemble_.get_conversion_refusal_count)
      status_.conversion_refusal_count = ensemble_.get_conversion_refusal_count();
    return status_.Format(run_state, message, node_ ? &*node_ : nullptr, log_ ? &log_->state() : nullptr,
                          GetRunningTime());
  }

  // A slow file system must not stall the progress thread.
  void ReportStatus() {
    if (!status_.IsDue() || std::exchange(is_writing_status_, true)) return;
    const std::string wait = log_->DescribeWait();
    status_.is_disk_full = log_->IsDiskFull();
    const JobState state = log_->state().steering.is_paused ? JobState::kPaused
                           : wait.empty()                   ? JobState::kRunning
                                                            : JobState::kStalled;
    file_thread_.Submit([this, contents = FormatStatus(state, wait)] {
      if (HasLostOutputDirectory(context_.output_directory, context_.run.id)) {
        return loop_.Post([this] {
          // Manually started processes have no supervisor to stop them. A replica's directory is only a disk.
          if (record_.GetHolderIndex().value_or(0) == 0) {
            AnnounceEnd({.is_aborted = true});
          } else {
            record_.SetMasterFault(MasterFault::kDiskError);
          }
          _exit(3);
        });
      }
      status_.Write(contents, false);
      loop_.Post([this] { is_writing_status_ = false; });
    });
  }

  void WriteFinalStatus(JobState run_state, const std::string& message) {
    std::promise<void> written;
    file_thread_.Submit([&, contents = FormatStatus(run_state, message)] {
      status_.Write(contents, true);
      written.set_value();
    });
    written.get_future().wait();
  }

  // Runs the loop on this thread, so that its errors propagate.
  void WaitForWriteBack() {
    for (std::unique_lock lock(loop_.mutex()); !log_->IsWrittenBack();) loop_.RunOnce(lock, kStatusInterval);
  }

  void StopProgressThread() {
    if (!progress_thread_.joinable()) return;
    loop_.Stop();
    progress_thread_.join();
  }

  void Send(uint16_t gateway_index, const Message& message) override {
    SendEnsembleMessage(*client_, gateway_index, message);
  }
  void SendSharedChunk(uint16_t gateway_index, const SharedChunkId& id) {
    shared_files_.ReadChunk(id, [this, gateway_index](const SharedChunk& chunk) {
      loop_.Post([this, gateway_index, chunk] { Send(gateway_index, chunk); });
    });
  }
  void MakeInputs(InputRequest request) override { callbacks_->RequestInputs(std::move(request)); }
  bool ReadsPayloads() const override { return static_cast<bool>(ensemble_.handle_result); }
  void HandleSaved(const ResultBatch& batch, const RangeSet& units,
                   const std::vector<uint64_t>& positions) override {
    status_.RecordSave();
    if (type_selector_) type_selector_->AddResults(batch.type_id, units);
    callbacks_->AddResults(batch, units, positions, log_->state());
  }
  void CheckObservation(const ResultBatch& batch) override { guard_->CheckBatchFiles(batch); }
  void HandleFailed(const UnitFailure& failure) override { callbacks_->AddFailure(failure, log_->state()); }

  const ProcessContext& context_;
  const EnsembleDefinition& ensemble_;
  ProcessRecord& record_ = ProcessRecord::Attach();

  // While the progress thread runs, only it uses the members below, apart from the thread-safe calls.
  EventLoop loop_;
  RunningClock clock_{SchedulerTimings().report_interval, GetMonotonicTime()};
  MasterStatus status_;
  std::unique_ptr<ResultLog> log_;
  std::optional<ExperimentGuard> guard_;
  std::optional<MasterNode> node_;
  std::optional<MasterCallbacks> callbacks_;
  std::optional<ResultTypeSelector> type_selector_;
  std::unique_ptr<UnitSource> source_;
  std::optional<SiteClient> client_;
  uint64_t open_unit_count_ = 0;
  TimePoint next_wait_report_time_;
  size_t applied_command_count_ = 0;
  bool has_waited_ = false;
  bool is_round_open_ = false;
  bool is_verified_ = false;
  bool is_flush_scheduled_ = false;
  bool is_plan_timer_running_ = false;
  bool is_writing_status_ = false;
  SharedFileServer shared_files_{ensemble_.shared_files};
  TaskThread file_thread_;
  std::thread progress_thread_;
};

}  // namespace

uint64_t RunMaster(const ProcessContext& context, const EnsembleDefinition& ensemble) {
  RetainFreedBuffers();
  const auto lock = ProcessLock::TryAcquire(context.output_directory + "/" + kMasterLock);
  if (!lock) throw Error(ErrorCode::kFenced, context.output_directory + " is in use by another master");
  lock->FenceWrites();
  GetPosixFileSystem().CreateDirectories(context.data_directory);
  PinDirectory(context.data_directory);
  return MasterProcess(context, ensemble).Run();
}

}  // namespace metacomm
