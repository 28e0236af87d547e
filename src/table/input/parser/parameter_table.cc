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
  for (const std::string& name : uses.field_names) names.erase(name);
  return {names.begin(), names.end()};
}

[[noreturn]] void RefuseUse(const std::string& message) { throw Error(ErrorCode::kInvalidArgument, message); }

std::vector<TextTemplate> ParseTemplates(const ParameterUses& uses, const NameIndex& columns) {
  std::vector<TextTemplate> templates = ParseCommandTemplate(uses.command, columns);
  if (templates[0].has_placeholders()) RefuseUse("the executable of the command cannot have a placeholder");
  for (const auto& [source_name, text, target] : uses.templates) {
    if (templates.emplace_back(text, SelectFileSyntax(target, text, uses.command), source_name, columns)
            .has_placeholders())
      continue;
    RefuseUse(fmt::format(
        "--template {}: the file has no placeholder, such as {{{}}} or a field of a PEST template "
        "that starts with 'ptf ~'; a file that all members get unchanged is a --shared-input",
        source_name, EscapeUnprintable(columns.names()[0])));
  }
  for (const auto& [source_name, text, target] : uses.paths)
    templates.emplace_back(text, Syntax::kBraces, source_name, columns);
  for (const auto& [source_name, text, target] : uses.literals) {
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
void FitCellsToFields(const std::vector<TextTemplate>& templates, bool rounds, const MemberTable* stored,
                      MemberTable& members) {
  const size_t column_count = members.column_names().size();
  std::vector<std::optional<FixedField>> narrowest_fields(column_count);
  std::vector<bool> has_plain_field(column_count), has_real_cell(column_count);
  for (const TextTemplate& text_template : templates) {
    for (const FixedField& field : text_template.ListFixedFields()) {
      if (field.column_index >= column_count || members.IsTextColumn(field.column_index)) continue;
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
  std::vector<std::string_view> stored_cells;
  for (uint64_t row = 0; row < members.row_count(); ++row) {
    SplitPackedRow(members.GetPackedRow(row), cells);
    SplitPackedRow(stored != nullptr && row < stored->row_count() ? stored->GetPackedRow(row) : "",
                   stored_cells);
    for (size_t column = 0; column < column_count; ++column) {
      std::string_view& cell = cells[column];
      const bool is_stored = column < stored_cells.size() && stored_cells[column] == cell;
      if (has_real_cell[column] && !is_stored && ClassifyCell(cell) == CellKind::kInteger)
        cell = buffers[column].assign(cell).append(".0");
      const std::optional<FixedField>& field = narrowest_fields[column];
      if (!rounds || !field || cell.size() < field->width || field->FormatCell(cell)) continue;
      if (auto rounded = field->RoundCell(cell)) cell = buffers[column] = std::move(*rounded);
    }
    fitted.AppendRow(cells);
  }
  members = std::move(fitted);
}

bool IsZeroPadded(std::string_view cell) {
  return ClassifyCell(cell) == CellKind::kText && ParseNumber<double>(cell) &&
         cell.find_first_not_of("+-0123456789") == std::string_view::npos;
}

// A field tells numbers from identifiers by the cell alone. Refuses a cell that its column shows to be the
// other.
void CheckFieldKinds(std::vector<FixedField> fields, const ParsedTable& table) {
  const MemberTable& members = table.members;
  std::erase_if(fields,
                [&](const FixedField& field) { return field.column_index >= members.column_names().size(); });
  struct FieldProfile {
    std::optional<uint64_t> padded_row;
    bool has_real = false, has_text = false;
  };
  std::vector<FieldProfile> profiles(fields.size());
  std::vector<std::string_view> cells;
  for (uint64_t row = 0; row < members.row_count() && !fields.empty(); ++row) {
    SplitPackedRow(members.GetPackedRow(row), cells);
    for (size_t index = 0; index < fields.size(); ++index) {
      const FixedField& field = fields[index];
      const std::string_view cell = cells[field.column_index];
      FieldProfile& profile = profiles[index];
      if (members.IsTextColumn(field.column_index)) {
        const std::optional<std::string> text = field.FormatCell(cell);
        if (text == cell) continue;
        table.RefuseCell(
            row, field.column_index,
            fmt::format("{} is in a --text-column, but {}", QuoteText(cell),
                        text ? "its field would write it as " + *text +
                                   "; use a placeholder without a width, or a PEST field with :integer"
                             : "does not fit its field; widen the field"));
      }
      const CellKind kind = ClassifyCell(cell);
      profile.has_real |= field.is_real || (kind == CellKind::kReal && !field.is_integer);
      if (kind != CellKind::kText) continue;
      profile.has_text |= !IsZeroPadded(cell);
      profile.padded_row = profile.padded_row.value_or(row);
    }
  }
  for (size_t index = 0; index < fields.size(); ++index) {
    const auto& [row, has_real, has_text] = profiles[index];
    const size_t column = fields[index].column_index;
    if (!row || !has_real || has_text) continue;
    table.RefuseCell(
        *row, column,
        fmt::format(
            "{} has a leading zero, so it may be a number, which needs a decimal point in its field, or an "
            "identifier; remove the zero, or give --text-column {}",
            QuoteText(members.GetCell(*row, column)), QuoteText(members.column_names()[column])));
  }
}

void CheckRows(const std::vector<TextTemplate>& templates, const ParsedTable& table, size_t name_count) {
  if (std::ranges::none_of(templates, &TextTemplate::RestrictsCells)) return;
  std::vector<std::string_view> cells;
  for (uint64_t row = 0; row < table.members.row_count(); ++row) {
    SplitPackedRow(table.members.GetPackedRow(row), cells);
    cells.resize(name_count);
    for (const TextTemplate& text_template : templates) {
      if (const auto problem = text_template.CheckCells(cells))
        table.RefuseCell(row, problem->column_index, problem->description);
    }
  }
}

}  // namespace

ParsedTable ReadParameterTable(std::string contents, const std::string& file_name, const TableFormat& format,
                               const ParameterUses& uses, const MemberTable* stored) {
  ParsedTable table = ParseTable(std::move(contents), file_name, format, ListUsedNames(uses));
  std::vector<std::string> names = table.members.column_names();
  names.insert(names.end(), uses.field_names.begin(), uses.field_names.end());
  const std::vector<TextTemplate> templates = ParseTemplates(uses, NameIndex(names));
  FitCellsToFields(templates, format.rounds_to_field, stored, table.members);
  for (const TextTemplate& text_template : templates) CheckFieldKinds(text_template.ListFixedFields(), table);
  CheckRows(templates, table, names.size());
  return table;
}

}  // namespace metacomm
