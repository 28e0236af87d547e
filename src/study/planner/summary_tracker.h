// Connects the members' states to the FoldPlanner.
#pragma once

#include <utility>

#include "study/folds/fold_planner.h"
#include "study/planner/planner_site.h"
#include "study/planner/stored_data_tracker.h"
#include "study/planner/summary_role.h"

namespace metacomm {

class SummaryTracker {
 public:
  // The arguments must outlive this object.
  SummaryTracker(const StudyGraph& graph, const MemberTracker& members, StoredDataTracker& data,
                 const std::vector<PlannerSite>& sites, FoldLimits limits);

  // ---- The log's folds. Those of earlier masters precede Start. ----
  void AddFold(uint64_t unit_id, FoldPlan plan, bool is_withdrawn);
  void HandleResult(uint64_t unit_id, const FoldOutcome& outcome);
  void HandleFailure(uint64_t unit_id, const std::string& message);
  // Its result is discarded, or its partial is gone.
  void HandleLoss(uint64_t unit_id);
  void Start();
  bool has_started() const { return planner_ != nullptr; }

  // The member's state, result or data has changed.
  void UpdateMember(MemberId member);
  // The site has been given up, or has returned.
  void UpdateSite(SiteIndex site);
  // See FoldPlanner::PlanFolds. It also updates the holds.
  FoldActions PlanFolds(TimePoint now, uint64_t first_unit_id, bool is_idle, bool lacks_space);
  // Returns the members whose data a summary has come to need, and that may be gone.
  std::vector<MemberId> TakeNeededMembers() { return std::exchange(needed_members_, {}); }

  SummaryRole GetRole(size_t summary_index, uint32_t member_index) const;
  // Returns the index that the FoldPlanner has for a summary, if its field is stored.
  std::optional<size_t> FindFoldedIndex(size_t summary_index) const;
  const FoldPlanner& planner() const { return *planner_; }
  const std::map<uint64_t, LoggedFold>& folds() const { return folds_; }
  const RangeSet& open_units() const { return open_units_; }
  // Whether a fold is open, or one will start without a further member.
  bool HasPendingFolds() const { return !open_units_.empty() || (planner_ && planner_->HasWaitingFolds()); }
  // Of the partials in the site's store.
  uint64_t GetPartialSize(SiteIndex site) const;
  bool IsComplete() const;
  // Returns why a summary cannot be completed, or an empty string.
  std::string GetRefusal() const;

 private:
  bool HasData(MemberId member, uint32_t field_index) const;
  void UpdateHold(size_t folded_index, uint32_t member_index);
  void WithdrawFold(LoggedFold& fold);

  const StudyGraph& graph_;
  const MemberTracker& members_;
  StoredDataTracker& data_;
  const std::vector<PlannerSite>& sites_;
  const FoldLimits limits_;
  const std::vector<size_t> folded_summaries_;
  std::map<uint64_t, LoggedFold> folds_;
  std::map<SiteIndex, uint64_t> partial_sizes_;
  RangeSet open_units_;
  std::unique_ptr<FoldPlanner> planner_;
  std::vector<std::vector<uint32_t>> changed_members_;  // By folded summary.
  std::vector<MemberId> needed_members_;
};

}  // namespace metacomm
