#include "cli/launch/manual_options.h"
#include "launcher/config/job_outcome.h"

namespace metacomm {
namespace {

struct WorkerArguments {
  ManualStartOptions options;
  std::optional<Rank> first_rank;
  std::string count = "1";
};

CommandAction DefineWorker(CLI::App& command) {
  const auto arguments = std::make_shared<WorkerArguments>();
  AddManualOptions(command, arguments->options)->required();
  command.add_option("--site", arguments->options.site, "The name of their site");
  command
      .add_option("--count", arguments->count, "Number of workers, or auto for one per processor; default: 1")
      ->check(CLI::Range(1, 8192) | CLI::IsMember({"auto"}));
  command.add_option("--first-rank", arguments->first_rank, "Default: a random rank above the world size");
  AddTimeLimitOption(command, arguments->options);
  AddProgramOption(command, arguments->options.program);
  return [arguments] {
    std::optional<uint32_t> count;
    if (arguments->count != "auto") count = std::stoul(arguments->count, nullptr, 0);
    return StartWorkers(arguments->options, arguments->first_rank, count);
  };
}

const CommandRegistration kWorker("worker", "Add workers to a job, and restart those that die", DefineWorker,
                                  kExitInterrupted);

}  // namespace
}  // namespace metacomm
