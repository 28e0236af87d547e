// Compares a table run with the one that its output directory holds (docs/revisions.md).
#pragma once

#include <functional>

#include "base/range_set.h"
#include "ensemble/identity/fingerprint.h"
#include "ensemble/observer/observed_files.h"
#include "result_log/state/log_lineage.h"
#include "result_log/state/log_state.h"
#include "table/input/logged_table.h"

namespace metacomm {

// Starts the name of a shared input as an ObservedFile.
constexpr std::string_view kSharedInputPrefix = "shared input ";

// The master's fingerprint: what determines the results, apart from the job attributes.
Fingerprint DescribeTableCode(const TableJob& job);

// Returns what a member that has read a shared input, or a file that the command names, reports for it.
ObservedFile DescribeStagedFile(const InputFile& file, bool is_shared_input);
// Returns the variants of `path` in which cells of the row are replaced by those of the first row.
std::vector<std::string> ListFirstRowPaths(const MemberTable& table, uint64_t row_index,
                                           const std::string& path);
// Returns EnsembleDefinition::staged_code.
std::set<std::string> ListStagedCode(const TableJob& job);
// Returns EnsembleDefinition::find_staged_digest. With `has_appended_rows`, a staged copy of the table must
// be the same at every site.
std::function<std::optional<uint64_t>(const std::string&, bool)> MakeStagedDigestFinder(
    const TableJob& job, bool has_appended_rows = true);

// Returns nullopt if the log has no job, or cannot be read.
std::optional<LogState> ReadLogState(const std::string& output_directory);

// Whether `job` is `stored`, apart from any rows at its end.
bool IsExtendedTableJob(const TableJob& job, const TableJob& stored);
[[noreturn]] void RefuseAddedRows(const TableJob& job, const std::string& output_directory,
                                  uint64_t stored_row_count);

struct CheckOutcome {
  RangeSet checked_units, rejected_units;  // The latter are complete only if changes are accepted.
  uint64_t position = 0;                   // Of the end of the log that was read.
  std::string rejection;                   // For the first rejected unit: empty, or ", which ...".
};

struct TableResumeOptions {
  bool may_append = false;
  bool accepts_changes = false;
  bool recomputes = false;
  std::function<CheckOutcome(const ResultChecks& checks)> check_saved_results;
  std::optional<LogLineage>
      adopted_lineage;  // Of the log that the master adopts in place of the directory's.
};

// Throws kInvalidArgument if a master with `fingerprint` would be refused after it has adopted that log.
void CheckAdoptedCode(const LogLineage& lineage, const Fingerprint& fingerprint, bool is_study);

// Stores `job` and a TableUpdate for the master, and destroys nothing. Throws kInvalidArgument if the log in
// `output_directory` differs in a way that `options` do not allow.
void InstallTableJob(TableJob job, const std::string& output_directory, const TableResumeOptions& options);

}  // namespace metacomm
