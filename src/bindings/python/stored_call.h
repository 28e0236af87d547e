// The first call of a script, as a file in the output directory (docs/internals/python-client.md). Version
// 0.2.0 stored each call of a Pool like this.
#pragma once

#include "base/serialization.h"
#include "datatype/type.h"

namespace metacomm::python {

// The attributes in the job record of a Python run.
constexpr const char* kJobAttributes = "python";

constexpr uint32_t kCallFormatVersion = 3;

// What a worker needs, apart from its input and the shared inputs.
struct CallDefinition {
  SharedBytes function;    // Only the Python client reads it.
  SharedBytes input_type;  // A record with a field for each column.
  std::string options;     // JSON; only the Python client reads it.
  METACOMM_FIELDS(function, input_type, options)
};

// It follows a call from format version 3.
struct FunctionRecord {
  std::string name;       // Empty in earlier versions.
  std::string file_name;  // Of the file beside the call's that has CallDefinition::function.
  // A release up to 0.3.0 has begun the run (python/metacomm/_upgrade/).
  bool needs_translation = true;
  METACOMM_FIELDS(name, file_name, needs_translation)
};

struct StoredCall {
  bool is_table = false;  // The one call of metacomm.map, whose function takes the columns by name.
  uint64_t row_count = 0;
  std::map<std::string, std::string> code_digests;  // By description, such as "module hydrology".
  std::map<std::string, std::string> file_digests;  // Only format version 1 has any.
  CallDefinition definition;
  SharedBytes shared_type, shared_inputs;
  std::vector<SharedBytes> columns;  // The packed values of each field of the input type, in row order.
  uint32_t format_version = kCallFormatVersion;
  FunctionRecord function_record;
  // These describe the environment variables in the function of a script's call, and are not stored.
  bool has_variable_values = false, has_undigested_variables = false;
  uint64_t clearing_id = 0;  // For CallRecord; it is not stored here.
  METACOMM_FIELDS(is_table, row_count, code_digests, file_digests, definition, shared_type, shared_inputs,
                  columns)
};

// Identifies the function, the options and the shared inputs.
uint64_t ComputeCallDigest(const StoredCall& call);

std::string GetCallDirectory(const std::string& output_directory);
// Calls are named after their first unit.
std::string GetCallPath(const std::string& output_directory, uint64_t first_unit_id);

// Replaces the file durably.
void WriteCall(const std::string& path, StoredCall call);
// Returns nullopt if the file does not exist. Throws kCorruption if it is damaged or of another version.
// The function is empty if it has a file of its own.
std::optional<StoredCall> ReadCall(const std::string& path);
// The same for the `contents` of that file.
StoredCall ParseCall(std::string contents, const std::string& path);
// Throws kInvalidArgument if the file does not exist.
StoredCall ReadFirstCall(const std::string& output_directory);
// Returns nullopt if its file does not exist or is damaged.
std::optional<SharedBytes> ReadFunction(const std::string& output_directory, const StoredCall& call);
// Replaces a missing or damaged function of the stored first call, if `call` has the same digests.
void RepairFirstCall(const std::string& output_directory, const StoredCall& call);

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
