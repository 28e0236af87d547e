#pragma once

#include "ensemble/master/contexts/check_scope.h"
#include "ensemble/master/contexts/check_task.h"
#include "ensemble/master/contexts/held_unit_tracker.h"
#include "ensemble/master/contexts/reference_loader.h"
#include "ensemble/master/contexts/site_file_comparator.h"

namespace metacomm {

// The check of one context: it selects a unit of each CheckScope, has it executed, and records the verdict
// (docs/internals/contexts.md). The context stays pending until it has agreed in all of them.
class ContextCheck {
 public:
  using PathChange = InputFileMonitor::PathChange;
  // What the checks of all contexts use.
  struct Services {
    ContextRegistry& registry;
    HeldUnitTracker& held_units;
    ReferenceLoader& loader;
    const SiteFileComparator& site_files;
    std::function<bool(uint32_t context_id)> is_busy;  // Whether Occupies holds for any check.
    bool was_job_finished = false;                     // When this master started.
    StageServices study;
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
  // Forgets the comparisons, whose context a new revision has removed.
  void Reset();

  // Takes any check's result.
  void HandleResult(const ContextResult& result);
  // Returns whether the task is for `context_id`.
  bool HandleActivity(uint32_t context_id, const ContextActivity& activity);
  // `unit` is nullopt if none of the request's can be loaded, or has one of its sought fields.
  void HandleLoadedUnit(const ReferenceLoader::Request& request, std::optional<CheckedUnit> unit);

  // Whether the batch's first unit would advance the check, for which no saved one will do.
  bool NeedsHeldUnit(const ResultBatch& batch);
  // Adds the saved units that the check is using, and those that it has found to be of no use.
  void ListUnits(RangeSet& used_units, RangeSet& useless_units) const;
  bool HasTask() const { return attempt_.has_value(); }
  // A context has one task at a time, as the checked one or as a peer.
  bool Occupies(uint32_t context_id) const;
  bool HasAwaitedResultFor(Duration duration) const;
  // As in ContextChecker.
  bool PrecedesFileCheck(const ResultBatch& batch) const { return batch.generation < file_check_generation_; }

 private:
  // Attempts that follow each other without a delay.
  struct Series {
    RangeSet failed_units;     // They have failed in the context or in its peer.
    std::string failure;       // What the latest of them has done.
    bool is_silent = false;    // The context has not answered.
    bool is_reversed = false;  // A peer reproduces a result that the context's site has saved.
    bool has_peer_failed = false;
    std::optional<TimePoint> retry_time;  // Once it has no further unit: of the next series.
    bool is_last = false;                 // It has run when nothing else was left to compute.

    bool HasTriedEnoughUnits() const { return failed_units.size() >= 3; }
  };
  // For a saved unit that has values in the fields which were dry in the compared ones.
  struct Search {
    enum class Phase : uint8_t { kIdle, kUnitsOfOthers, kOwnUnits };
    Phase phase = Phase::kIdle;  // The next one.
    RangeSet examined_units;
    uint64_t saved_count = 0;  // Of the job, when the latest search began.
    bool has_found_own_unit = false;
    bool has_found_unit = false;  // In the latest search. It has not been compared.
    bool was_at_end = false;      // It has begun at the end of a round.
    int repetition_count = 0;     // Of searches at the end of a round.
    TimePoint next_sample_time;   // Of a batch that may be held.
    uint64_t held_count = 0;      // The context's results when a batch was held without a sample.
  };
  // Of one scope.
  struct Comparison {
    Series series;
    Search search;
    Duration retry_interval{};
    std::optional<CheckedUnit> unit;  // For the next attempt.
    uint64_t unit_generation = 0;     // In which it was loaded.
    std::optional<TimePoint>
        peer_absence_time;  // Since which it has had an obstacle, and could expect no peer.
    int loss_count = 0;     // Of its attempts.
    bool uses_held_unit = false;
    bool has_other_inputs = false;  // A saved unit has been repeated with files of a later call.
    bool is_reported = false;       // The user has been told of its obstacle.
  };
  // It compares one unit. Until it has a `reproduction`, the task is that of a peer, or follows its failure.
  struct Attempt {
    CheckScope scope;
    CheckTask task;
    std::optional<Reproduction> reproduction;
    std::optional<SiteIndex> reference_site;  // That has computed the saved result which the context repeats.
    std::vector<ObservedFile> peer_files;     // As ContextResult::input_files.
    ValueSample expected_sample;
    std::string file_difference;  // From SiteFileComparator::DescribeUnpairedFiles.
    // Of the held result and the peer's, if they agree and the context cannot repeat the unit.
    std::optional<Reproduction::Outcome> held_outcome;
    bool has_erased_file = false;    // By a failed execution.
    bool has_reused_output = false;  // The peer has returned the context's own result.
    bool tests_replacement = false;  // The task only shows whether the held unit can replace its output.
  };
  using Obstacles = std::map<uint32_t, std::string>;  // By the index of a scope: why no attempt can begin.

