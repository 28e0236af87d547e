#include "bindings/python/call_revision.h"

#include "bindings/python/call_protocol.h"
#include "bindings/python/pool_protocol.h"
#include "result_log/reader/position_reader.h"
#include "result_log/reader/result_reader.h"
#include "wire/directory_layout.h"

namespace metacomm::python {
namespace {

constexpr const char* kFunctionDigest = "function";

bool HaveSameName(const StoredCall& stored, const StoredCall& call) {
  const std::string& name = call.function_record.name;
  if (stored.format_version >= 3) return stored.function_record.name == name;
  // Only the pickle has the name. That of a lambda goes on after a space.
  return AsText(stored.definition.function).find(name.substr(0, name.find(' '))) != std::string_view::npos;
}

// Whether the log has later calls of this function, as from a loop that changes its variables.
bool IsLaterFunction(const std::string& output_directory, const StoredCall& stored, const StoredCall& call) {
  try {
    PositionReader reader(LogDirectory(GetPosixFileSystem(), output_directory + "/" + kResultLogDirectory));
    for (uint64_t position = ResultReader(output_directory).state().addition_position; position != 0;) {
      const CallRecord record = ParseLoggedCalls(reader.ReadRecord(position, RecordType::kAddition)).record;
      if (record.definition && record.definition->code_digests != stored.code_digests &&
          record.definition->code_digests.at(kFunctionDigest) == call.code_digests.at(kFunctionDigest))
        return true;
      position = record.previous_position;
    }
  } catch (const Error& error) {
    // A master repairs a damaged log from its replicas, or else stops and names the damage.
    if (error.code() != ErrorCode::kNotFound && error.code() != ErrorCode::kCorruption) throw;
  }
  return false;
}

// Returns nullopt if the unit has the definition of the first call, or is in the file of a call.
std::optional<LoggedDefinition> ReadLoggedDefinition(const std::string& output_directory, uint64_t unit_id) {
  PositionReader reader(LogDirectory(GetPosixFileSystem(), output_directory + "/" + kResultLogDirectory));
  for (uint64_t position = ResultReader(output_directory).state().addition_position; position != 0;) {
    const LoggedCalls calls = ParseLoggedCalls(reader.ReadRecord(position, RecordType::kAddition));
    position = calls.record.previous_position;
    if (calls.first_unit > unit_id) continue;
    if (calls.record.definition_position == 0) break;
    return ParseLoggedCalls(reader.ReadRecord(calls.record.definition_position, RecordType::kAddition))
        .record.definition;
  }
  return std::nullopt;
}

}  // namespace

bool IsVersionOfFirstCall(const std::string& output_directory, const StoredCall& call) {
  const std::optional<StoredCall> stored = ReadCall(GetCallPath(output_directory, 0));
  // A call with rows in its file is compared with them.
  if (!stored || stored->row_count > 0) return true;
  if (!HaveSameSignature(*ParseType(stored->definition.input_type), *ParseType(call.definition.input_type)))
    return false;
  return stored->code_digests == call.code_digests ||
         (HaveSameName(*stored, call) && !IsLaterFunction(output_directory, *stored, call));
}

Bytes ReadUnitFunction(const std::string& output_directory, const StoredCall& call, uint64_t unit_id) {
  const StoredCall first_call = ReadFirstCall(output_directory);
  const std::optional<LoggedDefinition> logged =
      call.is_table ? std::nullopt : ReadLoggedDefinition(output_directory, unit_id);
  SharedBytes function;
  if (logged) function = PoolInput{logged->changed_definition}.GetDefinition({}).function;
  if (function.empty() && first_call.code_digests == call.code_digests)
    function = ReadFunction(output_directory, first_call).value_or(SharedBytes());
  return {function.view().begin(), function.view().end()};
}

}  // namespace metacomm::python
