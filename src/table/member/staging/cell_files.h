// The files that cells name by a relative path, as the host of `metacomm run` has them.
#pragma once

#include "table/input/table_job.h"

namespace metacomm {

// Sets for each row the checksums of what its filled arguments name, or none if the first rows name no file.
// Throws kSystem or filesystem_error.
void ComputeCellFileChecksums(TableJob& job);
// Whether the files that `row` names differ between the jobs, as far as both have checksums for it.
bool HaveDifferentCellFiles(const TableJob& job, const TableJob& previous, uint64_t row);

}  // namespace metacomm
