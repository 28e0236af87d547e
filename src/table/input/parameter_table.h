// Reads a table together with the texts that use its cells, so that every parameter reaches the model
// unchanged in meaning (docs/table-inputs.md).
#pragma once

#include "table/input/table_parser.h"

namespace metacomm {

// The texts with placeholders.
struct ParameterUses {
  struct Text {
    std::string source_name;  // For messages.
    std::string_view text;
  };
  std::vector<std::string> command;
  std::vector<Text> templates;  // The contents of --template files.
  std::vector<Text> paths;      // Paths in options, which need not have a placeholder.
};

// Parses the table, and checks every row against `uses`. Throws kInvalidArgument.
ParsedTable ReadParameterTable(std::string_view contents, const std::string& file_name,
                               const TableFormat& format, const ParameterUses& uses);

}  // namespace metacomm