  const ContextHistory::Context& context() const { return *registry_.FindContext(id_); }
  CheckScope GetScope(uint32_t index) const { return {registry_, services_.study, id_, index}; }
  // That of the held unit comes first.
  std::vector<CheckScope> ListScopes() const;
  Comparison& GetComparison(const CheckScope& scope) { return comparisons_[scope.index()]; }
  bool HoldsUnitOf(const CheckScope& scope) const;
  bool IsRelevant() const;
  bool HasResults() const { return !context().units.empty() || held_units_.HasHeldBatch(id_); }

  // ---- context_check_units.cc ----
  // These return why no attempt can begin now, or an empty string if one has begun or is about to.
  std::string BeginAttempt(const CheckScope& scope);
  std::string SelectUnit(const CheckScope& scope);
  std::string BeginReferenceAttempt(const CheckScope& scope);
  std::string BeginHeldAttempt(const CheckScope& scope);
  std::string BeginPeerAttempt(const CheckScope& scope, const RangeSet& candidates);
  void BeginOwnAttempt(const CheckScope& scope, const CheckedUnit& unit);
  // Returns the loaded unit if it is one of `candidates`. Otherwise it requests one.
  const CheckedUnit* LoadUnit(const CheckScope& scope, const RangeSet& candidates, bool needs_sample);
  void RenewSeries(const CheckScope& scope);
  bool CanReverse(const CheckScope& scope);
  // Returns whether it is loading or comparing a unit.
  bool SeekInformativeUnit(const CheckScope& scope, const StageAgreement& agreement);
  bool MayBeInformative(const CheckScope& scope, const ResultBatch& batch, const StageAgreement& agreement);

  // ---- context_check_attempts.cc ----
  void BeginReproduction(ValueSample reference);
  // Ends the attempt if it has an outcome or has timed out.
  void AdvanceAttempt();
  void CompareFiles(const ContextResult& result);
  void HandlePeerResult(const ContextResult& result);
  void HandleFailedReproduction();
  void FailAttempt(const char* failure, bool can_replace_output = false);
  // Its execution is lost with a worker or a dispatcher.
  void AbandonAttempt();
  void EndAttempt();

  // ---- context_check.cc ----
  void AcceptEqualContext();
  void RecordOutcome(const Reproduction::Outcome& outcome);
  // Makes Describe name the scope's obstacle before the round's end, if waiting is unlikely to remove it.
  void ReportLastingObstacle(const CheckScope& scope);
  // Returns whether a verdict is still expected.
  bool Conclude(Obstacles obstacles);
  // Returns false unless it has given the context a verdict.
  bool RefuseUncheckedContext(const Obstacles& obstacles);
  void AcceptChangedFiles(const Obstacles& obstacles);
  bool AwaitsPeer(const Obstacles& obstacles) const;
  // Returns ContextRecord::message.
  std::string Describe(const Obstacles& obstacles) const;
  void RecordAgreement(ContextRecord record, ContextVerdict verdict = ContextVerdict::kAgreed);
  void RecordFailure(std::string message, double difference, bool ends_run = false);

  const uint32_t id_;
  const Services& services_;
  ContextRegistry& registry_;
  HeldUnitTracker& held_units_;
  std::vector<std::string> differences_;        // From the trusted contexts.
  std::map<uint32_t, Comparison> comparisons_;  // By the index of their scope.
  std::optional<Attempt> attempt_;
  std::optional<PathChange> path_change_;  // From RevokeTrust.
  uint64_t file_check_generation_ = 0;     // It followed the latest check of a PathChange.
};

// Obstacles.
constexpr const char* kSideEffectObstacle = "units may write files outside their private directories";
constexpr const char* kSilenceObstacle = "none of its workers has answered";

}  // namespace metacomm
