#include "study/definition/study_definition.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <unordered_map>

#include "base/checksum.h"
#include "datatype/missing_value.h"
#include "datatype/packed_value.h"
#include "table/input/text.h"

namespace metacomm {
namespace {

std::vector<uint32_t> JoinRows(const StageDefinition& stage, const StageDefinition& upstream,
                               const std::string& column_name) {
  const auto find_column = [&](const MemberTable& table, const StageDefinition& owner) {
    if (const auto index = NameIndex(table.column_names()).FindName(column_name)) return *index;
    throw Error(ErrorCode::kInvalidArgument,
                fmt::format("the stage {} has no column {}; it has {}", owner.name, QuoteText(column_name),
                            fmt::join(table.column_names(), ", ")));
  };
  const size_t column = find_column(stage.rows, stage);
  const size_t upstream_column = find_column(upstream.job.members, upstream);
  struct Match {
    uint32_t unit_index = 0, count = 0;
  };
  std::unordered_map<std::string_view, Match> matches;
  for (uint32_t unit = 0; unit < upstream.unit_count(); ++unit) {
    Match& match = matches[upstream.job.members.GetCell(unit, upstream_column)];
    match = {unit, match.count + 1};
  }
  std::vector<uint32_t> units(stage.row_count());
  for (uint64_t row = 0; row < stage.row_count(); ++row) {
    const std::string_view cell = stage.rows.GetCell(row, column);
    const Match& match = matches[cell];
    if (match.count != 1) {
      throw Error(
          ErrorCode::kInvalidArgument,
          fmt::format("row {} of {} has {} in the column {}, but the stage {} has {} rows with that "
                      "cell; expected exactly one",
                      row, stage.job.table_path, QuoteText(cell), column_name, upstream.name, match.count));
    }
    units[row] = match.unit_index;
  }
  return units;
}

}  // namespace

FieldNumber ReadOperandNumber(const StudyOperand& operand, const TypePtr& type, ByteView result) {
  PackedValue value;
  try {
    value = LocateField(type, result, operand.path);
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kNotFound) throw;
    return {NAN};
  }
  if (value.type->kind() != Type::Kind::kScalar || value.type->component_count() != 1) return {NAN};
  const Field& field =
      *std::ranges::find(type->fields(), operand.path.substr(0, operand.path.find('[')), &Field::name);
  const ScalarFormat format = value.type->format();
  return {ReadComparedValue(format, value.bytes.data()),
          IsMissingValue(format, value.bytes.data(), field.missing_value),
          format.encoding == Encoding::kBinary32};
}

void StudyCondition::Write(ByteWriter& writer) const {
  WriteValue(writer, operand);
  WriteValue(writer, comparison.text());
}

StudyCondition StudyCondition::Read(ByteReader& reader) {
  StudyOperand operand;
  ReadValue(reader, {}, operand);
  return {std::move(operand), Comparison(reader.ReadString())};
}

RowGroups::RowGroups(const MemberTable& table, size_t column_index)
    : group_indices_(table.row_count()), rows_(table.row_count()) {
  std::unordered_map<std::string_view, uint32_t> indices;
  for (uint64_t row = 0; row < table.row_count(); ++row) {
    const auto [entry, is_new] = indices.try_emplace(table.GetCell(row, column_index), indices.size());
    if (is_new) offsets_.push_back(0);
    group_indices_[row] = entry->second;
    ++offsets_[entry->second + 1];
  }
  std::partial_sum(offsets_.begin(), offsets_.end(), offsets_.begin());
  std::vector<uint32_t> next_offsets = offsets_;
  for (uint32_t row = 0; row < table.row_count(); ++row) rows_[next_offsets[group_indices_[row]]++] = row;
}

std::vector<uint32_t> StageDefinition::ListUpstreamStages() const {
  std::set<uint32_t> indices;
  const auto add_stage = [&](const std::optional<FieldId>& field) {
    if (field) indices.insert(field->stage_index);
  };
  for (const StageReference& reference : references) add_stage(reference.field);
  for (const StudyCondition& condition : conditions) add_stage(condition.operand.field);
  if (selection) {
    for (const StudyOperand& operand : selection->by) add_stage(operand.field);
  }
  return {indices.begin(), indices.end()};
}

uint64_t StageDefinition::ComputeUnitChecksum(uint64_t unit_index,
                                              std::span<const uint32_t> row_indices) const {
  // A restart calls this for each row.
  thread_local ByteWriter writer;
  writer.bytes().clear();
  const auto write_element = [&](const std::vector<uint64_t>& values, uint64_t index) {
    writer.WriteVarint(index < values.size() ? values[index] : 0);
  };
  thread_local std::vector<std::string_view> cells;
  if (!used_columns.empty()) SplitPackedRow(job.members.GetPackedRow(unit_index), cells);
  for (const uint32_t column : used_columns) writer.WriteString(cells[column]);
  write_element(job.input_stamps, unit_index);
  write_element(job.cell_content_checksums, unit_index);
  for (const StageReference& reference : references) {
    if (reference.field || !reference.is_argument) continue;
    for (const uint32_t row : row_indices) {
      writer.WriteString(rows.GetCell(row, reference.column_index));
      write_element(row_file_checksums, row);
    }
  }
  return ComputeChecksum(writer.bytes(), checksum);
}

std::optional<uint32_t> StudyDefinition::FindStage(std::string_view name) const {
  const auto stage = std::ranges::find(stages, name, &StageDefinition::name);
  return stage == stages.end() ? std::nullopt : std::optional<uint32_t>(stage - stages.begin());
}

void IndexStage(StudyDefinition& study, uint32_t stage_index) {
  StageDefinition& stage = study.stages[stage_index];
  if (stage.group_column) stage.groups = RowGroups(stage.rows, *stage.group_column);
  for (const auto& [upstream_index, column_name] : stage.join_columns)
    stage.joined_units[upstream_index] = JoinRows(stage, study.stages[upstream_index], column_name);
}

void IndexStudy(StudyDefinition& study) {
  for (uint32_t index = 0; index < study.stages.size(); ++index) IndexStage(study, index);
}

}  // namespace metacomm
