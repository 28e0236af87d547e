#include "table/input/parameter_table.h"

#include <set>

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

void CheckRows(const ParameterUses& uses, const ParsedTable& table) {
  const std::vector<std::string>& column_names = table.members.column_names();
  std::vector<TextTemplate> templates = ParseCommandTemplate(uses.command, column_names);
  if (templates[0].has_placeholders())
    throw Error(ErrorCode::kInvalidArgument, "the executable of the command cannot have a placeholder");
  for (const auto& [source_name, text] : uses.templates)
    templates.emplace_back(text, Syntax::kFile, source_name, column_names);
  for (const auto& [source_name, text] : uses.paths)
    templates.emplace_back(text, Syntax::kBraces, source_name, column_names);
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
  CheckRows(uses, table);
  return table;
}

}  // namespace metacomm
