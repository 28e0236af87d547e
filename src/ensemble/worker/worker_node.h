#pragma once

#include <deque>

#include "datatype/type.h"
#include "ensemble/observer/fence_status.h"
#include "ensemble/observer/input_reporter.h"
#include "ensemble/protocol/result_outbox.h"
#include "ensemble/worker/processor_time.h"

namespace metacomm {

class WorkerEnvironment {
 public:
  virtual ~WorkerEnvironment() = default;
  virtual void Send(uint16_t gateway_index, const Message& message) = 0;
  virtual TimePoint GetTime() const { return GetMonotonicTime(); }
  virtual Duration MeasureProcessorTime() const { return MeasureProcessTreeTime(); }
  // Precedes the return of an abandoned unit with side effects, whose next attempt may start at once.
  virtual void EndUnitProcesses() {}
  virtual HostDescription DescribeHost() const { return {}; }
};

// The protocol of one ensemble worker, without I/O: it requests units from the site's dispatcher, batches
// their results and retains them until they are saved. Call Flush after each group of other calls.
class WorkerNode {
 public:
  struct Unit {
    uint64_t id;
    ByteView input;  // Valid until the unit ends.
  };

  WorkerNode(const ProcessContext& context, SharedBytes result_type, WorkerEnvironment& environment);

  void HandleConnected(uint16_t gateway_index);
  void HandleDisconnected(uint16_t gateway_index);
  void HandleMessage(uint16_t gateway_index, Message message);

  // Returns the next unit, unless none is queued or the result buffer is full. ensemble() describes its
  // input.
  std::optional<Unit> StartUnit(TimePoint now);
  bool CanStartUnit() const;
  bool HasQueuedUnits() const { return queued_count_ > 0; }
  // These end the running unit, unless it has been returned. FinishUnit may move from `result`.
  void FinishUnit(Bytes& result, TimePoint now, uint64_t peak_memory_size = 0);
  void FailUnit(ReturnReason reason, const std::string& message, uint64_t memory_size = 0);
  // Like FailUnit and BeginDrain, for a unit whose code runs until the process exits. With side effects, the
  // unit is returned only when nothing delays that exit.
  void AbandonUnit(ReturnReason reason, const std::string& message, uint64_t memory_size = 0);
  // For the results of the following calls of FinishUnit.
  void SetResultType(const Type& type);
  void SetFenceEpoch(uint32_t epoch) {
    if (epoch == batch_prototype_.fence_epoch) return;
    CloseBatch();
    batch_prototype_.fence_epoch = epoch;
  }
  void SetContextId(uint32_t context_id) { batch_prototype_.context_id = context_id; }
  // The running unit has returned, and its outcome waits for a verdict. No timeout applies to that wait.
  void StopTimeouts() { are_timeouts_stopped_ = true; }
  // While the worker is busy with something other than a unit, it returns its queue and takes no unit.
  void SetBusy(bool is_busy) {
    is_stalled_ = is_busy;
    needs_flush_ = true;
    ReturnQueuedUnits();
    CloseBatch();
  }
  // Of the running unit and the queued ones, or of the invitation. See Assignment.
  const std::optional<ResourceNeeds>& needs() const { return needs_; }
  // Asks the other hosts of the running unit to join it.
  void SendInvitation(const NodeInvitation& invitation) {
    if (dispatcher_) environment_.Send(*dispatcher_, invitation);
  }
  // While it has one, the worker is busy.
  const std::optional<NodeInvitation>& invitation() const { return invitation_; }
  void EndInvitation() {
    invitation_.reset();
    SetBusy(false);
  }
  bool is_draining() const { return is_draining_; }
  bool IsPaused() const { return dispatcher_ && gateways_[*dispatcher_].state.is_paused; }
  // The worker has the shared files of the description with this content hash. Until then it takes no unit.
  void SetPreparedHash(uint64_t content_hash) {
    prepared_hash_ = content_hash;
    needs_flush_ = true;
  }
  // Returns the unstarted units and takes no more.
  void BeginDrain();
  // The same, for a process that is replaced at once. Small results need only have been sent.
  void BeginRestart() {
    is_restarting_ = true;
    BeginDrain();
  }
  // The host is lost at `deadline`, on the environment's clock.
  void SetHostDeadline(TimePoint deadline);
  // These are about the running unit.
  void ReportCheckpoint(const CheckpointReport& checkpoint);
  void RecordSideEffects();
  // The units have side effects that no observer sees.
  void RecordUnobserved();
  bool PresumesSideEffects() const { return has_side_effects_ || site_presumes_side_effects_; }
  // Until EndCheck, the next three methods apply to the task's execution.
  void BeginCheck(const ContextTask& task, TimePoint now);
  void EndCheck() {
    checked_unit_.reset();
    fence_wait_.reset();
  }
  FenceExecution DescribeExecution() const {
    return {ensemble_.discards.GetUnitGeneration(GetFencedUnit().value()), launch_epoch_,
            batch_prototype_.site, !running_unit_};
  }
  std::optional<uint64_t> GetFencedUnit() const { return running_unit_ ? running_unit_ : checked_unit_; }
  // Precedes each Tick. No timeout applies while the unit waits, but a blocked one is abandoned in the end.
  void SetFenceStatus(const FenceStatus& status, TimePoint now);
  // For the running unit, or 0.
  uint32_t granted_epoch() const { return fence_wait_ ? fence_wait_->granted_epoch : 0; }
  bool HasUndeliveredUnits() const { return !undelivered_units_.empty(); }

