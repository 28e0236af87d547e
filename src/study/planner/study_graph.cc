#include "study/planner/study_graph.h"

#include <algorithm>
#include <numeric>

namespace metacomm {
namespace {

template <typename T>
void InsertUnique(std::vector<T>& values, const T& value) {
  if (std::ranges::count(values, value) == 0) values.push_back(value);
}

std::vector<uint32_t> ListGroupIndices(const RowGroups& groups, uint64_t row_count) {
  std::vector<uint32_t> indices(row_count);
  for (uint64_t row_index = 0; row_index < row_count; ++row_index)
    indices[row_index] = groups.GetGroupIndex(row_index);
  return indices;
}

}  // namespace

StudyGraph::StudyGraph(const StudyDefinition& study) : study_(study), nodes_(study.stages.size()) {
  for (uint32_t stage_index = 0; stage_index < stage_count(); ++stage_index) AddStage(stage_index);
  for (const StudySummary& summary : study.summaries) AddSummary(summary);
  PlanOrder();
}

ReaderLink& StudyGraph::AddLink(uint32_t source_stage_index, uint32_t reader_stage_index) {
  std::vector<ReaderLink>& links = nodes_[source_stage_index].readers;
  const auto known_link = std::ranges::find(links, reader_stage_index, &ReaderLink::reader_stage_index);
  if (known_link != links.end()) return *known_link;
  ReaderLink& link = links.emplace_back(ReaderLink{.reader_stage_index = reader_stage_index});
  const auto& joins = GetStage(reader_stage_index).joined_units;
  const auto join = joins.find(source_stage_index);
  if (join == joins.end()) return link;
  const std::vector<uint32_t>& sources = join->second;
  link.offsets.resize(GetStage(source_stage_index).unit_count() + 1);
  for (const uint32_t source : sources) ++link.offsets[source];
  std::partial_sum(link.offsets.begin(), link.offsets.end(), link.offsets.begin());
  link.rows.resize(sources.size());
  for (uint32_t row_index = sources.size(); row_index-- > 0;)
    link.rows[--link.offsets[sources[row_index]]] = row_index;
  return link;
}

uint32_t StudyGraph::AddCondition(const StudyCondition& condition) {
  if (!condition.operand.field) return 0;
  auto& conditions = nodes_[condition.operand.field->stage_index].tested_conditions;
  conditions.push_back(&condition);
  return conditions.size() - 1;
}

void StudyGraph::AddStage(uint32_t stage_index) {
  using enum StageField::Store;
  const StageDefinition& stage = GetStage(stage_index);
  StageNode& node = nodes_[stage_index];
  const auto add_source = [&](FieldId field, bool is_compared) {
    InsertUnique(node.upstream_stages, field.stage_index);
    ReaderLink& link = AddLink(field.stage_index, stage_index);
    link.is_read_by_rows = true;
    link.is_compared |= is_compared;
  };
  for (const StudyCondition& condition : stage.conditions) {
    node.condition_slots.push_back(AddCondition(condition));
    if (condition.operand.field) add_source(*condition.operand.field, true);
  }
  if (stage.selection) {
    for (const StudyOperand& operand : stage.selection->by) {
      node.operand_slots.push_back(operand.field ? nodes_[operand.field->stage_index].ranked_operands.size()
                                                 : 0);
      if (!operand.field) continue;
      nodes_[operand.field->stage_index].ranked_operands.push_back(&operand);
      add_source(*operand.field, true);
    }
    if (stage.selection->group_column)
      node.selection_groups = RowGroups(stage.rows, *stage.selection->group_column);
  }
  for (const StageReference& reference : stage.references) {
    if (!reference.field) continue;
    const FieldId field = *reference.field;
    add_source(field, false);
    InsertUnique(nodes_[field.stage_index].referenced_fields, field.field_index);
    if (study_.GetField(field).store != kMaster) InsertUnique(node.stored_inputs, field);
    node.reads_temporary_data |= study_.GetField(field).store == kTemporary;
  }
  for (uint32_t field_index = 0; field_index < stage.fields.size(); ++field_index) {
    if (stage.fields[field_index].store != kMaster) node.stored_fields.push_back(field_index);
    node.has_temporary_field |= stage.fields[field_index].store == kTemporary;
  }
  node.may_be_provisional =
      node.has_temporary_field || std::ranges::any_of(node.upstream_stages, [&](uint32_t index) {
        return nodes_[index].may_be_provisional;
      });
}

bool StudyGraph::HasTemporaryField() const {
  return std::ranges::any_of(nodes_, &StageNode::has_temporary_field);
}

void StudyGraph::AddSummary(const StudySummary& summary) {
  if (study_.GetField(summary.field).store != StageField::Store::kMaster)
    InsertUnique(nodes_[summary.field.stage_index].referenced_fields, summary.field.field_index);
  std::vector<uint32_t>& slots = summary_slots_.emplace_back();
  for (const StudyCondition& condition : summary.conditions) {
    slots.push_back(AddCondition(condition));
    if (const auto& field = condition.operand.field; field && field->stage_index != summary.field.stage_index)
      AddLink(field->stage_index, summary.field.stage_index).is_read_by_summaries = true;
  }
}

void StudyGraph::PlanOrder() {
  for (const StudySummary& summary : study_.summaries) {
    if (!summary.maximum_by_column || study_.GetField(summary.field).store == StageField::Store::kMaster)
      continue;
    const MemberTable& members = GetStage(summary.field.stage_index).job.members;
    nodes_[summary.field.stage_index].data_groups =
        ListGroupIndices(RowGroups(members, *summary.maximum_by_column), members.row_count());
  }
  for (uint32_t stage_index = stage_count(); stage_index-- > 0;) {
    StageNode& node = nodes_[stage_index];
    node.rank = static_cast<int>(stage_index);
    for (const ReaderLink& link : node.readers) {
      const StageDefinition& reader = GetStage(link.reader_stage_index);
      const StageNode& reader_node = nodes_[link.reader_stage_index];
      // Many rows may wait for one member of a joined stage.
      if (!link.offsets.empty()) node.rank = std::max(node.rank, reader_node.rank);
      const bool reads_stored_data =
          std::ranges::count(reader_node.stored_inputs, stage_index, &FieldId::stage_index) > 0;
      node.is_read_in_groups |=
          reads_stored_data && (reader.group_column || reader.selection || reader_node.is_read_in_groups);
      if (!link.offsets.empty() || !reads_stored_data || !node.data_groups.empty()) continue;
      if (reader.group_column) {
        node.data_groups = ListGroupIndices(reader.groups, reader.row_count());
      } else if (reader.selection && reader.selection->group_column) {
        node.data_groups = ListGroupIndices(reader_node.selection_groups, reader.row_count());
      } else {
        node.data_groups = reader_node.data_groups;
      }
    }
  }
  // Durations are learned for each rank, so no two stages share one.
  const auto count = static_cast<int>(stage_count());
  for (int index = 0; index < count; ++index) nodes_[index].rank = (nodes_[index].rank + 1) * count - index;
}

}  // namespace metacomm
