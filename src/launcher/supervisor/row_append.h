// Adds rows to the table of a running job, whose master makes units of them.
#pragma once

#include "launcher/supervisor/run.h"

namespace metacomm {

// Whether the job in the log of `directory` has at least `row_count` rows, or needs no more than it has.
bool HasRows(const Path& directory, uint64_t row_count);

// Has no effect unless the job of `options` is running. `store_rows` replaces the file `file_name` of the
// output directory by one with `row_count` rows, and may write the job's `plan` again. Returns once the log
// has the rows, or the job has ended. RunJob then attaches beside any other launcher, or resumes the job.
// `has_rows` takes the place of HasRows, and is also called after the run.
void AppendRows(RunOptions& options, const std::string& file_name, uint64_t row_count,
                const std::function<void(LaunchPlan plan)>& store_rows,
                const std::function<bool()>& has_rows = {});

// If takeover is available, calls `store_table`, which writes kAppendedTableFile, and waits until the
// replicas have copied its input files. Takeover then stays available during AppendRows.
void CopyAppendedInputs(const Path& directory, const std::function<void()>& store_table);

}  // namespace metacomm
