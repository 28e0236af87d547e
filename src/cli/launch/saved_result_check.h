#pragma once

#include "table/member/table_resume.h"

namespace metacomm {

// Applies `checks` to all results in `output_directory`. The command finds only a member's saved files and
// the code among the staged ones, so it rejects the result if it lists that directory or looks for another
// file there. With `stops_early`, it may omit all but one rejected unit.
CheckOutcome CheckSavedResults(const MemberDefinition& definition, const std::string& output_directory,
                               bool stops_early, const ResultChecks& checks);

}  // namespace metacomm
