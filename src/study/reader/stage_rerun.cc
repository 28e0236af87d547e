#include "study/reader/stage_rerun.h"

#include <fmt/format.h>

#include "store/run_blob_reader.h"
#include "study/worker/stage_runner.h"

namespace metacomm {

ExecutionOutcome RerunStageMember(StudySnapshot& snapshot, MemberId member, const TableJob& job,
                                  MemberRunner& runner, Bytes& output) {
  StudyDefinition study = snapshot.study();
  StageDefinition& stage = study.stages[member.stage_index];
  stage.job = job;
  const StudyState& state = snapshot.state();
  const RowState row_state = state.GetRowState(member);
  if (row_state != RowState::kReady && !state.FindUnit(member)) {
    throw Error(ErrorCode::kInvalidArgument,
                fmt::format("unit {} of the stage {} {}, so it has no inputs", member.index, stage.name,
                            row_state == RowState::kWaiting   ? "waits for earlier stages"
                            : row_state == RowState::kBlocked ? "is blocked by an earlier failure"
                                                              : "is skipped"));
  }
  const auto read_upstream = std::bind_front(&StudySnapshot::ReadUpstreamResult, &snapshot);
  const StageInput input =
      StageInputBuilder(study, snapshot.output_directory())
          .BuildInput(member.stage_index, member.index, state.ListPassingRows(member), read_upstream);
  RunBlobReader blobs(snapshot.output_directory(), "/proc/self/exe");
  return StageRunner(DescribeStageForWorkers(study, stage), runner)
      .RunMember(member.index, input, blobs, output);
}

}  // namespace metacomm
