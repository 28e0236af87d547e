#include "launcher/supervisor/run.h"

#include <fmt/format.h>

#include "base/quantity.h"
#include "base/system/processor_count.h"
#include "cli/command.h"
#include "cli/launch/manual_options.h"
#include "cli/launch/study_options.h"
#include "cli/launch/table_options.h"
#include "cli/results/lost_fields.h"
#include "cli/results/output_lengths.h"
#include "launcher/config/emulated_site.h"
#include "launcher/config/job_files.h"
#include "launcher/config/job_outcome.h"
#include "launcher/ownership/output_directory.h"
#include "launcher/ownership/run_restoration.h"
#include "launcher/preflight/preflight.h"
#include "launcher/ssh/deployment.h"
#include "launcher/supervisor/emulated_origin.h"
#include "launcher/supervisor/row_append.h"
#include "study/summaries/summary_files.h"
#include "table/input/table_job.h"
#include "wire/directory_layout.h"

namespace metacomm {
namespace {

struct RunArguments {
  RunOptions options;
  std::string config_path;
  std::string job_path;
  std::string unit_timeout;
  uint32_t worker_count = GetProcessorCount();
};

CommandLine ListEarlierCommandWords(const Path& output_directory, const std::string& site_name) {
  CommandLine words;
  if (std::optional<TableJob> job = LoadTableJob(output_directory))
    words = job->definition.site_programs[site_name];
  const LaunchPlan plan = ReadLaunchPlan(output_directory).value_or(LaunchPlan());
  for (const AgentPlan& agent : plan.agents) {
    if (agent.site != site_name) continue;
    for (const ProcessRange& range : agent.ranges) AppendWords(words, range.command);
  }
  return words;
}

// Adds the options that run and preflight share, and returns the function that evaluates them.
std::function<RunOptions()> AddJobOptions(CLI::App& command, bool is_trial) {
  const auto arguments = std::make_shared<RunArguments>();
  RunOptions& options = arguments->options;
  auto* config =
      command.add_option("--config", arguments->config_path, "Sites and links; default: one local site")
          ->type_name("FILE");
  command.add_option("--output", options.output_directory, "Output directory")->type_name("DIR");
  auto* job =
      command
          .add_option("--job", arguments->job_path, "Use the addresses and credentials of this job directory")
          ->type_name("DIR");
  command.add_option("--workers", arguments->worker_count, "Without --config; default: one per processor")
      ->check(CLI::Range(0, 200'000))
      ->excludes(config, job);
  command.add_option("--faults", options.fault_schedule, "Fault schedule to inject")->type_name("FILE");
  command
      .add_option("--unit-timeout", arguments->unit_timeout, "End an attempt after this time, as a failure")
      ->type_name("DURATION");
  AddRevisionOptions(command, options.accepts_changes, options.recomputes);
  if (!is_trial) AddAdoptOption(command, options.adopts_run);
  command.add_flag("--quiet", options.is_quiet, "Show no progress");
  AddProgramOption(command, options.program);
  auto apply_table_options = AddTableOptions(command);
  return [arguments, is_trial, apply_table_options, apply_study_option = AddStudyOption(command, is_trial)] {
    RunOptions& options = arguments->options;
    std::string config_path = arguments->config_path;
    if (!arguments->job_path.empty()) {
      options.job_directory = FindJobDirectory(arguments->job_path);
      if (config_path.empty()) config_path = options.job_directory / kConfigFile;
    }
    options.config = config_path.empty()
                         ? ParseConfig(FormatLocalConfig(arguments->worker_count), "--workers")
                         : LoadConfig(config_path);
    if (!arguments->unit_timeout.empty()) {
      if (!options.job_directory.empty() &&
          std::ranges::count(options.config.sites, LauncherKind::kManual, &SiteConfig::launcher) > 0) {
        throw Error(ErrorCode::kInvalidArgument,
                    "--unit-timeout does not reach the manual hosts of --job; set unit_timeout in the "
                    "configuration, and repeat `metacomm init`");
      }
      options.overrides_unit_timeout = true;
      options.config.settings.unit_timeout = ParseDuration(arguments->unit_timeout);
      if (*options.config.settings.unit_timeout < kMinUnitTimeout)
        throw Error(ErrorCode::kInvalidArgument,
                    "--unit-timeout must be at least " + FormatDuration(kMinUnitTimeout));
    }
    if (apply_study_option(options)) return options;
    DeployToSites(options.config, options.program,
                  {std::bind_front(ListEarlierCommandWords, options.output_directory), is_trial});
    apply_table_options(options);
    return options;
  };
}

// The master has written them, unless it ran on another host or has stopped early. Returns the run's exit
// status.
int UpdateSummaryFiles(const Path& output_directory, int exit_status) {
  if (exit_status > 1) return exit_status;
  try {
    for (const std::string& warning : WriteStudySummaries(output_directory))
      fmt::print(stderr, "metacomm: warning: {}\n", warning);
  } catch (const Error& error) {
    // A run that has failed has reported its cause, and may have no log.
    if (exit_status == 0) throw Error(ErrorCode::kSystem, error.what());
  }
  return exit_status;
}

CommandAction DefineRun(CLI::App& command) {
  auto get_options = AddJobOptions(command, false);
  command.get_option("--output")->required();
  // metacomm.map has stored a table with this many rows.
  const auto appended_row_count = std::make_shared<uint64_t>();
  command.add_option("--appended-row-count", *appended_row_count)->group("");
  return [appended_row_count, get_options = std::move(get_options)] {
    RunOptions options = get_options();
    if (*appended_row_count > 0)
      AppendRows(options, kFirstCallFile, *appended_row_count, [](const LaunchPlan&) {});
    if (options.join_live_run) options.join_live_run(options);
    const int exit_status =
        HasEmulatedHosts(options.config) ? RunJobOnEmulatedOrigin(options) : RunJob(options);
    const bool has_equal_lengths =
        exit_status != kExitSuccess || CheckOutputLengths(options.output_directory);
    if (UpdateSummaryFiles(options.output_directory, exit_status) != kExitSuccess) return exit_status;
    return CheckStoredFieldsExist(options.output_directory) && has_equal_lengths ? exit_status
                                                                                 : int{kExitFailure};
  };
}

// A Python script needs its run's call files before it can describe a call.
CommandAction DefineRestoreCalls(CLI::App& command) {
  const auto arguments = std::make_shared<RunArguments>();
  command.group("");
  command.add_option("--config", arguments->config_path)->required();
  command.add_option("--output", arguments->options.output_directory)->required();
  AddProgramOption(command, arguments->options.program);
  return [arguments] {
    const RunOptions& options = arguments->options;
    Config config = LoadConfig(arguments->config_path);
    const bool has_replica_sites = config.settings.HasReplicaSites();
    if (!has_replica_sites) config.sites = {config.sites[std::exchange(config.master_site, 0)]};
    const SiteConfig& site = config.sites[config.master_site];
    const bool has_replica_hosts = site.launcher != LauncherKind::kLocal &&
                                   site.launcher != LauncherKind::kManual && !config.replica_hosts.empty();
    if (HasEmulatedHosts(config) || !(has_replica_hosts || has_replica_sites)) return 0;
    DeployToSites(config, options.program);
    const OutputDirectoryLock directory(options.output_directory);
    RestoreRun(directory.path(), {},
               {.config = config, .master_command = GetRankCommand(site, options.program)});
    RestoreCallFiles(directory.path(), config);
    return 0;
  };
}

CommandAction DefinePreflight(CLI::App& command) {
  const auto timeout = std::make_shared<std::string>("10min");
  command.add_option("--wait", *timeout, "How long each site may take to compute a unit; default: 10min")
      ->type_name("DURATION");
  return [timeout, get_options = AddJobOptions(command, true)] {
    RunOptions options = get_options();
    options.job_directory.clear();  // A trial must not take over the hosts of the real job.
    options.fault_schedule.clear();
    return (options.run_preflight ? options.run_preflight : RunPreflight)(options, ParseDuration(*timeout));
  };
}

const CommandRegistration kPreflight("preflight", "Try one unit at each site, and project the whole run",
                                     DefinePreflight);
const CommandRegistration kRestoreCalls("restore-calls", "Copy a lost Python run's calls from its replicas",
                                        DefineRestoreCalls);
const CommandRegistration kRun("run", "Start, resume or reattach to a job", DefineRun, kExitInterrupted);

}  // namespace
}  // namespace metacomm
