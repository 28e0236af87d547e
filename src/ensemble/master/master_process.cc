// Runs a MasterCore. The calling thread runs the user's callbacks, and a progress thread does the rest.
#include <algorithm>
#include <future>
#include <mutex>
#include <utility>

#include "base/files/pinned_directory.h"
#include "base/files/process_lock.h"
#include "base/system/allocator_tuning.h"
#include "base/system/task_thread.h"
#include "ensemble/context/environment.h"
#include "ensemble/ensemble_roles.h"
#include "ensemble/identity/process_code.h"
#include "ensemble/input/shared_file_server.h"
#include "ensemble/master/input_sentinel.h"
#include "ensemble/master/job_reconciliation.h"
#include "ensemble/master/master_core.h"
#include "ensemble/master/master_status.h"
#include "ensemble/master/moved_conversions.h"
#include "ensemble/master/result_compressor.h"
#include "ensemble/observer/observer.h"
#include "ensemble/stores/master_store_service.h"
#include "wire/directory_layout.h"

namespace metacomm {
namespace {

constexpr Duration kStatusInterval = 200ms;

// These outlive the MasterCore. While the progress thread runs, only it uses them, apart from Post and Stop.
struct MasterResources {
  EventLoop loop;
  std::unique_ptr<ResultLog> opened_log;
};

Duration GetTimeSinceEpoch() { return std::chrono::system_clock::now().time_since_epoch(); }

class MasterProcess : private MasterResources, private MasterCore {
 public:
  MasterProcess(const ProcessContext& context, const EnsembleDefinition& ensemble)
      : MasterCore(context, ensemble,
                   {GetPosixFileSystem(), loop, GetTimeSinceEpoch,
                    ComputeContextId("", DescribeEnvironment(context.host))},
                   ProcessRecord::Attach()),
        status_(context),
        moved_conversions_(context.job, ensemble) {}

  uint64_t Run() {
    std::optional<JobState> final_state;
    try {
      ExitIfInputSentinelWasRead();
      StartProgressThread();
      RunCallbacks();
      ExitIfInputSentinelWasRead();
      // The loop now runs on this thread, so that its errors propagate.
      final_state = AwaitEnd();
    } catch (const RestartRequired& restart) {
      ExitIfInputSentinelWasRead();
      StopProgressThread();
      opened_log.reset();
      RestartProcess(restart.what());
    } catch (const std::exception& exception) {
      ExitIfInputSentinelWasRead();
      StopProgressThread();
      if (const std::optional<JobState> state = ClassifyFailure(exception))
        WriteFinalStatus(*state, exception.what());
      throw;
    }
    WriteFinalStatus(*final_state, "");
    record_.SetFinished();
    AnnounceEnd({});
    client_->Flush();
    return node_->GetFailedCount();
  }

 private:
  JobState AwaitEnd() {
    std::unique_lock lock(loop.mutex());
    if (source_) source_->HandleEnd();
    std::optional<JobState> state;
    if (source_) {
      while (!CheckEnd()) loop.RunOnce(lock, kStatusInterval);
      // The stores delete their files meanwhile.
      std::future<void> writer = std::async(std::launch::async, [this] { source_->WriteFinalFiles(); });
      bool is_collected = false;
      while (writer.wait_for(1ms) != std::future_status::ready || !is_collected) {
        is_collected = store_->FinishCollection();
        loop.RunOnce(lock, 10ms);
      }
      writer.get();
    }
    while (!(state = CheckEnd()) || !store_->FinishCollection()) loop.RunOnce(lock, kStatusInterval);
    return *state;
  }

  bool ExtendsTable(const std::string& stored_attributes) const {
    try {
      return ensemble_.compare_attributes && ensemble_.compare_attributes(stored_attributes).empty();
    } catch (const Error&) {
      return false;  // The tables differ in a way that no revision allows.
    }
  }

