// The table that the result log describes. A launch replaces table.bin before a master has accepted it, so
// the replaced one is kept until then (docs/internals/revisions.md).
#pragma once

#include "table/input/table_job.h"

namespace metacomm {

// What a member's result must pass to be saved.
struct ResultChecks {
  std::string command;
  bool requires_finite_values = false;
  bool operator==(const ResultChecks&) const = default;

  bool empty() const { return *this == ResultChecks(); }
  // Returns the checks that `applied` lacks.
  ResultChecks Subtract(const ResultChecks& applied) const;
};

ResultChecks GetResultChecks(const MemberDefinition& definition);

// FormatJobAttributes, with the checks that all saved results have passed, and the version of their readers.
std::string FormatLoggedAttributes(const TableJob& job);
// Returns the checks of `job` that the log lacks. Up to release 0.3.0, it has none, and nullopt is returned.
std::optional<ResultChecks> ListAddedChecks(const TableJob& job, const std::string& attributes);

struct StoredTable {
  TableJob job;
  bool is_previous = false;  // It is not table.bin.
};
// Returns the stored table that is most like the log's `attributes`, which may be empty, or nullopt if there
// is none. Throws as LoadTableJob does, unless the other table is readable.
std::optional<StoredTable> LoadLoggedTable(const std::string& output_directory,
                                           const std::string& attributes);

// Makes table.bin the previous table, before it is replaced.
void KeepPreviousTable(const std::string& output_directory);

}  // namespace metacomm
