// Adds rows to the table of a running job. Only its master restarts; workers and allocations go on.
#pragma once

#include "launcher/supervisor/run.h"

namespace metacomm {

// Has no effect unless the job of `options` is running. `store_rows` replaces the file `file_name` of the
// output directory by one with `row_count` rows. Returns once the log has them, or the job has ended. RunJob
// then attaches beside any other launcher, or resumes the job.
void AppendRows(RunOptions& options, const std::string& file_name, uint64_t row_count,
                const std::function<void(const Path& directory)>& store_rows);

}  // namespace metacomm