  void StartProgressThread() {
    // Before the wait for the replicas, during which the files of the shared input may be edited.
    EnsembleDescription description = DescribeEnsemble(ensemble_);
    const auto start_time = std::filesystem::file_time_type::clock::now();
    opened_log = ResultLog::Open(
        loop, context_,
        {[this](uint64_t sequence, const CommitPoint& point) {
           if (store_) store_->HandleCommit(point.position);
           HandleCommit(sequence, point);
         },
         [](const Error& error) { throw error; }, std::bind_front(&MasterProcess::ReportOpeningWait, this)},
        LogDirectory(GetPosixFileSystem(), context_.data_directory).ReadRequestedSteering().accepts_loss,
        {ensemble_.attributes, std::bind_front(&MasterProcess::ExtendsTable, this)});
    const uint64_t committed_position = opened_log->state().end_position;
    const StoreRecord stores = MakeStoreRecord(context_.job, opened_log->state());
    Start(*opened_log, std::move(description), start_time);
    log_->AppendStores(stores);
    store_.emplace(loop, context_, ensemble_, *log_, node_->scheduler(),
                   std::bind_front(&MasterProcess::Send, this));
    store_->HandleCommit(committed_position);
    guard_->contexts().SetBlobReader(store_->GetReader());
    status_.store = &*store_;
    if (ensemble_.accept_store) ensemble_.accept_store(*store_);
    if (ensemble_.make_unit_source) {
      const auto has_side_effects =
          std::bind_front(&StageFileIndex::HasSideEffects, &guard_->files().stage_files());
      source_ = ensemble_.make_unit_source(
          {loop, context_, *log_, *node_, [this](uint64_t unit_count) { OpenUnitsBelow(unit_count); },
           *store_, std::bind_front(&ExperimentGuard::CheckNewCode, &*guard_), has_side_effects});
      status_.amend_status = [this](JobStatus& status) {
        source_->AmendStatus(status);
        // A batch site without work would get no allocation.
        for (size_t site = 0; site < status.sites.size(); ++site) {
          if (uint64_t& count = status.sites[site].startable_count; count == 0 && guard_->AwaitsSite(site))
            count = 1;
        }
      };
      guard_->contexts().checker().SetStages(
          source_->GetCheckedStages(),
          {std::bind_front(&UnitSource::FindUnitStage, source_.get()), has_side_effects});
    }
    client_.emplace(loop, context_, ClientRole::kMaster,
                    SiteClient::Callbacks{
                        .on_connected = [this](size_t index) { store_->client().HandleConnected(index); },
                        .on_disconnected =
                            [this](size_t index) {
                              store_->client().HandleDisconnected(index);
                              compressor_.HandleDisconnected(index);
                              HandleDisconnected(index);
                            },
                        .on_frame = std::bind_front(&MasterProcess::HandleFrame, this),
                        .on_fatal_error =
                            [](const Error& error) {
                              throw RunStopped(JobState::kError, ErrorCode::kSystem, error.what());
                            }});
    loop.StartPeriodicTimer(kStatusInterval, [this] { ReportStatus(); });
    progress_thread_ = std::thread([this] {
      try {
        loop.Run();
      } catch (const std::exception&) {
        callbacks().Abort(std::current_exception());
      }
    });
  }

