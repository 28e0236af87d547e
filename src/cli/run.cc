#include "launcher/run.h"

#include "cli/command.h"
#include "cli/table_options.h"
#include "launcher/job_directory.h"
#include "launcher/layout.h"

namespace metacomm {
namespace {

struct RunArguments {
  RunOptions options;
  std::string config_path;
  std::string job_path;
  uint32_t worker_count = GetProcessorCount();
};

CommandAction DefineRun(CLI::App& command) {
  const auto arguments = std::make_shared<RunArguments>();
  RunOptions& options = arguments->options;
  auto* config =
      command.add_option("--config", arguments->config_path, "Sites and links; default: one local site")
          ->type_name("FILE");
  command.add_option("--output", options.output_directory, "Output directory")->type_name("DIR")->required();
  auto* job =
      command
          .add_option("--job", arguments->job_path, "Take over the id and credentials of this job directory")
          ->type_name("DIR");
  command.add_option("--workers", arguments->worker_count, "Without --config; default: one per processor")
      ->check(CLI::Range(0, 200'000))
      ->excludes(config, job);
  command.add_option("--faults", options.fault_schedule, "Fault schedule to inject")->type_name("FILE");
  command.add_flag("--quiet", options.is_quiet, "Show no progress");
  command.add_option("program", options.program, "The program and its arguments, after --")->required();
  return [arguments, apply_table_options = AddTableOptions(command)] {
    RunOptions& options = arguments->options;
    std::string config_path = arguments->config_path;
    if (!arguments->job_path.empty()) {
      options.job_directory = FindJobDirectory(arguments->job_path);
      if (config_path.empty()) config_path = options.job_directory / kConfigFile;
    }
    options.config = config_path.empty()
                         ? ParseConfig(FormatLocalConfig(arguments->worker_count), "--workers")
                         : LoadConfig(config_path);
    apply_table_options(options);
    return RunJob(options);
  };
}

const CommandRegistration kRun("run", "Start, resume or reattach to a job", DefineRun);

}  // namespace
}  // namespace metacomm
