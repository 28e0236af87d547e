// The files that cells name by a relative path, as the host of `metacomm run` has them.
#pragma once

#include "table/input/table_job.h"

namespace metacomm {

// Returns for each row a checksum of what its filled arguments name, or nothing if the first rows name no
// file. Throws kSystem or filesystem_error.
std::vector<uint64_t> ComputeCellFileChecksums(const TableJob& job);

}  // namespace metacomm
