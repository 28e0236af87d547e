// The effect of each record on LogState. The master, the replicas and readers all use these functions.
#pragma once

#include "result_log/state/log_index.h"
#include "result_log/state/log_state.h"
#include "result_log/storage/record.h"

namespace metacomm {

struct TypeRecord {
  uint64_t type_id = 0;
  SharedBytes description;
  METACOMM_FIELDS(type_id, description)
};

struct AttemptsRecord {
  uint64_t unit_id = 0;
  AttemptCounts counts;
  METACOMM_FIELDS(unit_id, counts)
};

struct RoundRecord {
  uint64_t round_index = 0;
  uint64_t end_unit = 0;
  METACOMM_FIELDS(round_index, end_unit)
};

constexpr uint64_t kEpochRecordSize = kRecordHeaderSize + 20;
Bytes EncodeEpochRecord(uint64_t run_id, uint64_t epoch);

// Returns the stored fragments of the execution of `batch`, which must be a fragment, or null if there are
// none.
const PartialResult* FindPartialResult(const LogState& state, const ResultBatch& batch);

// Applies the record at state.end_position. `batch` is the parsed body of a batch record, or null to parse
// it here. Throws kCorruption for a malformed body, and kInvalidArgument for another version or job, or an
// unknown type.
void ApplyRecord(const Record& record, const ResultBatch* batch, LogState& state, IndexBuilder& index);

// Applies the intact records from state.end_position up to `end_position` or the first damage.
void ReplayRecords(Storage& storage, uint64_t end_position, LogState& state, IndexBuilder& index);

}  // namespace metacomm
