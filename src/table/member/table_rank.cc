#include "table/member/table_rank.h"

#include <fmt/format.h>
#include <unistd.h>

#include <charconv>
#include <climits>
#include <csignal>
#include <utility>

#include "base/checksum.h"
#include "table/input/text.h"
#include "table/member/member_runner.h"
#include "wire/job_description.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;

struct RankArgument {
  uint64_t job_checksum = 0;
  MemberDefinition output_definition;  // Has only what MakeResultType reads.
  METACOMM_FIELDS(job_checksum, output_definition)
};

RankArgument ParseRankArgument(std::string_view text) {
  Bytes bytes(text.size() / 2);
  for (size_t index = 0; index < bytes.size(); ++index) {
    std::from_chars(&text[2 * index], &text[2 * index] + 2, bytes[index], 16);
  }
  return Deserialize<RankArgument>(std::move(bytes));
}

// The input is a packed row, and the shared input is a serialized MemberDefinition.
EnsembleDefinition DefineByteInputs() {
  const TypePtr bytes = Type::MakeVariableArray(Type::MakeScalar(CType::kByte, GetNativeAbi()));
  return {.input_type = bytes, .shared_input_type = bytes};
}

int RunTableMaster(const ProcessContext& context) {
  const std::optional<TableJob> job = LoadTableJob(context.output_directory);
  if (!job) {
    throw Error(ErrorCode::kInvalidArgument,
                context.output_directory + " has no table; start the master with `metacomm run --table`");
  }
  EnsembleDefinition ensemble = DefineByteInputs();
  ensemble.unit_count = job->members.row_count();
  ensemble.result_type = MakeResultType(job->definition, "");
  ensemble.attributes = FormatJobAttributes(*job);
  ensemble.check_attributes = [&](const std::string& attributes, uint64_t) {
    CheckJobAttributes(*job, attributes);
  };
  ensemble.make_shared_input = [&](Bytes& output) {
    const Bytes definition = Serialize(job->definition);
    PackVariableArray(definition.size(), definition, output);
  };
  ensemble.make_input = [&](uint64_t unit_id, Bytes& output) {
    const std::string_view row = job->members.GetPackedRow(unit_id);
    PackVariableArray(row.size(), AsBytes(row), output);
  };
  return RunEnsemble(ensemble) == 0 ? 0 : 1;
}

// An attempt's directory is named by this prefix, the worker's process id, "-" and a unique suffix. Other
// hosts and users may share the parent directory.
std::string GetAttemptPrefix() {
  std::array<char, HOST_NAME_MAX + 1> host_name{};
  gethostname(host_name.data(), host_name.size() - 1);
  return fmt::format("metacomm-{}@{}.", geteuid(), host_name.data());
}

// A worker that is killed leaves its attempt behind.
void RemoveAbandonedAttempts(const fs::path& scratch_root) {
  const std::string prefix = GetAttemptPrefix();
  std::error_code is_missing;
  for (const fs::directory_entry& entry : fs::directory_iterator(scratch_root, is_missing)) {
    const std::string name = entry.path().filename();
    if (!name.starts_with(prefix)) continue;
    const auto pid = ParseNumber<pid_t>(SplitText(std::string_view(name).substr(prefix.size()), '-')[0]);
    if (pid > 0 && kill(*pid, 0) != 0 && errno == ESRCH) RemoveDirectoryTree(entry.path());
  }
}

int RunTableWorker(const ProcessContext& context, const RankArgument& argument) {
  const std::string& site_name = context.job.sites.at(context.site).name;
  std::optional<MemberRunner> runner;
  fs::path scratch_root;
  const std::string attempt_prefix = GetAttemptPrefix();
  uint64_t attempt_count = 0;
  bool has_reported_refusal = false;

  EnsembleDefinition ensemble = DefineByteInputs();
  ensemble.result_type = MakeResultType(argument.output_definition, site_name);
  ensemble.accept_shared_input = [&](const TypePtr&, ByteView packed) {
    auto definition = Deserialize<MemberDefinition>(SharedBytes::Copy(packed.subspan(kArrayLengthSize)));
    const fs::path data_directory = fs::absolute(context.data_directory);
    scratch_root =
        definition.scratch_directory.empty() ? data_directory : fs::absolute(definition.scratch_directory);
    RemoveAbandonedAttempts(scratch_root);
    const fs::path cache_directory = data_directory.parent_path() / "shared-inputs";
    runner.emplace(std::move(definition),
                   MemberRunner::Options{site_name, fs::current_path(), cache_directory});
  };
  ensemble.compute_result = [&](uint64_t unit_id, const TypePtr&, ByteView input, Bytes& output) {
    const fs::path scratch_path = scratch_root / fmt::format("{}{}-{:x}-{}", attempt_prefix, getpid(),
                                                             context.incarnation, attempt_count++);
    ExecutionOutcome outcome =
        runner->RunMember(unit_id, AsText(input.subspan(kArrayLengthSize)), scratch_path, output);
    if (outcome.kind == ExecutionOutcome::Kind::kRefusal && !std::exchange(has_reported_refusal, true)) {
      LogMessage(fmt::format("site {}, host {}: {}", site_name, context.host, outcome.message));
    }
    return outcome;
  };
  return static_cast<int>(RunEnsemble(ensemble));
}

}  // namespace

std::string FormatTableRankArgument(const TableJob& job) {
  const MemberDefinition& definition = job.definition;
  const RankArgument argument{
      ComputeChecksum(Serialize(definition), ComputeChecksum(AsBytes(FormatJobAttributes(job)))),
      {.output_abis = definition.output_abis,
       .outputs = definition.outputs,
       .discards_standard_output = definition.discards_standard_output}};
  return fmt::format("{:02x}", fmt::join(Serialize(argument), ""));
}

int RunTableRank(std::string_view rank_argument) {
  const ProcessContext context = LoadProcessContext();
  return context.rank == kMasterRank ? RunTableMaster(context)
                                     : RunTableWorker(context, ParseRankArgument(rank_argument));
}

}  // namespace metacomm
