#include "table/member/table_rank.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <charconv>
#include <mutex>
#include <thread>
#include <utility>

#include "base/checksum.h"
#include "base/files/pinned_directory.h"
#include "ensemble/identity/code_pin.h"
#include "ensemble/master/prediction/input_features.h"
#include "ensemble/observer/observer.h"
#include "table/input/logged_table.h"
#include "table/member/code_variables.h"
#include "table/member/member_runner.h"
#include "table/member/staging/mirrored_inputs.h"
#include "table/member/staging/stored_inputs.h"
#include "table/member/table_resume.h"
#include "table/member/table_update.h"
#include "table/output/output_file_decoder.h"
#include "wire/job_description.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;

constexpr Duration kInputTimeout = 10min;

struct RankArgument {
  uint64_t job_checksum = 0;
  MemberDefinition output_definition;  // Has only what MakeResultType reads.
  CheckpointOptions checkpoint;
  METACOMM_FIELDS(job_checksum, output_definition, checkpoint)
};

RankArgument ParseRankArgument(std::string_view text) {
  Bytes bytes(text.size() / 2);
  for (size_t index = 0; index < bytes.size(); ++index) {
    std::from_chars(&text[2 * index], &text[2 * index] + 2, bytes[index], 16);
  }
  return Deserialize<RankArgument>(std::move(bytes));
}

// The input comes from MemberInputReader, and the shared input is a serialized MemberDefinition.
EnsembleDefinition DefineByteInputs() {
  const TypePtr bytes = Type::MakeVariableArray(Type::MakeScalar(CType::kByte, GetNativeAbi()));
  return {.input_type = bytes,
          .shared_input_type = bytes,
          .decode_file = DecodeOutputFile,
          .has_custom_fingerprint = true};
}

// A file server may be away for a while. After that, the master stops, and the run can be resumed.
Bytes PackInputWithRetries(MemberInputSource& source, uint64_t unit_id) {
  const TimePoint deadline = GetMonotonicTime() + kInputTimeout;
  for (Duration delay = 100ms;; delay = std::min<Duration>(2 * delay, 5s)) {
    try {
      return source.PackInput(unit_id);
    } catch (const std::runtime_error& exception) {
      const auto* error = dynamic_cast<const Error*>(&exception);
      if ((error != nullptr && error->code() == ErrorCode::kCorruption) || GetMonotonicTime() > deadline)
        throw;
      LogMessage(exception.what());
    }
    std::this_thread::sleep_for(delay);
  }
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
    // The originals may change, so workers get the shared inputs from the master's copies.
    MemberDefinition worker_definition = job->definition;
    for (InputFile& file : worker_definition.shared_inputs) file.source_path.clear();
    worker_definition.repeated_inputs.clear();
    const Bytes definition = SerializeWithMetadata(worker_definition);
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
    const Bytes input = PackInputWithRetries(*input_source, unit_id);
    PackVariableArray(input.size(), input, output);
  };
  ensemble.list_features = [&](uint64_t unit_id, Features& features) {
    std::vector<std::string_view> cells;
    SplitPackedRow(job->members.GetPackedRow(unit_id), cells);
    for (size_t index = 0; index < cells.size() && features.size() < kMaxFeatureCount; ++index) {
      if (job->members.IsTextColumn(index)) continue;
      const std::string cell(cells[index]);
      char* end = nullptr;
      const float value = std::strtof(cell.c_str(), &end);
      features.push_back(end != cell.c_str() && *end == 0 ? value : NAN);
    }
  };
  return RunEnsemble(ensemble) == 0 ? 0 : 1;
}

