#pragma once

#include "ensemble/master/contexts/check_task.h"
#include "ensemble/master/contexts/checked_stage.h"
#include "ensemble/master/contexts/held_unit_tracker.h"
#include "ensemble/master/contexts/reference_loader.h"
#include "ensemble/master/contexts/site_file_comparator.h"

namespace metacomm {

// The check of one context: it selects a unit, has it executed, and records the verdict
// (docs/internals/contexts.md).
class ContextCheck {
 public:
  using PathChange = InputFileMonitor::PathChange;
  struct StageServices {
    std::function<std::optional<uint32_t>(uint64_t unit_id)> find_unit_stage;  // As in UnitSource.
    std::function<bool(uint32_t stage_index)> has_side_effects;
  };
  // What the checks of all contexts use.
  struct Services {
    ContextRegistry& registry;
    HeldUnitTracker& held_units;
    ReferenceLoader& loader;
    const SiteFileComparator& site_files;
    std::function<bool(uint32_t context_id)> is_busy;   // Whether Occupies holds for any check.
    bool was_job_finished = false;                      // When this master started.
    const std::vector<CheckedStage>* stages = nullptr;  // Of a study.
    StageServices stage_services;                       // Likewise.
  };

  ContextCheck(uint32_t context_id, const Services& services)
      : id_(context_id),
        services_(services),
        registry_(services.registry),
        held_units_(services.held_units) {}

  // The context must be pending. Returns whether a verdict is still expected.
  bool Advance();
  // Makes the context pending, because its units find other files than before.
  void RevokeTrust(const PathChange& change);
  // Forgets the comparison, whose context a new revision has removed.
  void Reset();

  // Takes any check's result.
  void HandleResult(const ContextResult& result);
  // Returns whether the task is for `context_id`.
  bool HandleActivity(uint32_t context_id, const ContextActivity& activity);
  // `unit` is nullopt if the one with `requested_unit_id` cannot be loaded.
  void HandlePeerUnit(uint64_t requested_unit_id, std::optional<CheckedUnit> unit);

  // For a study. Whether the unit's stage still awaits its check, for which no saved row will do.
  bool NeedsHeldRow(uint64_t unit_id) const;
  bool HasTask() const { return attempt_.has_value(); }
  // A context has one task at a time, as the checked one or as a peer.
  bool Occupies(uint32_t context_id) const;
  bool HasTriedEnoughUnits() const { return comparison_.failed_units.size() >= 3; }
  bool HasAwaitedResultFor(Duration duration) const;
  // As in ContextChecker.
  bool PrecedesFileCheck(const ResultBatch& batch) const { return batch.generation < file_check_generation_; }

 private:
  // Until a verdict.
  struct Comparison {
    std::vector<std::string> differences;  // From the trusted contexts.
    RangeSet failed_units;                 // They have failed in the context or in its peer.
    std::optional<CheckedUnit> peer_unit;
    bool uses_held_unit = false;
    bool is_reversed = false;  // A peer reproduces a result that the context's site has saved.
    bool has_peer_failed = false;
    bool has_other_inputs = false;  // A saved unit has been repeated with files of a later call.
    std::string file_difference;    // From SiteFileComparator::DescribeUnpairedFiles.
  };
  // It compares one unit. Until it has a `reproduction`, the task is that of a peer, or follows its failure.
  struct Attempt {
    CheckTask task;
    std::optional<Reproduction> reproduction;
    std::optional<SiteIndex> reference_site;  // That has computed the saved result which the context repeats.
    std::vector<ObservedFile> peer_files;     // As ContextResult::input_files.
    bool omits_fields = false;                // The saved result has lost stored fields.
    bool has_erased_file = false;             // By a failed execution.
    bool tests_replacement = false;  // The task only shows whether the held unit can replace its output.
  };

  const ContextHistory::Context& context() const { return *registry_.FindContext(id_); }
  RangeSet GetOwnUnits() const { return context().units.Intersect(registry_.progress().open_units); }
  bool IsRelevant() const;
  bool HasResults() const { return !context().units.empty() || held_units_.HasHeldBatch(id_); }
  bool CanReverse() const;
  void Reverse();

  // These return why no attempt can begin now, or an empty string if one has begun or is about to.
  std::string BeginAttempt();
  std::string BeginHeldAttempt();
  std::string BeginPeerAttempt(const RangeSet& candidates);
  std::string DescribeFailedUnits(const std::string& reason) const;
  void BeginReproduction(ValueSample reference);
  void CompareFiles(const ContextResult& result);
  // Returns false while its peer is busy.
  bool HandleFailedReproduction();
  // Returns whether a verdict is still expected.
  bool ContinueAttempt();
  void FailAttempt(bool can_replace_output = false);
  void EndAttempt();

  // The context of a study stays pending until it has reproduced a result of each stage that its site runs.
  bool AdvanceStages();
  // Whether the temporary data of the stage's saved rows is gone, and a peer can compute a held row instead.
  bool LacksCompleteReference(const CheckedStage& stage) const;
  // Returns false unless a held row is being checked.
  bool AdvanceHeldRow();
  RangeSet SelectStageReferences(const CheckedStage& stage) const;
  // Returns false if no result of the stage can be repeated yet.
  bool BeginStageAttempt(size_t stage_index);
  void SkipStage(const std::string& reason);
  void FinishStage(std::string remark);
  // Whether the context's site has saved a result of the stage in this revision.
  bool HasRunStage(const CheckedStage& stage) const;
  // Returns ContextRecord::message. With `is_final`, it also names the stages that await a reference.
  std::string DescribeStages(bool is_final) const;
  void ConcludeStages();
  std::string DescribeUnit(uint64_t unit_id) const;

  void PostponeVerdict(const std::string& reason);
  void RecordOutcome();
  void RecordAgreement(ContextRecord record, ContextVerdict verdict = ContextVerdict::kAgreed);
  void RecordFailure(ContextRecord record);
  void RecordUnchecked(ContextRecord record, const std::string& reason);

  const uint32_t id_;
  const Services& services_;
  ContextRegistry& registry_;
  HeldUnitTracker& held_units_;
  Comparison comparison_;
  std::optional<Attempt> attempt_;
  std::optional<size_t> stage_index_;             // That is being checked.
  std::map<size_t, std::string> skipped_stages_;  // Each with the reason.
  std::optional<PathChange> path_change_;         // From RevokeTrust.
  uint64_t file_check_generation_ = 0;            // It followed the latest check of a PathChange.
};

}  // namespace metacomm
