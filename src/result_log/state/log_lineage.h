// Distinguishes a restored backup of an output directory from a directory whose log is merely behind
// (docs/internals/ownership.md).
#pragma once

#include <functional>

#include "result_log/state/log_state.h"

namespace metacomm {

// Of the rows and the definition of a table run. Any other job has constant attributes.
struct TableVersion {
  std::string attributes;
  uint64_t unit_count = 0;
  METACOMM_FIELDS(attributes, unit_count)
};

// The table of the current launch.
struct LaunchTable {
  std::string attributes;
  // Optional. Whether it has the definition that `stored_attributes` describe, and begins with their rows.
  std::function<bool(const std::string& stored_attributes)> extends;

  bool Continues(const TableVersion& table) const {
    return attributes == table.attributes || (extends && extends(table.attributes));
  }
};

struct LogLineage {
  uint64_t last_epoch = 0;
  uint64_t launch_epoch = 0;   // In which the latest launch began.
  uint64_t acceptance_id = 0;  // Of that launch.
  uint32_t revision = 0;
  TableVersion table;
  bool has_results = false;
  uint64_t takeover_count = 0;  // A log with a higher one replaces this one, and may lack its saved records.
  std::map<std::string, std::string> master_fingerprint;  // The components of the origin's master.
  METACOMM_FIELDS(last_epoch, launch_epoch, acceptance_id, revision, table, has_results, takeover_count,
                  master_fingerprint)

  // Whether this log of an output directory has results, and `other` has a launch that was not made there.
  // `queue` has the directory's queued commands.
  bool IsBackupOf(const LogLineage& other, const std::vector<SteeringCommand>& queue) const;
  // Whether adopting `other` would replace the directory's revision, or leave it without the table that its
  // log describes.
  bool ConflictsWith(const LogLineage& other, const std::vector<SteeringCommand>& queue,
                     const LaunchTable& launch_table = {}) const;
};

LogLineage GetLogLineage(const LogState& state);

// Throws kInvalidArgument with the remedies for a conflict of `own` with `other`.
[[noreturn]] void ThrowLineageConflict(const std::string& output_directory, const LogLineage& own,
                                       const LogLineage& other);

}  // namespace metacomm
