#include "bindings/python/call_revision.h"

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

}  // namespace metacomm::python
