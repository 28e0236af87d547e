#include "study/planner/summary_tracker.h"

#include "study/folds/study_folds.h"

namespace metacomm {
namespace {

uint64_t GetStoredPartialSize(const LoggedFold& fold) {
  return fold.outcome && fold.plan.kind != FoldPlan::Kind::kTransfer ? fold.outcome->size : 0;
}

}  // namespace

SummaryTracker::SummaryTracker(const StudyGraph& graph, const MemberTracker& members, StoredDataTracker& data,
                               const std::vector<PlannerSite>& sites, FoldLimits limits)
    : graph_(graph),
      members_(members),
      data_(data),
      sites_(sites),
      limits_(limits),
      folded_summaries_(ListFoldedSummaries(graph.study())),
      changed_members_(folded_summaries_.size()) {}

void SummaryTracker::AddFold(uint64_t unit_id, FoldPlan plan, bool is_withdrawn) {
  folds_[unit_id] = {.unit_id = unit_id, .plan = std::move(plan), .is_withdrawn = is_withdrawn};
  if (!is_withdrawn) open_units_.Insert(unit_id);
}

void SummaryTracker::HandleResult(uint64_t unit_id, const FoldOutcome& outcome) {
  if (!open_units_.Contains(unit_id)) return;
  open_units_.Erase(unit_id);
  LoggedFold& fold = folds_.at(unit_id);
  fold.outcome = outcome;
  partial_sizes_[outcome.site] += GetStoredPartialSize(fold);
  if (planner_) planner_->HandleResult(unit_id, outcome);
}

void SummaryTracker::HandleFailure(uint64_t unit_id, const std::string& message) {
  if (!open_units_.Contains(unit_id)) return;
  open_units_.Erase(unit_id);
  folds_.at(unit_id).has_failed = true;
  if (planner_) planner_->HandleFailure(unit_id, message);
}

void SummaryTracker::HandleLoss(uint64_t unit_id) { planner_->HandleLoss(unit_id); }

void SummaryTracker::WithdrawFold(LoggedFold& fold) {
  if (std::exchange(fold.is_withdrawn, true)) return;
  open_units_.Erase(fold.unit_id);
  if (fold.outcome) partial_sizes_[fold.outcome->site] -= GetStoredPartialSize(fold);
}

void SummaryTracker::Start() {
  std::vector<LoggedFold> folds;
  folds.reserve(folds_.size());
  for (const auto& [unit_id, fold] : folds_) folds.push_back(fold);
  planner_ = std::make_unique<FoldPlanner>(DescribeFoldedSummaries(graph_.study()), folds, limits_);
}

SummaryRole SummaryTracker::GetRole(size_t summary_index, uint32_t member_index) const {
  using enum SummaryRole;
  const Verdict verdict = members_.TestSummaryConditions(summary_index, member_index);
  if (verdict != Verdict::kPass)
    return verdict == Verdict::kSkip ? kExcluded : verdict == Verdict::kWait ? kPending : kOmitted;
  constexpr std::array<SummaryRole, kMemberStateCount> kRoles{kPending, kPending, kCounted,
                                                              kOmitted, kSkipped, kOmitted};
  const MemberId member{graph_.study().summaries[summary_index].field.stage_index, member_index};
  return kRoles[static_cast<size_t>(members_.GetMember(member).state)];
}

std::optional<size_t> SummaryTracker::FindFoldedIndex(size_t summary_index) const {
  const auto entry = std::ranges::find(folded_summaries_, summary_index);
  return entry == folded_summaries_.end() ? std::nullopt
                                          : std::optional<size_t>(entry - folded_summaries_.begin());
}

bool SummaryTracker::HasData(MemberId member, uint32_t field_index) const {
  const StoredDataTracker::Blob& blob = data_.GetBlob(member, field_index);
  return blob.state == StoredDataTracker::Blob::State::kPresent && !blob.is_unavailable &&
         (blob.site >= sites_.size() || !sites_[blob.site].IsGivenUp());
}

void SummaryTracker::UpdateMember(MemberId member) {
  for (size_t index = 0; index < folded_summaries_.size(); ++index) {
    const FieldId field = graph_.study().summaries[folded_summaries_[index]].field;
    if (field.stage_index != member.stage_index) continue;
    const SummaryRole role = GetRole(folded_summaries_[index], member.index);
    SummaryMember entry{role == SummaryRole::kPending ? SummaryMember::State::kPending
                                                      : SummaryMember::State::kAbsent};
    if (role == SummaryRole::kCounted) {
      const StoredDataTracker::Blob& blob = data_.GetBlob(member, field.field_index);
      entry = {.state = SummaryMember::State::kCommitted,
               .has_data = HasData(member, field.field_index),
               .site = blob.site,
               .unit_id = members_.GetMember(member).unit_id,
               .digest = members_.GetDigest(member, field.field_index),
               .size = blob.size};
    } else if (role == SummaryRole::kOmitted && !graph_.study().allows_failures &&
               members_.GetMember(member).outcome == MemberTracker::Member::Outcome::kResult) {
      entry = {.state = SummaryMember::State::kBlocked,
               .digest = members_.GetDigest(member, field.field_index)};
    }
    planner_->SetMember(index, member.index, entry);
    changed_members_[index].push_back(member.index);
  }
}

void SummaryTracker::UpdateSite(SiteIndex site) {
  if (sites_[site].IsGivenUp()) planner_->HandleSiteLoss(site);
  for (const size_t summary_index : folded_summaries_) {
    const uint32_t stage_index = graph_.study().summaries[summary_index].field.stage_index;
    for (uint32_t index = 0; index < graph_.GetStage(stage_index).unit_count(); ++index) {
      const MemberTracker::Member& member = members_.GetMember({stage_index, index});
      if (member.state == MemberState::kCommitted && member.site == site) UpdateMember({stage_index, index});
    }
  }
}

void SummaryTracker::UpdateHold(size_t folded_index, uint32_t member_index) {
  const size_t summary_index = folded_summaries_[folded_index];
  const FieldId field = graph_.study().summaries[summary_index].field;
  const SummaryRole role = GetRole(summary_index, member_index);
  const bool is_held = role != SummaryRole::kExcluded &&
                       planner_->GetCoverage(folded_index, member_index) == MemberCoverage::kUncounted;
  using enum StoredDataTracker::Hold;
  const bool will_read = role == SummaryRole::kCounted || role == SummaryRole::kPending;
  data_.SetSummaryHold(summary_index, member_index, !is_held ? kNone : will_read ? kDemand : kKeep);
  const MemberId member{field.stage_index, member_index};
  if (is_held && role == SummaryRole::kCounted && !HasData(member, field.field_index))
    needed_members_.push_back(member);
}

FoldActions SummaryTracker::PlanFolds(TimePoint now, uint64_t first_unit_id, bool is_idle, bool lacks_space) {
  for (size_t site = 0; site < sites_.size(); ++site) {
    const uint64_t capacity = sites_[site].store_capacity, unit_count = sites_[site].unit_count;
    // A budget that holds members back is no reason for small folds while the site's workers have enough.
    const bool has_queue = unit_count != UINT64_MAX && unit_count > 2 * sites_[site].worker_count;
    planner_->SetStore(site, capacity, sites_[site].has_refused_write ? capacity : data_.GetUsedSize(site),
                       (lacks_space && !has_queue) || data_.GetUsedSize(site) > capacity / 2);
    planner_->SetSiteIdle(site, unit_count == 0);
  }
  FoldActions actions = planner_->PlanFolds(now, first_unit_id, is_idle);
  for (const FoldAddition& addition : actions.additions) {
    AddFold(first_unit_id++, addition.plan, false);
  }
  actions.withdrawn_units.ForEach([&](uint64_t unit_id) { WithdrawFold(folds_.at(unit_id)); });
  for (size_t index = 0; index < folded_summaries_.size(); ++index) {
    for (const uint32_t member_index : std::exchange(changed_members_[index], {}))
      UpdateHold(index, member_index);
    if (index < actions.changed_members.size())
      actions.changed_members[index].ForEach([&](uint64_t member_index) { UpdateHold(index, member_index); });
  }
  return actions;
}

uint64_t SummaryTracker::GetPartialSize(SiteIndex site) const {
  const auto size = partial_sizes_.find(site);
  return size == partial_sizes_.end() ? 0 : size->second;
}

bool SummaryTracker::IsComplete() const {
  for (size_t index = 0; index < folded_summaries_.size(); ++index) {
    if (!planner_->IsComplete(index)) return false;
  }
  return true;
}

std::string SummaryTracker::GetRefusal() const {
  for (size_t index = 0; index < folded_summaries_.size(); ++index) {
    if (!planner_->GetRefusal(index).empty()) return planner_->GetRefusal(index);
  }
  return {};
}

}  // namespace metacomm
