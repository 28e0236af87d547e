#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>

#include "ensemble/ensemble.h"
#include "ensemble/master/generations/input_audit.h"
#include "ensemble/master/leases/lease_scheduler.h"
#include "ensemble/master/outcome_queue.h"

namespace metacomm {

// Runs the master's user callbacks on one thread, while the progress thread adds work. The program gets the
// outcomes in the order of the log, and adds units in response. A restarted master replays that order, so the
// program adds the same units again, and rebuilds the state from which it makes their inputs.
//
// Inputs come first, but take at most half of the thread's time while outcomes or the input audit wait.
class MasterCallbacks {
 public:
  // Called on the callback thread.
  class Environment {
   public:
    virtual ~Environment() = default;
    virtual TimePoint GetCallbackTime() const = 0;  // Also called on the progress thread.
    virtual void HandleInputs(InputRequest request, std::vector<InputBlock> inputs,
                              Duration production_time) = 0;
    // The program can make the inputs of these units. The log may lack them. Ends in SetUnitsEnded.
    virtual void OpenUnits(const AdditionRecord& addition) = 0;
    // Precedes OpenUnits for appended rows.
    virtual void RecordExtendedTable(ExtendedTable table) = 0;
    // Follows each call of handle_result, before the units that it has added. It may throw.
    virtual void CheckHandledResult(uint64_t /*unit_id*/, const TypePtr& /*type*/, ByteView /*result*/) {}
    // All stored inputs match.
    virtual void HandleAuditEnd() = 0;
    // The callbacks have nothing to do until the next event.
    virtual void HandleIdleCallbacks() {}
  };

  // `stored` is the state of the log at the start.
  MasterCallbacks(const EnsembleDefinition& ensemble, FileSystem& file_system,
                  const std::string& log_directory, const LogState& stored, InputAudit audit,
                  AuditOrder audit_order, Environment& environment);

  // ---- On the progress thread. ----
  void RequestInputs(InputRequest request);
  void AddResults(const ResultBatch& batch, const RangeSet& units, const std::vector<uint64_t>& positions,
                  const LogState& state);
  void AddFailure(const UnitFailure& failure, const LogState& state);
  // The log has been verified, so earlier outcomes may be read.
  void AllowReplay();
  // Each needed unit below `unit_count` has a durable outcome, and it has been added.
  void SetUnitsEnded(uint64_t unit_count);
  // The stored table has this many rows. Those that the job lacks become units.
  void SetRowCount(uint64_t row_count);
  // Makes Run and RunStep throw.
  void Abort(std::exception_ptr error);

  // ---- On the callback thread. Both may throw InputsChanged and RestartRequired. ----
  // Returns when the program has handled every outcome, and adds no unit.
  void Run();
  // Does a part of that without waiting. Returns false if there is nothing to do.
  bool RunStep();
  bool has_ended() const { return has_ended_; }

 private:
  struct QueuedRequest {
    InputRequest request;
    TimePoint arrival_time;
  };

  template <typename Function>
  void ModifyQueues(Function&& change);
  // Serves one request, unless `must_share_time` and other work is due. Throws after Abort.
  bool ServeInputRequest(bool must_share_time);
  void ServeDueInputRequests();
  template <typename Function>
  void HandleOutcome(uint64_t unit_id, Function&& call_handler);
  void AddUnits(uint64_t count, AdditionKind kind);
  void AddAppendedRows();
  // Returns whether the program adds a round.
  bool PlanRound();
  // Checks stored inputs until `duration` has passed, or none is left.
  void AuditInputs(Duration duration);
  void AuditEarlierRound();
  void ReportAuditEnd();

  const EnsembleDefinition& ensemble_;
  FileSystem& file_system_;
  Environment& environment_;
  const JobRecord stored_job_;
  std::optional<OutcomeQueue> outcomes_;  // Only with handle_result.
  const OutcomeQueue::Visitor visitor_;

  // ---- The callback thread's. ----
  bool has_started_ = false, has_planned_end_ = false, has_ended_ = false;
  uint64_t unit_count_ = 0, handled_count_ = 0;
  uint64_t round_begin_ = 0;  // The first unit of the latest round.
  TimePoint next_input_time_;
  InputAudit audit_;
  const AuditOrder audit_order_;
  Duration replay_audit_time_;  // What is left for the audit of units that later ones depend on.
  // While this file exists, the inputs of a round are checked before the next round is planned.
  const std::string audit_marker_path_;
  const bool audits_each_round_;
  bool has_audited_earlier_round_ = false;

  std::mutex mutex_;
  std::condition_variable changed_;
  bool has_changed_ = false;
  std::atomic<bool> is_interrupted_ = false;  // An input request or an error is waiting.
  std::deque<QueuedRequest> input_requests_;
  std::optional<uint64_t> ended_unit_count_;
  uint64_t row_count_ = 0;
  std::exception_ptr error_;
};

}  // namespace metacomm
