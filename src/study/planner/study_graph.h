// Which stage reads what, indexed from the side of the stage that is read.
#pragma once

#include "study/definition/study_definition.h"
#include "study/planner/member_id.h"

namespace metacomm {

// The rows of one stage that read the members of another one.
struct ReaderLink {
  uint32_t reader_stage_index = 0;
  bool is_read_by_rows = false;  // Otherwise only by the conditions of summaries.
  bool is_compared = false;      // By the reader's `where`, `highest` or `lowest`.
  bool is_read_by_summaries = false;
  // The rows of member i are rows[offsets[i]] to rows[offsets[i + 1] - 1]. Without a join, both are empty.
  std::vector<uint32_t> offsets, rows;

  template <typename Function>
  void ForEachRow(uint32_t member_index, Function&& function) const {
    if (offsets.empty()) return function(member_index);
    for (uint32_t index = offsets[member_index]; index < offsets[member_index + 1]; ++index)
      function(rows[index]);
  }
};

struct StageNode {
  std::vector<ReaderLink> readers;
  std::vector<uint32_t> upstream_stages;
  // What later stages and summaries compute from each result of this stage.
  std::vector<const StudyCondition*> tested_conditions;
  std::vector<const StudyOperand*> ranked_operands;
  std::vector<uint32_t> referenced_fields;
  // For each of this stage's conditions and `by` operands, its index in those lists of the stage that it
  // reads.
  std::vector<uint32_t> condition_slots, operand_slots;
  std::vector<uint32_t> stored_fields;  // Its fields that are not at the master.
  std::vector<FieldId> stored_inputs;   // The stored fields that it references.
  bool has_temporary_field = false;
  bool may_be_provisional = false;  // It, or a stage that it derives from, has a temporary field.
  bool reads_temporary_data = false;
  // A reader needs the stored fields of several of its members at once, or selects among them.
  bool is_read_in_groups = false;
  RowGroups selection_groups;  // With a selection that has a group column.
  int rank = 0;                // At equal priority, the members of a higher rank start first.
  // Members with equal values release their temporary data together, so they should run at about the same
  // time, and at one site. The groups are numbered in order of first appearance. It may be empty.
  std::vector<uint32_t> data_groups;
};

class StudyGraph {
 public:
  // `study` must outlive this object.
  explicit StudyGraph(const StudyDefinition& study);

  const StudyDefinition& study() const { return study_; }
  uint32_t stage_count() const { return nodes_.size(); }
  const StageDefinition& GetStage(uint32_t stage_index) const { return study_.stages[stage_index]; }
  const StageNode& GetNode(uint32_t stage_index) const { return nodes_[stage_index]; }
  bool HasTemporaryField() const;
  int GetFoldRank() const { return static_cast<int>(stage_count() * stage_count()) + 1; }
  // As StageNode::condition_slots.
  const std::vector<uint32_t>& GetSummarySlots(size_t summary_index) const {
    return summary_slots_[summary_index];
  }

  MemberId GetMember(StageRowId row) const {
    return {row.stage_index, static_cast<uint32_t>(GetStage(row.stage_index).GetUnitOfRow(row.index))};
  }
  // Returns the member of `source_stage_index` that the row reads. That may be the row's own stage.
  MemberId GetSource(StageRowId row, uint32_t source_stage_index) const {
    if (source_stage_index == row.stage_index) return GetMember(row);
    return {source_stage_index,
            static_cast<uint32_t>(GetStage(row.stage_index).GetUpstreamUnit(source_stage_index, row.index))};
  }
  uint32_t GetSelectionGroup(StageRowId row) const {
    return GetStage(row.stage_index).selection->group_column
               ? nodes_[row.stage_index].selection_groups.GetGroupIndex(row.index)
               : 0;
  }
  uint32_t CountSelectionGroups(uint32_t stage_index) const {
    return GetStage(stage_index).selection->group_column ? nodes_[stage_index].selection_groups.group_count()
                                                         : 1;
  }

  // These call function(StageRowId) in ascending order.
  template <typename Function>
  void ForEachRow(MemberId member, Function&& function) const {
    const StageDefinition& stage = GetStage(member.stage_index);
    if (!stage.group_column) return function(StageRowId{member.stage_index, member.index});
    for (const uint32_t index : stage.groups.GetRows(member.index))
      function(StageRowId{member.stage_index, index});
  }
  template <typename Function>
  void ForEachCandidate(uint32_t stage_index, uint32_t selection_group, Function&& function) const {
    const StageDefinition& stage = GetStage(stage_index);
    if (stage.selection->group_column) {
      for (const uint32_t index : nodes_[stage_index].selection_groups.GetRows(selection_group))
        function(StageRowId{stage_index, index});
    } else {
      for (uint32_t index = 0; index < stage.row_count(); ++index) function(StageRowId{stage_index, index});
    }
  }

 private:
  ReaderLink& AddLink(uint32_t source_stage_index, uint32_t reader_stage_index);
  uint32_t AddCondition(const StudyCondition& condition);
  void AddStage(uint32_t stage_index);
  void AddSummary(const StudySummary& summary);
  void PlanOrder();

  const StudyDefinition& study_;
  std::vector<StageNode> nodes_;
  std::vector<std::vector<uint32_t>> summary_slots_;
};

}  // namespace metacomm
