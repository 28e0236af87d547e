// The declared outputs of a table run: their syntax, their types, and their collection
// (docs/table-outputs.md).
#pragma once

#include "datatype/type.h"
#include "table/input/table_job.h"

namespace metacomm {

struct OutputDeclaration {
  OutputKind kind = OutputKind::kFile;
  std::string name;  // Of the result field.
  std::string file;  // Relative to the scratch directory, or kStandardOutputFile.
  CType c_type = CType::kByte;
  bool has_variable_length = true;  // A leading dimension of any length precedes `shape`.
  std::vector<uint64_t> shape;
  std::string units;
  uint64_t header_size = 0;  // kArray: bytes to omit. kColumn: lines to omit.
  uint64_t trailer_size = 0;
  std::string column;  // kColumn: a name, a number from 1, or empty for every number in the file.
  bool has_declared_type = false;
  std::string missing_value;  // A number, or empty.

  // kColumn. An absent value is detected.
  std::optional<char> delimiter, decimal_mark;
  std::vector<uint64_t> field_widths;  // They repeat to the end of each line.
  bool allows_ragged_rows = false;

  static constexpr std::string_view kStandardOutputFile = "-";

  // `abi` is that of the program that writes the file.
  TypePtr MakeType(const Abi& abi) const;
};

// Parses every "[NAME=]FILE[,KEY=VALUE...]". Throws kInvalidArgument.
std::vector<OutputDeclaration> ParseOutputDeclarations(const std::vector<OutputOption>& options);

// The help text of the option.
std::string DescribeOutputOption(OutputKind kind);

// Returns `path` in normal form. Throws kInvalidArgument, naming `option`, if it leaves the scratch
// directory.
std::string NormalizeScratchPath(std::string_view path, std::string_view option);

// Appends the packed value of declaration.MakeType(abi), given the file's contents. Returns what is wrong
// with them, or an empty string.
std::string PackOutput(const OutputDeclaration& declaration, const Abi& abi, bool requires_finite_values,
                       std::string_view contents, Bytes& output);

// Appends a packed variable-length array of `length` elements.
void PackVariableArray(uint64_t length, ByteView elements, Bytes& output);

}  // namespace metacomm
