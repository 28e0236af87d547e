#include "cli/launch/manual_options.h"
#include "launcher/config/job_outcome.h"

namespace metacomm {
namespace {

CommandAction DefineMaster(CLI::App& command) {
  const auto options = std::make_shared<ManualStartOptions>();
  AddManualOptions(command, *options, "--output", "Output directory");
  command.get_option("--output")->required();
  AddRevisionOptions(command, options->accepts_changes, options->recomputes);
  AddAdoptOption(command, options->adopts_run);
  AddProgramOption(command, options->program);
  return [options] {
    if (options->job.empty()) options->job = options->directory;
    return StartMaster(*options);
  };
}

const CommandRegistration kMaster("master", "Run the master alone, and restart it if it dies", DefineMaster,
                                  kExitInterrupted);

}  // namespace
}  // namespace metacomm
