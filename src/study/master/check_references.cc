#include "study/master/check_references.h"

namespace metacomm {
namespace {

// Of each stage and site. With several, one is more likely to have a nonzero result.
constexpr int kMaxReferenceCount = 4;
// The pinned data of all stages takes at most one part in this many of a store.
constexpr uint64_t kPinnedCapacityRatio = 16;

}  // namespace

InputLocations LocateInputs(const StudyPlanner& planner, const StudyLogReader& log_reader, MemberId member) {
  const StudyGraph& graph = planner.graph();
  InputLocations locations{planner.members().ListPassingRows(member)};
  for (const StageReference& reference : graph.GetStage(member.stage_index).references) {
    if (!reference.field) continue;
    for (const uint32_t row_index : locations.row_indices) {
      const MemberId source = graph.GetSource({member.stage_index, row_index}, reference.field->stage_index);
      const MemberTracker::Member& state = planner.members().GetMember(source);
      if (state.state == MemberState::kCommitted && !locations.upstream_results.contains(source))
        locations.upstream_results[source] = log_reader.LocateResult(state.unit_id);
    }
  }
  return locations;
}

CheckReferences::CheckReferences(const StudyPlanner& planner, const StudyLogReader& log_reader)
    : planner_(planner), log_reader_(log_reader) {
  for (uint32_t index = 0; index < planner.graph().stage_count(); ++index) {
    const StageNode& node = planner.graph().GetNode(index);
    stages_.push_back({.name = planner.graph().GetStage(index).name,
                       .uses_temporary_data = node.has_temporary_field || node.reads_temporary_data});
  }
}

bool CheckReferences::IsCurrentResult(MemberId member, uint64_t unit_id) const {
  const MemberTracker::Member& state = planner_.members().GetMember(member);
  return state.unit_id == unit_id && state.state == MemberState::kCommitted;
}

void CheckReferences::AddReference(uint64_t unit_id, Reference reference) {
  stages_[reference.member.stage_index].repeatable_rows[unit_id] = reference.member.index;
  references_[unit_id] = std::move(reference);
  new_units_.Insert(unit_id);
}

void CheckReferences::RemoveReference(uint64_t unit_id) {
  stages_[references_.at(unit_id).member.stage_index].repeatable_rows.erase(unit_id);
  references_.erase(unit_id);
}

void CheckReferences::RestoreRows(const std::vector<PinnedRow>& rows) {
  for (const PinnedRow& row : rows) {
    const std::optional<MemberId> member =
        row.unit_id < planner_.unit_count() ? planner_.FindMember(row.unit_id) : std::nullopt;
    if (member && IsCurrentResult(*member, row.unit_id))
      AddReference(row.unit_id,
                   {*member, row.site, LocateInputs(planner_, log_reader_, *member), row.pinned_units});
  }
}

void CheckReferences::RemoveReplacedReferences() {
  RangeSet units;
  for (const auto& [unit_id, reference] : references_) {
    if (!IsCurrentResult(reference.member, unit_id) ||
        !std::ranges::all_of(reference.inputs.upstream_results, [&](const auto& input) {
          return IsCurrentResult(input.first, input.second.unit_id);
        }))
      units.Insert(unit_id);
  }
  units.ForEach([&](uint64_t unit_id) { RemoveReference(unit_id); });
}

uint64_t CheckReferences::EstimatePinnedSize(uint32_t stage_index) const {
  return planner_.graph().GetNode(stage_index).has_temporary_field
             ? planner_.data().EstimateResultSize(stage_index).value_or(0)
             : 0;
}

void CheckReferences::OfferResult(uint64_t unit_id, SiteIndex site, uint64_t max_pinned_size,
                                  const RangeSet& replaceable_units) {
  const MemberId member = planner_.FindMember(unit_id).value();
  const StudyGraph& graph = planner_.graph();
  RangeSet rival_units;
  for (const auto& [other_id, other] : references_) {
    if (other.member.stage_index == member.stage_index && other.site == site) rival_units.Insert(other_id);
  }
  const RangeSet replaced_units = rival_units.Intersect(replaceable_units);
  const uint64_t max_count = stages_[member.stage_index].uses_temporary_data ? 1 : kMaxReferenceCount;
  if (rival_units.size() - replaced_units.size() >= max_count || references_.contains(unit_id) ||
      !IsCurrentResult(member, unit_id) || !planner_.CanRunUnit(unit_id))
    return;
  Reference reference{member, site, LocateInputs(planner_, log_reader_, member)};
  uint64_t pinned_size = 0;
  const auto pin_unit = [&](MemberId owner, uint64_t owner_unit_id) {
    pinned_size += EstimatePinnedSize(owner.stage_index);
    if (graph.GetNode(owner.stage_index).has_temporary_field) reference.pinned_units.Insert(owner_unit_id);
  };
  if (graph.GetNode(member.stage_index).reads_temporary_data) {
    for (const auto& [source, location] : reference.inputs.upstream_results)
      pin_unit(source, location.unit_id);
  }
  if (pinned_size > max_pinned_size) return;
  // Without its own temporary fields, a peer computes the expected result.
  pin_unit(member, unit_id);
  if (pinned_size > max_pinned_size) reference.pinned_units.Erase(unit_id);
  replaced_units.ForEach([&](uint64_t replaced_id) { RemoveReference(replaced_id); });
  AddReference(unit_id, std::move(reference));
}

void CheckReferences::Update(bool may_pin_data, uint64_t min_capacity, const RangeSet& replaceable_units) {
  RemoveReplacedReferences();
  const uint64_t max_pinned_size = may_pin_data ? min_capacity / kPinnedCapacityRatio / stages_.size() : 0;
  for (uint32_t stage_index = 0; stage_index < stages_.size(); ++stage_index) {
    const StageNode& node = planner_.graph().GetNode(stage_index);
    uint64_t input_size = 0;
    for (const uint32_t upstream_index : node.upstream_stages)
      input_size += EstimatePinnedSize(upstream_index);
    stages_[stage_index].has_large_inputs = node.reads_temporary_data && input_size > max_pinned_size;
    for (const auto& [site, unit_id] : log_reader_.GetStageResults(stage_index).latest_units) {
      stages_[stage_index].latest_units[site] = unit_id;
      OfferResult(unit_id, site, max_pinned_size, replaceable_units);
    }
  }
}

std::vector<PinnedRow> CheckReferences::ListRows() const {
  std::vector<PinnedRow> rows;
  rows.reserve(references_.size());
  for (const auto& [unit_id, reference] : references_)
    rows.push_back({unit_id, reference.site, reference.pinned_units});
  return rows;
}

const InputLocations* CheckReferences::FindInputs(uint64_t unit_id) const {
  const auto reference = references_.find(unit_id);
  return reference == references_.end() ? nullptr : &reference->second.inputs;
}

RangeSet CheckReferences::ListPinnedUnits() const {
  RangeSet units;
  for (const auto& [unit_id, reference] : references_) units.Insert(reference.pinned_units);
  return units;
}

}  // namespace metacomm
