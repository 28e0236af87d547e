#pragma once

#include "study/reader/stage_view.h"
#include "table/member/member_runner.h"

namespace metacomm {

// Throws kInvalidArgument if the member has no inputs.
ResourceNeeds ResolveStageNeeds(StudySnapshot& snapshot, MemberId member);

// Runs a member on this host with the saved upstream results. `job` takes the place of the stage's, and
// `runner` has its definition. Throws kInvalidArgument if the member has no inputs.
ExecutionOutcome RerunStageMember(StudySnapshot& snapshot, MemberId member, const TableJob& job,
                                  MemberRunner& runner, Bytes& output);

}  // namespace metacomm
