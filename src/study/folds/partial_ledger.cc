#include "study/folds/partial_ledger.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/checksum.h"

namespace metacomm {

PartialLedger::PartialLedger(FoldedSummary summary, RangeSet& withdrawn_units)
    : summary_(std::move(summary)), withdrawn_units_(withdrawn_units), members_(summary_.member_count) {
  for (uint64_t member_index = 0; member_index < members_.size(); ++member_index) {
    if (GetGroupIndex(member_index) >= groups_.size())
      groups_.resize(GetGroupIndex(member_index) + 1, {member_index});
    CountMember(member_index, 1);
  }
}

uint64_t PartialLedger::GetGroupIndex(uint64_t member_index) const {
  return summary_.group_indices.empty() ? member_index : summary_.group_indices[member_index];
}

uint64_t PartialLedger::ComputeMemberChecksum(const RangeSet& members) const {
  uint64_t checksum = 0;
  members.ForEach([&](uint64_t member_index) {
    const double weight = summary_.weights.empty() ? 1 : summary_.weights[member_index];
    std::array<uint8_t, 32> bytes;
    StoreBigEndian(&bytes[0], member_index);
    StoreBigEndian(&bytes[8], members_[member_index].digest);
    StoreBigEndian(&bytes[16], std::bit_cast<uint64_t>(weight));
    StoreBigEndian(&bytes[24], groups_[GetGroupIndex(member_index)].first_member);
    checksum += ComputeChecksum(bytes);
  });
  return checksum;
}

void PartialLedger::CountMember(uint64_t member_index, int sign) {
  const SummaryMember& member = members_[member_index];
  const Phase phase = phases_[member_index];
  const uint64_t group_index = GetGroupIndex(member_index);
  const auto count = [=](auto& counter, bool condition) { counter += condition ? sign : 0; };
  const auto update = [=](RangeSet& set) { sign > 0 ? set.Insert(member_index) : set.Erase(member_index); };
  const bool is_pending = member.state == SummaryMember::State::kPending;
  const bool is_committed = member.state == SummaryMember::State::kCommitted;
  const bool is_needed = is_committed && phase == Phase::kUncounted;
  count(groups_[group_index].outstanding_count, is_pending || (is_needed && !member.has_data));
  count(outstanding_count_, is_pending || (is_needed && !member.has_data));
  count(groups_[group_index].final_count, phase >= Phase::kInStatistics);
  count(progress_.committed_count, is_committed);
  count(progress_.counted_count, is_committed && phase >= Phase::kInMaximum);
  count(progress_.at_master_count, is_committed && phase == Phase::kAtMaster);
  count(waiting_count_, is_needed && member.has_data);
  if (is_pending) update(pending_members_);
  if (member.state == SummaryMember::State::kBlocked) update(blocked_members_);
  if (is_needed && member.has_data) update(open_groups_[group_index].waiting_members);
  if (phase == Phase::kFolding) count(open_groups_[group_index].folding_count, true);
  const auto group = open_groups_.find(group_index);
  if (group == open_groups_.end()) return;
  changed_groups_.Insert(group_index);
  if (group->second.waiting_members.empty() && group->second.maximum_unit_ids.empty() &&
      group->second.folding_count == 0)
    open_groups_.erase(group);
}

void PartialLedger::SetPhase(const RangeSet& members, Phase phase) {
  members.ForEach([&](uint64_t member_index) {
    CountMember(member_index, -1);
    phases_[member_index] = phase;
    CountMember(member_index, 1);
  });
  changed_members_.Insert(members);
}

void PartialLedger::SetMember(uint64_t member_index, const SummaryMember& member) {
  SummaryMember& entry = members_[member_index];
  if (phases_[member_index] == Phase::kFolding) unverified_folding_members_.Insert(member_index);
  if (phases_[member_index] >= Phase::kInMaximum &&
      (member.state != entry.state || member.digest != entry.digest))
    unverified_counted_members_.Insert(member_index);
  CountMember(member_index, -1);
  entry = member;
  CountMember(member_index, 1);
}

MemberCoverage PartialLedger::GetCoverage(uint64_t member_index) const {
  const Phase phase = phases_[member_index];
  if (phase == Phase::kAtMaster) return MemberCoverage::kAtMaster;
  return phase >= Phase::kInMaximum ? MemberCoverage::kCounted : MemberCoverage::kUncounted;
}

void PartialLedger::VerifyPartials() {
  if (unverified_counted_members_.empty()) return;
  const RangeSet unverified_members = std::move(unverified_counted_members_);
  RangeSet invalid_units;
  for (auto& [partial_id, partial] : partials_) {
    const RangeSet changed_members = unverified_members.Intersect(partial.members);
    if (changed_members.empty()) continue;
    bool has_absent_member = false;
    changed_members.ForEach([&](uint64_t index) {
      has_absent_member |= GetMember(index).state == SummaryMember::State::kAbsent;
    });
    partial.is_verified = partial.members.Intersect(pending_members_).empty();
    if (has_absent_member ||
        (partial.is_verified && ComputeMemberChecksum(partial.members) != partial.member_checksum))
      invalid_units.Insert(partial_id);
    MarkPartialChanged(partial);
  }
  invalid_units.ForEach([&](uint64_t partial_id) { DiscardUnit(partial_id); });
}

void PartialLedger::VerifyRunningFolds() {
  if (unverified_folding_members_.empty()) return;
  const RangeSet unverified_members = std::move(unverified_folding_members_);
  RangeSet invalid_units;
  for (const auto& [unit_id, plan] : running_folds_) {
    if (unverified_members.Intersect(plan.members).empty()) continue;
    bool is_valid = ComputeMemberChecksum(plan.members) == plan.member_checksum;
    auto member_unit_id = plan.member_unit_ids.begin();
    plan.members.ForEach([&](uint64_t member_index) {
      const SummaryMember& member = GetMember(member_index);
      is_valid &= member.unit_id == *member_unit_id++ && member.state == SummaryMember::State::kCommitted &&
                  member.has_data;
    });
    if (!is_valid) invalid_units.Insert(unit_id);
  }
  invalid_units.ForEach([&](uint64_t unit_id) { DiscardUnit(unit_id); });
}

void PartialLedger::MarkPartialChanged(const PartialEntry& partial) {
  if (partial.kind == FoldPlan::Kind::kGroupMaximum)
    changed_groups_.Insert(GetGroupIndex(partial.members.front()));
}

void PartialLedger::StartFold(uint64_t unit_id, FoldPlan& plan) {
  plan.member_checksum = ComputeMemberChecksum(plan.members);
  plan.members.ForEach(
      [&](uint64_t member_index) { plan.member_unit_ids.push_back(GetMember(member_index).unit_id); });
  AddRunningFold(unit_id, plan);
}

void PartialLedger::AddRunningFold(uint64_t unit_id, const FoldPlan& plan) {
  METACOMM_CHECK(AreUncounted(plan.members));
  running_folds_[unit_id] = plan;
  SetPhase(plan.members, Phase::kFolding);
  for (const uint64_t partial_id : plan.input_unit_ids) {
    PartialEntry& partial = partials_.at(partial_id);
    METACOMM_CHECK(!partial.reader_unit_id && partial.chunk_unit_ids.empty());
    partial.reader_unit_id = unit_id;
    MarkPartialChanged(partial);
  }
}

FoldPlan PartialLedger::RemoveRunningFold(uint64_t unit_id) {
  FoldPlan plan = std::move(running_folds_.extract(unit_id).mapped());
  for (const uint64_t partial_id : plan.input_unit_ids) {
    partials_.at(partial_id).reader_unit_id.reset();
    MarkPartialChanged(partials_.at(partial_id));
  }
  return plan;
}

void PartialLedger::AddPartial(uint64_t partial_id, PartialEntry partial) {
  if (partial.kind == FoldPlan::Kind::kGroupMaximum)
    open_groups_[GetGroupIndex(partial.members.front())].maximum_unit_ids.insert(partial_id);
  MarkPartialChanged(partial);
  for (const uint64_t unit_id : partial.chunk_unit_ids) chunk_partial_ids_[unit_id] = partial_id;
  partials_[partial_id] = std::move(partial);
}

// The caller must then set the phase of the members of a group's maximum.
PartialEntry PartialLedger::RemovePartial(uint64_t partial_id) {
  PartialEntry partial = std::move(partials_.extract(partial_id).mapped());
  if (partial.kind == FoldPlan::Kind::kGroupMaximum)
    open_groups_.at(GetGroupIndex(partial.members.front())).maximum_unit_ids.erase(partial_id);
  if (!partial.IsAtMaster()) withdrawn_units_.Insert(partial_id);
  for (const uint64_t unit_id : partial.chunk_unit_ids) {
    withdrawn_units_.Insert(unit_id);
    chunk_partial_ids_.erase(unit_id);
  }
  return partial;
}

void PartialLedger::StartTransfer(uint64_t partial_id, const RangeSet& chunk_units) {
  PartialEntry& partial = partials_.at(partial_id);
  partial.missing_chunk_units = chunk_units;
  chunk_units.ForEach([&](uint64_t unit_id) {
    partial.chunk_unit_ids.push_back(unit_id);
    chunk_partial_ids_[unit_id] = partial_id;
  });
}

void PartialLedger::HandleResult(uint64_t unit_id, const FoldOutcome& outcome) {
  if (const auto chunk = chunk_partial_ids_.find(unit_id); chunk != chunk_partial_ids_.end()) {
    PartialEntry& partial = partials_.at(chunk->second);
    if (partial.IsAtMaster()) return;
    partial.missing_chunk_units.Erase(unit_id);
    if (!partial.IsAtMaster()) return;
    withdrawn_units_.Insert(chunk->second);
    return SetPhase(partial.members, Phase::kAtMaster);
  }
  if (!running_folds_.contains(unit_id)) return;
  const FoldPlan plan = RemoveRunningFold(unit_id);
  PartialEntry partial{plan.kind, plan.members, plan.member_checksum, outcome.site, outcome.size};
  for (const uint64_t partial_id : plan.basis_unit_ids) partial.basis_units.Insert(partial_id);
  RangeSet moved_members = plan.members;
  for (const uint64_t partial_id : plan.input_unit_ids) {
    const PartialEntry input = RemovePartial(partial_id);
    partial.members.Insert(input.members);
    partial.member_checksum += input.member_checksum;
    partial.is_verified &= input.is_verified;
    partial.basis_units.Insert(input.basis_units);
    if (input.kind == FoldPlan::Kind::kGroupMaximum) moved_members.Insert(input.members);
  }
  unverified_counted_members_.Insert(unverified_folding_members_.Intersect(plan.members));
  AddPartial(unit_id, std::move(partial));
  SetPhase(moved_members,
           plan.kind == FoldPlan::Kind::kGroupMaximum ? Phase::kInMaximum : Phase::kInStatistics);
}

bool PartialLedger::HasUnit(uint64_t unit_id) const {
  const auto partial = partials_.find(unit_id);
  return running_folds_.contains(unit_id) || chunk_partial_ids_.contains(unit_id) ||
         (partial != partials_.end() && !partial->second.IsAtMaster());
}

void PartialLedger::DiscardUnit(uint64_t unit_id) {
  if (running_folds_.contains(unit_id)) {
    withdrawn_units_.Insert(unit_id);
    return SetPhase(RemoveRunningFold(unit_id).members, Phase::kUncounted);
  }
  if (chunk_partial_ids_.contains(unit_id)) unit_id = chunk_partial_ids_.at(unit_id);
  // An earlier discard may have included it.
  if (!partials_.contains(unit_id)) return;
  if (partials_.at(unit_id).IsAtMaster()) DiscardDependents(unit_id);
  if (const std::optional<uint64_t> reader = partials_.at(unit_id).reader_unit_id) DiscardUnit(*reader);
  SetPhase(RemovePartial(unit_id).members, Phase::kUncounted);
}

void PartialLedger::DiscardDependents(uint64_t partial_id) {
  RangeSet units;
  for (const auto& [unit_id, plan] : running_folds_) {
    if (std::ranges::count(plan.basis_unit_ids, partial_id) > 0) units.Insert(unit_id);
  }
  for (const auto& [unit_id, partial] : partials_) {
    if (partial.basis_units.Contains(partial_id)) units.Insert(unit_id);
  }
  units.ForEach([&](uint64_t unit_id) { DiscardUnit(unit_id); });
}

bool PartialLedger::IsReadable(uint64_t partial_id) const {
  const PartialEntry& partial = partials_.at(partial_id);
  bool is_readable =
      partial.IsAtMaster() && partial.is_verified && blocked_members_.Intersect(partial.members).empty();
  partial.basis_units.ForEach([&](uint64_t unit_id) { is_readable = is_readable && IsReadable(unit_id); });
  return is_readable;
}

void PartialLedger::ReopenGroup(uint64_t group_index) {
  if (groups_[group_index].final_count == 0 || !open_groups_.contains(group_index)) return;
  RangeSet members, invalid_units;
  for (uint64_t index = groups_[group_index].first_member; members.size() < groups_[group_index].final_count;
       ++index) {
    if (GetGroupIndex(index) == group_index && phases_[index] >= Phase::kInStatistics) members.Insert(index);
  }
  for (const auto& [partial_id, partial] : partials_) {
    if (!members.Intersect(partial.members).empty()) invalid_units.Insert(partial_id);
  }
  invalid_units.ForEach([&](uint64_t partial_id) { DiscardUnit(partial_id); });
}

bool PartialLedger::AreUncounted(const RangeSet& members) const {
  if (!members.empty() && members.back() >= members_.size()) return false;
  bool are_uncounted = true;
  members.ForEach(
      [&](uint64_t member_index) { are_uncounted &= phases_[member_index] == Phase::kUncounted; });
  return are_uncounted;
}

void PartialLedger::RestorePartial(const LoggedFold& fold, const std::map<uint64_t, const LoggedFold*>& folds,
                                   const std::vector<const LoggedFold*>& chunks, RangeSet& merged_units) {
  PartialEntry partial{fold.plan.kind};
  if (!chunks.empty() && chunks.size() == chunks[0]->plan.chunk_count) {
    for (const LoggedFold* chunk : chunks) {
      partial.chunk_unit_ids.push_back(chunk->unit_id);
      if (!chunk->outcome) partial.missing_chunk_units.Insert(chunk->unit_id);
      if (chunk->outcome) partial.size += chunk->outcome->size;
    }
  }
  if (!partial.IsAtMaster()) {
    if (fold.is_withdrawn || !fold.outcome || !fold.outcome->refusal.empty()) return;
    std::tie(partial.site, partial.size) = std::tie(fold.outcome->site, fold.outcome->size);
  }
  for (std::vector<const FoldPlan*> plans = {&fold.plan}; !plans.empty();) {
    const FoldPlan& plan = *plans.back();
    plans.pop_back();
    partial.members.Insert(plan.members);
    partial.member_checksum += plan.member_checksum;
    for (const uint64_t unit_id : plan.basis_unit_ids) partial.basis_units.Insert(unit_id);
    for (const uint64_t unit_id : plan.input_unit_ids) {
      merged_units.Insert(unit_id);
      plans.push_back(&folds.at(unit_id)->plan);
    }
  }
  if (!AreUncounted(partial.members)) return;
  const RangeSet members = partial.members;
  const Phase phase = partial.IsAtMaster()                            ? Phase::kAtMaster
                      : partial.kind == FoldPlan::Kind::kGroupMaximum ? Phase::kInMaximum
                                                                      : Phase::kInStatistics;
  AddPartial(fold.unit_id, std::move(partial));
  SetPhase(members, phase);
  unverified_counted_members_.Insert(members);
}

void PartialLedger::RestoreFolds(const std::map<uint64_t, const LoggedFold*>& folds) {
  // A transfer has higher unit ids than its partial, and a partial than those that it has merged.
  std::map<uint64_t, std::vector<const LoggedFold*>> chunks;
  RangeSet merged_units;
  for (const auto& [unit_id, fold] : folds | std::views::reverse) {
    if (fold->plan.kind == FoldPlan::Kind::kFloor) continue;
    if (fold->plan.kind != FoldPlan::Kind::kTransfer) {
      auto node = chunks.extract(unit_id);
      if (node) std::ranges::reverse(node.mapped());
      if (!merged_units.Contains(unit_id))
        RestorePartial(*fold, folds, node ? node.mapped() : std::vector<const LoggedFold*>(), merged_units);
    } else if (!fold->is_withdrawn && !fold->has_failed) {
      chunks[fold->plan.input_unit_ids.at(0)].push_back(fold);
    }
  }
  RangeSet missing_units;
  for (const auto& [partial_id, partial] : partials_) missing_units.Insert(partial.basis_units);
  for (const auto& [partial_id, partial] : partials_) {
    if (partial.IsAtMaster()) missing_units.Erase(partial_id);
  }
  missing_units.ForEach([&](uint64_t unit_id) { DiscardDependents(unit_id); });
  for (const auto& [unit_id, fold] : folds) {
    if (fold->is_withdrawn || HasUnit(unit_id)) continue;
    const auto is_free = [&](uint64_t partial_id) {
      return partials_.contains(partial_id) && partials_.at(partial_id).IsAvailable();
    };
    if (fold->outcome || fold->has_failed || fold->plan.kind == FoldPlan::Kind::kTransfer ||
        fold->plan.kind == FoldPlan::Kind::kFloor || fold->plan.floor_unit_id ||
        !AreUncounted(fold->plan.members) || !std::ranges::all_of(fold->plan.input_unit_ids, is_free)) {
      withdrawn_units_.Insert(unit_id);
      continue;
    }
    AddRunningFold(unit_id, fold->plan);
    unverified_folding_members_.Insert(fold->plan.members);
  }
}

}  // namespace metacomm
