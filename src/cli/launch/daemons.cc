// The daemons and queries that `metacomm run` starts. They are not listed in the help.
#include <unistd.h>

#include "base/system/executable.h"
#include "cli/command.h"
#include "ensemble/observer/command_tracer.h"
#include "launcher/agent/allocation_task.h"
#include "launcher/batch/allocation_release.h"
#include "launcher/ownership/copy_confirmation.h"
#include "launcher/ownership/replica_retirement.h"
#include "launcher/process/output_pipe.h"
#include "launcher/process/replay_tracer.h"
#include "launcher/supervisor/supervisor.h"
#include "launcher/takeover/holder_query.h"
#include "launcher/takeover/master_inputs.h"

namespace metacomm {
namespace {

struct AgentArguments : AgentOptions {
  bool is_daemon = false;
};

CommandAction DefineAgent(CLI::App& command) {
  const auto arguments = std::make_shared<AgentArguments>();
  command.group("");
  command.add_option("--name", arguments->name)->required();
  command.add_option("--directory", arguments->directory)->required();
  command.add_option("--output-of-run", arguments->output_run_id);
  command.add_flag("--daemon", arguments->is_daemon);
  return [arguments] {
    return arguments->is_daemon ? RunAgentDaemon(*arguments, RunSupervisor) : RunAgentConnector(*arguments);
  };
}

CommandAction DefineQueryHolders(CLI::App& command) {
  const auto site_directory = std::make_shared<std::string>();
  command.group("");
  command.add_option("site_directory", *site_directory)->required();
  return [site_directory] {
    AnswerHolderQuery(*site_directory);
    return 0;
  };
}

CommandAction DefineRetireReplicas(CLI::App& command) {
  const auto directory = std::make_shared<std::string>();
  command.group("");
  command.add_option("directory", *directory)->required();
  return [directory] {
    RunReplicaRetirement(*directory);
    return 0;
  };
}

CommandAction DefineConfirmCopy(CLI::App& command) {
  const auto directory = std::make_shared<std::string>();
  command.group("");
  command.add_option("directory", *directory)->required();
  return [directory] {
    const char answer = static_cast<char>(ConfirmCopy(*directory));
    WriteAll(STDOUT_FILENO, {&answer, 1});
    return 0;
  };
}

CommandAction DefineSupervisor(CLI::App& command) {
  const auto directory = std::make_shared<std::string>();
  command.group("");
  command.add_option("directory", *directory)->required();
  return [directory] { return RunSupervisor(*directory, nullptr); };
}

CommandAction DefineForwardInput(CLI::App& command) {
  const auto directory = std::make_shared<std::string>();
  command.group("");
  command.add_option("directory", *directory)->required();
  return [directory] {
    RunInputForwarder(*directory);
    return 0;
  };
}

CommandAction DefineAllocationTask(CLI::App& command) {
  const auto program = std::make_shared<CommandLine>();
  const auto share = std::make_shared<AllocationShare>();
  command.group("");
  command.add_option("--job-name", share->job_name)->required();
  command.add_option("--first-rank", share->first_rank)->required();
  command.add_option("--count", share->worker_count)->required();
  command.add_option("--additional-workers", share->has_additional_workers);
  command.add_option("--working-directory", share->working_directory);
  AddProgramOption(command, *program);
  return [share, program] { return RunAllocationTask(*share, *program); };
}

CommandAction DefineReleaseAllocation(CLI::App& command) {
  const auto release_command = std::make_shared<CommandLine>();
  const auto job_id = std::make_shared<std::string>();
  command.group("");
  command.add_option("--job-id", *job_id)->required();
  AddProgramOption(command, *release_command);
  return [release_command, job_id] {
    RunAllocationRelease(*release_command, *job_id);
    return 0;
  };
}

CommandAction DefineTracePaths(CLI::App& command) {
  const auto log_path = std::make_shared<std::string>();
  const auto program = std::make_shared<CommandLine>();
  command.group("");
  command.add_option("--log", *log_path)->required();
  AddProgramOption(command, *program);
  return [log_path, program]() -> int {
    std::filesystem::create_directories(std::filesystem::absolute(*log_path).parent_path());
    StartCommandTracer(*log_path);
    execvp(program->front().c_str(), ListStringPointers(*program).data());
    ThrowSystemError("cannot execute " + program->front());
  };
}

const CommandRegistration kTracePaths("trace-paths", "Log the paths that a command uses", DefineTracePaths,
                                      127);

CommandAction DefineReplay(CLI::App& command) {
  const auto program = std::make_shared<CommandLine>();
  command.group("");
  AddProgramOption(command, *program);
  return [program] { return ExecuteUnderReplayTracer(*program); };
}

const CommandRegistration kReplay(kReplayCommand, "Run a restarted MPI worker", DefineReplay);
const CommandRegistration kReleaseAllocation("release-allocation", "Release a Slurm allocation",
                                             DefineReleaseAllocation);
const CommandRegistration kAllocationTask("allocation-task", "Run the workers of one Slurm node",
                                          DefineAllocationTask);
const CommandRegistration kAgent("agent", "Connect to the node agent of this host", DefineAgent);
const CommandRegistration kForwardInput("forward-input", "Copy standard input to the master",
                                        DefineForwardInput);
const CommandRegistration kQueryHolders("query-holders", "Answer a query about the replicas on this host",
                                        DefineQueryHolders);
const CommandRegistration kRetireReplicas("retire-replicas",
                                          "Mark dropped replicas whose results are discarded",
                                          DefineRetireReplicas);
const CommandRegistration kConfirmCopy("confirm-copy", "Ask the other holders whether a log is outdated",
                                       DefineConfirmCopy);
const CommandRegistration kSupervisor("supervisor", "Supervise the agents of a run", DefineSupervisor);

}  // namespace
}  // namespace metacomm
