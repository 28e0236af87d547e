// Decides which folds run, and knows which members each partial counts (docs/internals/folds.md). It performs
// no I/O. Its durable state is that of its units in the log: their plans, results and withdrawals.
#pragma once

#include <memory>

#include "study/folds/fold_plan.h"

namespace metacomm {

// A summary of a stored field. One of a field at the master needs no fold unit.
struct FoldedSummary {
  uint64_t key = 0;  // Changes with anything that gives other partials of the same members.
  uint64_t member_count = 0;
  std::vector<double> weights;          // By member, or none.
  std::vector<uint32_t> group_indices;  // By member, or none. They number the groups from 0.
  bool uses_floors = false;             // It has ranks or return levels, which low values do not change.
};

struct SummaryMember {
  enum class State : uint8_t {
    kPending,    // Not decided yet, or being computed again. A partial that counts it is kept meanwhile.
    kAbsent,     // Skipped, failed, blocked, or excluded by the summary's `where`.
    kCommitted,  // It has a result, and passes `where`.
    kBlocked,    // It keeps a result, and blocks the summary. A partial that counts that result is kept.
  };

  State state = State::kPending;
  // The rest is of kCommitted, and the digest also of kBlocked.
  bool has_data = true;  // False once the field is released or lost.
  SiteIndex site = 0;
  uint32_t unit_id = 0;  // In the job.
  uint64_t digest = 0;   // Of the field, shortened. A repetition with the same one stays counted.
  uint64_t size = 0;     // Of the field in the store.
};

struct FoldAddition {
  FoldPlan plan;
  SiteIndex site = 0;  // That has its inputs. Run it elsewhere only if that site will get no workers.
};

// Log the withdrawals, then the additions, and only then anything that relies on `changed_members`.
struct FoldActions {
  RangeSet withdrawn_units;  // Their blobs may be deleted once the withdrawal is committed.
  std::vector<FoldAddition> additions;
  // By summary: those for which GetCoverage may have changed.
  std::vector<RangeSet> changed_members;
};

enum class MemberCoverage : uint8_t {
  kUncounted,  // If it is committed, its field must be kept, or be computed again if it is gone.
  kCounted,    // The summary no longer needs the field, but the partial may still be lost.
  kAtMaster,
};

struct FoldLimits {
  // A fold starts when a site has that many bytes or members to fold, or when one has waited that long.
  uint64_t batch_size = uint64_t{256} << 20;
  uint64_t batch_member_count = 1024;
  Duration batch_delay = 10s;
  // A summary has about that many partials at the master, unless the links are too slow for them.
  uint64_t partial_count = 32;
  uint64_t chunk_size = uint64_t{8} << 20;
  // A site whose partials cross sooner keeps no floor.
  Duration min_floor_transfer_time = 2s;
};

// The state of a fold unit in the log.
struct LoggedFold {
  uint64_t unit_id = 0;
  FoldPlan plan;
  bool is_withdrawn = false, has_failed = false;
  std::optional<FoldOutcome> outcome;  // If it is saved. Not needed if it is withdrawn.
};

struct SummaryProgress {
  uint64_t committed_count = 0, counted_count = 0, at_master_count = 0;  // Members.
  uint64_t partial_count = 0, transferred_size = 0;                      // Of the partials at the master.
};

class PartialLedger;

class FoldPlanner {
 public:
  // `folds` are all fold units of the log, also the withdrawn ones, in ascending order. Every member starts
  // as pending. After a change of the study or its tables, construct another planner.
  FoldPlanner(std::vector<FoldedSummary> summaries, const std::vector<LoggedFold>& folds,
              FoldLimits limits = {});
  ~FoldPlanner();

  // May be repeated with the same state.
  void SetMember(size_t summary_index, uint64_t member_index, const SummaryMember& member);

  // Call these once the outcome is committed. All three ignore a unit that is no live fold.
  void HandleResult(uint64_t unit_id, const FoldOutcome& outcome);
  void HandleFailure(uint64_t unit_id, const std::string& message);
  // The partial of that unit is gone or damaged, or the log has discarded its result.
  void HandleLoss(uint64_t unit_id);
  // Gives up the partials at `site`. Its members' fields are reported through SetMember.
  void HandleSiteLoss(SiteIndex site);

  // Folds start early enough for a store of `size` bytes, and at once while `is_nearly_full`. `used_size` is
  // without partials, or `size` if a write has found no room. A site that has no room for another partial
  // first sends those that it has.
  void SetStore(SiteIndex site, uint64_t size, uint64_t used_size, bool is_nearly_full);
  // Whether the site holds no unit at all. Near the end of the run, its last partial then leaves.
  void SetSiteIdle(SiteIndex site, bool is_idle);
  // The room that one fold of each summary is expected to need.
  uint64_t EstimatePartialSize() const;
  // Whether the latest PlanFolds has left complete groups for a later fold.
  bool HasWaitingFolds() const;

  // Call it after each round of changes, and once a second. The additions get consecutive unit ids from
  // `first_unit_id`. `is_idle` says that no member is ready or running, so nothing is gained by waiting.
  FoldActions PlanFolds(TimePoint now, uint64_t first_unit_id, bool is_idle = false);

  const PartialLedger& GetLedger(size_t summary_index) const;
  MemberCoverage GetCoverage(size_t summary_index, uint64_t member_index) const;
  // Whether no member is pending, and the partials at the master count exactly the committed ones.
  bool IsComplete(size_t summary_index) const;
  // Not empty if the summary cannot be completed. The run should then end with status 1 and this message.
  const std::string& GetRefusal(size_t summary_index) const;
  SummaryProgress GetProgress(size_t summary_index) const;
  // For each partial at the master, the units whose results are its chunks, in order.
  std::vector<std::vector<uint64_t>> ListPartialsAtMaster(size_t summary_index) const;
  // The members that those partials count.
  RangeSet ListMembersAtMaster(size_t summary_index) const;

 private:
  class SummaryPlanner;
  struct SharedState;

  std::unique_ptr<SharedState> shared_;
  std::vector<std::unique_ptr<SummaryPlanner>> summaries_;
};

}  // namespace metacomm
