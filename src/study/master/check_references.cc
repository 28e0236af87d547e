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
  for (const StageDefinition& stage : planner.graph().study().stages) stages_.push_back({stage.name});
}

bool CheckReferences::IsCurrentResult(MemberId member, uint64_t unit_id) const {
  const MemberTracker::Member& state = planner_.members().GetMember(member);
  return state.unit_id == unit_id && state.state == MemberState::kCommitted;
}

void CheckReferences::RemoveReplacedReferences() {
  std::erase_if(references_, [&](const auto& entry) {
    const Reference& reference = entry.second;
    if (IsCurrentResult(reference.member, entry.first) &&
        std::ranges::all_of(reference.inputs.upstream_results, [&](const auto& input) {
          return IsCurrentResult(input.first, input.second.unit_id);
        }))
      return false;
    stages_[reference.member.stage_index].repeatable_rows.erase(entry.first);
    stages_[reference.member.stage_index].incomplete_units.erase(entry.first);
    return true;
  });
}

void CheckReferences::AddReference(uint64_t unit_id, SiteIndex site, uint64_t max_pinned_size) {
  const MemberId member = planner_.FindMember(unit_id).value();
  const StudyGraph& graph = planner_.graph();
  const StageNode& node = graph.GetNode(member.stage_index);
  const auto count = std::ranges::count_if(references_, [&](const auto& entry) {
    return entry.second.member.stage_index == member.stage_index && entry.second.site == site;
  });
  const bool needs_pins = node.has_temporary_field || node.reads_temporary_data;
  if (count >= (needs_pins ? 1 : kMaxReferenceCount) || references_.contains(unit_id) ||
      !IsCurrentResult(member, unit_id) || !planner_.CanRunUnit(unit_id))
    return;
  Reference reference{member, site, LocateInputs(planner_, log_reader_, member)};
  uint64_t pinned_size = 0;
  const auto pin_unit = [&](MemberId owner, uint64_t owner_unit_id) {
    if (!graph.GetNode(owner.stage_index).has_temporary_field) return;
    pinned_size += planner_.data().EstimateResultSize(owner.stage_index).value_or(0);
    reference.pinned_units.Insert(owner_unit_id);
  };
  if (node.reads_temporary_data) {
    for (const auto& [source, location] : reference.inputs.upstream_results)
      pin_unit(source, location.unit_id);
  }
  if (pinned_size > max_pinned_size) return;
  // Without its own temporary fields, the others are compared.
  pin_unit(member, unit_id);
  if (pinned_size > max_pinned_size) reference.pinned_units.Erase(unit_id);
  const auto is_deleted = [&](uint32_t field_index) {
    return planner_.data().GetBlob(member, field_index).state != StoredDataTracker::Blob::State::kPresent;
  };
  if ((node.has_temporary_field && !reference.pinned_units.Contains(unit_id)) ||
      std::ranges::any_of(node.stored_fields, is_deleted))
    stages_[member.stage_index].incomplete_units.insert(unit_id);
  stages_[member.stage_index].repeatable_rows[unit_id] = member.index;
  references_[unit_id] = std::move(reference);
}

void CheckReferences::Update(bool may_pin_data, uint64_t min_capacity) {
  RemoveReplacedReferences();
  for (uint32_t stage_index = 0; stage_index < stages_.size(); ++stage_index) {
    for (const auto& [site, unit_id] : log_reader_.GetStageResults(stage_index).latest_units) {
      stages_[stage_index].latest_units[site] = unit_id;
      AddReference(unit_id, site, may_pin_data ? min_capacity / kPinnedCapacityRatio / stages_.size() : 0);
    }
  }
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