  // Sends what is due.
  void Flush();
  bool needs_flush() const { return needs_flush_; }
  // Must be called after about GetTickInterval() while NeedsTick. Any other call may shorten that interval.
  void Tick(TimePoint now);
  // Call it before Tick, with the time since the previous one in which the unit has waited for a transfer.
  void AddWaitTime(Duration time, TimePoint now);
  bool NeedsTick() const { return running_unit_.has_value(); }
  Duration GetTickInterval() const;
  static constexpr Duration kTickInterval = 250ms;

  const EnsembleDescription& ensemble() const { return ensemble_; }
  InputReporter& input_reporter() { return input_reporter_; }
  bool is_finished() const { return is_finished_; }
  bool is_aborted() const { return is_aborted_; }
  // The worker drains, because no unit fits its host's remaining time.
  bool is_released() const { return is_released_; }
  // Whether the process must exit: it drains, its unit has ended or is abandoned, and each result is saved or
  // spooled.
  bool IsDrained() const;

 private:
  struct Gateway {
    bool is_connected = false;
    TimePoint ready_time;  // From which it may replace a connected relay.
    GatewayState state;
  };
  struct LargeResult {
    uint64_t unit_id;
    Fragment next_fragment;
    SharedBytes bytes;
    BatchCost cost;
  };

  void SelectDispatcher();
  void SelectRelay();
  void HandleAcknowledgement(const BatchAcknowledgement& acknowledgement);
  // Returns the unit that was running.
  uint64_t EndExecution();
  void SendDelayedReturn();
  Duration GetRunningTime() const;
  Duration GetMaxTickInterval() const;
  Duration GetBatchDuration() const;
  bool IsUnitHung(TimePoint now);
  void CloseBatch();
  void InsertBatch(ResultBatch& batch);
  bool HasFilledBuffer(size_t min_size) const;
  bool IsBufferFull() const;
  void ReleaseSpooledBatches();
  void CutFragments();
  void SendProgress();
  void ReturnQueuedUnits();
  uint32_t GetRequestCount() const;
  bool CanTakeUnits() const {
    return !is_draining_ && !is_stalled_ &&
           (ensemble_.shared_files.empty() || ensemble_.GetContentHash() == prepared_hash_);
  }

