#include "study/planner/study_planner.h"

#include <fmt/format.h>

#include <cmath>
#include <numeric>
#include <ranges>

#include "export/selection.h"
#include "study/planner/eviction_selector.h"

namespace metacomm {
namespace {

constexpr MemberId kNoMember{UINT32_MAX, 0};

// With a longer queue, no member of a stage is due.
constexpr uint64_t kSortedMembersPerWorker = 256, kMaxSortedMemberCount = 200'000;

// Of one stage in one step. A million would delay the next plan by seconds.
constexpr uint64_t kMaxRepredictedCount = 4096;

// A site gets data groups for this share of the remaining time, and for at least this many units per worker.
constexpr double kBoundWorkShare = 0.5;
constexpr uint64_t kMinBoundUnitsPerWorker = 2;
// A member whose result is this much larger than its inputs runs with its data group.
constexpr double kMinResultToInputRatio = 8;

// After this long without a report, an unavailable field has been read again.
constexpr Duration kMaxUnavailabilityGap = 10min;

using SiteContactState = PlannerSite::Contact;
using BlobState = StoredDataTracker::Blob::State;

}  // namespace

StudyPlanner::StudyPlanner(const StudyGraph& graph, PlannerOptions options)
    : graph_(graph), options_(std::move(options)) {
  stages_.reserve(graph.stage_count());
  for (uint32_t index = 0; index < graph.stage_count(); ++index) {
    stages_.push_back({MemberQueue(forecaster_, index, graph.GetStage(index).unit_count(),
                                   graph.GetNode(index).data_groups)});
  }
}

std::optional<MemberId> StudyPlanner::FindMember(uint64_t unit_id) const {
  if (unit_id >= unit_members_.size() || unit_members_[unit_id] == kNoMember) return std::nullopt;
  return unit_members_[unit_id];
}

bool StudyPlanner::IsOpen(uint64_t unit_id) const {
  const std::optional<MemberId> member = FindMember(unit_id);
  if (!member) return summaries_.open_units().Contains(unit_id);
  return replayed_open_units_ ? (*replayed_open_units_)[unit_id]
                              : stages_[member->stage_index].open_units.Contains(unit_id);
}

// ---- The log's records. ----

void StudyPlanner::AddLoggedUnits(uint64_t first_unit_id, const StudyRecord& record,
                                  const RangeSet& removed_units) {
  unit_members_.resize(std::max<size_t>(unit_members_.size(), first_unit_id + record.units.size()),
                       kNoMember);
  replayed_open_units_.value().resize(unit_members_.size());
  auto fold_plan = record.fold_plans.begin();
  for (size_t index = 0; index < record.units.size(); ++index) {
    const PlannedUnit& unit = record.units[index];
    const uint32_t unit_id = first_unit_id + index, stage_index = unit.member.stage_index;
    const bool is_removed = removed_units.Contains(unit_id);
    if (unit.kind == PlannedUnit::Kind::kFold) {
      if (fold_plan == record.fold_plans.end()) throw Error(ErrorCode::kProtocol, "a fold has no plan");
      summaries_.AddFold(unit_id, *fold_plan++, is_removed);
      continue;
    }
    const bool has_member = stage_index < std::min(stages_.size(), record.stage_checksums.size()) &&
                            unit.member.index < graph_.GetStage(stage_index).unit_count();
    if (has_member) unit_members_[unit_id] = unit.member;
    if (is_removed) continue;
    if (has_member && record.stage_checksums[stage_index] == graph_.GetStage(stage_index).checksum) {
      AddLoggedUnit(unit_id, unit);
    } else {
      withdrawn_units_.Insert(unit_id);
    }
  }
  for (const auto& [site, units] : record.preferred_sites) replayed_site_units_[site].Insert(units);
  for (const auto& [field, units] : record.releases) {
    units.ForEach([&, field_index = field.field_index](uint64_t unit_id) {
      if (const auto member = FindMember(unit_id); member && members_.GetMember(*member).unit_id == unit_id)
        data_.RemoveBlob(*member, field_index, BlobState::kReleased);
    });
  }
}

// A repetition whose predecessor is withdrawn has replaced it.
void StudyPlanner::AddLoggedUnit(uint32_t unit_id, const PlannedUnit& unit) {
  const MemberTracker::Member& member = members_.GetMember(unit.member);
  if (member.unit_id == kNoUnit) {
    members_.SetUnit(unit.member, unit_id, unit.input_hash);
  } else if (unit.kind != PlannedUnit::Kind::kMember && unit.input_hash == member.input_hash &&
             !HasRepetition(unit.member)) {
    repetitions_[unit.member] = {unit_id, unit.kind == PlannedUnit::Kind::kRestoration};
  } else {
    return withdrawn_units_.Insert(unit_id);
  }
  replayed_open_units_.value()[unit_id] = true;
}

void StudyPlanner::FinishReplay(uint64_t unit_count) {
  const std::vector<bool> is_open = std::exchange(replayed_open_units_, std::nullopt).value();
  for (uint64_t unit_id = 0; unit_id < is_open.size(); ++unit_id) {
    if (is_open[unit_id]) stages_[unit_members_[unit_id].stage_index].open_units.Insert(unit_id);
  }
  unit_members_.resize(std::max<size_t>(unit_members_.size(), unit_count), kNoMember);
  summaries_.Start();
  UpdateStates();
  // The log may lack the withdrawal of a unit whose input was released or replaced just before.
  for (const Stage& stage : stages_) WithdrawStarvedUnits(stage.open_units, Availability::kMissing);
  unclassified_units_ = {0, unit_count};
  for (const auto& [site, units] : std::exchange(replayed_site_units_, {})) {
    for (const Stage& stage : stages_)
      stage.open_units.Intersect(units).ForEach(
          [&, site = site](uint64_t unit_id) { BindUnit(unit_id, site); });
  }
}

void StudyPlanner::EraseOpenUnit(MemberId member, uint32_t unit_id) {
  stages_[member.stage_index].open_units.Erase(unit_id);
  placer_.RemoveUnit(unit_id, member);
}

std::optional<MemberId> StudyPlanner::CloseUnit(uint64_t unit_id) {
  const std::optional<MemberId> member = FindMember(unit_id);
  if (!member || !IsOpen(unit_id)) return std::nullopt;
  if (replayed_open_units_) (*replayed_open_units_)[unit_id] = false;
  EraseOpenUnit(*member, unit_id);
  if (members_.GetMember(*member).unit_id == unit_id) return member;
  repetitions_.at(*member).has_ended = true;
  ended_repetitions_.push_back(*member);
  return member;
}

void StudyPlanner::HandleResult(uint64_t unit_id, const ResultFacts& facts) {
  const std::optional<MemberId> member = CloseUnit(unit_id);
  if (!member) return;
  forecaster_.AddSample(*member, facts.site, facts.seconds);
  if (members_.GetMember(*member).unit_id != unit_id) {
    repetitions_.at(*member).facts = facts;
    return;
  }
  members_.SetResult(*member, facts);
  data_.AddResult(*member, facts);
}

void StudyPlanner::HandleFoldResult(uint64_t unit_id, const FoldOutcome& outcome) {
  summaries_.HandleResult(unit_id, outcome);
}

void StudyPlanner::HandleFailure(uint64_t unit_id, const std::string& message) {
  summaries_.HandleFailure(unit_id, message);
  if (const auto member = CloseUnit(unit_id); member && members_.GetMember(*member).unit_id == unit_id)
    members_.SetFailure(*member);
}

void StudyPlanner::WithdrawUnit(MemberId member, uint32_t unit_id) {
  EraseOpenUnit(member, unit_id);
  withdrawn_units_.Insert(unit_id);
}

void StudyPlanner::RemoveUnit(uint64_t unit_id) {
  const std::optional<MemberId> member = FindMember(unit_id);
  if (!member) {
    if (const auto fold = summaries_.folds().find(unit_id);
        fold != summaries_.folds().end() && !fold->second.is_withdrawn)
      summaries_.HandleLoss(unit_id);
    return;
  }
  if (members_.GetMember(*member).unit_id == unit_id) {
    WithdrawUnit(*member, unit_id);
    members_.SetUnit(*member, kNoUnit, 0);
    data_.RemoveResult(*member);
  } else if (const auto entry = repetitions_.find(*member);
             entry != repetitions_.end() && entry->second.unit_id == unit_id) {
    WithdrawUnit(*member, unit_id);
    entry->second = {};
    EnqueueMember(*member);
  }
}

void StudyPlanner::RemoveUnits(const RangeSet& units) {
  units.Intersect({0, unit_count()}).ForEach([&](uint64_t unit_id) { RemoveUnit(unit_id); });
}

void StudyPlanner::DiscardUnits(const RangeSet& units) {
  RemoveUnits(units);
  units.Intersect({0, unit_count()}).ForEach([&](uint64_t unit_id) {
    const std::optional<MemberId> member = FindMember(unit_id);
    if (!member || members_.GetMember(*member).unit_id == kNoUnit) discarded_units_.Insert(unit_id);
  });
}

void StudyPlanner::ApplyFinalityRecord(const FinalityRecord& record) {
  final_results_.ApplyRecord(record);
  if (!record.reopened_units.empty()) ReviewRestorations();
}

// ---- States and holds. ----

bool StudyPlanner::HasRewrittenFiles(MemberId member) const {
  const uint32_t unit_id = members_.GetMember(member).unit_id;
  // A saved result has outlasted its sources of that time, also if their side effects were not yet known.
  const uint64_t min_source_id = std::max<uint64_t>(
      unit_id, final_results_.conditional_units.Contains(unit_id) ? final_results_.earlier_unit_count : 0);
  bool has_later_source = false;
  for (const uint32_t stage_index : graph_.GetNode(member.stage_index).upstream_stages) {
    if (!side_effect_stages_.contains(stage_index)) continue;
    graph_.ForEachRow(member, [&](StageRowId row) {
      const MemberTracker::Member& source = members_.GetMember(graph_.GetSource(row, stage_index));
      has_later_source |= members_.GetRowVerdict(row) == Verdict::kPass &&
                          source.state == MemberState::kCommitted && source.unit_id >= min_source_id;
    });
  }
  return has_later_source && final_results_.commands && !final_results_.final_units.Contains(unit_id);
}

void StudyPlanner::UpdateHold(StageRowId row) {
  const MemberId member = graph_.GetMember(row);
  using enum StoredDataTracker::Hold;
  const MemberState state = members_.GetMember(member).state;
  const Verdict verdict = members_.GetRowVerdict(row);
  if (verdict == Verdict::kSkip || state == MemberState::kSkipped ||
      (state == MemberState::kCommitted && !HasRepetition(member)))
    return data_.SetRowHold(row, kNone);
  const bool is_stopped =
      verdict == Verdict::kBlock || state == MemberState::kFailed || state == MemberState::kBlocked;
  data_.SetRowHold(row, is_stopped ? kKeep : kDemand);
}

void StudyPlanner::UpdateHolds(MemberId member) {
  if (graph_.GetNode(member.stage_index).stored_inputs.empty()) return;
  graph_.ForEachRow(member, [&](StageRowId row) { UpdateHold(row); });
}

void StudyPlanner::HandleMemberChange(MemberId member) {
  if (members_.GetMember(member).state != MemberState::kCommitted) {
    DropRepetition(member);
    unrestorable_members_.erase(member);
  }
  UpdateHolds(member);
  UnparkMembers(member);
  if (NeedsUnit(member)) EnqueueMember(member);
  summaries_.UpdateMember(member);
}

void StudyPlanner::UpdateStates() {
  const MemberTracker::Changes changes = members_.UpdateStates();
  for (const auto& [member, unit_id] : changes.obsolete_units) {
    WithdrawUnit(member, unit_id);
    data_.RemoveResult(member);
  }
  for (const StageRowId row : changes.rows) UpdateHold(row);
  for (const MemberId member : changes.members) HandleMemberChange(member);
  has_unneeded_repetitions_ |= !changes.members.empty() || !changes.rows.empty();
}

// ---- Loss. ----

StudyPlanner::Availability StudyPlanner::GetAvailability(MemberId member, uint32_t field_index) const {
  const StoredDataTracker::Blob& blob = data_.GetBlob(member, field_index);
  if (blob.state != BlobState::kPresent || blob.is_unavailable) return Availability::kMissing;
  if (blob.size == 0) return Availability::kAvailable;
  if (blob.site >= sites_.size() || sites_[blob.site].contact == SiteContactState::kSilent)
    return Availability::kSilent;
  return sites_[blob.site].IsGivenUp() ? Availability::kMissing : Availability::kAvailable;
}

template <typename Function>
void StudyPlanner::ForEachStoredInput(MemberId member, Function&& function) const {
  const std::vector<FieldId>& inputs = graph_.GetNode(member.stage_index).stored_inputs;
  if (inputs.empty()) return;
  graph_.ForEachRow(member, [&](StageRowId row) {
    if (members_.GetRowVerdict(row) != Verdict::kPass) return;
    for (const FieldId field : inputs) {
      const MemberId source = graph_.GetSource(row, field.stage_index);
      if (members_.GetMember(source).state == MemberState::kCommitted) function(source, field.field_index);
    }
  });
}

StudyPlanner::Availability StudyPlanner::GetInputAvailability(MemberId member) const {
  Availability availability = Availability::kAvailable;
  ForEachStoredInput(member, [&](MemberId source, uint32_t field_index) {
    availability = std::max(availability, GetAvailability(source, field_index));
  });
  return availability;
}

bool StudyPlanner::LacksDemandedField(MemberId member, std::optional<StageField::Store> policy) const {
  return std::ranges::any_of(graph_.GetNode(member.stage_index).stored_fields, [&](uint32_t field_index) {
    return data_.GetBlob(member, field_index).demand_count > 0 &&
           GetAvailability(member, field_index) != Availability::kAvailable &&
           (!policy || graph_.study().GetField({member.stage_index, field_index}).store == policy);
  });
}

// Their inputs name blobs of the source's unit.
void StudyPlanner::WithdrawOpenReaders(MemberId source, std::optional<uint32_t> field_index) {
  for (const ReaderLink& link : graph_.GetNode(source.stage_index).readers) {
    const auto is_affected = [&](FieldId field) {
      return field.stage_index == source.stage_index && (!field_index || field.field_index == field_index);
    };
    if (std::ranges::none_of(graph_.GetNode(link.reader_stage_index).stored_inputs, is_affected)) continue;
    link.ForEachRow(source.index, [&](uint32_t row_index) {
      const StageRowId row{link.reader_stage_index, row_index};
      if (members_.GetRowVerdict(row) != Verdict::kPass) return;
      const MemberId reader = graph_.GetMember(row);
      const auto repetition = repetitions_.find(reader);
      const uint32_t unit_id =
          repetition != repetitions_.end() ? repetition->second.unit_id : members_.GetMember(reader).unit_id;
      if (stages_[reader.stage_index].open_units.Contains(unit_id)) RemoveUnit(unit_id);
    });
  }
}

void StudyPlanner::WithdrawStarvedUnits(const RangeSet& units, Availability min_availability) {
  for (uint32_t stage_index = 0; stage_index < stages_.size(); ++stage_index) {
    if (graph_.GetNode(stage_index).stored_inputs.empty()) continue;
    stages_[stage_index].open_units.Intersect(units).ForEach([&](uint64_t unit_id) {
      if (GetInputAvailability(unit_members_[unit_id]) >= min_availability) RemoveUnit(unit_id);
    });
  }
}

void StudyPlanner::DeferUnits(const RangeSet& units) { WithdrawStarvedUnits(units, Availability::kSilent); }

void StudyPlanner::HandleLostField(uint64_t unit_id, uint32_t field_index) {
  const std::optional<MemberId> member = FindMember(unit_id);
  if (!member) return RemoveUnit(unit_id);
  UpdateStates();
  if (members_.GetMember(*member).unit_id != unit_id) return;
  data_.RemoveBlob(*member, field_index, BlobState::kLost);
  WithdrawOpenReaders(*member, field_index);
  summaries_.UpdateMember(*member);
}

void StudyPlanner::HandleUnavailableField(uint64_t unit_id, uint32_t field_index, TimePoint now) {
  const std::optional<MemberId> member = FindMember(unit_id);
  if (!member) return RemoveUnit(unit_id);
  UpdateStates();
  if (members_.GetMember(*member).unit_id != unit_id) return;
  if (unrestorable_members_.contains(*member) || side_effect_stages_.contains(member->stage_index)) {
    const SiteIndex site = members_.GetMember(*member).site;
    if (site >= sites_.size() || sites_[site].contact != SiteContactState::kReachable) return;
    auto& [first_time, latest_time] = unavailability_times_.try_emplace(*member, now, now).first->second;
    if (now - std::exchange(latest_time, now) > kMaxUnavailabilityGap) first_time = now;
    if (now - first_time < sites_[site].unavailability_timeout) return;
  }
  data_.MarkUnavailable(*member, field_index);
  WithdrawOpenReaders(*member, field_index);
  summaries_.UpdateMember(*member);
}

void StudyPlanner::HandleContactChange(SiteIndex site, const PlannerSite& previous_state) {
  UpdateStates();
  has_unneeded_repetitions_ = true;
  while (!parked_members_.empty()) UnparkMembers(parked_members_.begin()->first);
  if (sites_[site].IsGivenUp() == previous_state.IsGivenUp()) return;
  if (sites_[site].IsGivenUp()) WithdrawStarvedUnits({0, unit_count()}, Availability::kMissing);
  summaries_.UpdateSite(site);
  if (!sites_[site].IsGivenUp()) return;
  MoveUnitsFrom(site);
  // A group's reader would ask for them only after the group's other members have ended.
  for (uint32_t stage_index = 0; stage_index < stages_.size(); ++stage_index) {
    if (!graph_.GetNode(stage_index).is_read_in_groups || side_effect_stages_.contains(stage_index)) continue;
    for (MemberId member{stage_index, 0}; member.index < graph_.GetStage(stage_index).unit_count();
         ++member.index) {
      const MemberTracker::Member& state = members_.GetMember(member);
      if (state.state == MemberState::kCommitted && state.site == site && MayReplaceResult(member))
        RequestRepetition(member);
    }
  }
}

void StudyPlanner::SetSites(std::vector<PlannerSite> sites, RangeSet stranded_units) {
  stranded_units_ = std::move(stranded_units);
  std::vector<PlannerSite> previous_sites = std::exchange(sites_, std::move(sites));
  previous_sites.resize(sites_.size());
  for (size_t index = 0; index < sites_.size(); ++index) {
    if (sites_[index].contact != previous_sites[index].contact)
      HandleContactChange(index, previous_sites[index]);
    if (sites_[index].TakesUnits() != previous_sites[index].TakesUnits()) ReviewRestorations();
  }
}

void StudyPlanner::ApplySurvey(SiteSurvey survey) {
  std::erase_if(given_up_sites_, [&](SiteIndex site) { return !survey.overdue_sites.contains(site); });
  const auto set_sites = [&] {
    for (const SiteIndex site : given_up_sites_) {
      survey.sites[site].contact =
          survey.expired_sites.contains(site) ? SiteContactState::kLost : SiteContactState::kSuspected;
    }
    SetSites(survey.sites, survey.stranded_units);
  };
  set_sites();
  // What the site holds may take as long as the longest chain of members.
  if (given_up_sites_ != survey.overdue_sites && survey.slot_count > 0 &&
      (!survey.has_started_units || forecaster_.GetLongestPath() >= forecaster_.GetDueSeconds() ||
       !OccupiesWorkers(survey.slot_count))) {
    given_up_sites_ = survey.overdue_sites;
    set_sites();
  }
  DeferUnits(survey.unstarted_units);
  is_stuck_ = !survey.has_started_units &&
              std::ranges::count(sites_, SiteContactState::kSilent, &PlannerSite::contact) == 0;
  // GetStopReason applies once no unit is open.
  for (uint32_t index = 0; index < stages_.size() && is_stuck_ && options_.are_sites_limited; ++index) {
    if (!stages_[index].open_units.empty() && summaries_.open_units().empty() &&
        !MakeBudget().FitsAnyStore(index))
      RemoveUnits(stages_[index].open_units.Subtract(stranded_units_));
  }
  restricted_units_ = std::move(survey.restricted_units);
}

// A repetition may be dropped after it has written files, so a member with side effects gives up its result
// first.
void StudyPlanner::RemoveForfeitedResults() {
  if (forfeited_units_.empty()) return;
  RemoveUnits(std::exchange(forfeited_units_, {}));
  UpdateStates();
}

bool StudyPlanner::MayReplaceResult(MemberId member) const {
  return !final_results_.IsProtected(members_.GetMember(member).unit_id) &&
         LacksDemandedField(member, StageField::Store::kTemporary);
}

std::optional<SiteIndex> StudyPlanner::FindOrigin(MemberId member) const {
  const SiteIndex site = members_.GetMember(member).site;
  return site < sites_.size() && sites_[site].TakesUnits() ? std::optional(site) : std::nullopt;
}

void StudyPlanner::ReviewRestorations() {
  UpdateStates();
  const auto keys = unrestorable_members_ | std::views::keys;
  for (const MemberId member : std::vector(keys.begin(), keys.end())) {
    if (!FindOrigin(member)) DropRepetition(member);
    if (LacksDemandedField(member)) RequestRepetition(member);
  }
}

void StudyPlanner::RequestRepetition(MemberId member) {
  if (HasRepetition(member)) return;
  const bool has_side_effects = side_effect_stages_.contains(member.stage_index);
  if (MayReplaceResult(member)) {
    unrestorable_members_.erase(member);
    if (has_side_effects) {
      forfeited_units_.Insert(members_.GetMember(member).unit_id);
      return data_.RecordReplacement(member);
    }
  } else if (has_side_effects) {
    unrestorable_members_[member] = {RestorationFailure::Cause::kSideEffects};
    return;
  } else if (const auto failure = unrestorable_members_.find(member);
             failure != unrestorable_members_.end() &&
             !(failure->second.awaits_origin && FindOrigin(member))) {
    return;
  }
  repetitions_[member] = {};
  UpdateHolds(member);
  EnqueueMember(member);
}

void StudyPlanner::DropRepetition(MemberId member) {
  const auto entry = repetitions_.find(member);
  if (entry == repetitions_.end()) return;
  if (entry->second.unit_id != kNoUnit) WithdrawUnit(member, entry->second.unit_id);
  repetitions_.erase(entry);
  has_unneeded_repetitions_ = true;
  data_.MarkAvailable(member);
  UpdateHolds(member);
  UnparkMembers(member);
  summaries_.UpdateMember(member);
}

// A repetition of a later stage may be the only reason for one of an earlier stage.
void StudyPlanner::DropUnneededRepetitions() {
  const auto keys = repetitions_ | std::views::keys | std::views::reverse;
  for (const MemberId member : std::vector(keys.begin(), keys.end())) {
    if (!LacksDemandedField(member)) DropRepetition(member);
  }
  has_unneeded_repetitions_ = false;
}

void StudyPlanner::ResolveRepetition(MemberId member, StudyPlan& plan) {
  const auto entry = repetitions_.find(member);
  if (entry == repetitions_.end() || !entry->second.has_ended) return;
  const Repetition repetition = entry->second;
  const uint32_t unit_id = members_.GetMember(member).unit_id;
  const bool is_equal = repetition.facts && members_.HasSameFields(member, *repetition.facts);
  if (!is_equal && (repetition.is_restoration || !MayReplaceResult(member))) {
    using enum RestorationFailure::Cause;
    // Another ABI or build may give other bits.
    const bool awaits_origin =
        !unrestorable_members_.contains(member) &&
        (repetition.facts ? repetition.facts->site != members_.GetMember(member).site : sites_.size() > 1);
    if (repetition.is_restoration)
      unrestorable_members_[member] = {repetition.facts ? kOtherResult : kFailure, awaits_origin};
    return DropRepetition(member);
  }
  if (final_results_.IsProtected(unit_id)) {
    if (!plan.restorations) plan.restorations = {final_results_.commands.value()};
    plan.restorations->restored_units[unit_id] = repetition.unit_id;
    final_results_.ApplyRecord({plan.restorations->commands, {{unit_id, repetition.unit_id}}});
  }
  repetitions_.erase(entry);
  unrestorable_members_.erase(member);
  WithdrawOpenReaders(member);
  WithdrawUnit(member, unit_id);
  members_.SetUnit(member, repetition.unit_id, members_.GetMember(member).input_hash);
  if (repetition.facts) {
    data_.RecordReplacement(member);
    members_.SetResult(member, *repetition.facts);
    data_.AddResult(member, *repetition.facts);
  } else {
    members_.SetFailure(member);
    data_.RemoveResult(member);
  }
}

// ---- New units. ----

bool StudyPlanner::NeedsUnit(MemberId member) const {
  const MemberTracker::Member& state = members_.GetMember(member);
  if (state.state == MemberState::kReady) return state.unit_id == kNoUnit;
  const auto repetition = repetitions_.find(member);
  return repetition != repetitions_.end() && repetition->second.unit_id == kNoUnit;
}

void StudyPlanner::EnqueueMember(MemberId member) {
  stages_[member.stage_index].new_members.push_back(member.index);
}

void StudyPlanner::ResetPriorities() {
  for (Stage& stage : stages_) {
    for (const uint32_t index : stage.queue.TakeMembers()) stage.new_members.push_back(index);
  }
  unclassified_units_ = {0, unit_count()};
}

void StudyPlanner::UnparkMembers(MemberId source) {
  const auto entry = parked_members_.find(source);
  if (entry == parked_members_.end()) return;
  for (const MemberId member : entry->second) EnqueueMember(member);
  parked_members_.erase(entry);
}

bool StudyPlanner::CheckInputs(MemberId member) {
  std::optional<MemberId> awaited_source;
  ForEachStoredInput(member, [&](MemberId source, uint32_t field_index) {
    const Availability availability = GetAvailability(source, field_index);
    if (availability != Availability::kAvailable) awaited_source = source;
    if (availability == Availability::kMissing) RequestRepetition(source);
  });
  if (awaited_source) parked_members_[*awaited_source].push_back(member);
  return !awaited_source;
}

StoreBudget StudyPlanner::MakeBudget() const {
  std::vector<StoreBudget::StageLoad> loads;
  for (uint32_t index = 0; index < stages_.size(); ++index) {
    const Stage& stage = stages_[index];
    loads.push_back(
        {stage.open_units.size() - stranded_units_.Intersect(stage.open_units).size(), stage.queue.size(),
         members_.CountMembers(index, MemberState::kCommitted),
         forecaster_.EstimatePassShare(index) * static_cast<double>(graph_.GetStage(index).unit_count())});
  }
  return {graph_, data_, summaries_, sites_, std::move(loads), options_.are_sites_limited};
}

double StudyPlanner::CountSlots(MemberId member) const {
  const ResourceNeeds needs = options_.get_class(member).needs;
  return static_cast<double>(needs.GetAmounts(options_.cores_per_worker).core_count * needs.GetHostCount()) /
         options_.cores_per_worker;
}

uint64_t StudyPlanner::CountWorkers() const {
  uint64_t count = 0;
  for (const PlannerSite& site : sites_) count += site.worker_count;
  return count;
}

void StudyPlanner::UpdateForecasts(TimePoint now) {
  if (const std::vector<uint32_t> stage_indices = forecaster_.UpdateModels(); !stage_indices.empty()) {
    for (const uint32_t index : stage_indices)
      placer_.ResetWork(index, stages_[index].open_units,
                        [&](uint64_t unit_id) { return unit_members_[unit_id]; });
    for (Stage& stage : stages_) {
      stage.queue.ResetPaths();
      stage.outdated_units = stage.open_units;
    }
  }
  double slot_rate = 0;
  for (size_t site = 0; site < sites_.size(); ++site) {
    if (sites_[site].contact == SiteContactState::kReachable)
      slot_rate += static_cast<double>(sites_[site].worker_count) / forecaster_.GetSiteFactor(site);
  }
  forecaster_.UpdateRemainingTime(slot_rate, now);
}

std::map<SiteIndex, double> StudyPlanner::MeasureInputs(MemberId member) const {
  const bool has_groups = !graph_.GetNode(member.stage_index).data_groups.empty();
  const auto& joins = graph_.GetStage(member.stage_index).joined_units;
  std::map<SiteIndex, double> sizes;
  ForEachStoredInput(member, [&](MemberId source, uint32_t field_index) {
    if (has_groups && joins.contains(source.stage_index)) return;
    // A blob crosses to a site once, however many rows read it there.
    const StoredDataTracker::Blob& blob = data_.GetBlob(source, field_index);
    sizes[blob.site] += static_cast<double>(blob.size) / std::max<uint32_t>(blob.holder_count, 1);
  });
  return sizes;
}

std::optional<SiteIndex> StudyPlanner::SelectSite(MemberId member, const StoreBudget& budget) const {
  const bool has_groups = !graph_.GetNode(member.stage_index).data_groups.empty();
  // The site of the first execution is the likeliest to give the same bits.
  if (HasRepetition(member) && !MayReplaceResult(member) && FindOrigin(member)) return FindOrigin(member);
  const std::map<SiteIndex, double> sizes = MeasureInputs(member);
  const auto largest = std::ranges::max_element(sizes, {}, [](const auto& entry) { return entry.second; });
  // Results that far outweigh the inputs decide where a group runs.
  if (!sizes.empty() &&
      (!has_groups || kMinResultToInputRatio * largest->second >=
                          static_cast<double>(data_.EstimateResultSize(member.stage_index).value_or(0))))
    return largest->first;
  return has_groups ? placer_.SelectGroupSite(member, budget) : std::nullopt;
}

bool StudyPlanner::MayDelayMember(MemberId member, const MemberQueue::Entry& entry) const {
  const StageNode& node = graph_.GetNode(member.stage_index);
  const Stage& stage = stages_[member.stage_index];
  if (HasRepetition(member) || node.data_groups.empty() || entry.priority > stage.lowest_priority)
    return false;
  // A joined stage makes a part of every group ready at once. If those parts were all added, they would all
  // run before any group is complete.
  return !placer_.FindGroupSite(member) ||
         (!node.reads_temporary_data && !graph_.GetStage(member.stage_index).joined_units.empty() &&
          !stage.queue.ContinuesGroup(entry) &&
          members_.CountMembers(member.stage_index, MemberState::kWaiting) > 0);
}

// The rest of the groups go to the sites that turn out to be faster.
bool StudyPlanner::HasEnoughWork(SiteIndex site, MemberId member, const StoreBudget& budget) const {
  const uint32_t stage_index = member.stage_index;
  // The queue may have groups that have begun at other sites.
  if (placer_.FindGroupSite(member)) site = placer_.FindLeastLoadedSite(stage_index, budget).value_or(site);
  // The members that still wait for their inputs must not queue behind many later groups.
  const bool has_late_members = members_.CountMembers(stage_index, MemberState::kWaiting) > 0;
  const double remaining_seconds = has_late_members ? 0 : forecaster_.remaining_seconds();
  const double max_seconds =
      std::min(ToSeconds(options_.site_autonomy),
               std::isfinite(remaining_seconds) ? kBoundWorkShare * remaining_seconds : 0);
  return placer_.CountUnits(site) >= kMinBoundUnitsPerWorker * sites_[site].worker_count &&
         placer_.GetBacklogSeconds(site) >= max_seconds;
}

// The data of all open groups is reduced after the last member, so their number shrinks towards the end.
bool StudyPlanner::HasEnoughReaders(uint32_t stage_index, uint64_t added_count) const {
  const Stage& stage = stages_[stage_index];
  return members_.CountMembers(stage_index, MemberState::kWaiting) == 0 &&
         2 * (stage.open_units.size() + added_count) >=
             members_.CountMembers(stage_index, MemberState::kReady) &&
         placer_.FillsAllSites(stage_index, kMinBoundUnitsPerWorker);
}

void StudyPlanner::BindUnit(uint64_t unit_id, SiteIndex site) {
  placer_.SetGroupSite(unit_members_[unit_id], site);
  placer_.AddWork(unit_members_[unit_id], site);
  placer_.SetUnitSite(unit_id, site);
}

void StudyPlanner::MoveUnitsFrom(SiteIndex site) {
  const StoreBudget budget = MakeBudget();
  placer_.ClearSite(site).ForEach([&](uint64_t unit_id) {
    unclassified_units_.Insert(unit_id);
    const MemberId member = unit_members_[unit_id];
    const std::optional<SiteIndex> new_site = SelectSite(member, budget);
    if (new_site) BindUnit(unit_id, *new_site);
  });
}

void StudyPlanner::FillQueue(uint32_t stage_index) {
  const std::vector<uint32_t>& groups = graph_.GetNode(stage_index).data_groups;
  Stage& stage = stages_[stage_index];
  std::vector<uint32_t> indices = std::exchange(stage.new_members, {});
  std::ranges::sort(indices);
  indices.erase(std::ranges::unique(indices).begin(), indices.end());
  std::vector<MemberQueue::Entry> entries;
  for (const uint32_t index : indices) {
    const MemberId member{stage_index, index};
    if (!NeedsUnit(member)) continue;
    const uint32_t order = groups.empty() ? 1 : groups[index] + 1;
    const UnitClass unit_class = options_.get_class(member);
    placer_.AddGroupNeeds(member, unit_class.needs);
    const ResourceNeeds &needs = unit_class.needs, least = stage.least_needs.value_or(needs);
    stage.least_needs = {
        std::min(least.core_count, needs.core_count), std::min(least.memory_size, needs.memory_size),
        std::min(least.gpu_count, needs.gpu_count), std::min(least.node_count, needs.node_count)};
    entries.push_back({unit_class.priority, HasRepetition(member) ? 0 : order, index});
  }
  stage.queue.AddEntries(std::move(entries));
}

StudyPlanner::MembersBySite StudyPlanner::AdmitMembers(uint32_t stage_index, StoreBudget& budget,
                                                       uint64_t max_count) {
  const StageNode& node = graph_.GetNode(stage_index);
  Stage& stage = stages_[stage_index];
  stage.lacks_space = stage.awaits_sites = false;
  const uint64_t max_sorted_count = std::min(kSortedMembersPerWorker * CountWorkers(), kMaxSortedMemberCount);
  const bool has_resources = !graph_.GetStage(stage_index).job.resources.empty();
  // The stage's open units share one budget, so it lacks only the sites that can run none of them.
  const std::set<SiteIndex> unfit_sites = placer_.ListUnfitSites(stage.least_needs.value_or(ResourceNeeds()));
  MembersBySite members;
  for (uint64_t count = 0; !stage.queue.empty() && count < max_count;) {
    // A member that runs ahead of its data group occupies the store until the rest has followed.
    const bool completes_groups = budget.RequiresWholeGroups(stage_index, stage.queue.CountBegunMembers());
    const MemberQueue::Entry entry = stage.queue.SelectEntry(max_sorted_count, completes_groups);
    const MemberId member{stage_index, entry.member_index};
    if (NeedsUnit(member) && CheckInputs(member)) {
      const bool starts_chain = !node.reads_temporary_data && !HasRepetition(member);
      std::optional<SiteIndex> site = SelectSite(member, budget);
      stage.awaits_sites =
          site && MayDelayMember(member, entry) &&
          (starts_chain ? HasEnoughWork(*site, member, budget) : HasEnoughReaders(stage_index, count));
      if (stage.awaits_sites) break;
      stage.awaits_sites = starts_chain && entry.priority <= stage.lowest_priority &&
                           !placer_.FindGroupSite(member) && budget.DefersChain(stage_index);
      if (stage.awaits_sites) break;
      stage.lacks_space = !budget.TryReserve(
          stage_index, starts_chain ? StoreBudget::Use::kStartsChain : StoreBudget::Use::kContinuesChain,
          unfit_sites);
      if (stage.lacks_space) {
        stage.is_slowed |= budget.LimitsConcurrency(stage_index, CountSlots(member));
        break;
      }
      stage.is_slowed = budget.has_exceeded_limit();
      stage.lowest_priority = std::min(stage.lowest_priority.value_or(entry.priority), entry.priority);
      ++stage.reader_count;
      for (const auto& [input_site, size] : MeasureInputs(member))
        stage.input_size += static_cast<uint64_t>(size);
      if (site) {
        placer_.SetGroupSite(member, *site);
        site = placer_.SelectFittingSite(member, options_.get_class(member).needs, *site, budget);
        placer_.AddWork(member, *site);
      }
      members[site].push_back(member);
      ++count;
    }
    stage.queue.RemoveEntry(entry);
  }
  if (!has_resources) return members;
  for (auto& [site, site_members] : members) {
    std::map<UnitClass, std::vector<MemberId>> classes;
    for (const MemberId member : std::exchange(site_members, {}))
      classes[options_.get_class(member)].push_back(member);
    std::ranges::copy(classes | std::views::values | std::views::join, std::back_inserter(site_members));
  }
  return members;
}

// The members are of one stage. Units of one class get consecutive ids.
void StudyPlanner::AddUnits(const MembersBySite& members_by_site, StudyPlan& plan) {
  uint64_t first_unit_id = unit_count();
  for (const auto& [site, members] : members_by_site) {
    const RangeSet units(first_unit_id, first_unit_id + members.size());
    first_unit_id += members.size();
    if (!site) continue;
    plan.record.preferred_sites[*site].Insert(units);
    units.ForEach([&, site = *site](uint64_t unit_id) { placer_.SetUnitSite(unit_id, site); });
  }
  for (const MemberId member : members_by_site | std::views::values | std::views::join) {
    if (unit_count() + 1 >= kNoUnit)
      throw Error(ErrorCode::kInvalidArgument, fmt::format("a study may have at most {} units", kNoUnit - 1));
    const uint32_t unit_id = unit_count();
    PlannedUnit unit{PlannedUnit::Kind::kMember, member, members_.ComputeInputHash(member)};
    if (const auto entry = repetitions_.find(member); entry != repetitions_.end()) {
      entry->second = {unit_id, !MayReplaceResult(member)};
      unit.kind =
          entry->second.is_restoration ? PlannedUnit::Kind::kRestoration : PlannedUnit::Kind::kRepetition;
    } else {
      members_.SetUnit(member, unit_id, unit.input_hash);
    }
    unit_members_.push_back(member);
    stages_[member.stage_index].open_units.Insert(unit_id);
    plan.record.units.push_back(unit);
  }
}

void StudyPlanner::AddMembers(StudyPlan& plan) {
  std::vector<uint32_t> stage_indices(stages_.size());
  std::iota(stage_indices.begin(), stage_indices.end(), 0);
  std::ranges::sort(stage_indices, std::greater(),
                    [&](uint32_t index) { return graph_.GetNode(index).rank; });
  StoreBudget budget = MakeBudget();
  for (const uint32_t stage_index : stage_indices) {
    FillQueue(stage_index);
    AddUnits(AdmitMembers(stage_index, budget, options_.max_added_count - plan.record.units.size()), plan);
    budget.SetQueuedCount(stage_index, stages_[stage_index].queue.size());
  }
}

void StudyPlanner::AddFolds(TimePoint now, StudyPlan& plan) {
  const bool lacks_space = std::ranges::any_of(stages_, &Stage::lacks_space);
  FoldActions actions = summaries_.PlanFolds(now, unit_count(), !HasOpenMember(), lacks_space);
  withdrawn_units_.Insert(actions.withdrawn_units);
  for (FoldAddition& addition : actions.additions) {
    unit_members_.push_back(kNoMember);
    plan.record.units.push_back({PlannedUnit::Kind::kFold});
    plan.record.fold_plans.push_back(std::move(addition.plan));
  }
  for (const MemberId member : summaries_.TakeNeededMembers()) RequestRepetition(member);
  has_unneeded_repetitions_ |= std::ranges::any_of(actions.changed_members, std::not_fn(&RangeSet::empty));
}

StudyPlan StudyPlanner::PlanUnits(TimePoint now) {
  StudyPlan plan{.first_unit_id = unit_count()};
  UpdateStates();
  RemoveForfeitedResults();
  if (!ended_repetitions_.empty()) DropUnneededRepetitions();
  // A replaced input may make a later repetition obsolete.
  std::ranges::sort(ended_repetitions_);
  const std::vector<MemberId> ended_members = std::exchange(ended_repetitions_, {});
  for (size_t index = 0; index < ended_members.size(); ++index) {
    ResolveRepetition(ended_members[index], plan);
    if (index + 1 == ended_members.size() ||
        ended_members[index + 1].stage_index != ended_members[index].stage_index)
      UpdateStates();
  }
  UpdateForecasts(now);
  AddMembers(plan);
  AddFolds(now, plan);
  RemoveForfeitedResults();
  unclassified_units_.Insert(plan.first_unit_id, unit_count());
  if (has_unneeded_repetitions_) DropUnneededRepetitions();
  // The study has ended, or waits for room or for a site.
  const auto has_new_members = [](const Stage& stage) { return !stage.new_members.empty(); };
  if (!HasOpenMember() && summaries_.open_units().empty() && std::ranges::none_of(stages_, has_new_members))
    data_.UnpinMembers(std::ranges::any_of(stages_, &Stage::lacks_space));
  for (const auto& [member, field_index] : data_.TakeReleases()) {
    plan.record.releases[{member.stage_index, field_index}].Insert(members_.GetMember(member).unit_id);
    summaries_.UpdateMember(member);
  }
  for (uint32_t index = 0; index < stages_.size(); ++index)
    plan.record.stage_checksums.push_back(graph_.GetStage(index).checksum);
  plan.withdrawn_units = std::exchange(withdrawn_units_, {});
  plan.has_more_work =
      has_unneeded_repetitions_ || std::ranges::any_of(stages_, [&](const Stage& stage) {
        return !stage.new_members.empty() ||
               (!stage.queue.empty() && (!(stage.lacks_space || stage.awaits_sites) || !plan.empty()));
      });
  is_settled_ = !plan.has_more_work;
  if (is_settled_) EvictResults();
  plan.has_more_work |= !forfeited_units_.empty();
  is_settled_ = !plan.has_more_work;
  return plan;
}

// Each eviction needs more committed members than the previous one, so stores that are too small stop the
// run.
void StudyPlanner::EvictResults() {
  if ((HasOpenMember() && !is_stuck_) || !options_.are_sites_limited || !ExpectsNoEvent()) return;
  const bool would_stop = HasOpenMember() ? !DescribeUnstorableUnits().empty()
                                          : std::ranges::any_of(stages_, &Stage::lacks_space);
  if (!would_stop && std::ranges::none_of(sites_, &PlannerSite::has_refused_write)) return;
  uint64_t committed_count = 0;
  for (uint32_t index = 0; index < stages_.size(); ++index)
    committed_count += members_.CountMembers(index, MemberState::kCommitted);
  if (committed_count <= eviction_committed_count_) return;
  eviction_committed_count_ = committed_count;
  const StoreBudget budget = MakeBudget();
  std::vector<uint64_t> excess_sizes(sites_.size());
  for (size_t site = 0; site < sites_.size(); ++site) {
    if (sites_[site].TakesUnits() && (would_stop || sites_[site].has_refused_write))
      excess_sizes[site] = budget.GetExcessSize(site);
  }
  const std::vector<MemberId> members =
      SelectEvictedMembers(graph_, data_, std::move(excess_sizes), [&](MemberId member) {
        return members_.GetMember(member).state == MemberState::kCommitted &&
               !final_results_.IsProtected(members_.GetMember(member).unit_id);
      });
  for (const MemberId member : members) forfeited_units_.Insert(members_.GetMember(member).unit_id);
}

PlacementUpdate StudyPlanner::TakePlacements() {
  PlacementUpdate update{.lost_sites = given_up_sites_};
  SourceForecast& forecast = update.forecast;
  const StoreBudget budget = MakeBudget();
  for (uint32_t index = 0; index < stages_.size(); ++index) {
    Stage& stage = stages_[index];
    const StageNode& node = graph_.GetNode(index);
    stage.open_units.Intersect(unclassified_units_).ForEach([&](uint64_t unit_id) {
      UnitClass unit_class = options_.get_class(unit_members_[unit_id]);
      unit_class.rank = node.rank;
      unit_class.preferred_site = placer_.FindUnitSite(unit_id);
      if (unrestorable_members_.contains(unit_members_[unit_id]))
        unit_class.allowed_sites = {members_.GetMember(unit_members_[unit_id]).site};
      update.classes[unit_class].Insert(unit_id);
    });
    if (forecaster_.IsMeasured(index)) {
      RangeSet units = stage.outdated_units.TakeFirst(kMaxRepredictedCount);
      units.Insert(unclassified_units_);
      stage.open_units.Intersect(units).ForEach([&](uint64_t unit_id) {
        const MemberId member = unit_members_[unit_id];
        forecast.durations[DurationIndex::Classify(forecaster_.PredictSeconds(member))].Insert(unit_id);
        forecast.path_lengths[DurationIndex::Classify(forecaster_.PredictPath(member))].Insert(unit_id);
      });
    }
    RankForecast& estimates = forecast.ranks[node.rank] = forecaster_.GetRatios(index);
    // The rest of its data group would have to fetch its result.
    estimates.move_size = stage.input_size / std::max<uint64_t>(stage.reader_count, 1) +
                          (node.data_groups.empty() ? 0 : data_.EstimateResultSize(index).value_or(0));
    std::set<SiteIndex>& full_sites = update.full_sites.emplace_back(budget.ListFullSites(index));
    // The units must reach the sites that can still hold their results.
    std::erase_if(full_sites, [&](SiteIndex site) { return is_stuck_ && budget.FitsStore(index, site); });
  }
  // A fold releases data, and is short.
  summaries_.open_units().Intersect(unclassified_units_).ForEach([&](uint64_t unit_id) {
    const FoldPlan& fold = summaries_.folds().at(unit_id).plan;
    update
        .classes[{.priority = INT32_MAX,
                  .rank = graph_.GetFoldRank(),
                  .preferred_site = fold.site,
                  .is_transfer = fold.kind == FoldPlan::Kind::kTransfer}]
        .Insert(unit_id);
  });
  unclassified_units_ = {};
  for (size_t site = 0; site < sites_.size(); ++site) {
    if (sites_[site].has_refused_write) update.refusing_sites.insert(site);
    forecast.site_factors.push_back(forecaster_.GetSiteFactor(site));
    forecast.store_limits.push_back(budget.ListSiteLimits(site, is_stuck_));
  }
  forecast.remaining_seconds = forecaster_.remaining_seconds();
  forecast.due_seconds = forecaster_.GetDueSeconds();
  return update;
}

// ---- Queries. ----

bool StudyPlanner::HasOpenMember() const {
  return std::ranges::any_of(stages_, [](const Stage& stage) { return !stage.open_units.empty(); });
}

bool StudyPlanner::IsFinished() const {
  for (uint32_t stage_index = 0; stage_index < stages_.size(); ++stage_index) {
    if (members_.CountMembers(stage_index, MemberState::kWaiting) > 0 ||
        members_.CountMembers(stage_index, MemberState::kReady) > 0)
      return false;
  }
  return is_settled_ && repetitions_.empty() && summaries_.open_units().empty() && summaries_.IsComplete();
}

std::string StudyPlanner::DescribeUnstorableUnits() const {
  if (!is_stuck_ || restricted_units_.empty()) return {};
  const StoreBudget budget = MakeBudget();
  std::string description;
  for (uint32_t index = 0; index < stages_.size(); ++index) {
    RangeSet units = stages_[index].open_units;
    if (!units.empty() && data_.EstimateResultSize(index).value_or(0) == 0) return {};
    const auto may_get_room = [&](SiteIndex site) {
      return !sites_[site].IsGivenUp() && budget.FitsStore(index, site);
    };
    for (const auto& [sites, restricted_units] : restricted_units_) {
      const RangeSet waiting_units = units.Intersect(restricted_units);
      if (waiting_units.empty() || std::ranges::any_of(sites, may_get_room)) continue;
      units.Erase(waiting_units);
      description = fmt::format(
          "row {} of stage {} fits only the hosts of sites whose stores have no room for it, and nothing can "
          "be released; resume the run with a larger store_size",
          unit_members_[waiting_units.front()].index, graph_.GetStage(index).name);
    }
    if (!units.empty()) return {};
  }
  return description;
}

std::string StudyPlanner::DescribeUnrestorableMembers() const {
  const auto needed_entry = std::ranges::find_if(
      unrestorable_members_, [&](const auto& entry) { return LacksDemandedField(entry.first); });
  if (needed_entry == unrestorable_members_.end()) return {};
  const auto has_blob = [&](MemberId member, const auto& accepts_blob) {
    return std::ranges::any_of(graph_.GetNode(member.stage_index).stored_fields, [&](uint32_t field_index) {
      const StoredDataTracker::Blob& blob = data_.GetBlob(member, field_index);
      return blob.demand_count > 0 && accepts_blob(blob);
    });
  };
  const auto is_deleted = [&](MemberId member) {
    return has_blob(member, [](const auto& blob) { return blob.state == BlobState::kReleased; });
  };
  const auto& [first_member, failure] = *needed_entry;
  RangeSet rows;
  for (const MemberId member : unrestorable_members_ | std::views::keys) {
    if (member.stage_index == first_member.stage_index && LacksDemandedField(member) &&
        is_deleted(member) == is_deleted(first_member))
      rows.Insert(member.index);
  }
  constexpr std::array kCauses{
      "a repetition has not given the saved result", "a repetition has failed; the next run tries it again",
      "a repetition would write the row's files outside its scratch directory again"};
  const std::string& stage_name = graph_.GetStage(first_member.stage_index).name;
  const std::string description =
      fmt::format("row {} of stage {}{}", first_member.index, stage_name,
                  rows.size() > 1 ? fmt::format(" (and of {} further rows)", rows.size() - 1) : "");
  const char* cause = kCauses.at(static_cast<size_t>(failure.cause));
  if (is_deleted(first_member)) {
    return fmt::format(
        "the deleted temporary data of {} is needed again, and {}. Those rows keep their results. "
        "To replace them and those that depend on them, repeat the command with --accept-changes",
        description, cause);
  }
  if (has_blob(first_member,
               [](const auto& blob) { return blob.is_unavailable && blob.state == BlobState::kPresent; })) {
    return fmt::format(
        "the store of its site does not deliver the data of {}, and {}. Repair the store or configure its "
        "host "
        "again, and repeat the command. Or `metacomm retry DIR --stage {} --units {}` replaces that result "
        "and "
        "those that depend on it",
        description, cause, stage_name, FormatUnitList(rows));
  }
  return fmt::format(
      "the stored data of {} is lost, and {}; `metacomm retry DIR --stage {} --units {}` replaces that "
      "result "
      "and those that depend on it",
      description, cause, stage_name, FormatUnitList(rows));
}

bool StudyPlanner::ExpectsNoEvent() const {
  const auto has_workers = [](const PlannerSite& site) {
    return site.contact == SiteContactState::kReachable && site.worker_count > 0;
  };
  return is_settled_ && !summaries_.HasPendingFolds() &&
         std::ranges::none_of(sites_, &PlannerSite::IsAwaited) && std::ranges::any_of(sites_, has_workers);
}

std::string StudyPlanner::GetStopReason() const {
  if (std::string refusal = summaries_.GetRefusal(); !refusal.empty()) return refusal;
  if (!ExpectsNoEvent()) return {};
  if (HasOpenMember()) return DescribeUnstorableUnits();
  if (std::string reason = DescribeUnrestorableMembers(); !reason.empty()) return reason;
  for (uint32_t stage_index = 0; stage_index < stages_.size(); ++stage_index) {
    if (!stages_[stage_index].lacks_space) continue;
    FieldId largest_field{stage_index, graph_.GetNode(stage_index).stored_fields.front()};
    for (uint32_t index = 0; index < stages_.size(); ++index) {
      for (const uint32_t field_index : graph_.GetNode(index).stored_fields) {
        if (data_.GetFieldSize({index, field_index}) > data_.GetFieldSize(largest_field))
          largest_field = {index, field_index};
      }
    }
    return fmt::format(
        "no site's store has room for a further row of stage {}, and nothing can be released: {}.{} takes {} "
        "bytes; resume the run with a larger store_size",
        graph_.GetStage(stage_index).name, graph_.GetStage(largest_field.stage_index).name,
        graph_.study().GetField(largest_field).name, data_.GetFieldSize(largest_field));
  }
  return {};
}

bool StudyPlanner::LacksData(uint32_t stage_index) const {
  return std::ranges::any_of(parked_members_ | std::views::values | std::views::join, [&](MemberId member) {
    return member.stage_index == stage_index && NeedsUnit(member);
  });
}

bool StudyPlanner::OccupiesWorkers(uint64_t unit_count) const {
  double free_count = 0;
  for (const PlannerSite& site : sites_) {
    if (site.contact == SiteContactState::kReachable) free_count += static_cast<double>(site.worker_count);
  }
  for (const Stage& stage : stages_) {
    const RangeSet units = stage.open_units.Subtract(stranded_units_);
    for (const auto& [begin, end] : units.ranges()) {
      for (uint64_t unit_id = begin; unit_id < end; ++unit_id) {
        if (GetInputAvailability(unit_members_[unit_id]) != Availability::kAvailable) continue;
        free_count -= CountSlots(unit_members_[unit_id]);
        if (--unit_count == 0 || free_count <= 0) return true;
      }
    }
  }
  return false;
}

bool StudyPlanner::IsRestoration(uint64_t unit_id) const {
  const std::optional<MemberId> member = FindMember(unit_id);
  const auto entry = member ? repetitions_.find(*member) : repetitions_.end();
  return entry != repetitions_.end() && entry->second.unit_id == unit_id && entry->second.is_restoration;
}

bool StudyPlanner::CanRunUnit(uint64_t unit_id) const {
  const std::optional<MemberId> member = FindMember(unit_id);
  if (!member) return summaries_.open_units().Contains(unit_id);
  const MemberTracker::Member& state = members_.GetMember(*member);
  const bool is_current = state.unit_id == unit_id && state.state != MemberState::kWaiting &&
                          state.state != MemberState::kBlocked;
  return (is_current || stages_[member->stage_index].open_units.Contains(unit_id)) &&
         GetInputAvailability(*member) != Availability::kMissing;
}

std::optional<SiteIndex> StudyPlanner::FindPreferredSite(uint64_t unit_id) const {
  if (FindMember(unit_id)) return placer_.FindUnitSite(unit_id);
  return summaries_.folds().at(unit_id).plan.site;
}

}  // namespace metacomm
