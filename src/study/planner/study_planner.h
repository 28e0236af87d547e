// Decides which units a study's job has (docs/internals/planner.md). It performs no I/O, and its only durable
// state is the log: the units that it has added, their outcomes, and their withdrawals.
#pragma once

#include "result_log/state/final_results.h"
#include "study/planner/member_queue.h"
#include "study/planner/site_placer.h"
#include "study/planner/site_survey.h"
#include "study/planner/store_budget.h"
#include "study/planner/study_record.h"

namespace metacomm {

// Log the restorations, the withdrawals, and then the record. Open the units, and delete data, once all are
// committed.
struct StudyPlan {
  std::optional<FinalityRecord> restorations;
  RangeSet withdrawn_units;  // Their data may be deleted.
  uint64_t first_unit_id = 0;
  StudyRecord record;
  bool has_more_work = false;  // Plan again without waiting for an event.

  bool empty() const { return withdrawn_units.empty() && record.units.empty() && record.releases.empty(); }
};

struct PlannerOptions {
  FoldLimits fold_limits;
  uint64_t max_added_count = 50'000;  // In one plan.
  // Returns the needs and the priority that the user has declared. For a member that waits for the fields
  // which give those, it may return any.
  std::function<UnitClass(MemberId)> get_class = [](MemberId) { return UnitClass(); };
  uint32_t cores_per_worker = 1;
  Duration site_autonomy = 12h;
  bool are_sites_limited = false;  // They obey SourceForecast::store_limits.
};

class StudyPlanner {
 public:
  // `graph` must outlive this object.
  explicit StudyPlanner(const StudyGraph& graph, PlannerOptions options = {});

  // ---- The log's records, in order. ----
  // For a record of an earlier master. `removed_units` are withdrawn or discarded later in the log.
  void AddLoggedUnits(uint64_t first_unit_id, const StudyRecord& record, const RangeSet& removed_units);
  // Ends those records. The next unit gets the id `unit_count`.
  void FinishReplay(uint64_t unit_count);
  // These ignore a unit that is not open.
  void HandleResult(uint64_t unit_id, const ResultFacts& facts);
  void HandleFoldResult(uint64_t unit_id, const FoldOutcome& outcome);
  void HandleFailure(uint64_t unit_id, const std::string& message);
  // The log has discarded or withdrawn these units. Their members get new ones.
  void RemoveUnits(const RangeSet& units);
  // The same for a generation, also one that the replay has passed as `removed_units`.
  void DiscardUnits(const RangeSet& units);
  // Those of them that were in use, since the previous call.
  RangeSet TakeDiscardedUnits() { return std::exchange(discarded_units_, {}); }
  // The first precedes the replay, and gives the log's state at its end.
  void SetFinalResults(FinalResults results) { final_results_ = std::move(results); }
  void ApplyFinalityRecord(const FinalityRecord& record);

  // ---- Events that the log lacks. ----
  void HandleLostField(uint64_t unit_id, uint32_t field_index);
  // The field cannot be read for now. If no repetition can stand for it, its readers try it again, up to
  // PlannerSite::unavailability_timeout.
  void HandleUnavailableField(uint64_t unit_id, uint32_t field_index, TimePoint now);
  // `stranded_units` are leased only to sites that are not reachable.
  void SetSites(std::vector<PlannerSite> sites, RangeSet stranded_units);
  // Calls SetSites and DeferUnits. An overdue site becomes suspected once its work cannot wait any longer.
  void ApplySurvey(SiteSurvey survey);
  // Withdraws those of `units` that are open and read data at a silent site, so that they occupy no worker.
  void DeferUnits(const RangeSet& units);
  // No member of these stages runs while it has a result, whose execution must be the last writer of its
  // files.
  void SetSideEffectStages(std::set<uint32_t> stage_indices) {
    side_effect_stages_ = std::move(stage_indices);
  }
  // PlannerOptions::get_class returns other priorities now.
  void ResetPriorities();

  // Derives the members' states, which is all that a reader needs.
  void UpdateStates();
  // Also decides what to do. Call it after each group of events, and about once a second.
  StudyPlan PlanUnits(TimePoint now);

  // Call it after PlanUnits. It has all open units after FinishReplay and ResetPriorities.
  PlacementUpdate TakePlacements();