  WorkerEnvironment& environment_;
  const std::optional<Duration> unit_timeout_;
  ResultBatch batch_prototype_;
  TypeRegistry types_;
  std::vector<Gateway> gateways_;
  const std::vector<uint16_t> relay_order_;  // Gateway indices, the most preferred first.
  bool has_lost_gateway_ = false;
  TimePoint tick_time_;
  std::optional<uint16_t> dispatcher_, relay_;
  uint64_t dispatcher_term_ = 0;
  EnsembleDescription ensemble_;
  uint64_t prepared_hash_ = 0;
  uint64_t launch_epoch_ = 0;  // The latest of any Assignment.
  bool is_finished_ = false;
  bool is_aborted_ = false;
  bool is_draining_ = false;
  bool is_restarting_ = false;
  bool is_released_ = false;
  bool has_side_effects_ = false;
  bool site_presumes_side_effects_ = false;  // As of the latest Assignment.
  bool is_unobserved_ = false;
  bool needs_flush_ = false;
  std::optional<TimePoint> host_deadline_;
  Duration host_time_limit_{};

  // A queued block, with the next unit to run.
  struct QueuedBlock {
    InputBlock block;
    uint64_t next_unit;
    bool is_urgent;
  };
  std::deque<QueuedBlock> queue_;
  std::optional<ResourceNeeds> needs_;
  std::optional<NodeInvitation> invitation_;
  uint64_t queued_count_ = 0;
  std::optional<uint64_t> running_unit_, checked_unit_;
  SharedBytes running_payload_;  // Owns the running unit's input.
  TimePoint start_time_;
  TimePoint end_time_, busy_since_;     // Of the latest success, and of the units that ran back to back.
  Duration running_time_{};             // As of the latest tick.
  Duration wait_time_{};                // The part of it that no timeout counts.
  std::optional<int> stop_tick_count_;  // Since a WorkerStop, or the discard of the running unit.
  bool is_stalled_ = false;             // The running unit has taken far longer than expected.
  Duration resumed_time_{};             // The progress of the checkpoint from which it started.
  uint32_t restart_count_ = 0;
  std::optional<uint64_t> retried_unit_;  // The latest with earlier attempts.
  uint32_t earlier_attempt_count_ = 0;
  struct HangCheck {
    Duration idle_timeout{}, processor_time{};
    TimePoint time;
  };
  std::optional<HangCheck> hang_check_;
  std::optional<UnitReturn> delayed_return_;  // Of AbandonUnit.
  bool are_timeouts_stopped_ = false;
  struct FenceWait {
    uint64_t execution_id = 0;
    TimePoint deadline, request_time;
    std::optional<FenceRequest> request;
    uint32_t granted_epoch = 0;
  };
  std::optional<FenceWait> fence_wait_;  // While a mutation of the running unit waits.
  RangeSet undelivered_units_, saved_units_;

  double unit_seconds_ = 0;                  // Moving average; zero before the first unit.
  size_t input_size_ = 0, result_size_ = 0;  // Of the latest unit.
  bool is_running_urgent_unit_ = false;
  uint32_t batch_unit_count_ = 1;
  bool is_request_pending_ = false;
  bool was_assignment_short_ = false;  // The latest one had fewer units than requested.
  bool must_report_ = false;           // For example, an urgent assignment has arrived.
  WorkerProgress progress_;

  // The open batch has open_units_, and then the consecutive units [open_range_begin_, open_range_end_).
  RangeSet open_units_;
  uint64_t open_range_begin_ = 0, open_range_end_ = 0;
  BatchCostBuilder open_cost_;
  std::vector<uint32_t> open_sizes_;
  Bytes open_payload_;
  TimePoint open_time_;
  std::optional<LargeResult> large_result_;
  uint64_t execution_count_ = 0;
  InputReporter input_reporter_;
  ResultOutbox outbox_{0};
  RangeSet spooled_batches_;
};

}  // namespace metacomm
