// One call of metacomm.map or Pool.map, as a file in the output directory. Each call is a round of the
// ensemble (docs/internals/python-client.md).
#pragma once

#include "base/serialization.h"
#include "datatype/type.h"

namespace metacomm::python {

// The attributes in the job record of a Python run.
constexpr const char* kJobAttributes = "python";

// What a worker needs, apart from its input and the shared inputs.
struct CallDefinition {
  SharedBytes function;    // Only the Python client reads it.
  SharedBytes input_type;  // A record with a field for each column.
  std::string options;     // JSON; only the Python client reads it.
  METACOMM_FIELDS(function, input_type, options)
};

struct StoredCall {
  bool is_table = false;  // The one call of metacomm.map, whose function takes the columns by name.
  uint64_t row_count = 0;
  std::map<std::string, std::string> code_digests;  // By description, such as "module hydrology".
  std::map<std::string, std::string> file_digests;  // Of the files that the call names, by those names.
  CallDefinition definition;
  SharedBytes shared_type, shared_inputs;
  std::vector<SharedBytes> columns;  // The packed values of each field of the input type, in row order.
  METACOMM_FIELDS(is_table, row_count, code_digests, file_digests, definition, shared_type, shared_inputs,
                  columns)
};

// Returns the names of the files that both calls have, with different digests.
std::vector<std::string> ListChangedFiles(const StoredCall& left, const StoredCall& right);

std::string GetCallDirectory(const std::string& output_directory);
// Calls are named after their first unit.
std::string GetCallPath(const std::string& output_directory, uint64_t first_unit_id);
// While this file exists, no further call will come.
std::string GetClosedMarkerPath(const std::string& output_directory);

// Replaces the file durably.
void WriteCall(const std::string& path, const StoredCall& call);
// Returns nullopt if the file does not exist. Throws kCorruption if it is damaged or of another version.
std::optional<StoredCall> ReadCall(const std::string& path);

// Random access to the rows of a call. Immutable.
class CallRows {
 public:
  explicit CallRows(const StoredCall& call);

  const TypePtr& type() const { return type_; }
  ByteView GetCell(uint64_t row_index, size_t column_index) const;
  // Appends a packed value of type().
  void AppendRow(uint64_t row_index, Bytes& output) const;

 private:
  TypePtr type_;
  std::vector<SharedBytes> columns_;
  std::vector<std::vector<size_t>> offsets_;  // For each column; empty if its values have one size.
};

}  // namespace metacomm::python
