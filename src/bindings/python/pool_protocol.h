// How the calls of a Pool reach the log (docs/internals/python-client.md). The script sends them to the
// master, which stores them as the inputs of AdditionRecords. The script reads their outcomes from its copy
// of the log.
#pragma once

#include "ensemble/protocol/input_store.h"
#include "ensemble/protocol/unit_class.h"
#include "result_log/storage/log_replay.h"

namespace metacomm::python {

// The function and types of calls that differ in them from the first call.
struct LoggedDefinition {
  std::map<std::string, std::string> code_digests;
  SharedBytes changed_definition;  // As in PoolInput.
  METACOMM_FIELDS(code_digests, changed_definition)
};

// Where a master accepts the script's connection.
struct PoolEndpoint {
  SocketAddress address;
  uint64_t first_call_digest = 0;
  METACOMM_FIELDS(address, first_call_digest)
};

// Calls with one definition. A Pool.map with over 1 MiB of rows is several calls.
struct CallRecord {
  std::vector<InputBlock>
      calls;  // The rows of each. `first_unit` is the index of its first row in a Pool.map.
  // Counts from 1 in a script that has made nothing but calls of Pool.map on its main thread. Otherwise 0.
  uint64_t sequence_number = 0;
  uint64_t definition_key = 0;                 // 0 for the definition of the first call.
  std::optional<LoggedDefinition> definition;  // Where it is not the connection's latest with that key.
  // The master sets these.
  uint64_t definition_position = 0;      // Of a record with `definition`.
  uint64_t previous_position = 0;        // Of the previous AdditionRecord, or 0.
  std::optional<PoolEndpoint> endpoint;  // In a record without calls.
  // From the script: it changes whenever that clears a cache, or RemoteFileWatch finds a change. Logs before
  // format 4 lack it.
  uint64_t clearing_id = 0;
  UnitClass unit_class;  // Likewise.
  // Likewise. It stands for cores and nodes that no check of a resume covers, and is part of a call's
  // identity.
  uint64_t thread_key = 0;
  METACOMM_FIELDS(calls, sequence_number, definition_key, definition, definition_position, previous_position,
                  endpoint, clearing_id, unit_class, thread_key)
};

// A CallRecord in the log.
struct LoggedCalls {
  uint64_t first_unit = 0, end_unit = 0;
  CallRecord record;
};

inline LoggedCalls ParseLoggedCalls(const Record& record) {
  const auto addition = Deserialize<AdditionRecord>(record.body);
  LoggedCalls calls{addition.first_unit, addition.end_unit};
  ByteReader reader(addition.inputs);
  const auto read_field = [&](auto& field) {
    if (!reader.remaining().empty()) ReadValue(reader, addition.inputs, field);
  };
  std::apply([&](auto&... fields) { (read_field(fields), ...); }, calls.record.GetFields());
  return calls;
}

// From the script. Its calls get the next unit ids. An empty one shows that the script is alive.
struct PoolRequest {
  std::vector<CallRecord> records;
  RangeSet withdrawn_units, restored_units;
  uint64_t open_unit_count = 0;  // Later units wait, so that the script can cancel them.
  bool is_closing = false;
  UnitClasses claimed_classes;  // Of logged calls that the script has repeated.
  METACOMM_FIELDS(records, withdrawn_units, restored_units, open_unit_count, is_closing, claimed_classes)
};

// From the master: at once, after each commit, and periodically.
struct PoolNotice {
  uint64_t unit_count = 0;
  uint64_t commit_position = 0;
  uint64_t worker_count = 0;
  METACOMM_FIELDS(unit_count, commit_position, worker_count)
};

}  // namespace metacomm::python
