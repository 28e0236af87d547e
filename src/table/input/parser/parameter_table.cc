#include "table/input/parser/parameter_table.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "table/input/number_text.h"
#include "table/input/text_template.h"

namespace metacomm {
namespace {

using Syntax = TextTemplate::Syntax;

std::vector<std::string> ListUsedNames(const ParameterUses& uses) {
  std::set<std::string> names;
  const auto add_names = [&](std::string_view text, Syntax syntax) {
    for (std::string& name : TextTemplate::ListNames(text, syntax)) names.insert(std::move(name));
  };
  for (const std::string& argument : uses.command) add_names(argument, Syntax::kBraces);
  for (const ParameterUses::Text& file : uses.templates) add_names(file.text, Syntax::kFile);
  for (const ParameterUses::Text& path : uses.paths) add_names(path.text, Syntax::kBraces);
  return {names.begin(), names.end()};
}

[[noreturn]] void RefuseUse(const std::string& message) { throw Error(ErrorCode::kInvalidArgument, message); }

std::vector<TextTemplate> ParseTemplates(const ParameterUses& uses, const NameIndex& columns) {
  std::vector<TextTemplate> templates = ParseCommandTemplate(uses.command, columns);
  if (templates[0].has_placeholders()) RefuseUse("the executable of the command cannot have a placeholder");
  for (const auto& [source_name, text] : uses.templates) {
    if (templates.emplace_back(text, Syntax::kFile, source_name, columns).has_placeholders()) continue;
    RefuseUse(fmt::format(
        "--template {}: the file has no placeholder, such as {{{}}} or a field of a PEST template "
        "that starts with 'ptf ~'; a file that all members get unchanged is a --shared-input",
        source_name, EscapeUnprintable(columns.names()[0])));
  }
  for (const auto& [source_name, text] : uses.paths)
    templates.emplace_back(text, Syntax::kBraces, source_name, columns);
  for (const auto& [source_name, text] : uses.literals) {
    for (const std::string& name : TextTemplate::ListNames(text, Syntax::kBraces)) {
      if (!columns.FindName(name) && name != "unit_id" && name != "seed") continue;
      RefuseUse(fmt::format("{}: the placeholder {{{}}} would not be replaced there", source_name, name));
    }
  }
  return templates;
}

// Rewrites cells so that the table has the values that the model gets: an integer among reals gets a decimal
// point if its column has a fixed field that would not add one, and with `rounds`, a number is rounded to the
// narrowest field of its column.
void FitCellsToFields(const std::vector<TextTemplate>& templates, bool rounds, MemberTable& members) {
  const size_t column_count = members.column_names().size();
  std::vector<std::optional<FixedField>> narrowest_fields(column_count);
  std::vector<bool> has_plain_field(column_count), has_real_cell(column_count);
  for (const TextTemplate& text_template : templates) {
    for (const FixedField& field : text_template.ListFixedFields()) {
      std::optional<FixedField>& narrowest = narrowest_fields[field.column_index];
      if (!narrowest || field.width < narrowest->width) narrowest = field;
      if (!field.is_real && !field.is_integer) has_plain_field[field.column_index] = true;
    }
  }
  if (!rounds && std::ranges::count(has_plain_field, true) == 0) return;
  std::vector<std::string_view> cells;
  for (uint64_t row = 0; row < members.row_count(); ++row) {
    SplitPackedRow(members.GetPackedRow(row), cells);
    for (size_t column = 0; column < column_count; ++column) {
      if (has_plain_field[column] && ClassifyCell(cells[column]) == CellKind::kReal)
        has_real_cell[column] = true;
    }
  }
  MemberTable fitted(members.column_names());
  for (const uint64_t column : members.text_columns()) fitted.DeclareTextColumn(column);
  std::vector<std::string> buffers(column_count);
  for (uint64_t row = 0; row < members.row_count(); ++row) {
    SplitPackedRow(members.GetPackedRow(row), cells);
    for (size_t column = 0; column < column_count; ++column) {
      std::string_view& cell = cells[column];
      if (has_real_cell[column] && ClassifyCell(cell) == CellKind::kInteger)
        cell = buffers[column].assign(cell).append(".0");
      const std::optional<FixedField>& field = narrowest_fields[column];
      if (!rounds || !field || cell.size() < field->width || field->FormatCell(cell)) continue;
      if (auto rounded = field->RoundCell(cell)) cell = buffers[column] = std::move(*rounded);
    }
    fitted.AppendRow(cells);
  }
  members = std::move(fitted);
}

void CheckRows(const std::vector<TextTemplate>& templates, const ParsedTable& table) {
  std::vector<std::string_view> cells;
  for (uint64_t row = 0; row < table.members.row_count(); ++row) {
    SplitPackedRow(table.members.GetPackedRow(row), cells);
    for (const TextTemplate& text_template : templates) {
      if (const auto problem = text_template.CheckCells(cells))
        table.RefuseCell(row, problem->column_index, problem->description);
    }
  }
}

}  // namespace

ParsedTable ReadParameterTable(std::string_view contents, const std::string& file_name,
                               const TableFormat& format, const ParameterUses& uses) {
  ParsedTable table = ParseTable(contents, file_name, format, ListUsedNames(uses));
  const std::vector<TextTemplate> templates = ParseTemplates(uses, NameIndex(table.members.column_names()));
  FitCellsToFields(templates, format.rounds_to_field, table.members);
  CheckRows(templates, table);
  return table;
}

}  // namespace metacomm
