#include "bindings/python/call_listing.h"

#include "bindings/python/call_protocol.h"
#include "bindings/python/pool_protocol.h"
#include "result_log/reader/position_reader.h"
#include "result_log/reader/result_reader.h"
#include "wire/directory_layout.h"

namespace metacomm::python {
namespace {

// A location has either the `first_unit` of a call's file, or the `position` of an AdditionRecord.
StoredCall ReadLocatedFile(const std::string& output_directory, const Json& location) {
  return ReadCall(GetCallPath(output_directory, location.at("first_unit"))).value();
}

CallRecord ReadLocatedRecord(const std::string& output_directory, uint64_t position) {
  PositionReader reader(LogDirectory(GetPosixFileSystem(), output_directory + "/" + kResultLogDirectory));
  return ParseLoggedCalls(reader.ReadRecord(position, RecordType::kAddition)).record;
}

uint64_t FindLastAddition(const std::string& output_directory) {
  try {
    return ResultReader(output_directory).state().addition_position;
  } catch (const Error& error) {
    // A master repairs a damaged log from its replicas, or else stops and names the damage.
    if (error.code() != ErrorCode::kNotFound && error.code() != ErrorCode::kCorruption) throw;
    return 0;
  }
}

}  // namespace

Json ListStoredFunctions(const std::string& output_directory) {
  Json functions = Json::array();
  for (const uint64_t first_unit :
       ListSegments(GetPosixFileSystem(), GetCallDirectory(output_directory), ".call")) {
    const Json location = {{"first_unit", first_unit}};
    const StoredCall call = ReadLocatedFile(output_directory, location);
    functions.push_back({{"code_digests", call.code_digests},
                         {"options", call.definition.options},
                         {"location", location},
                         {"row_locations", Json::array({location})}});
  }
  const CallDefinition first_definition = ReadFirstCall(output_directory).definition;
  std::map<uint64_t, Json> row_locations;  // By the position of the definition.
  for (uint64_t position = FindLastAddition(output_directory); position != 0;) {
    const CallRecord record = ReadLocatedRecord(output_directory, position);
    Json& locations = record.definition_position == 0 ? functions[0]["row_locations"]
                                                      : row_locations[record.definition_position];
    if (!record.calls.empty()) locations.push_back({{"position", position}});
    if (record.definition) {
      const CallDefinition definition =
          PoolInput{record.definition->changed_definition}.GetDefinition(first_definition);
      const Json location =
          definition.function.empty() ? functions[0]["location"] : Json{{"position", position}};
      functions.push_back({{"code_digests", record.definition->code_digests},
                           {"options", definition.options},
                           {"location", location},
                           {"row_locations", row_locations[position]}});
    }
    position = record.previous_position;
  }
  return functions;
}

Bytes ReadCallFunction(const std::string& output_directory, const Json& location) {
  SharedBytes function;
  if (location.contains("position")) {
    const CallRecord record = ReadLocatedRecord(output_directory, location.at("position"));
    function = Deserialize<CallDefinition>(record.definition.value().changed_definition).function;
  } else {
    function =
        ReadFunction(output_directory, ReadLocatedFile(output_directory, location)).value_or(SharedBytes());
  }
  return {function.view().begin(), function.view().end()};
}

Reply ReadCallRows(const std::string& output_directory, const Json& location) {
  Reply reply{Json::array()};
  if (location.contains("position")) {
    for (const InputBlock& call : ReadLocatedRecord(output_directory, location.at("position")).calls) {
      reply.document.push_back(call.unit_count);
      reply.data.insert(reply.data.end(), call.payload.view().begin(), call.payload.view().end());
    }
  } else {
    const StoredCall call = ReadLocatedFile(output_directory, location);
    const CallRows rows(call);
    reply.document.push_back(call.row_count);
    for (uint64_t index = 0; index < call.row_count; ++index) rows.AppendRow(index, reply.data);
  }
  return reply;
}

}  // namespace metacomm::python
