#include "study/reader/stage_rerun.h"

#include <fmt/format.h>

#include "store/run_blob_reader.h"
#include "study/worker/stage_input.h"
#include "study/worker/stage_runner.h"
#include "table/input/resource_options.h"

namespace metacomm {
namespace {

void RequireMemberInputs(const StudySnapshot& snapshot, MemberId member) {
  const StageDefinition& stage = snapshot.study().stages[member.stage_index];
  const StudyState& state = snapshot.state();
  const RowState row_state = state.GetRowState(member);
  if (row_state != RowState::kReady && !state.FindUnit(member)) {
    throw Error(ErrorCode::kInvalidArgument,
                fmt::format("unit {} of the stage {} {}, so it has no inputs", member.index, stage.name,
                            row_state == RowState::kWaiting   ? "waits for earlier stages"
                            : row_state == RowState::kBlocked ? "is blocked by an earlier failure"
                                                              : "is skipped"));
  }
}

}  // namespace

ResourceNeeds ResolveStageNeeds(StudySnapshot& snapshot, MemberId member) {
  RequireMemberInputs(snapshot, member);
  const TableJob& job = snapshot.study().stages[member.stage_index].job;
  const std::vector<std::string> cells = ListStageCells(
      snapshot.study(), member.stage_index, member.index, snapshot.state().ListPassingRows(member),
      std::bind_front(&StudySnapshot::ReadUpstreamResult, &snapshot));
  return ResourceOptions(job.resources, job.definition.column_names)
      .ResolveClass(member.index, std::vector<std::string_view>(cells.begin(), cells.end()))
      .needs;
}

ExecutionOutcome RerunStageMember(StudySnapshot& snapshot, MemberId member, const TableJob& job,
                                  MemberRunner& runner, Bytes& output) {
  StudyDefinition study = snapshot.study();
  StageDefinition& stage = study.stages[member.stage_index];
  stage.job = job;
  const StudyState& state = snapshot.state();
  RequireMemberInputs(snapshot, member);
  const auto read_upstream = std::bind_front(&StudySnapshot::ReadUpstreamResult, &snapshot);
  const StageInput input =
      StageInputBuilder(study, snapshot.output_directory())
          .BuildInput(member.stage_index, member.index, state.ListPassingRows(member), read_upstream);
  RunBlobReader blobs(snapshot.output_directory(), "/proc/self/exe");
  return StageRunner(DescribeStageForWorkers(study, stage), runner)
      .RunMember(member.index, input, blobs, output);
}

}  // namespace metacomm
