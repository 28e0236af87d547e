#include "study/preflight/trial_study.h"

#include <algorithm>

namespace metacomm {
namespace {

bool PassesColumnConditions(const StageDefinition& stage, uint64_t row) {
  return std::ranges::all_of(stage.conditions, [&](const StudyCondition& condition) {
    return condition.operand.field ||
           condition.comparison.AcceptsCell(stage.rows, row, condition.operand.column_index);
  });
}

// By stage and row: whether no condition on a column skips the row, or an input that it needs.
std::vector<std::vector<bool>> ListCandidateRows(const StudyDefinition& study) {
  std::vector<std::vector<bool>> rows, units;
  for (const StageDefinition& stage : study.stages) {
    rows.emplace_back(stage.row_count());
    units.emplace_back(stage.unit_count());
    for (uint64_t row = 0; row < stage.row_count(); ++row) {
      const auto has_input = [&](const StageReference& reference) {
        if (!reference.field || reference.is_optional) return true;
        const uint32_t upstream = reference.field->stage_index;
        return static_cast<bool>(units[upstream][stage.GetUpstreamUnit(upstream, row)]);
      };
      if (!PassesColumnConditions(stage, row) || !std::ranges::all_of(stage.references, has_input)) continue;
      rows.back()[row] = true;
      units.back()[stage.GetUnitOfRow(row)] = true;
    }
  }
  return rows;
}

// A new last column marks `rows`, and is the stage's only condition.
void RestrictStage(StageDefinition& stage, const std::set<uint64_t>& rows) {
  std::vector<std::string> names = stage.rows.column_names();
  const auto column_index = static_cast<uint32_t>(names.size());
  names.emplace_back("metacomm_trial");
  MemberTable table(names);
  std::vector<std::string_view> cells;
  for (uint64_t row = 0; row < stage.row_count(); ++row) {
    SplitPackedRow(stage.rows.GetPackedRow(row), cells);
    cells.emplace_back(rows.contains(row) ? "1" : "0");
    table.AppendRow(cells);
  }
  stage.rows = std::move(table);
  stage.conditions = {{{.column_index = column_index}, Comparison(names.back() + "=1")}};
  stage.selection.reset();
}

}  // namespace

StudyDefinition MakeTrialStudy(StudyDefinition study) {
  const std::vector<std::vector<bool>> candidates = ListCandidateRows(study);
  std::vector<std::set<uint64_t>> rows(study.stages.size());
  for (size_t index = study.stages.size(); index-- > 0;) {
    const StageDefinition& stage = study.stages[index];
    const auto first_row = std::ranges::find(candidates[index], true);
    if (rows[index].empty() && first_row != candidates[index].end())
      rows[index].insert(first_row - candidates[index].begin());
    for (const StageReference& reference : stage.references) {
      if (!reference.field) continue;
      const uint32_t upstream_index = reference.field->stage_index;
      const StageDefinition& upstream = study.stages[upstream_index];
      for (const uint64_t row : rows[index]) {
        const auto unit = static_cast<uint32_t>(stage.GetUpstreamUnit(upstream_index, row));
        const std::span<const uint32_t> unit_rows =
            upstream.group_column ? upstream.groups.GetRows(unit) : std::span(&unit, 1);
        const auto needed_row = std::ranges::find_if(
            unit_rows, [&](uint32_t unit_row) -> bool { return candidates[upstream_index][unit_row]; });
        if (needed_row != unit_rows.end()) rows[upstream_index].insert(*needed_row);
      }
    }
  }
  for (size_t index = 0; index < rows.size(); ++index) RestrictStage(study.stages[index], rows[index]);
  study.summaries.clear();
  study.allows_failures = true;
  return study;
}

std::vector<MemberCountEstimate> EstimateMemberCounts(const StudyDefinition& study) {
  const std::vector<std::vector<bool>> candidates = ListCandidateRows(study);
  std::vector<MemberCountEstimate> estimates;
  for (const StageDefinition& stage : study.stages) {
    const std::optional<StageSelection>& selection = stage.selection;
    std::vector<bool> is_candidate(stage.unit_count());
    std::map<std::string_view, uint64_t> group_sizes;  // Of the selection.
    for (uint64_t row = 0; row < stage.row_count(); ++row) {
      if (!candidates[estimates.size()][row]) continue;
      is_candidate[stage.GetUnitOfRow(row)] = true;
      if (selection)
        ++group_sizes[selection->group_column ? stage.rows.GetCell(row, *selection->group_column) : ""];
    }
    MemberCountEstimate estimate{static_cast<uint64_t>(std::ranges::count(is_candidate, true)),
                                 selection.has_value()};
    for (const StudyCondition& condition : stage.conditions)
      estimate.is_upper_bound |= condition.operand.field.has_value();
    if (selection) {
      uint64_t selected_count = 0;
      for (const auto& [cell, size] : group_sizes)
        selected_count += std::min<uint64_t>(size, selection->count * selection->by.size());
      estimate.count = std::min(estimate.count, selected_count);
    }
    for (const StageReference& reference : stage.references) {
      if (!reference.field || reference.is_optional) continue;
      const MemberCountEstimate& upstream = estimates[reference.field->stage_index];
      estimate.is_upper_bound |= upstream.is_upper_bound;
      if (!stage.join_columns.contains(reference.field->stage_index))
        estimate.count = std::min(estimate.count, upstream.count);
    }
    estimates.push_back(estimate);
  }
  return estimates;
}

}  // namespace metacomm
