#include "cli/launch/study_options.h"

#include <fcntl.h>
#include <fmt/format.h>

#include "base/checksum.h"
#include "cli/launch/table_options.h"
#include "launcher/ownership/copy_confirmation.h"
#include "launcher/ssh/deployment.h"
#include "launcher/supervisor/control.h"
#include "launcher/supervisor/row_append.h"
#include "launcher/supervisor/supervisor.h"
#include "launcher/takeover/holder_directory.h"
#include "study/definition/stage_identity.h"
#include "study/definition/stored_study.h"
#include "study/definition/study_file.h"
#include "study/definition/study_installation.h"
#include "study/master/study_master.h"
#include "study/preflight/study_preflight.h"
#include "study/preflight/trial_study.h"
#include "study/summaries/summary_files.h"
#include "study/worker/study_ensemble.h"
#include "study/worker/study_worker.h"
#include "table/input/resource_options.h"
#include "table/member/live_files.h"
#include "table/member/staging/stored_inputs.h"
#include "table/member/table_rank.h"
#include "table/member/table_resume.h"
#include "wire/directory_layout.h"

namespace metacomm {
namespace {

constexpr const char* kStudyRankCommand = "study-rank";

// Only the same study reattaches to a running job.
CommandLine MakeStudyProgram(const StudyDefinition& study) {
  uint64_t checksum = ComputeChecksum(AsBytes(FormatStudyAttributes(study)));
  for (const StageDefinition& stage : study.stages)
    checksum = ComputeChecksum(AsBytes(FormatTableRankArgument(stage.job, stage.checkpoint)), checksum);
  std::string thread_setting;
  for (const StageDefinition& stage : study.stages) {
    if (const std::string setting = DescribeThreadSetting(stage.job.resources); !setting.empty())
      thread_setting += fmt::format("{}={};", stage.name, setting);
  }
  CommandLine program = {"metacomm", kStudyRankCommand, fmt::format("{:016x}", checksum)};
  if (!thread_setting.empty())
    program.push_back(fmt::format("{:016x}", ComputeChecksum(AsBytes(thread_setting))));
  return program;
}

// A running job keeps its files, so a new one in a staged directory does not make the study another.
CommandLine MatchRunningStudy(StudyDefinition study, const StudyDefinition& running) {
  for (size_t index = 0; index < std::min(study.stages.size(), running.stages.size()); ++index)
    RemoveAddedFiles(study.stages[index].job.definition, running.stages[index].job.definition);
  return MakeStudyProgram(study);
}

// Leaves any difference other than appended rows to RunJob.
void JoinLiveStudy(const std::shared_ptr<const StudyDefinition>& parsed_study, bool may_append,
                   RunOptions& options) {
  const Path directory = ResolveRunDirectory(options.output_directory);
  const std::optional<StudyDefinition> stored = FindLivePlan(directory) ? LoadStudy(directory) : std::nullopt;
  if (!stored) return;
  const auto study = std::make_shared<StudyDefinition>(*parsed_study);
  InheritStageChecksums(*study, *stored);
  SetReaderVersion(*study, stored->stages[0].job.definition.reader_version);
  const auto has_logged_rows = [study, directory] {
    const std::optional<LogState> state = ReadLogState(directory);
    return state && !FindExtendedStage(*study, state->job->attributes);
  };
  const std::string stored_attributes = FormatStudyAttributes(*stored);
  const bool is_extended = IsExtendedStudy(*study, *stored);
  // An earlier command may have been killed after it had stored the rows.
  if (!FindExtendedStage(*study, stored_attributes) && (!may_append || !is_extended || has_logged_rows())) {
    if (!options.accepts_changes) options.program = MatchRunningStudy(*parsed_study, *stored);
    return;
  }
  if (!is_extended) {
    if (!may_append) return;
    throw Error(
        ErrorCode::kInvalidArgument,
        fmt::format("--append: the job that is running in {0} has other keys, rows or versions of its "
                    "files; restore them, or end the job with `metacomm cancel {0}` and repeat this "
                    "command with --accept-changes",
                    directory.string()));
  }
  if (!may_append) RefuseAppendedStageRows(*study, stored_attributes, directory);
  const auto store_study = [&](const Path& table_directory) {
    StoreInputFiles(MergeStageFiles(*study), directory);
    StoreStudy(*study, table_directory);
  };
  const auto has_member_inputs = [](const auto& stage) { return !stage.job.input_stamps.empty(); };
  if (std::ranges::any_of(study->stages, has_member_inputs))
    CopyAppendedInputs(directory, [&] { store_study((directory / kAppendedTableFile).parent_path()); });
  uint64_t row_count = 0;
  for (const StageDefinition& stage : study->stages) row_count += stage.row_count();
  const auto store_rows = [&](LaunchPlan plan) {
    // From now on, the command with these rows reattaches or rejoins.
    plan.program_checksum = ComputeProgramChecksum(options.program);
    WriteLaunchPlan(directory, plan);
    store_study(directory);
  };
  AppendRows(options, kTableFile, row_count, store_rows, has_logged_rows);
}

void ConfigureStudy(const std::string& path, bool may_append, bool is_trial, RunOptions& options) {
  const std::optional<StudyDefinition> earlier = LoadIntactStudy(options.output_directory);
  StudyFileOptions file_options{.earlier_study = earlier ? &*earlier : nullptr,
                                .recomputes = options.recomputes};
  const Path study_directory = std::filesystem::canonical(std::filesystem::absolute(path).parent_path());
  for (SiteConfig& site : options.config.sites) {
    if (!site.program.empty() || site.sends_program) {
      throw Error(
          ErrorCode::kInvalidArgument,
          fmt::format("the site {0} has `program` or `send_program`, but a study has a program for each "
                      "stage; write program = {{ {0} = [\"PATH\"] }} in the stage, or name the program in "
                      "its shared_input",
                      site.name));
    }
    file_options.site_names.push_back(site.name);
    site.working_directory =
        site.working_directory.empty() ? study_directory.string() : site.working_directory;
  }
  // The study is read in its own directory.
  Config local_config = options.config;
  for (SiteConfig& site : local_config.sites)
    site.working_directory = std::filesystem::absolute(site.working_directory);
  file_options.check_job = [&](const TableJob& job) {
    CheckOutputAbis(job.definition, local_config);
    CheckLocalExecutables(job, local_config);
  };
  auto study = std::make_shared<const StudyDefinition>(ReadStudyFile(path, file_options));
  if (!study->summaries.empty()) RequireNetcdfForSummaries();
  if (is_trial) {
    options.run_preflight = std::bind_front(RunStudyPreflight, *study);
    study = std::make_shared<const StudyDefinition>(MakeTrialStudy(*study));
  }
  // No member gets the standard input, and a calling script may need the rest of it.
  dup2(OpenFile("/dev/null", O_RDONLY).get(), STDIN_FILENO);

  options.program = MakeStudyProgram(*study);
  DeployToSites(options.config, options.program);
  options.prepare = [study,
                     resume = StudyResumeOptions{may_append, options.accepts_changes, file_options.site_names,
                                                 options.recomputes},
                     adopts_run = options.adopts_run](const Path& directory) mutable {
    resume.adopted_lineage = adopts_run ? FindAdoptedLineage(directory) : std::nullopt;
    RefuseForeignSummaries(*study, directory);
    InstallStudy(*study, DescribeStudyCode(*study), directory, resume);
    StoreInputFiles(MergeStageFiles(*study), directory);
    StoreRankProgram(MakeStudyProgram(*study), directory);
  };
  options.match_live_program = [study](const Path& directory) {
    const std::optional<StudyDefinition> stored = LoadStudy(directory);
    return stored ? MatchRunningStudy(*study, *stored) : MakeStudyProgram(*study);
  };
  options.join_live_run = std::bind_front(JoinLiveStudy, study, may_append);
}

CommandAction DefineStudyRank(CLI::App& command) {
  command.group("");
  command.add_option("checksum")->required();
  const auto thread_setting = std::make_shared<std::string>();
  command.add_option("threads", *thread_setting);
  return [thread_setting] {
    const ProcessContext context = LoadProcessContext();
    return context.rank == kMasterRank ? RunStudyMaster(context) : RunStudyWorker(context, *thread_setting);
  };
}

const CommandRegistration kStudyRank(kStudyRankCommand, "Run the master or a worker of a study",
                                     DefineStudyRank);

}  // namespace

std::function<bool(RunOptions& options)> AddStudyOption(CLI::App& command, bool is_trial) {
  const auto path = std::make_shared<std::string>();
  CLI::Option* program = command.get_option("program");
  CLI::Option* table = command.get_option("--table");
  CLI::Option* append = command.get_option("--append");
  const CLI::Option* study =
      command.add_option("--study", *path, "Run the stages of this file as one job, in place of a program")
          ->type_name("FILE")
          ->check(CLI::Validator(CLI::ExistingFile).description(""))
          ->excludes(table, program)
          ->each([=](const std::string&) {
            program->required(false);
            append->remove_needs(table);
          });
  return [path, study, append, is_trial](RunOptions& options) {
    if (!study->empty()) ConfigureStudy(*path, !append->empty(), is_trial, options);
    return !study->empty();
  };
}

}  // namespace metacomm
