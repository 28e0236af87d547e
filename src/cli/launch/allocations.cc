// The processes that run in a batch allocation, or release one. They are not listed in the help.
#include "cli/command.h"
#include "launcher/agent/pilot.h"
#include "launcher/agent/srun_task.h"
#include "launcher/batch/allocation_release.h"

namespace metacomm {
namespace {

CommandAction DefineAllocationTask(CLI::App& command) {
  const auto program = std::make_shared<CommandLine>();
  const auto share = std::make_shared<AllocationShare>();
  const auto idle_seconds = std::make_shared<double>();
  command.group("");
  command.add_option("--job-name", share->job_name)->required();
  command.add_option("--first-rank", share->first_rank)->required();
  command.add_option("--count", share->worker_count)->required();
  command.add_option("--additional-workers", share->has_additional_workers);
  command.add_option("--idle-seconds", *idle_seconds)->required();
  command.add_option("--working-directory", share->working_directory);
  AddProgramOption(command, *program);
  return [=] { return RunSrunTask(*share, FromSeconds(*idle_seconds), *program); };
}

CommandAction DefinePilot(CLI::App& command) {
  const auto options = std::make_shared<PilotOptions>();
  command.group("");
  command.add_option("--ticket", options->ticket_path)->required();
  command.add_option("--agent", options->agent_id)->required();
  command.add_option("--request", options->request_id)->required();
  command.add_option("--task", options->task);
  return [options] { return RunPilot(*options); };
}

CommandAction DefineReleaseAllocation(CLI::App& command) {
  struct Arguments {
    std::string job_id;
    CommandLine release_command;
    int system = 0;
    JobNames names;
    std::vector<std::string> pilot_job_ids;
  };
  const auto arguments = std::make_shared<Arguments>();
  command.group("");
  command.add_option("--job-id", arguments->job_id);
  command.add_option("command", arguments->release_command);
  command.add_option("--system", arguments->system);
  command.add_option("--prefix", arguments->names.prefix);
  command.add_option("--agent-id", arguments->names.agent_id);
  command.add_option("--pilot-job-id", arguments->pilot_job_ids);
  return [arguments] {
    const auto system = static_cast<BatchSystemKind>(arguments->system);
    UsesPilotJobs(system) ? RunPilotRelease(system, arguments->names, arguments->pilot_job_ids)
                          : RunAllocationRelease(arguments->release_command, arguments->job_id);
    return 0;
  };
}

const CommandRegistration kAllocationTask("allocation-task", "Run the workers of one node under srun",
                                          DefineAllocationTask);
const CommandRegistration kPilot("pilot", "Run the workers of one node of a batch job", DefinePilot);
const CommandRegistration kReleaseAllocation("release-allocation", "Release a batch allocation",
                                             DefineReleaseAllocation);

}  // namespace
}  // namespace metacomm
