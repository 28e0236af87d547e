// Which members of one summary each partial and each running fold has. It keeps these sets disjoint, and
// discards a partial whose members have changed. It decides no new fold.
#pragma once

#include <set>
#include <unordered_map>

#include "study/folds/fold_planner.h"

namespace metacomm {

struct PartialEntry {
  FoldPlan::Kind kind = FoldPlan::Kind::kStatistics;
  RangeSet members;
  uint64_t member_checksum = 0;
  SiteIndex site = 0;
  uint64_t size = 0;
  bool is_verified = true;  // False while a member is pending, and may so come back with another digest.
  std::optional<uint64_t> reader_unit_id;  // Of the running fold that merges it.
  std::vector<uint64_t> chunk_unit_ids;    // Of its transfer, once that has started.
  RangeSet missing_chunk_units;
  RangeSet
      basis_units;  // The partials at the master without which it lacks values. It is discarded with them.

  bool IsAtMaster() const { return !chunk_unit_ids.empty() && missing_chunk_units.empty(); }
  bool IsAvailable() const { return is_verified && !reader_unit_id && chunk_unit_ids.empty(); }
};

// What of a group is in no partial with statistics yet. Without maximum_by, each member is a group.
struct OpenGroup {
  RangeSet waiting_members;             // They have data, and no fold has them.
  std::set<uint64_t> maximum_unit_ids;  // The partials of kGroupMaximum.
  uint64_t folding_count = 0;           // The members that running folds read.
};

class PartialLedger {
 public:
  // Adds the units that it gives up to `withdrawn_units`, which must outlive it.
  PartialLedger(FoldedSummary summary, RangeSet& withdrawn_units);

  // `folds` are those with this summary's key.
  void RestoreFolds(const std::map<uint64_t, const LoggedFold*>& folds);

  void SetMember(uint64_t member_index, const SummaryMember& member);
  // Both discard what the changes of members since their last calls have made invalid.
  void VerifyPartials();
  void VerifyRunningFolds();

  // Completes a plan of kStatistics or kGroupMaximum, whose inputs are waiting or available.
  void StartFold(uint64_t unit_id, FoldPlan& plan);
  void StartTransfer(uint64_t partial_id, const RangeSet& chunk_units);
  void HandleResult(uint64_t unit_id, const FoldOutcome& outcome);
  // Gives up a running fold, a partial, or the partial of a chunk.
  void DiscardUnit(uint64_t unit_id);
  bool HasUnit(uint64_t unit_id) const;
  // Whether that partial and its basis are at the master, verified, and without a blocked member.
  bool IsReadable(uint64_t partial_id) const;
  // Discards the partials with statistics that have members of the group, if it has others besides.
  void ReopenGroup(uint64_t group_index);

  const FoldedSummary& summary() const { return summary_; }
  const SummaryMember& GetMember(uint64_t member_index) const { return members_[member_index]; }
  MemberCoverage GetCoverage(uint64_t member_index) const;
  // A partial's id is the unit of the fold that made it.
  const std::map<uint64_t, PartialEntry>& partials() const { return partials_; }
  const std::map<uint64_t, FoldPlan>& running_folds() const { return running_folds_; }
  const std::map<uint64_t, OpenGroup>& open_groups() const { return open_groups_; }
  // Of a group, or of all: the members that are pending, or whose data must be computed again.
  uint64_t CountOutstanding(uint64_t group_index) const { return groups_[group_index].outstanding_count; }
  uint64_t outstanding_count() const { return outstanding_count_; }
  // The waiting_members of all groups.
  uint64_t waiting_count() const { return waiting_count_; }
  uint64_t pending_count() const { return pending_members_.size(); }
  // Without the figures of partials. Only committed members count.
  const SummaryProgress& progress() const { return progress_; }

  RangeSet TakeChangedMembers() { return std::move(changed_members_); }
  RangeSet TakeChangedGroups() { return std::move(changed_groups_); }

 private:
  enum class Phase : uint8_t { kUncounted, kFolding, kInMaximum, kInStatistics, kAtMaster };
  struct GroupEntry {
    uint64_t first_member = 0;
    uint32_t outstanding_count = 0;
    uint32_t final_count = 0;  // Its members in partials with statistics.
  };

  uint64_t GetGroupIndex(uint64_t member_index) const;
  uint64_t ComputeMemberChecksum(const RangeSet& members) const;
  // Adds the member to all counts and sets if `sign` is 1, and removes it if it is -1.
  void CountMember(uint64_t member_index, int sign);
  void SetPhase(const RangeSet& members, Phase phase);
  bool AreUncounted(const RangeSet& members) const;
  void AddRunningFold(uint64_t unit_id, const FoldPlan& plan);
  FoldPlan RemoveRunningFold(uint64_t unit_id);
  void AddPartial(uint64_t partial_id, PartialEntry partial);
  PartialEntry RemovePartial(uint64_t partial_id);
  void DiscardDependents(uint64_t partial_id);
  void MarkPartialChanged(const PartialEntry& partial);
  void RestorePartial(const LoggedFold& fold, const std::map<uint64_t, const LoggedFold*>& folds,
                      const std::vector<const LoggedFold*>& chunks, RangeSet& merged_units);

  const FoldedSummary summary_;
  RangeSet& withdrawn_units_;
  std::vector<SummaryMember> members_;
  std::vector<Phase> phases_ = std::vector(members_.size(), Phase::kUncounted);  // By member.
  std::vector<GroupEntry> groups_;
  std::map<uint64_t, OpenGroup> open_groups_;
  std::map<uint64_t, PartialEntry> partials_;
  std::map<uint64_t, FoldPlan> running_folds_;
  std::unordered_map<uint64_t, uint64_t> chunk_partial_ids_;
  RangeSet pending_members_, blocked_members_, changed_members_, changed_groups_;
  RangeSet unverified_counted_members_, unverified_folding_members_;
  uint64_t outstanding_count_ = 0, waiting_count_ = 0;
  SummaryProgress progress_;
};

}  // namespace metacomm
