// Compares a table run with the one that its output directory holds (docs/revisions.md).
#pragma once

#include <functional>

#include "base/range_set.h"
#include "ensemble/identity/fingerprint.h"
#include "ensemble/observer/observed_files.h"
#include "table/input/table_job.h"

namespace metacomm {

// The master's fingerprint: what determines the results, apart from the job attributes.
Fingerprint DescribeTableCode(const TableJob& job);

// Returns what a member that has read a shared input, or a file that the command names, reports for it.
ObservedFile DescribeStagedFile(const InputFile& file, bool is_shared_input);
// Returns EnsembleDefinition::find_staged_digest.
std::function<std::optional<uint64_t>(const std::string&, bool)> MakeStagedDigestFinder(const TableJob& job);

// EnsembleDefinition::compare_attributes of the master.
std::vector<std::string> ListTableDifferences(const TableJob& job, const std::string& output_directory,
                                              const std::string& stored_attributes);

// Whether `job` is `stored`, apart from any rows at its end.
bool IsExtendedTableJob(const TableJob& job, const TableJob& stored);
[[noreturn]] void RefuseAddedRows(const TableJob& job, const std::string& output_directory,
                                  uint64_t stored_row_count);

struct TableResumeOptions {
  bool may_append = false;
  bool accepts_changes = false;
  // Durably requests that these rows run again.
  std::function<void(const RangeSet& rows)> retry_rows;
  // Returns the saved units that do not pass the job's checks: all of them only if changes are accepted.
  std::function<RangeSet()> find_rejected_results;
};

// Stores `job` for the master. Throws kInvalidArgument, and changes nothing, if the log in `output_directory`
// differs in a way that `options` do not allow.
void InstallTableJob(const TableJob& job, const std::string& output_directory,
                     const TableResumeOptions& options);

}  // namespace metacomm
