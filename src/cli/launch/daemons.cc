// The daemons and queries that `metacomm run` starts. They are not listed in the help.
#include <unistd.h>

#include "base/system/executable.h"
#include "cli/command.h"
#include "ensemble/observer/command_tracer.h"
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
  bool is_daemon = false, is_start = false;
};

CommandAction DefineAgent(CLI::App& command) {
  const auto arguments = std::make_shared<AgentArguments>();
  command.group("");
  command.add_option("--name", arguments->name)->required();
  command.add_option("--directory", arguments->directory)->required();
  command.add_option("--output-of-run", arguments->output_run_id);
  command.add_option("--origin-host", arguments->origin_host);
  command.add_flag("--daemon", arguments->is_daemon);
  command.add_flag("--start", arguments->is_start);
  return [arguments] {
    if (arguments->is_start) return RunAgentStart(*arguments);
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
  const auto is_restart = std::make_shared<bool>();
  command.group("");
  command.add_flag("--restart", *is_restart);
  AddProgramOption(command, *program);
  return [program, is_restart] { return ExecuteUnderReplayTracer(*program, *is_restart); };
}

const CommandRegistration kReplay(kReplayCommand, "Run an MPI worker that can be restarted", DefineReplay);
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
