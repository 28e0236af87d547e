// The declared outputs of a table run: their syntax and their types (docs/table-outputs.md).
#pragma once

#include "datatype/type.h"
#include "store/stored_field.h"
#include "table/input/table_job.h"

namespace metacomm {

enum class ArrayFormat : uint8_t { kRaw, kFortran, kNpy, kNetcdf, kEsriAscii, kGeotiff, kModflow };

// Records of a Fortran file, numbered from 1.
struct RecordSelection {
  uint64_t first = 1;
  std::optional<uint64_t> last;
  uint64_t step = 1;
};

struct OutputDeclaration {
  OutputKind kind = OutputKind::kFile;
  std::string name;  // Of the result field.
  std::string file;  // Relative to the scratch directory, or kStandardOutputFile. May have placeholders and
                     // wildcards.
  CType c_type = CType::kByte;
  bool has_variable_length = true;  // A leading dimension of any length precedes `shape`.
  std::vector<uint64_t> shape;
  std::string units;
  uint64_t header_size = 0;  // kArray: bytes to omit. kColumn: lines to omit.
  uint64_t trailer_size = 0;
  bool counts_empty_footer_lines = true;     // Not in a run that a release up to 0.3.0 began.
  uint32_t reader_version = kReaderVersion;  // See MemberDefinition.
  std::string column;  // kColumn: a name, a number from 1, or empty for every number in the file.
  bool has_declared_type = false, has_declared_shape = false;
  double precision = 0;
  std::string missing_value;  // A number, or empty.

  StorePolicy store = StorePolicy::kMaster;
  bool saves_coordinates = true;
  std::optional<std::string> reference_system;  // Replaces that of the file; empty for none.

  // kArray.
  std::optional<ArrayFormat> format;  // Detected if absent.
  std::string variable;
  RecordSelection records;
  uint64_t row_header_size = 0;

  // kColumn. An absent value is detected.
  std::optional<char> delimiter, decimal_mark;
  std::vector<uint64_t> field_widths;  // They repeat to the end of each line.
  bool allows_ragged_rows = false;
  std::string comment_prefix;              // Starts a comment, as "#" does.
  std::vector<std::string> missing_texts;  // Cells that are saved as `missing_value`.

  static constexpr std::string_view kStandardOutputFile = "-";

  // The field as far as the declaration determines it. A file that describes itself refines it.
  Field MakeField() const;
  // A reader calls this if the output has a `feature` that the readers before `version` have misread. Throws
  // kInvalidArgument if those may have saved results of this run, which must not be mixed with right ones.
  void RequireReaderVersion(uint32_t version, std::string_view feature) const;
};

// Parses every "[NAME=]FILE[,KEY=VALUE...]". Throws kInvalidArgument.
std::vector<OutputDeclaration> ParseOutputDeclarations(const std::vector<OutputOption>& options);

// Returns `value` as a declaration must spell it: in double quotes if it has a comma.
std::string QuoteSettingValue(const std::string& value);

// The help text of the option.
std::string DescribeOutputOption(OutputKind kind);

// Returns `path` in normal form. Throws kInvalidArgument, naming `option`, if it leaves the scratch
// directory.
std::string NormalizeScratchPath(std::string_view path, std::string_view option);

// Appends a packed variable-length array of `length` elements.
void PackVariableArray(uint64_t length, ByteView elements, Bytes& output);

}  // namespace metacomm