  void HandleFrame(size_t gateway_index, FrameType type, const SharedBytes& frame) {
    if (type != FrameType::kEnsemble) return;
    const Message message = DecodeMessage(frame);
    if (store_->HandleMessage(gateway_index, message)) return;
    if (const auto* results = std::get_if<Results>(&message))
      return compressor_.AddResults(gateway_index, *results);
    const auto* request = std::get_if<SharedChunkRequest>(&message);
    if (request == nullptr) return HandleMessage(gateway_index, message);
    shared_files_.ReadChunk(request->id, [this, gateway_index](const SharedChunk& chunk) {
      loop.Post([this, gateway_index, chunk] { Send(gateway_index, chunk); });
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
      callbacks().Run();
    } catch (const InputsChanged& change) {
      ExitIfInputSentinelWasRead();
      StopProgressThread();
      HandleChangedInputs(change);
    }
    StopProgressThread();
    // Only a program's own callbacks read its files again in a replay.
    if (context_.job.master_site != context_.job.origin_site && !ensemble_.make_unit_source &&
        !ensemble_.find_staged_digest) {
      // The loop may have stopped before it has run the check that LogMasterFiles has posted.
      CheckQueuedFiles();
      guard_->CheckMasterFiles(Observer::GetInstance().TakeLoggedFiles());
      guard_->files().RefuseReplacedMasterFile();
    }
  }

  void LogMasterFiles() {
    std::vector<ObservedFile> files = Observer::GetInstance().TakeLoggedFiles();
    if (files.empty()) return;
    const std::lock_guard lock(queued_files_mutex_);
    std::ranges::move(files, std::back_inserter(queued_files_));
    loop.Post([this] { CheckQueuedFiles(); });
  }

  void CheckQueuedFiles() {
    std::unique_lock lock(queued_files_mutex_);
    const std::vector<ObservedFile> files = std::exchange(queued_files_, {});
    lock.unlock();
    if (!files.empty()) guard_->CheckMasterFiles(files);
  }

  // A handler may read its first file after the last input was made.
  void HandleIdleCallbacks() override {
    if (ensemble_.handle_result) LogMasterFiles();
  }

  void HandleInputs(InputRequest request, std::vector<InputBlock> inputs, Duration production_time) override {
    ExitIfInputSentinelWasRead();
    LogMasterFiles();
    MasterCore::HandleInputs(std::move(request), std::move(inputs), production_time);
  }

  void CheckHandledResult(uint64_t unit_id, const TypePtr& type, ByteView result) override {
    moved_conversions_.CheckResult(unit_id, type, result);
  }

  void OpenUnits(const AdditionRecord& addition) override {
    ExitIfInputSentinelWasRead();
    MasterCore::OpenUnits(addition);
  }

  void RecordExtendedTable(ExtendedTable table) override {
    loop.Post([this, files = table.shared_files] { shared_files_.AddFiles(files); });
    MasterCore::RecordExtendedTable(std::move(table));
  }

  std::string FormatStatus(JobState run_state, const std::string& message) {
    if (guard_) status_.rejected_workers = guard_->ListRejections();
    if (guard_) status_.observation_warnings = guard_->files().ListWarnings();
    if (node_) status_.resume_warning = guard_->GetResumeWarning();
    if (ensemble_.get_conversion_refusal_count)
      status_.conversion_refusal_count = ensemble_.get_conversion_refusal_count();
    return status_.Format(run_state, message, node_ ? &*node_ : nullptr,
                          log_ != nullptr ? &log_->state() : nullptr, GetRunningTime());
  }

  // A slow file system must not stall the progress thread.
  void ReportStatus() {
    if (!status_.IsDue() || std::exchange(is_writing_status_, true)) return;
    const std::string wait = log_->DescribeWait();
    status_.is_disk_full = log_->IsDiskFull();
    status_.is_audit_pending = guard_->is_audit_pending();
    const JobState state = log_->state().steering.is_paused ? JobState::kPaused
                           : wait.empty()                   ? JobState::kRunning
                                                            : JobState::kStalled;
    std::string message = site_wait_;
    if (is_awaiting_context_check_) message = "waiting for a worker to reproduce a saved result";
    if (guard_->is_audit_pending())
      message = "checking that make_input repeats the earlier inputs; new results are saved after that";
    if (!wait.empty()) message = wait;
    file_thread_.Submit([this, contents = FormatStatus(state, message)] {
      if (HasLostOutputDirectory(context_.output_directory, context_.run.id)) {
        return loop.Post([this] {
          // Manually started processes have no supervisor to stop them. A replica's directory is only a disk.
          if (record_.GetHolderIndex().value_or(0) == 0) {
            AnnounceEnd({.is_aborted = true});
            client_->Flush();
          } else {
            record_.SetMasterFault(MasterFault::kDiskError);
          }
          _exit(3);
        });
      }
      status_.Write(contents, false);
      loop.Post([this] { is_writing_status_ = false; });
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

  void StopProgressThread() {
    if (!progress_thread_.joinable()) return;
    loop.Stop();
    progress_thread_.join();
  }

  void Send(uint16_t gateway_index, const Message& message) override {
    SendEnsembleMessage(*client_, gateway_index, message);
  }

  bool ReadsPayloads() const override { return MasterCore::ReadsPayloads() || store_->ReadsPayloads(); }

  size_t GetQueuedResultSize() const override { return compressor_.queued_size(); }

  void HandleSaved(const ResultBatch& batch, const RangeSet& units,
                   const std::vector<uint64_t>& positions) override {
    status_.RecordSave();
    store_->HandleSaved(batch, units);
    MasterCore::HandleSaved(batch, units, positions);
  }

  MasterStatus status_;
  MovedConversions moved_conversions_;
  std::mutex queued_files_mutex_;
  std::vector<ObservedFile>
      queued_files_;  // The callbacks have read them, and the guard has not checked them.
  std::optional<SiteClient> client_;
  TimePoint next_wait_report_time_;
  bool has_waited_ = false;
  bool is_writing_status_ = false;
  SharedFileServer shared_files_{ensemble_.shared_files};
  std::optional<MasterStoreService> store_;
  ResultCompressor compressor_{loop, [this](uint16_t gateway_index, const Results& results) {
                                 HandleMessage(gateway_index, results);
                               }};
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
