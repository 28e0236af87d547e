// The part of a study that `metacomm preflight` runs, and how many members the whole one has.
#pragma once

#include "study/definition/study_definition.h"

namespace metacomm {

// Returns a study that runs one row of each stage, and the upstream rows that those need, whatever their
// results are. Unit ids stay the same. It has no summaries. A stage whose conditions on columns no row passes
// runs nothing.
StudyDefinition MakeTrialStudy(StudyDefinition study);

struct MemberCountEstimate {
  uint64_t count = 0;
  bool is_upper_bound = false;  // It depends on results.
};
// By stage.
std::vector<MemberCountEstimate> EstimateMemberCounts(const StudyDefinition& study);

}  // namespace metacomm
