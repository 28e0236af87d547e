#pragma once

#include "study/planner/study_planner.h"

namespace metacomm {

// Returns, by stage and member, whether the planner may still replace the member's outcome without a user's
// command (docs/internals/planner.md). Without such a command, the set only shrinks. It takes time in
// proportion to the study.
std::vector<std::vector<bool>> FindProvisionalMembers(const StudyPlanner& planner);

}  // namespace metacomm
