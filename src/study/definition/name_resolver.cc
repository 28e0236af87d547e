#include "study/definition/name_resolver.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <filesystem>

#include "export/key_column.h"
#include "table/input/text.h"
#include "table/output/output_declaration.h"

namespace metacomm {
namespace {

[[noreturn]] void RefuseName(const std::string& message) {
  throw Error(ErrorCode::kInvalidArgument, message);
}

// Returns nullopt unless `text` is empty, or has only indices such as "[3][0]".
std::optional<std::vector<uint64_t>> ParseIndexList(std::string_view text) {
  std::vector<uint64_t> indices;
  if (text.empty()) return indices;
  if (!text.ends_with(']')) return std::nullopt;
  text.remove_suffix(1);
  for (const std::string_view part : SplitText(text, ']')) {
    const auto index = part.starts_with('[') ? ParseNumber<uint64_t>(part.substr(1)) : std::nullopt;
    if (!index) return std::nullopt;
    indices.push_back(*index);
  }
  return indices;
}

}  // namespace

uint32_t ResolveTableColumn(const MemberTable& table, std::string_view name) {
  if (const std::optional<size_t> index = NameIndex(table.column_names()).FindName(name)) return *index;
  RefuseName(EscapeUnprintable(fmt::format("the table has no column '{}'; its columns are {}", name,
                                           fmt::join(table.column_names(), ", "))));
}

uint32_t ResolveKeyColumn(const MemberTable& table, std::string_view name) {
  const uint32_t column_index = ResolveTableColumn(table, name);
  CheckKeyColumn(table, column_index, {0, table.row_count()});
  return column_index;
}

void CheckNumericColumn(const MemberTable& table, size_t column_index) {
  for (uint64_t row = 0; row < table.row_count(); ++row) {
    const std::string_view cell = table.GetCell(row, column_index);
    if (cell.empty() || ParseIntegerOrDouble(cell)) continue;
    RefuseName(fmt::format("{} in row {} of the column {} is no number", QuoteText(cell), row,
                           table.column_names()[column_index]));
  }
}

bool NameResolver::IsFieldName(std::string_view name) const {
  const size_t period = name.find('.');
  return period != std::string_view::npos && std::ranges::count(stage_names_, name.substr(0, period)) > 0;
}

uint32_t NameResolver::ResolveStage(std::string_view name) const {
  if (const std::optional<uint32_t> index = study_.FindStage(name)) return *index;
  if (std::ranges::count(stage_names_, name) > 0) {
    RefuseName(fmt::format("the stage {} {}; a stage reads only those above it", name,
                           name == stage_.name ? "is this stage" : "comes later in the file"));
  }
  RefuseName(
      fmt::format("there is no stage {}; the stages are {}", QuoteText(name), fmt::join(stage_names_, ", ")));
}

FieldId NameResolver::ResolveField(std::string_view name) const {
  const size_t period = name.find('.');
  if (period == std::string_view::npos) RefuseName(fmt::format("{} is not STAGE.FIELD", QuoteText(name)));
  const uint32_t stage_index = ResolveStage(name.substr(0, period));
  const StageDefinition& upstream = study_.stages[stage_index];
  std::vector<std::string_view> names;
  for (const StageField& field : upstream.fields) {
    if (field.name == name.substr(period + 1)) return {stage_index, static_cast<uint32_t>(names.size())};
    names.emplace_back(field.name);
  }
  RefuseName(fmt::format("the stage {} has no field {}; its fields are {}", upstream.name,
                         QuoteText(name.substr(period + 1)), fmt::join(names, ", ")));
}

uint32_t NameResolver::ResolveColumn(std::string_view name) const {
  return ResolveTableColumn(stage_.rows, name);
}

void NameResolver::CheckJoin(FieldId field) const {
  const StageDefinition& upstream = study_.stages[field.stage_index];
  if (&upstream == &stage_ || stage_.join_columns.contains(field.stage_index)) return;
  std::error_code error;
  const bool has_same_table =
      std::filesystem::equivalent(upstream.job.table_path, stage_.job.table_path, error);
  if (!has_same_table || upstream.group_column) {
    RefuseName(fmt::format("the stage {0} has {1}, so reading it needs join = {{ {0} = \"{2}\" }}",
                           upstream.name, has_same_table ? "group_by" : "another table",
                           upstream.group_column ? upstream.job.members.column_names()[0] : "COLUMN"));
  }
  if (upstream.row_count() != stage_.row_count()) {
    RefuseName(
        fmt::format("the stage {} reads {} rows from {}, but this one reads {}; give both the same "
                    "header_line and delimiter",
                    upstream.name, upstream.row_count(), stage_.job.table_path, stage_.row_count()));
  }
}

bool NameResolver::IsPerRow(const std::optional<FieldId>& field, uint32_t column_index) const {
  if (!stage_.group_column) return false;
  if (!field) return column_index != stage_.group_column;
  if (&study_.stages[field->stage_index] == &stage_) return false;
  const auto join = stage_.join_columns.find(field->stage_index);
  return join == stage_.join_columns.end() || ResolveColumn(join->second) != stage_.group_column;
}

StudyOperand NameResolver::ResolveOperand(const std::string& name) const {
  constexpr std::string_view kColumnPrefix = "parameter.";
  const bool is_column = NameIndex(stage_.rows.column_names()).FindName(name).has_value();
  if (is_column && IsFieldName(name))
    RefuseName(
        fmt::format("'{0}' is both a column and a field; write {1}{0} for the column", name, kColumnPrefix));
  if (!is_column && name.starts_with(kColumnPrefix))
    return {.column_index = ResolveColumn(name.substr(kColumnPrefix.size()))};
  if (is_column || name.find('.') == std::string::npos) return {.column_index = ResolveColumn(name)};

  const size_t bracket = std::min(name.find('['), name.size());
  const FieldId id = ResolveField(name.substr(0, bracket));
  CheckJoin(id);
  const StageField& field = study_.GetField(id);
  if (field.kind == OutputKind::kFile)
    RefuseName(fmt::format("{} is a file; declare a number in it with output_column and shape=scalar", name));
  if (field.store != StageField::Store::kMaster)
    RefuseName(fmt::format("{} is not at the master; compare a scalar, or remove its store=", name));
  const OutputDeclaration output =
      ParseOutputDeclarations(study_.stages[id.stage_index].job.definition.outputs).at(id.field_index);
  const size_t index_count = std::ranges::count(name, '[');
  // Without a declared shape, the file may have any number of dimensions.
  const bool is_element = output.has_declared_shape
                              ? index_count == output.shape.size() + (output.has_variable_length ? 1 : 0)
                              : index_count > 0;
  const std::optional<std::vector<uint64_t>> indices = ParseIndexList(std::string_view(name).substr(bracket));
  if (!is_element || !indices) {
    RefuseName(
        fmt::format("{} is not one number; declare the field with shape=scalar, or give an index for "
                    "each dimension, as in {}[0]",
                    name, name.substr(0, bracket)));
  }
  for (size_t index = 0; output.has_declared_shape && index < output.shape.size(); ++index) {
    if (indices->at(indices->size() - output.shape.size() + index) < output.shape[index]) continue;
    RefuseName(fmt::format("{} is beyond the declared shape; that index is from 0 to {}", name,
                           output.shape[index] - 1));
  }
  return {.field = id,
          .path = name.substr(name.find('.') + 1),
          .precision = output.c_type == CType::kFloat ? 0 : output.precision};
}

StudyCondition NameResolver::ResolveCondition(const std::string& text) const {
  const Comparison comparison(text);
  StudyOperand operand = ResolveOperand(comparison.name());
  if (operand.field) {
    comparison.CheckNumber();
  } else {
    comparison.CheckColumn(stage_.rows, operand.column_index);
    // Otherwise a mistyped number would skip its row unnoticed.
    if (text.find_first_of("<>") == text.find_first_of("<>=!"))
      CheckNumericColumn(stage_.rows, operand.column_index);
  }
  return {std::move(operand), comparison};
}

}  // namespace metacomm
