// Which results of a study only a user's command may withdraw (docs/internals/planner.md).
#pragma once

#include "base/range_set.h"
#include "base/serialization.h"

namespace metacomm {

// Changes with each logged command that may change a study's saved rows.
struct CommandStamp {
  uint64_t job_checksum = 0;      // An edit, or --append.
  uint64_t acceptance_id = 0;     // The latest --accept-changes or --recompute.
  uint64_t discard_position = 0;  // A retry, or a change that a worker has found.
  uint64_t gap_count = 0;         // `metacomm recover`.
  bool operator==(const CommandStamp&) const = default;
  METACOMM_FIELDS(job_checksum, acceptance_id, discard_position, gap_count)
};

// The sets apply in this order. The last two need a command that no earlier record has applied.
struct FinalityRecord {
  CommandStamp commands;  // Those that the planner has applied.
  // From a final or conditional unit, which the record withdraws, to one with an equal result.
  std::map<uint64_t, uint64_t> restored_units;
  RangeSet final_units;
  RangeSet conditional_units;
  RangeSet reopened_units;  // They are provisional again.
  METACOMM_FIELDS(commands, restored_units, final_units, conditional_units, reopened_units)
};

struct FinalResults {
  std::optional<CommandStamp> commands;  // Releases up to 0.5.0 have written no record.
  RangeSet final_units;                  // The log refuses to withdraw them.
  // They were final, and a command may have changed their inputs or their selection. Only that withdraws one.
  RangeSet conditional_units;
  // The end of final_units when conditional_units was last empty. Each later unit is newer than those
  // results.
  uint64_t earlier_unit_count = 0;
  bool operator==(const FinalResults&) const = default;
  METACOMM_FIELDS(commands, final_units, conditional_units, earlier_unit_count)

  // Whether no repetition with other values may replace the unit.
  bool IsProtected(uint64_t unit_id) const {
    return final_units.Contains(unit_id) || conditional_units.Contains(unit_id);
  }
  // `logged_commands` are those that precede the record.
  bool AllowsRecord(const FinalityRecord& record, const CommandStamp& logged_commands) const {
    return commands != logged_commands || (record.conditional_units.empty() && record.reopened_units.empty());
  }
  void ApplyRecord(const FinalityRecord& record);
};

}  // namespace metacomm
