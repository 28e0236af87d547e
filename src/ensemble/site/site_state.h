#pragma once

#include <deque>

#include "ensemble/protocol/messages.h"
#include "ensemble/protocol/unit_table.h"

namespace metacomm {

// The state of a unit that a site has leased.
enum class UnitState : uint8_t {
  kRetry,        // Has an AttemptRecord. Runs first, and alone.
  kReissued,     // Its worker or result was lost. Runs before the queue.
  kQueued,       // Waits for a worker.
  kCopy,         // Runs elsewhere too, or is often preempted. Waits for an empty queue.
  kStarted,      // A worker has it, or a gateway has its result.
  kUnconfirmed,  // Has failed. That counts once the same worker has passed a health check.
  kUnaccounted,  // Started, but neither had it at the latest check.
  kReturning,    // Goes back to the master with the next report.
  kRefused,      // Likewise, because its input or result does not fit this site's ABI.
  kCount
};

// What every gateway of a site knows, so that any of them can become the dispatcher: the site's leases, which
// the dispatcher changes and the others mirror, and the results that each gateway holds.
class SiteState {
 public:
  // ---- Changes by the dispatcher. ----
  // Drops the inputs and attempts that are not valid with `ensemble`.
  void SetEnsemble(EnsembleDescription ensemble);
  void AddInputs(const std::vector<InputBlock>& inputs);
  // Adds a lease on `units`, or changes their state. A unit that waits for a worker and has no input is
  // returned instead.
  void SetState(RangeSet units, UnitState state);
  void RemoveLease(const RangeSet& units);
  // From the first call on, has_classes is true. Every gateway also calls it for its stored classes.
  void SetClasses(const UnitClasses& classes);
  // Makes queued_classes and started_classes valid after changes by ApplyMirror.
  void IndexQueue();
  AttemptRecord& ModifyAttempts(uint64_t unit_id);
  void ClearAttempts(const RangeSet& units);
  // The input of this unit is kept after its lease has ended.
  void SetCanary(std::optional<uint64_t> unit_id) { canary_ = unit_id; }
  // Likewise, for the units of one UnitClass::rank.
  void SetStageCanary(int32_t rank, uint64_t unit_id) { stage_canaries_[rank] = unit_id; }
  // The unit can no longer run.
  void DropCanary(uint64_t unit_id);
  void SetSteering(SiteSteering steering);
  // Continues the mirrored counter if there is one.
  void StartDeathCounter(Incarnation id) { deaths_.id = deaths_.id != 0 ? deaths_.id : id; }
  // Has no effect if this dispatcher or a predecessor has recorded the worker lately.
  void RecordWorkerEnd(const ProcessId& worker, bool is_death);
  // Returns the changes since the previous call.
  std::optional<LeaseMirror> TakeMirrorUpdate();
  // Returns the whole state of the leases, with the resident inputs, in messages of bounded size.
  std::vector<LeaseMirror> GetMirrorSnapshot() const;

  // ---- On every gateway. ----
  void ApplyMirror(const LeaseMirror& mirror);
  void ApplyBacklogUpdate(uint16_t gateway_index, const BacklogUpdate& update);
  void ForgetBacklog(uint16_t gateway_index);
  // Frees the inputs and attempt records of units that are no longer leased.
  void Prune();

  // Returns those of `units` whose results no gateway holds.
  RangeSet SubtractHeld(RangeSet units) const;
  // Likewise, but only leased ones.
  RangeSet SelectUnfinished(const RangeSet& units) const {
    return SubtractHeld(units.Intersect(leases_.units()));
  }
  const RangeSet& GetHeldUnits() const { return held_units_; }
  uint64_t GetFreeSpoolSize() const;
  uint64_t GetBacklogSize() const;
  uint64_t GetBacklogCount() const;
  // The leased units that no worker has started.
  RangeSet GetWaitingUnits() const;
  // The bytes of inputs that the site can hold.
  uint64_t GetInputCapacity() const { return input_capacity_; }
  // The bytes of shared input that the site must fetch before it can start a unit.
  uint64_t GetMissingSharedSize() const { return missing_shared_size_; }
  uint64_t GetSharedSize() const { return shared_size_; }
  void SetInputSizes(uint64_t capacity, uint64_t missing_shared_size) {
    input_capacity_ = capacity;
    missing_shared_size_ = missing_shared_size;
  }

  const EnsembleDescription& ensemble() const { return ensemble_; }
  const UnitTable<UnitState>& leases() const { return leases_; }
  bool has_classes() const { return has_classes_; }
  const UnitClassIndex& classes() const { return classes_; }
  // Of the units in kQueued, while has_classes.
  const UnitClassIndex& queued_classes() const { return queued_classes_; }
  // Likewise, of those in kStarted.
  const UnitClassIndex& started_classes() const { return started_classes_; }
  // Changes with each new class of a unit.
  uint64_t class_version() const { return class_version_; }
  const InputStore& inputs() const { return inputs_; }
  InputStore& mutable_inputs() { return inputs_; }
  const AttemptMap& attempts() const { return attempts_; }
  // Empty for a unit without a record.
  const AttemptRecord& GetAttempts(uint64_t unit_id) const;
  // Absent until the site has had a directive in this launch.
  const std::optional<SiteSteering>& steering() const { return steering_; }
  const DeathCounter& deaths() const { return deaths_; }
  // A unit that has succeeded. Running it again shows whether a failure is the worker's or the unit's.
  std::optional<uint64_t> canary() const { return canary_; }
  const std::map<int32_t, uint64_t>& stage_canaries() const { return stage_canaries_; }

 private:
  struct Backlog {
    RangeSet units;
    uint64_t size = 0, free_size = 0;
  };

  void DescribeLeases(const RangeSet& units, LeaseMirror& mirror) const;
  // Erases those of `units` from held_units_ that no gateway has.
  void UpdateHeldUnits(RangeSet units);
  void AddEndedWorker(const ProcessId& worker);

  EnsembleDescription ensemble_;
  UnitTable<UnitState> leases_;
  UnitClassIndex classes_, queued_classes_, started_classes_;
  RangeSet unmirrored_class_units_;
  bool has_classes_ = false;
  uint64_t class_version_ = 0;
  InputStore inputs_;
  uint64_t input_capacity_ = uint64_t{96} << 20, shared_size_ = 0, missing_shared_size_ = 0;
  AttemptMap attempts_;
  std::optional<uint64_t> canary_;
  std::map<int32_t, uint64_t> stage_canaries_;
  std::optional<SiteSteering> steering_;
  DeathCounter deaths_;
  std::deque<ProcessId> ended_workers_;  // The latest ones.
  LeaseMirror pending_mirror_;
  std::map<uint16_t, Backlog> backlogs_;
  // Their union. It has few ranges, whereas the gateways take the results of neighbouring units in turns.
  RangeSet held_units_;
};

}  // namespace metacomm
