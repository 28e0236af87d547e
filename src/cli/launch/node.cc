#include "cli/launch/manual_options.h"
#include "launcher/config/job_outcome.h"

namespace metacomm {
namespace {

CommandAction DefineNode(CLI::App& command) {
  const auto options = std::make_shared<ManualStartOptions>();
  AddManualOptions(command, *options, "--output", "The output directory on master_host; local data elsewhere")
      ->required();
  command.get_option("--output")->required();
  AddRevisionOptions(command, options->accepts_changes, options->recomputes);
  AddAdoptOption(command, options->adopts_run);
  AddTimeLimitOption(command, *options);
  AddProgramOption(command, options->program);
  return [options] { return StartNode(*options); };
}

const CommandRegistration kNode("node", "Run every process that a manual site assigns to this host",
                                DefineNode, kExitInterrupted);

}  // namespace
}  // namespace metacomm
