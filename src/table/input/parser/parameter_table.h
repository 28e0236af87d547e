// Reads a table together with the texts that use its cells, so that every parameter reaches the model
// unchanged in meaning (docs/table-inputs.md).
#pragma once

#include "table/input/parser/table_parser.h"

namespace metacomm {

// The texts with placeholders.
struct ParameterUses {
  struct Text {
    std::string source_name;  // For messages.
    std::string_view text;
    std::string target;  // Of a template.
  };
  std::vector<std::string> command;
  std::vector<Text> templates;           // The contents of --template files.
  std::vector<Text> paths;               // Paths in options, which need not have a placeholder.
  std::vector<Text> literals;            // Values of options in which placeholders are not replaced.
  std::vector<std::string> field_names;  // Further placeholders, whose values are known only later.
};

// Parses the table, and checks every row against `uses`. With format.rounds_to_field, replaces each number
// that is too wide for a field by its rounded value. `stored` has the rows of an earlier start with the same
// `uses`, whose integers do not change because a real is appended. Throws kInvalidArgument.
ParsedTable ReadParameterTable(std::string contents, const std::string& file_name, const TableFormat& format,
                               const ParameterUses& uses, const MemberTable* stored = nullptr);

}  // namespace metacomm
