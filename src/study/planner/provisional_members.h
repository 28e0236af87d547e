#pragma once

#include "study/planner/study_planner.h"

namespace metacomm {

using MemberMask = std::vector<std::vector<bool>>;  // By stage, then by member.

// Returns the members whose outcome the planner may still replace without a user's command
// (docs/internals/planner.md). Without such a command, the set only shrinks. Both functions take time in
// proportion to the study.
MemberMask FindProvisionalMembers(const StudyPlanner& planner);

// Returns the members, also final ones, that may be replaced because of the discard of these units. With
// null, any unfinished work counts as such a cause.
MemberMask FindCoveredMembers(const StudyPlanner& planner, const RangeSet* discarded_units);

}  // namespace metacomm
