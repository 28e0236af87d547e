#include "study/planner/member_tracker.h"

#include <cmath>
#include <utility>

#include "base/checksum.h"

namespace metacomm {
namespace {

uint64_t ExtendHash(uint64_t hash, uint64_t value) {
  std::array<uint8_t, sizeof value> bytes{};
  for (size_t index = 0; index < bytes.size(); ++index) bytes[index] = value >> (8 * index);
  return ComputeChecksum(bytes, hash);
}

bool PassesCellConditions(const std::vector<StudyCondition>& conditions, const MemberTable& table,
                          uint32_t row_index) {
  return std::ranges::all_of(conditions, [&](const StudyCondition& condition) {
    return condition.operand.field ||
           condition.comparison.AcceptsCell(table, row_index, condition.operand.column_index);
  });
}

Verdict ConvertToVerdict(MemberState state) {
  using enum Verdict;
  constexpr std::array<Verdict, kMemberStateCount> kVerdicts{kWait, kWait, kPass, kBlock, kSkip, kBlock};
  return kVerdicts[static_cast<size_t>(state)];
}

}  // namespace

MemberTracker::MemberTracker(const StudyGraph& graph, std::function<bool(MemberId)> has_rewritten_files)
    : graph_(graph), has_rewritten_files_(std::move(has_rewritten_files)), stages_(graph.stage_count()) {
  for (uint32_t stage_index = 0; stage_index < stages_.size(); ++stage_index) InitializeStage(stage_index);
}

void MemberTracker::InitializeStage(uint32_t stage_index) {
  const StageDefinition& definition = graph_.GetStage(stage_index);
  const StageNode& node = graph_.GetNode(stage_index);
  Stage& stage = stages_[stage_index];
  const size_t member_count = definition.unit_count();
  stage.rows.resize(definition.row_count());
  stage.members.resize(member_count);
  stage.flags.resize(member_count);
  stage.state_counts[static_cast<size_t>(MemberState::kWaiting)] = member_count;
  if (definition.group_column) stage.verdict_counts.resize(member_count);
  stage.digests.resize(definition.fields.size());
  for (const uint32_t field_index : node.referenced_fields) stage.digests[field_index].resize(member_count);
  if (!node.stored_fields.empty()) stage.result_digests.resize(member_count);
  stage.condition_outcomes.resize(node.tested_conditions.size());
  for (auto& outcomes : stage.condition_outcomes) outcomes.resize(member_count);
  stage.ranked_keys.resize(node.ranked_operands.size());
  for (auto& keys : stage.ranked_keys) keys.resize(member_count);
  for (uint32_t index = 0; index < stage.rows.size(); ++index) {
    stage.rows[index].fails_cell = !PassesCellConditions(definition.conditions, definition.rows, index);
    MarkRow({stage_index, index}, false);
    if (definition.group_column)
      ++stage.verdict_counts[definition.GetUnitOfRow(index)][static_cast<size_t>(Verdict::kWait)];
  }
  if (!definition.selection) return;
  stage.selector = std::make_unique<RowSelector>(
      graph_, stage_index, [this, stage_index](uint32_t row_index, SelectionCandidate& candidate) {
        ReadCandidate({stage_index, row_index}, candidate);
      });
}

void MemberTracker::MarkRow(StageRowId id, bool is_candidate) {
  Stage& stage = stages_[id.stage_index];
  Row& row = stage.rows[id.index];
  if (!row.is_dirty) stage.dirty_rows.push_back(id.index);
  row.is_dirty = true;
  row.is_candidate_dirty = row.is_candidate_dirty || is_candidate;
}

void MemberTracker::MarkMember(MemberId member, bool is_reported) {
  Stage& stage = stages_[member.stage_index];
  MemberFlags& flags = stage.flags[member.index];
  if (!flags.is_dirty) stage.dirty_members.push_back(member.index);
  flags.is_dirty = true;
  flags.is_reported = flags.is_reported || is_reported;
}

void MemberTracker::MarkReaders(MemberId member) {
  for (const ReaderLink& link : graph_.GetNode(member.stage_index).readers) {
    link.ForEachRow(member.index, [&](uint32_t row_index) {
      const StageRowId row{link.reader_stage_index, row_index};
      if (link.is_read_by_rows) MarkRow(row, link.is_compared);
      if (link.is_read_by_summaries) MarkMember(graph_.GetMember(row), true);
    });
  }
}

void MemberTracker::SetUnit(MemberId id, uint32_t unit_id, uint64_t input_hash) {
  Member& member = stages_[id.stage_index].members[id.index];
  member.unit_id = unit_id;
  member.input_hash = input_hash;
  member.outcome = Member::Outcome::kNone;
  MarkMember(id, true);
}

uint64_t MemberTracker::ComputeResultDigest(uint32_t stage_index, const ResultFacts& facts) const {
  uint64_t digest = 0;
  for (uint32_t index = 0; index < facts.fields.size(); ++index) {
    if (graph_.study().GetField({stage_index, index}).store != StageField::Store::kTemporary ||
        !stages_[stage_index].digests[index].empty())
      digest = ExtendHash(digest, facts.fields[index].digest);
  }
  return digest;
}

void MemberTracker::SetResult(MemberId id, const ResultFacts& facts) {
  Stage& stage = stages_[id.stage_index];
  stage.members[id.index].outcome = Member::Outcome::kResult;
  stage.members[id.index].site = facts.site;
  bool has_changed = false;
  for (const uint32_t field_index : graph_.GetNode(id.stage_index).referenced_fields) {
    const uint64_t digest = facts.fields[field_index].digest;
    has_changed |= std::exchange(stage.digests[field_index][id.index], digest) != digest;
  }
  for (size_t slot = 0; slot < stage.condition_outcomes.size(); ++slot) {
    has_changed |= stage.condition_outcomes[slot][id.index] != facts.condition_outcomes[slot];
    stage.condition_outcomes[slot][id.index] = facts.condition_outcomes[slot];
  }
  for (size_t slot = 0; slot < stage.ranked_keys.size(); ++slot)
    has_changed |=
        std::exchange(stage.ranked_keys[slot][id.index], facts.ranked_keys[slot]) != facts.ranked_keys[slot];
  if (!stage.result_digests.empty())
    stage.result_digests[id.index] = ComputeResultDigest(id.stage_index, facts);
  if (has_changed) stage.flags[id.index].has_new_facts = true;
  MarkMember(id, true);
}

void MemberTracker::SetFailure(MemberId id) {
  stages_[id.stage_index].members[id.index].outcome = Member::Outcome::kFailure;
  MarkMember(id, true);
}

bool MemberTracker::HasSameFields(MemberId member, const ResultFacts& facts) const {
  return stages_[member.stage_index].result_digests.at(member.index) ==
         ComputeResultDigest(member.stage_index, facts);
}

Verdict MemberTracker::GetSourceVerdict(MemberId source) const {
  return ConvertToVerdict(GetMember(source).state);
}

Verdict MemberTracker::TestFieldConditions(StageRowId row, const std::vector<StudyCondition>& conditions,
                                           const std::vector<uint32_t>& slots) const {
  Verdict verdict = Verdict::kPass;
  for (size_t index = 0; index < conditions.size(); ++index) {
    const std::optional<FieldId>& field = conditions[index].operand.field;
    if (!field) continue;
    const MemberId source = graph_.GetSource(row, field->stage_index);
    const Verdict source_verdict = GetSourceVerdict(source);
    if (source_verdict == Verdict::kPass &&
        !stages_[source.stage_index].condition_outcomes[slots[index]][source.index])
      return Verdict::kSkip;
    verdict = CombineVerdicts(verdict, source_verdict);
  }
  return verdict;
}

Verdict MemberTracker::TestConditions(StageRowId row) const {
  if (FailsCellCondition(row)) return Verdict::kSkip;
  return TestFieldConditions(row, graph_.GetStage(row.stage_index).conditions,
                             graph_.GetNode(row.stage_index).condition_slots);
}

Verdict MemberTracker::TestSummaryConditions(size_t summary_index, uint32_t member_index) const {
  const StudySummary& summary = graph_.study().summaries[summary_index];
  const StageDefinition& stage = graph_.GetStage(summary.field.stage_index);
  const uint32_t row_index = stage.group_column ? stage.groups.GetRows(member_index).front() : member_index;
  if (!PassesCellConditions(summary.conditions, stage.rows, row_index)) return Verdict::kSkip;
  return TestFieldConditions({summary.field.stage_index, row_index}, summary.conditions,
                             graph_.GetSummarySlots(summary_index));
}

void MemberTracker::ReadCandidate(StageRowId row, SelectionCandidate& candidate) const {
  const StageDefinition& stage = graph_.GetStage(row.stage_index);
  candidate.conditions = TestConditions(row);
  for (size_t index = 0; index < candidate.keys.size(); ++index) {
    const StudyOperand& operand = stage.selection->by[index];
    if (!operand.field) {
      candidate.keys[index] = {
          Verdict::kPass,
          ParseIntegerOrDouble(stage.rows.GetCell(row.index, operand.column_index)).value_or(NAN)};
      continue;
    }
    const MemberId source = graph_.GetSource(row, operand.field->stage_index);
    const uint32_t slot = graph_.GetNode(row.stage_index).operand_slots[index];
    candidate.keys[index] = {GetSourceVerdict(source),
                             stages_[source.stage_index].ranked_keys[slot][source.index]};
  }
}

Verdict MemberTracker::TestReferences(StageRowId row, bool are_inputs) const {
  Verdict verdict = Verdict::kPass;
  for (const StageReference& reference : graph_.GetStage(row.stage_index).references) {
    if (!reference.field || reference.IsInput() != are_inputs) continue;
    const Verdict input = GetSourceVerdict(graph_.GetSource(row, reference.field->stage_index));
    if (input != Verdict::kSkip || !reference.is_optional) verdict = CombineVerdicts(verdict, input);
  }
  return verdict;
}

// The rows of a group have the same resources.
Verdict MemberTracker::TestResources(MemberId member) const {
  const StageDefinition& stage = graph_.GetStage(member.stage_index);
  return TestReferences(
      {member.stage_index, stage.group_column ? stage.groups.GetRows(member.index).front() : member.index},
      false);
}

Verdict MemberTracker::ComputeRowVerdict(StageRowId row) const {
  const RowSelector* selector = stages_[row.stage_index].selector.get();
  return CombineVerdicts(selector != nullptr ? selector->GetVerdict(row.index) : TestConditions(row),
                         TestReferences(row, true));
}

Verdict MemberTracker::ComputeMemberVerdict(MemberId member) const {
  using enum Verdict;
  const Stage& stage = stages_[member.stage_index];
  if (stage.verdict_counts.empty()) return stage.rows[member.index].verdict;
  const auto has_row = [&](Verdict verdict) {
    return stage.verdict_counts[member.index][static_cast<size_t>(verdict)] > 0;
  };
  if (has_row(kBlock) && !graph_.study().allows_failures) return kBlock;
  if (has_row(kWait)) return kWait;
  if (has_row(kPass)) return kPass;
  return has_row(kBlock) ? kBlock : kSkip;
}

std::vector<uint32_t> MemberTracker::ListPassingRows(MemberId member) const {
  std::vector<uint32_t> row_indices;
  graph_.ForEachRow(member, [&](StageRowId row) {
    if (GetRowVerdict(row) == Verdict::kPass) row_indices.push_back(row.index);
  });
  return row_indices;
}

uint64_t MemberTracker::HashInputs(MemberId member, bool includes_resources) const {
  const StageDefinition& stage = graph_.GetStage(member.stage_index);
  uint64_t hash = stage.group_column ? stage.ComputeUnitChecksum(member.index, ListPassingRows(member))
                                     : stage.ComputeUnitChecksum(member.index);
  graph_.ForEachRow(member, [&](StageRowId row) {
    if (GetRowVerdict(row) != Verdict::kPass) return;
    for (const StageReference& reference : stage.references) {
      if (!reference.field || !(reference.IsInput() || includes_resources)) continue;
      const MemberId source = graph_.GetSource(row, reference.field->stage_index);
      const auto& digests = stages_[source.stage_index].digests[reference.field->field_index];
      hash = GetSourceVerdict(source) == Verdict::kPass ? ExtendHash(hash, digests[source.index])
                                                        : ComputeChecksum({}, hash);
    }
  });
  return hash;
}

// Release 0.5.0 has also hashed the fields that only resources have.
bool MemberTracker::HasCurrentInputs(MemberId member) const {
  const uint64_t hash = GetMember(member).input_hash;
  return (hash == HashInputs(member, false) || hash == HashInputs(member, true)) &&
         !has_rewritten_files_(member);
}

void MemberTracker::UpdateRows(uint32_t stage_index, Changes& changes) {
  Stage& stage = stages_[stage_index];
  if (stage.selector) {
    for (const uint32_t index : stage.dirty_rows) {
      if (stage.rows[index].is_candidate_dirty) stage.selector->UpdateRow(index);
    }
    for (const uint32_t index : stage.selector->FinishUpdate()) MarkRow({stage_index, index}, false);
  }
  for (const uint32_t index : std::exchange(stage.dirty_rows, {})) {
    const StageRowId id{stage_index, index};
    Row& row = stage.rows[index];
    row.is_dirty = row.is_candidate_dirty = false;
    const MemberId member = graph_.GetMember(id);
    MarkMember(member, false);
    const Verdict previous_verdict = std::exchange(row.verdict, ComputeRowVerdict(id));
    if (row.verdict == previous_verdict) continue;
    changes.rows.push_back(id);
    if (stage.verdict_counts.empty()) continue;
    --stage.verdict_counts[member.index][static_cast<size_t>(previous_verdict)];
    ++stage.verdict_counts[member.index][static_cast<size_t>(row.verdict)];
  }
}

void MemberTracker::UpdateMember(MemberId id, Changes& changes) {
  using enum MemberState;
  Stage& stage = stages_[id.stage_index];
  Member& member = stage.members[id.index];
  const MemberFlags flags = std::exchange(stage.flags[id.index], {});
  Verdict verdict = ComputeMemberVerdict(id);
  const bool is_current = member.unit_id != kNoUnit && verdict == Verdict::kPass && HasCurrentInputs(id);
  const bool keeps_outcome = member.outcome != Member::Outcome::kNone &&
                             (is_current || verdict == Verdict::kWait || verdict == Verdict::kBlock);
  // Only a member that has yet to run needs its resources.
  if (!keeps_outcome) verdict = CombineVerdicts(verdict, TestResources(id));
  const bool is_obsolete =
      member.unit_id != kNoUnit && !keeps_outcome && !(is_current && verdict == Verdict::kPass);
  if (is_obsolete) {
    changes.obsolete_units.emplace_back(id, std::exchange(member.unit_id, kNoUnit));
    member.outcome = Member::Outcome::kNone;
  }
  constexpr std::array kStatesByOutcome{kReady, kCommitted, kFailed};
  const std::array states_by_verdict{kStatesByOutcome[static_cast<size_t>(member.outcome)], kBlocked,
                                     kWaiting, kSkipped};
  const MemberState previous_state =
      std::exchange(member.state, states_by_verdict[static_cast<size_t>(verdict)]);
  --stage.state_counts[static_cast<size_t>(previous_state)];
  ++stage.state_counts[static_cast<size_t>(member.state)];
  if (flags.is_reported || is_obsolete || member.state != previous_state) changes.members.push_back(id);
  if (ConvertToVerdict(member.state) != ConvertToVerdict(previous_state) ||
      (flags.has_new_facts && member.state == kCommitted))
    MarkReaders(id);
}

MemberTracker::Changes MemberTracker::UpdateStates() {
  Changes changes;
  for (uint32_t stage_index = 0; stage_index < stages_.size(); ++stage_index) {
    UpdateRows(stage_index, changes);
    for (const uint32_t index : std::exchange(stages_[stage_index].dirty_members, {}))
      UpdateMember({stage_index, index}, changes);
  }
  return changes;
}

}  // namespace metacomm