int RunTableWorker(const ProcessContext& context, const RankArgument& argument) {
  const std::string& site_name = context.job.sites.at(context.site).name;
  // RunEnsemble calls exit, which then removes the runner's directories.
  static std::optional<MemberRunner> runner;
  const fs::path data_directory = fs::absolute(context.data_directory);
  if (const fs::path agent_directory = data_directory.parent_path().parent_path();
      fs::exists(agent_directory))
    PinDirectory(agent_directory);
  // Staging needs no observation, so only the reaper installs the filter.
  Observer::GetInstance().Start(Observer::Scope::kMembers);
  std::string reported_problem;
  std::vector<std::string> site_program;
  // A restarted worker uses the pinned files, and a resumed run the current ones.
  const uint64_t launch_key = ComputeChecksum(AsBytes(GetCodeDirectory().native()));

  EnsembleDefinition ensemble = DefineByteInputs();
  ensemble.result_type = MakeResultType(argument.output_definition);
  FileCache::Source read_from_master;
  ensemble.accept_shared_file_reader = [&](const SharedFileReader& reader) {
    read_from_master = [reader](const InputFile& file, uint64_t offset, const BlockConsumer& consume) {
      reader(file.sha256, file.size, offset, consume);
    };
  };
  ensemble.accept_shared_input = [&](const TypePtr&, ByteView packed) {
    auto definition =
        DeserializeWithMetadata<MemberDefinition>(SharedBytes::Copy(packed.subspan(kArrayLengthSize)));
    MemberRunner::Options options{
        .site_name = site_name,
        .working_directory = fs::current_path(),
        .scratch_root = definition.scratch_directory.empty() ? data_directory
                                                             : fs::absolute(definition.scratch_directory),
        .cache = FileCache(data_directory.parent_path() / "shared-inputs" / site_name, read_from_master),
        .table_directory = GetFileTableDirectory(data_directory, false),
        .revision_key = ComputeChecksum(packed, launch_key),
        .checkpoint = argument.checkpoint};
    const auto program = definition.site_programs.find(site_name);
    if (program != definition.site_programs.end()) site_program = program->second;
    runner.emplace(std::move(definition), std::move(options));
    runner->PrepareHost();
  };
  ensemble.describe_code = [&] {
    Fingerprint fingerprint =
        DescribeCommandCode(runner->command_files(), runner->definition().command, !site_program.empty());
    // The first word is a path, whose contents count instead.
    fingerprint["arguments of the site's program"] =
        fmt::to_string(std::span(site_program).subspan(site_program.empty() ? 0 : 1));
    // An added worker may have another working directory, with other versions of the files.
    if (context.rank < context.job.GetWorldSize()) return fingerprint;
    for (const InputFile& file : runner->command_files().staged) {
      const ObservedFile staged = DescribeStagedFile(file, false);
      fingerprint[kStagedPrefix + staged.path] = fmt::format("{:016x}", staged.digest);
    }
    return fingerprint;
  };
  ensemble.isolates_units = true;
  ensemble.scale_input = [&](const Type&, Bytes& input, double factor) {
    const Bytes scaled =
        ScaleMemberInput(runner->definition(), std::span(input).subspan(kArrayLengthSize), factor);
    input.clear();
    PackVariableArray(scaled.size(), scaled, input);
  };
  ensemble.compute_result = [&](uint64_t unit_id, const TypePtr&, ByteView input, Bytes& output) {
    ExecutionOutcome outcome = runner->RunMember(unit_id, input.subspan(kArrayLengthSize), output);
    const bool is_site_problem = outcome.kind == ExecutionOutcome::Kind::kRefusal ||
                                 outcome.kind == ExecutionOutcome::Kind::kHostFault;
    if (is_site_problem && std::exchange(reported_problem, outcome.message) != outcome.message) {
      LogMessage(fmt::format("site {}, host {}: {}", site_name, context.host, outcome.message));
    }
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
                              checkpoint};
  return fmt::format("{:02x}", fmt::join(Serialize(argument), ""));
}

int RunTableRank(std::string_view rank_argument) {
  const ProcessContext context = LoadProcessContext();
  return context.rank == kMasterRank ? RunTableMaster(context)
                                     : RunTableWorker(context, ParseRankArgument(rank_argument));
}

}  // namespace metacomm
