// The master between the opening of its log and its exit, without threads or sockets. The master process and
// the simulator derive from it, and supply the connections to the gateways.
#pragma once

#include "ensemble/master/experiment_guard.h"
#include "ensemble/master/master_callbacks.h"
#include "ensemble/master/result_type_selector.h"
#include "ensemble/master/unit_source.h"
#include "liveness/running_clock.h"
#include "wire/process_record.h"

namespace metacomm {

// Used on the thread of host.scheduler. Its methods, and the callbacks that it schedules there, throw
// RestartRequired, RunStopped or the errors of MasterNode; the master must then exit.
class MasterCore : protected MasterEnvironment, protected MasterCallbacks::Environment {
 public:
  MasterCore(const ProcessContext& context, const EnsembleDefinition& ensemble, MasterHost host,
             ProcessRecord& record);

  // Checks the program against `log`, which is ready and must outlive this object's use, and applies what is
  // pending there. `start_time` precedes the wait for the log.
  void Start(ResultLog& log, EnsembleDescription description, std::filesystem::file_time_type start_time);
  // Has no effect before Start.
  void HandleCommit(uint64_t sequence, const CommitPoint& point);
  void HandleMessage(uint16_t gateway_index, const Message& message);
  void HandleDisconnected(uint16_t gateway_index);

  // Another thread may run these.
  MasterCallbacks& callbacks() { return callbacks_.value(); }
  // After callbacks() has thrown `change`, and the scheduler has stopped.
  [[noreturn]] void HandleChangedInputs(const InputsChanged& change) { guard_->HandleChangedInputs(change); }
  // After callbacks() has ended. Returns the final state, or nullopt while the output directory lacks
  // records.
  std::optional<JobState> CheckEnd();
  void AnnounceEnd(const EnsembleEnd& end);
  // Returns the final state after `exception`, or nullopt if the status belongs to another master.
  std::optional<JobState> ClassifyFailure(const std::exception& exception);

  [[noreturn]] static void ThrowCancellation();

 protected:
  // Applies a change to the node, and flushes after the current round of events.
  template <typename Function>
  void Update(Function&& change) {
    if (!std::exchange(is_flush_scheduled_, true)) scheduler_.Defer([this] { Flush(); });
    change(GetRunningTime());
  }
  TimePoint GetRunningTime() const { return clock_.GetTime(scheduler_.GetTime()); }
  void OpenUnitsBelow(uint64_t unit_count);

  void MakeInputs(InputRequest request) override { callbacks_->RequestInputs(std::move(request)); }
  bool ReadsPayloads() const override { return static_cast<bool>(ensemble_.handle_result); }
  void HandleSaved(const ResultBatch& batch, const RangeSet& units,
                   const std::vector<uint64_t>& positions) override;
  BatchDecision CheckContext(const ResultBatch& batch) override {
    if (!batch.units.Intersect(log_->state().unaudited_units).empty()) return BatchDecision::kHold;
    const BatchDecision decision = guard_->contexts().checker().CheckBatch(batch);
    return decision == BatchDecision::kAppend && guard_->files().AwaitsMasterFile(batch)
               ? BatchDecision::kHold
               : decision;
  }
  BatchDecision CheckHeldUnit(const ResultBatch& batch) override {
    return guard_->contexts().checker().CheckHeldUnit(batch);
  }
  std::optional<SharedBytes> SpillBatch(ByteView encoded) override {
    return guard_->contexts().SpillBatch(encoded);
  }
  BatchDecision CheckObservation(const ResultBatch& batch) override { return guard_->CheckBatchFiles(batch); }
  std::optional<std::string> CheckResultType(const ResultBatch& batch) override {
    return type_selector_ ? type_selector_->CheckBatch(batch) : std::nullopt;
  }
  void HandleFailed(const UnitFailure& failure) override { callbacks_->AddFailure(failure, log_->state()); }

  // ---- On the callback thread. ----
  TimePoint GetCallbackTime() const override { return scheduler_.GetTime(); }
  void HandleInputs(InputRequest request, std::vector<InputBlock> inputs, Duration production_time) override;
  void OpenUnits(const AdditionRecord& addition) override;
  void RecordExtendedTable(ExtendedTable table) override;
  void HandleAuditEnd() override;

  const ProcessContext& context_;
  const EnsembleDefinition& ensemble_;
  ProcessRecord& record_;
  ResultLog* log_ = nullptr;
  std::optional<ExperimentGuard> guard_;
  std::optional<MasterNode> node_;
  std::unique_ptr<UnitSource> source_;      // The derived class may set it after Start.
  bool is_awaiting_context_check_ = false;  // Nothing else keeps the round from ending.
  std::string site_wait_;  // From ExperimentGuard::DescribeAwaitedSite, once all units have ended.

 private:
  void Flush();
  void ApplySteering();
  bool HasLostLogFiles() const;

  const MasterHost host_;
  EventScheduler& scheduler_ = host_.scheduler;
  RunningClock clock_{SchedulerTimings().report_interval, scheduler_.GetTime()};
  std::optional<MasterCallbacks> callbacks_;
  std::optional<ResultTypeSelector> type_selector_;
  uint64_t open_unit_count_ = 0;
  uint64_t committed_position_ = 0;
  std::optional<uint64_t> final_position_;  // The end of the log at the first CheckEnd.
  size_t applied_command_count_ = 0;
  bool is_round_open_ = false;
  bool is_verified_ = false;
  bool is_flush_scheduled_ = false;
  bool is_plan_timer_running_ = false;
};

}  // namespace metacomm