  // ---- As of the latest plan. ----
  // Whether nothing is left to do.
  bool IsFinished() const;
  // Why the study cannot go on, or an empty string.
  std::string GetStopReason() const;
  // Whether the stage has ready members that wait for room in the stores, or for data at a silent or lost
  // site.
  bool LacksSpace(uint32_t stage_index) const { return stages_[stage_index].lacks_space; }
  // Whether the stores are also too small for most workers, or so full that the stage gets units only each
  // time that all have ended.
  bool IsSlowedByStores(uint32_t stage_index) const {
    return LacksSpace(stage_index) && stages_[stage_index].is_slowed;
  }
  bool LacksData(uint32_t stage_index) const;
  // For an open unit.
  std::optional<SiteIndex> FindPreferredSite(uint64_t unit_id) const;
  // Whether the unit is its member's, and its inputs exist.
  bool CanRunUnit(uint64_t unit_id) const;
  bool HasRepetition(MemberId member) const { return repetitions_.contains(member); }
  // Whether the unit repeats a member whose result only an equal one may replace.
  bool IsRestoration(uint64_t unit_id) const;

  // Returns nullopt for a fold, and for a unit that the study has no member for.
  std::optional<MemberId> FindMember(uint64_t unit_id) const;
  // Whether the unit, which may be a fold, awaits its outcome. Unlike GetOpenUnits, it holds during a replay.
  bool IsOpen(uint64_t unit_id) const;
  // Those without an outcome, apart from folds.
  const RangeSet& GetOpenUnits(uint32_t stage_index) const { return stages_[stage_index].open_units; }
  uint64_t unit_count() const { return unit_members_.size(); }
  const StudyGraph& graph() const { return graph_; }
  const MemberTracker& members() const { return members_; }
  const StoredDataTracker& data() const { return data_; }
  const SummaryTracker& summaries() const { return summaries_; }
  const FinalResults& final_results() const { return final_results_; }

 private:
  enum class Availability : uint8_t { kAvailable, kSilent, kMissing };
  // A further execution of a committed member, whose data is needed and gone.
  struct Repetition {
    uint32_t unit_id = kNoUnit;
    bool is_restoration = false, has_ended = false;
    std::optional<ResultFacts> facts;  // Unless it has failed.
  };
  // Why the data of a member that must keep its result is not restored.
  struct RestorationFailure {
    enum class Cause : uint8_t { kOtherResult, kFailure, kSideEffects };

    Cause cause = Cause::kOtherResult;
    bool awaits_origin = false;  // The site that has computed the result has yet to repeat it.
  };
  using MembersBySite = std::map<std::optional<SiteIndex>, std::vector<MemberId>>;
  struct Stage {
    MemberQueue queue;                  // The members that may need a unit.
    std::vector<uint32_t> new_members;  // They enter the queue with the next plan.
    RangeSet open_units;
    RangeSet outdated_units;  // The scheduler has their predictions from before the latest fit.
    std::optional<ResourceNeeds> least_needs;  // Of each resource, among the members that have been queued.
    bool lacks_space = false;
    bool is_slowed = false;                     // See IsSlowedByStores.
    bool awaits_sites = false;                  // Each site has enough of its data groups.
    std::optional<int32_t> lowest_priority;     // Of the members that have got units.
    uint64_t input_size = 0, reader_count = 0;  // The stored bytes that those read, and their number.
  };

  void AddLoggedUnit(uint32_t unit_id, const PlannedUnit& unit);
  // Returns the member, if the unit is open. It is no longer.
  std::optional<MemberId> CloseUnit(uint64_t unit_id);
  void WithdrawUnit(MemberId member, uint32_t unit_id);
  void EraseOpenUnit(MemberId member, uint32_t unit_id);
  void RemoveUnit(uint64_t unit_id);
  // Whether a source with side effects has run since the member's unit, which may have read its files.
  bool HasRewrittenFiles(MemberId member) const;
  void HandleMemberChange(MemberId member);
  void UpdateHold(StageRowId row);
  void UpdateHolds(MemberId member);

  Availability GetAvailability(MemberId member, uint32_t field_index) const;
  // Calls function(source, field_index) for each stored field that the member reads.
  template <typename Function>
  void ForEachStoredInput(MemberId member, Function&& function) const;
  Availability GetInputAvailability(MemberId member) const;
  // Returns whether a field of the member is demanded and not available. With `policy`, only such a field
  // counts.
  bool LacksDemandedField(MemberId member, std::optional<StageField::Store> policy = std::nullopt) const;
  void WithdrawOpenReaders(MemberId source, std::optional<uint32_t> field_index = std::nullopt);
  void WithdrawStarvedUnits(const RangeSet& units, Availability min_availability);

  void HandleContactChange(SiteIndex site, const PlannerSite& previous_state);

  // Whether a repetition with any outcome may replace the member's result.
  bool MayReplaceResult(MemberId member) const;
  // Returns the site that has computed the member's result, if it takes units.
  std::optional<SiteIndex> FindOrigin(MemberId member) const;
  void RequestRepetition(MemberId member);
  // Call it when a failed restoration may have become possible, or its origin has become unusable.
  void ReviewRestorations();
  void RemoveForfeitedResults();
  void DropRepetition(MemberId member);
  void DropUnneededRepetitions();
  void ResolveRepetition(MemberId member, StudyPlan& plan);

