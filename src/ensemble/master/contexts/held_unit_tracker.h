#pragma once

#include "ensemble/master/contexts/context_registry.h"
#include "ensemble/master/master_node.h"

namespace metacomm {

// Keeps one finished unit of a context from being saved while a check repeats it.
class HeldUnitTracker {
 public:
  struct HeldUnit {
    RangeSet units;  // Of its batch. The first is compared.
    std::optional<TimePoint> start_time;
    bool is_released = false;
    // The batch is another context's. A peer reproduces the result that SampleHeldResult returns.
    bool is_recomputed = false;
  };
  using ContextPredicate = std::function<bool(const ContextHistory::Context&)>;
  using StageFinder = std::function<std::optional<uint32_t>(uint64_t unit_id)>;

  HeldUnitTracker(ContextRegistry& registry, ResultFileDecoder decode_file);

  // As ContextChecker::CheckHeldUnit. `find_unit_stage` is empty unless the job is a study.
  BatchDecision CheckBatch(const ResultBatch& batch, const ContextPredicate& needs_held_unit,
                           const StageFinder& find_unit_stage);
  // Returns null once it is released.
  const HeldUnit* FindHeldUnit(uint32_t context_id) const;
  // Returns nullopt unless the master has kept that result of the context.
  std::optional<ValueSample> SampleHeldResult(uint32_t context_id, uint64_t unit_id) const;
  // It omits stored fields, and decodes no file. Returns nullopt for a fragment.
  std::optional<ValueSample> SampleFirstResult(const ResultBatch& batch) const;
  // Discards the executions of a repeated unit, so that its files will be those of the one whose result is
  // saved.
  void ReleaseUnit(uint32_t context_id);
  // The check of the unit has lost its worker, so its last run may be held instead.
  void AllowSecondHold(uint64_t unit_id) { formerly_held_units_.Erase(unit_id); }
  // Forgets the held units that have an outcome. Returns whether there are others, and nothing else is left
  // to compute.
  bool RemoveFinishedUnits();
  bool is_idle() const { return is_idle_; }  // The latest result of that.
  // Releases the units for which no check can begin. `is_idle` is the result of RemoveFinishedUnits.
  void ReleaseUnusedUnits(bool is_idle, const ContextPredicate& has_task);
  void Reset();

  // Whether any batch of the context has been held since its latest agreement.
  bool HasHeldBatch(uint32_t context_id) const { return held_context_ids_.contains(context_id); }
  void SetHeldBatch(uint32_t context_id, bool is_held);

  // A relay may still be running a held unit for the previous master of this launch.
  bool HasInheritedTasks() const { return !inherited_context_ids_.empty(); }
  void ProbeInheritedTasks();
  // `has_own_task` is true if this master has a task for the context.
  void HandleActivity(uint32_t context_id, const ContextActivity& activity, bool has_own_task);

 private:
  struct HeldResult {
    uint64_t unit_id = 0;
    ResultBatch batch;
  };

  void HoldUnits(uint32_t context_id, const RangeSet& units);
  void KeepResult(const ResultBatch& batch, uint64_t unit_id);
  // Returns whether `batch` is held for the check of another context, which has lost its held unit.
  bool HoldRecomputedUnit(const ResultBatch& batch, const ContextPredicate& needs_held_unit);

  ContextRegistry& registry_;
  const ResultFileDecoder decode_file_;
  std::map<uint32_t, HeldUnit> held_units_;      // By context id.
  std::map<uint32_t, HeldResult> held_results_;  // By context id: of its latest held unit.
  // By context id and stage: the units of a batch that waits until the context's held unit is saved.
  std::map<std::pair<uint32_t, uint32_t>, RangeSet> queued_units_;
  RangeSet formerly_held_units_;
  bool is_idle_ = false;
  std::set<uint32_t> held_context_ids_, inherited_context_ids_;
  std::optional<TimePoint> first_probe_time_;
};

}  // namespace metacomm
