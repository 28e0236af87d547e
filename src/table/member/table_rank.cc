#include "table/member/table_rank.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <charconv>
#include <mutex>

#include "base/checksum.h"
#include "ensemble/master/prediction/input_features.h"
#include "table/input/logged_table.h"
#include "table/input/resource_options.h"
#include "table/member/code_variables.h"
#include "table/member/member_worker.h"
#include "table/member/staging/mirrored_inputs.h"
#include "table/member/staging/stored_inputs.h"
#include "table/member/table_resume.h"
#include "table/member/table_update.h"

namespace metacomm {
namespace {

struct RankArgument {
  uint64_t job_checksum = 0;
  MemberDefinition output_definition;  // Has only what MakeResultType reads.
  CheckpointOptions checkpoint;
  std::string thread_setting;
  METACOMM_FIELDS(job_checksum, output_definition, checkpoint, thread_setting)
};

RankArgument ParseRankArgument(std::string_view text) {
  Bytes bytes(text.size() / 2);
  for (size_t index = 0; index < bytes.size(); ++index) {
    std::from_chars(&text[2 * index], &text[2 * index] + 2, bytes[index], 16);
  }
  return Deserialize<RankArgument>(std::move(bytes));
}

int RunTableMaster(const ProcessContext& context) {
  std::optional<TableJob> job = LoadTableJob(context.output_directory);
  if (!job) {
    throw Error(ErrorCode::kInvalidArgument,
                context.output_directory + " has no table; start the master with `metacomm run --table`");
  }
  EnsembleDefinition ensemble = DefineByteInputs();
  ensemble.unit_count = job->members.row_count();
  ensemble.result_type = MakeResultType(job->definition);
  ensemble.attributes = FormatLoggedAttributes(*job);
  ensemble.compare_attributes = [&](const std::string& stored_attributes) {
    return CompareJobAttributes(*job, stored_attributes).differences;
  };
  ensemble.compare_unobserved_inputs = [&](const std::string& stored_attributes) {
    return CompareJobAttributes(*job, stored_attributes).shared_input_differences;
  };
  ensemble.plan_resume = std::bind_front(PlanTableResume, std::cref(*job), context.output_directory);
  // Appended rows may replace `job` meanwhile.
  ensemble.handle_job_commit = std::bind_front(FinishTableUpdate, job->definition, context.output_directory);
  // After an append, members still get the earlier version of a staged table. A result that has read it is
  // refused.
  std::mutex finder_mutex;
  auto find_digest = MakeStagedDigestFinder(*job, false);
  ensemble.find_staged_digest = [&](const std::string& name, bool is_origin_site) {
    const std::scoped_lock lock(finder_mutex);
    return find_digest(name, is_origin_site);
  };
  ensemble.list_first_unit_paths = [&](uint64_t unit_id, const std::string& path) {
    const std::scoped_lock lock(finder_mutex);
    return ListFirstRowPaths(job->members, unit_id, path);
  };
  ensemble.staged_code = ListStagedCode(*job);
  ensemble.describe_code = [&] { return DescribeTableCode(*job); };
  ensemble.scan_code = [&](VariableScan& scan) {
    const std::scoped_lock lock(finder_mutex);
    ScanMemberCode(job->definition, scan);
  };
  ensemble.make_shared_input = [&](Bytes& output) {
    const Bytes definition = SerializeForWorkers(job->definition);
    PackVariableArray(definition.size(), definition, output);
  };
  ensemble.shared_files = ListSharedFiles(job->definition, context.output_directory);
  ensemble.recomputes_changed_inputs = !job->definition.member_inputs.empty();
  if (!job->definition.member_inputs.empty()) {
    ensemble.input_version = ComputeInputVersion(*job);
    ensemble.get_withholding_reason = [&](ByteView input) {
      return UnpackMemberInput(job->definition, input.subspan(kArrayLengthSize)).withholding_reason;
    };
    ensemble.select_hashed_input = [](ByteView input) {
      const Bytes contents = RemoveTimeRanks(input.subspan(kArrayLengthSize));
      Bytes output;
      PackVariableArray(contents.size(), contents, output);
      return output;
    };
  }
  std::optional<MemberInputSource> input_source(std::in_place, *job, context.output_directory);
  ensemble.load_extended_table = [&] {
    std::optional<TableJob> extended_job = LoadTableJob(context.output_directory);
    if (!extended_job || !IsExtendedTableJob(*extended_job, *job))
      throw Error(ErrorCode::kSystem,
                  "table.bin was replaced by that of another run while rows were appended");
    {
      const std::scoped_lock lock(finder_mutex);
      *job = std::move(*extended_job);
      find_digest = MakeStagedDigestFinder(*job);
    }
    input_source.emplace(*job, context.output_directory);
    return ExtendedTable{job->members.row_count(), FormatLoggedAttributes(*job),
                         job->definition.member_inputs.empty() ? 0 : ComputeInputVersion(*job),
                         ListSharedFiles(job->definition, context.output_directory)};
  };
  ensemble.make_input = [&](uint64_t unit_id, Bytes& output) {
    const Bytes input = input_source->PackInputWithRetries(unit_id);
    PackVariableArray(input.size(), input, output);
  };
  ensemble.list_classes = [&](uint64_t begin, uint64_t end) {
    return ResourceOptions(job->resources, job->members.column_names()).ListClasses(job->members, begin, end);
  };
  ensemble.list_features = [&](uint64_t unit_id, Features& features) {
    std::vector<std::string_view> cells;
    SplitPackedRow(job->members.GetPackedRow(unit_id), cells);
    for (size_t index = 0; index < cells.size() && features.size() < kMaxFeatureCount; ++index) {
      if (!job->members.IsTextColumn(index)) features.push_back(ParseFeature(cells[index]));
    }
  };
  return RunEnsemble(ensemble) == 0 ? 0 : 1;
}

int RunTableWorker(const ProcessContext& context, const RankArgument& argument) {
  static MemberWorker worker(context);
  MemberRunner* runner = nullptr;
  EnsembleDefinition ensemble = worker.DefineEnsemble();
  ensemble.result_type = MakeResultType(argument.output_definition);
  ensemble.thread_setting = argument.thread_setting;
  ensemble.accept_shared_input = [&](const TypePtr&, ByteView packed) {
    runner = &worker.AddRunner(packed.subspan(kArrayLengthSize), argument.checkpoint);
  };
  ensemble.describe_code = [&] { return worker.DescribeCode(*runner); };
  ensemble.scale_input = [&](const Type&, Bytes& input, double factor) {
    const Bytes scaled =
        ScaleMemberInput(runner->definition(), std::span(input).subspan(kArrayLengthSize), factor);
    input.clear();
    PackVariableArray(scaled.size(), scaled, input);
  };
  ensemble.compute_result = [&](uint64_t unit_id, const TypePtr&, ByteView input, Bytes& output) {
    ExecutionOutcome outcome = runner->RunMember(unit_id, input.subspan(kArrayLengthSize), output);
    worker.LogSiteProblem(outcome);
    return outcome;
  };
  return static_cast<int>(RunEnsemble(ensemble));
}

}  // namespace

std::string FormatTableRankArgument(const TableJob& job, const CheckpointOptions& checkpoint) {
  // A site that is added to a running job may bring its own program.
  MemberDefinition definition = job.definition;
  definition.site_programs.clear();
  definition.command_files.directory_identity.clear();
  const RankArgument argument{ComputeChecksum(Serialize(std::pair(definition, job.input_stamps)),
                                              ComputeChecksum(AsBytes(FormatJobAttributes(job)))),
                              {.output_abis = definition.output_abis,
                               .outputs = definition.outputs,
                               .discards_standard_output = definition.discards_standard_output},
                              checkpoint,
                              DescribeThreadSetting(job.resources)};
  return fmt::format("{:02x}", fmt::join(Serialize(argument), ""));
}

int RunTableRank(std::string_view rank_argument) {
  const ProcessContext context = LoadProcessContext();
  return context.rank == kMasterRank ? RunTableMaster(context)
                                     : RunTableWorker(context, ParseRankArgument(rank_argument));
}

}  // namespace metacomm