  void EnqueueMember(MemberId member);
  void UnparkMembers(MemberId source);
  bool NeedsUnit(MemberId member) const;
  // Parks the member unless its inputs are available, and requests the missing ones.
  bool CheckInputs(MemberId member);
  StoreBudget MakeBudget() const;
  void FillQueue(uint32_t stage_index);
  MembersBySite AdmitMembers(uint32_t stage_index, StoreBudget& budget, uint64_t max_count);
  void AddUnits(const MembersBySite& members_by_site, StudyPlan& plan);
  void AddMembers(StudyPlan& plan);
  void AddFolds(TimePoint now, StudyPlan& plan);
  // Returns the bytes that the member reads at each site, divided by the number of their readers.
  std::map<SiteIndex, double> MeasureInputs(MemberId member) const;
  std::optional<SiteIndex> SelectSite(MemberId member, const StoreBudget& budget) const;
  // Whether the member may stay in the queue while the sites have enough.
  bool MayDelayMember(MemberId member, const MemberQueue::Entry& entry) const;
  // Whether the member would only wait at the site.
  bool HasEnoughWork(SiteIndex site, MemberId member, const StoreBudget& budget) const;
  bool HasEnoughReaders(uint32_t stage_index, uint64_t added_count) const;
  void BindUnit(uint64_t unit_id, SiteIndex site);
  void MoveUnitsFrom(SiteIndex site);
  void UpdateForecasts(TimePoint now);
  double CountSlots(MemberId member) const;
  uint64_t CountWorkers() const;
  // Whether the open units that can run at reachable sites number `unit_count`, which is positive, or need
  // the cores of all workers there.
  bool OccupiesWorkers(uint64_t unit_count) const;
  bool HasOpenMember() const;
  // Whether nothing is left to plan, and neither a fold nor a site is awaited.
  bool ExpectsNoEvent() const;
  // Forfeits provisional results if nothing runs, and their fields leave no room for the earlier rows.
  void EvictResults();
  // Returns a stop reason if every open member fits only sites whose stores cannot hold its result.
  std::string DescribeUnstorableUnits() const;
  // Returns a stop reason if something needs the data of a member that cannot be restored.
  std::string DescribeUnrestorableMembers() const;

  const StudyGraph& graph_;
  const PlannerOptions options_;
  std::vector<PlannerSite> sites_;
  RangeSet stranded_units_;
  MemberTracker members_{graph_, [this](MemberId member) { return HasRewrittenFiles(member); }};
  StoredDataTracker data_{graph_};
  SummaryTracker summaries_{graph_, members_, data_, sites_, options_.fold_limits};
  MemberForecaster forecaster_{graph_, members_, [this](MemberId member) { return CountSlots(member); }};
  SitePlacer placer_{graph_, forecaster_, sites_};
  std::vector<Stage> stages_;
  std::map<SiteIndex, RangeSet> replayed_site_units_;  // Until FinishReplay: the logged preferences.
  std::set<SiteIndex> given_up_sites_;
  std::map<std::set<SiteIndex>, RangeSet> restricted_units_;  // Of the latest survey.
  bool is_stuck_ = false;                                     // No unit runs, and no silent site is awaited.
  RangeSet unclassified_units_;                               // Since the latest TakePlacements.
  std::vector<MemberId> unit_members_;                        // By unit id.
  // By unit id. Until FinishReplay, it stands for Stage::open_units, whose updates would take longer.
  std::optional<std::vector<bool>> replayed_open_units_{std::in_place};
  std::map<MemberId, Repetition> repetitions_;
  std::vector<MemberId> ended_repetitions_;
  bool has_unneeded_repetitions_ = false;  // Perhaps.
  std::map<MemberId, RestorationFailure> unrestorable_members_;
  // The first and the latest report of an unavailable field that nothing can stand for.
  std::map<MemberId, std::pair<TimePoint, TimePoint>> unavailability_times_;
  FinalResults final_results_;
  RangeSet discarded_units_;
  std::set<uint32_t> side_effect_stages_;
  // Provisional results that are evicted, or that have side effects and whose data is needed again.
  RangeSet forfeited_units_;
  std::map<MemberId, std::vector<MemberId>> parked_members_;  // By an input that they wait for.
  RangeSet withdrawn_units_;                                  // Since the latest plan.
  uint64_t eviction_committed_count_ = 0;                     // The committed members at the latest eviction.
  bool is_settled_ = false;                                   // The latest plan has left nothing to plan.
};

}  // namespace metacomm
