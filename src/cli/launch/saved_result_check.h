#pragma once

#include "base/range_set.h"
#include "table/input/table_job.h"

namespace metacomm {

// Applies the --require-finite and --check of `definition` to the results in `output_directory`, if that run
// lacked them, and returns the units that do not pass. The command finds only a member's saved files and the
// shared ones, so any error output rejects the result. With `stops_early`, it may omit all but one unit.
RangeSet FindRejectedResults(const MemberDefinition& definition, const std::string& output_directory,
                             bool stops_early);

}  // namespace metacomm
