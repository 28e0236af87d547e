// Reads a parameter table as people save it (docs/tables.md).
#pragma once

#include <optional>

#include "table/input/member_table.h"

namespace metacomm {

// A member without a value is detected.
struct TableFormat {
  std::optional<char> delimiter;
  std::optional<size_t> header_line;
  std::optional<char> decimal_mark;
  std::string encoding;  // An iconv name. If empty: UTF-8, or UTF-16 after its byte order mark.
  std::vector<std::string> text_columns;  // Their cells are never read as numbers.
  bool rounds_to_field = false;           // ReadParameterTable may round a number to the width of its field.
};

struct ParsedTable {
  MemberTable members;
  std::string file_name;
  std::vector<size_t> line_numbers;  // By row index.
  std::vector<std::string> warnings;

  // Returns "<file>:<line>: row <row>, column <column> (<name>): ".
  std::string DescribeCell(uint64_t row_index, size_t column_index) const;
  // Throws kInvalidArgument with DescribeCell and `problem`.
  [[noreturn]] void RefuseCell(uint64_t row_index, size_t column_index, const std::string& problem) const;
};

// `used_names` are the names that the command and templates may refer to. They identify the header, and
// their columns must not have empty cells or NaN. Numeric columns are normalized by NormalizeNumber.
// Throws kInvalidArgument for a malformed or ambiguous table.
ParsedTable ParseTable(std::string contents, const std::string& file_name, const TableFormat& format,
                       const std::vector<std::string>& used_names);

}  // namespace metacomm
