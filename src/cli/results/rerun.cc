#include <fmt/ranges.h>
#include <unistd.h>

#include "base/system/thread_variables.h"
#include "cli/command.h"
#include "datatype/packed_value.h"
#include "ensemble/worker/resources/node_commands.h"
#include "ensemble/worker/resources/unit_resources.h"
#include "export/run_results.h"
#include "launcher/config/host.h"
#include "launcher/config/job_files.h"
#include "launcher/config/placement.h"
#include "study/reader/stage_rerun.h"
#include "table/input/resource_options.h"
#include "table/input/text.h"
#include "table/member/member_runner.h"
#include "table/member/staging/stored_inputs.h"
#include "wire/directory_layout.h"

namespace metacomm {
namespace {

struct RerunOptions {
  std::string output_directory, stage_name;
  uint64_t unit_id = 0;
  std::string scratch_path;
  std::string site_name;
};

void ReportDifferences(RunResults& results, uint64_t unit_id, const TypePtr& type, ByteView result) {
  results.IncludeSiteFields();
  const StoredResult saved = results.reader().ReadResult(unit_id);
  const TypePtr& saved_type = results.GetLayout(saved.type_id).type();
  const std::map<std::string, StorePolicy> stored_fields = results.ListStoredFields();
  std::string differences;
  for (const Field& field : type->fields()) {
    if (field.name.starts_with(kKeptFilePrefix)) continue;
    const auto stored_field = stored_fields.find(field.name.substr(0, field.name.find('.')));
    if (stored_field != stored_fields.end() && stored_field->second == StorePolicy::kTemporary) continue;
    const bool is_saved = std::ranges::count(saved_type->fields(), field.name, &Field::name) > 0;
    const PackedValue saved_field =
        is_saved ? LocateField(saved_type, saved.bytes, field.name) : PackedValue{field.type};
    if (std::ranges::equal(saved_field.bytes, LocateField(type, result, field.name).bytes)) continue;
    differences += (differences.empty() ? "" : ", ") + field.name;
    if (saved_field.type->id() != field.type->id()) differences += " (saved in another ABI or shape)";
  }
  fmt::print(stderr, "metacomm: compared with the result saved from site {}: {}\n",
             results.GetSiteName(saved.site),
             differences.empty() ? "identical" : "differences in " + differences);
}

// The order of a parallel sum depends on the thread count, and a wrapper may read the site's name. So both
// are those of the site that saved the member. Returns nullopt if the job description is not readable.
std::optional<SiteDescription> FindSite(RunResults& results, const RerunOptions& options) {
  if (results.site_names().empty()) return std::nullopt;
  const JobDescription job = ReadJobDescription(Path(options.output_directory) / kJobDirectory);
  SiteIndex site = job.origin_site;
  if (!options.site_name.empty()) {
    site = job.GetSiteIndex(options.site_name);
  } else if (results.state().saved_units.Contains(options.unit_id)) {
    site = results.reader().ReadResult(options.unit_id).site;
  }
  return site < job.sites.size() ? std::optional(job.sites[site]) : std::nullopt;
}

// The copy of a sent program is at its site. Only the owner of the run can read its configuration.
void UseSourcesOfSentPrograms(const Path& job_directory, MemberDefinition& definition) {
  if (access((job_directory / kConfigFile).c_str(), R_OK) != 0) return;
  for (const SiteConfig& site : LoadStoredConfig(job_directory).sites) {
    if (!site.sends_program) continue;
    definition.site_programs.erase(site.name);
    if (!site.program.empty()) definition.site_programs[site.name] = site.program;
  }
}

ResourceNeeds FindMemberNeeds(const TableJob& job, StudySnapshot* snapshot, MemberId member) {
  if (job.resources.empty()) return {};
  if (snapshot != nullptr) return ResolveStageNeeds(*snapshot, member);
  const UnitClasses classes = ResourceOptions(job.resources, job.members.column_names())
                                  .ListClasses(job.members, member.index, member.index + 1);
  return classes.empty() ? ResourceNeeds() : classes.begin()->first.needs;
}

// As in a check, this host stands for each of the member's nodes.
std::vector<std::string> ListMemberVariables(const ResourceNeeds& needs, uint32_t cores_per_worker,
                                             std::optional<TemporaryDirectory>& node_directory) {
  const HostResources host = DetectHostResources();
  Variables variables = ListResourceVariables(needs, cores_per_worker, GetHostName(), host, UINT64_MAX);
  if (needs.node_count > 0) {
    const std::string directory = node_directory.emplace().path();
    variables.merge(PrepareNodeDirectory(
        directory, host.metacomm_path, {.nodes = std::vector<NodeAddress>(needs.node_count, {GetHostName()})},
        needs.GetAmounts(cores_per_worker).core_count, true));
    variables["PATH"] = fmt::format("{}:{}", directory, GetEnvironmentVariable("PATH"));
  }
  std::vector<std::string> entries =
      needs.core_count > 0 ? std::vector<std::string>() : ListThreadVariables(cores_per_worker);
  for (const auto& [name, value] : variables) entries.push_back(fmt::format("{}={}", name, value));
  return entries;
}

int RerunMember(const RerunOptions& options) {
  const auto snapshot = StudySnapshot::Open(options.output_directory, options.stage_name);
  const uint32_t stage_index = snapshot ? snapshot->GetStageIndex(options.stage_name) : 0;
  RunResults results(options.output_directory, snapshot ? snapshot->MakeStageView(stage_index) : nullptr);
  const TableJob& job = results.RequireTableJob("rerun");
  if (options.unit_id >= results.unit_count()) {
    throw Error(ErrorCode::kInvalidArgument, fmt::format("unit {} does not exist; the ids are 0 to {}",
                                                         options.unit_id, results.unit_count() - 1));
  }
  if (!options.site_name.empty() && !job.definition.site_programs.contains(options.site_name) &&
      std::ranges::count(results.site_names(), options.site_name) == 0) {
    throw Error(ErrorCode::kInvalidArgument,
                fmt::format("--site: the run has no site {}", options.site_name));
  }
  const std::optional<SiteDescription> site = FindSite(results, options);
  const std::string scratch_path =
      options.scratch_path.empty() ? fmt::format("unit-{}", options.unit_id) : options.scratch_path;
  if (std::filesystem::exists(scratch_path)) {
    throw Error(ErrorCode::kInvalidArgument,
                scratch_path + " exists; remove it, or name a new directory with --directory");
  }
  const bool has_working_directory = std::filesystem::is_directory(job.working_directory);
  // The member's files are read as they are now.
  TableJob current_job = job;
  current_job.definition.repeated_inputs.clear();
  if (!has_working_directory) current_job.working_directory = std::filesystem::current_path();
  const MemberInputReader reader(current_job);
  if (!job.input_stamps.empty())
    current_job.input_stamps[options.unit_id] = reader.ComputeStamp(options.unit_id);
  UseStoredInputFiles(current_job.definition, options.output_directory);
  // Without --site, the command is this host's.
  if (options.site_name.empty()) {
    current_job.definition.site_programs.clear();
    current_job.definition.output_abis.clear();
  } else {
    UseSourcesOfSentPrograms(Path(options.output_directory) / kJobDirectory, current_job.definition);
  }
  const MemberId member{stage_index, static_cast<uint32_t>(options.unit_id)};
  std::optional<TemporaryDirectory> node_directory;
  MemberRunner runner(current_job.definition,
                      {.site_name = site ? site->name : options.site_name,
                       .working_directory = current_job.working_directory,
                       .scratch_root = std::filesystem::absolute(scratch_path).parent_path(),
                       .kept_directory = std::filesystem::absolute(scratch_path),
                       .variables = ListMemberVariables(FindMemberNeeds(job, snapshot.get(), member),
                                                        site ? site->cores_per_worker : 1, node_directory)});
  Bytes result;
  const ExecutionOutcome outcome =
      snapshot ? RerunStageMember(*snapshot, member, current_job, runner, result)
               : runner.RunMember(options.unit_id, reader.PackInput(options.unit_id), result);
  fmt::print("{}", AsText(runner.latest_outcome().standard_output));
  std::fflush(stdout);
  fmt::print(stderr, "{}metacomm: ran {} in {}\n", AsText(runner.latest_outcome().standard_error),
             EscapeUnprintable(fmt::format("{}", runner.latest_arguments())), scratch_path);
  if (outcome.kind != ExecutionOutcome::Kind::kSuccess) {
    fmt::print(stderr, "metacomm: unit {} failed: {}\n", options.unit_id,
               SplitText(outcome.message, '\n')[0]);
    return 1;
  }
  if (results.state().saved_units.Contains(options.unit_id)) {
    ReportDifferences(results, options.unit_id, outcome.result_type, result);
  }
  return 0;
}

CommandAction DefineRerun(CLI::App& command) {
  const auto options = std::make_shared<RerunOptions>();
  command.add_option("DIR", options->output_directory, "The output directory of the run")->required();
  AddStageOption(command, options->stage_name);
  command.add_option("UNIT", options->unit_id, "The unit id: the row's index, from 0")->required();
  command.add_option("--directory", options->scratch_path, "The new directory to run in; default: unit-UNIT")
      ->type_name("DIR");
  command.add_option("--site", options->site_name, "Use the name and the program of this site")
      ->type_name("NAME");
  return [options] { return RerunMember(*options); };
}

const CommandRegistration kRerun("rerun",
                                 "Run one member of a table here and keep its directory; saves nothing",
                                 DefineRerun);

}  // namespace
}  // namespace metacomm
