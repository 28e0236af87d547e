#include "study/planner/stored_data_tracker.h"

#include <utility>

namespace metacomm {
namespace {

// The recent size is a moving average over about this many results.
constexpr uint64_t kRecentResultCount = 4;

}  // namespace

StoredDataTracker::StoredDataTracker(const StudyGraph& graph) : graph_(graph), stages_(graph.stage_count()) {
  for (uint32_t stage_index = 0; stage_index < stages_.size(); ++stage_index) {
    const StageDefinition& definition = graph.GetStage(stage_index);
    Stage& stage = stages_[stage_index];
    stage.blobs.resize(definition.fields.size());
    stage.field_sizes.resize(definition.fields.size());
    for (const uint32_t field_index : graph.GetNode(stage_index).stored_fields)
      stage.blobs[field_index].resize(definition.unit_count());
    stage.row_holds.resize(definition.row_count());
    for (uint32_t index = 0; index < definition.row_count(); ++index)
      SetRowHold({stage_index, index}, Hold::kDemand);
  }
  for (const StudySummary& summary : graph.study().summaries)
    summary_holds_.emplace_back(graph.GetStage(summary.field.stage_index).unit_count());
}

void StoredDataTracker::AddResult(MemberId member, const ResultFacts& facts) {
  RemoveResult(member);
  Stage& stage = stages_[member.stage_index];
  if (facts.site >= used_sizes_.size()) used_sizes_.resize(facts.site + 1);
  ++stage.result_count;
  const uint64_t previous_total_size = stage.total_result_size;
  for (const uint32_t field_index : graph_.GetNode(member.stage_index).stored_fields) {
    Blob& blob = stage.blobs[field_index][member.index];
    blob.size = facts.fields[field_index].stored_size;
    blob.site = facts.site;
    blob.state = Blob::State::kPresent;
    blob.is_unavailable = false;
    used_sizes_[blob.site] += blob.size;
    stage.field_sizes[field_index] += blob.size;
    stage.total_result_size += blob.size;
    CheckRelease(member, field_index);
  }
  const uint64_t count = std::min(stage.result_count, kRecentResultCount);
  stage.recent_size =
      (stage.recent_size * (count - 1) + stage.total_result_size - previous_total_size) / count;
}

void StoredDataTracker::RemoveResult(MemberId member) {
  for (const uint32_t field_index : graph_.GetNode(member.stage_index).stored_fields) {
    RemoveBlob(member, field_index, Blob::State::kReleased);
    stages_[member.stage_index].blobs[field_index][member.index].state = Blob::State::kNone;
  }
}

void StoredDataTracker::RemoveBlob(MemberId member, uint32_t field_index, Blob::State state) {
  Stage& stage = stages_[member.stage_index];
  Blob& blob = stage.blobs[field_index][member.index];
  if (blob.state != Blob::State::kPresent) return;
  blob.state = state;
  used_sizes_[blob.site] -= blob.size;
  stage.field_sizes[field_index] -= blob.size;
}

void StoredDataTracker::MarkAvailable(MemberId member) {
  for (const uint32_t field_index : graph_.GetNode(member.stage_index).stored_fields)
    stages_[member.stage_index].blobs[field_index][member.index].is_unavailable = false;
}

void StoredDataTracker::CheckRelease(MemberId member, uint32_t field_index) {
  const Blob& blob = GetBlob(member, field_index);
  if (blob.holder_count == 0 && blob.state == Blob::State::kPresent &&
      graph_.study().GetField({member.stage_index, field_index}).store == StageField::Store::kTemporary)
    release_candidates_.push_back({member, field_index});
}

void StoredDataTracker::ChangeHold(MemberId member, uint32_t field_index, Hold previous_hold, Hold hold) {
  Blob& blob = stages_[member.stage_index].blobs[field_index][member.index];
  blob.holder_count += (hold != Hold::kNone ? 1 : 0) - (previous_hold != Hold::kNone ? 1 : 0);
  blob.demand_count += (hold == Hold::kDemand ? 1 : 0) - (previous_hold == Hold::kDemand ? 1 : 0);
  CheckRelease(member, field_index);
}

void StoredDataTracker::SetRowHold(StageRowId row, Hold hold) {
  const Hold previous_hold = std::exchange(stages_[row.stage_index].row_holds[row.index], hold);
  if (hold == previous_hold) return;
  for (const FieldId field : graph_.GetNode(row.stage_index).stored_inputs)
    ChangeHold(graph_.GetSource(row, field.stage_index), field.field_index, previous_hold, hold);
}

void StoredDataTracker::SetSummaryHold(size_t summary_index, uint32_t member_index, Hold hold) {
  const Hold previous_hold = std::exchange(summary_holds_[summary_index][member_index], hold);
  const FieldId field = graph_.study().summaries[summary_index].field;
  if (hold != previous_hold)
    ChangeHold({field.stage_index, member_index}, field.field_index, previous_hold, hold);
}

void StoredDataTracker::RecordReplacement(MemberId member) {
  if (++replacement_counts_[member] == 1 || !pinned_members_.insert(member).second) return;
  for (const uint32_t field_index : graph_.GetNode(member.stage_index).stored_fields)
    ChangeHold(member, field_index, Hold::kNone, Hold::kKeep);
}

void StoredDataTracker::UnpinMembers(bool lacks_space) {
  constexpr uint32_t kMaxReplacementCount = 8;
  for (const MemberId member : std::exchange(pinned_members_, {})) {
    if (lacks_space && replacement_counts_.at(member) >= kMaxReplacementCount) {
      pinned_members_.insert(member);
      continue;
    }
    for (const uint32_t field_index : graph_.GetNode(member.stage_index).stored_fields)
      ChangeHold(member, field_index, Hold::kKeep, Hold::kNone);
  }
}

std::vector<StoredDataTracker::Release> StoredDataTracker::TakeReleases() {
  std::vector<Release> releases;
  for (const Release& candidate : std::exchange(release_candidates_, {})) {
    const Blob& blob = GetBlob(candidate.member, candidate.field_index);
    if (blob.holder_count > 0 || blob.state != Blob::State::kPresent) continue;
    RemoveBlob(candidate.member, candidate.field_index, Blob::State::kReleased);
    releases.push_back(candidate);
  }
  return releases;
}

std::optional<uint64_t> StoredDataTracker::EstimateResultSize(uint32_t stage_index) const {
  const Stage& stage = stages_[stage_index];
  if (graph_.GetNode(stage_index).stored_fields.empty()) return 0;
  if (stage.result_count == 0) return std::nullopt;
  return std::max(stage.total_result_size / stage.result_count, stage.recent_size);
}

}  // namespace metacomm
