// The daemons that `metacomm run` starts. They are not listed in the help.
#include "cli/command.h"
#include "launcher/agent/agent_daemon.h"
#include "launcher/slurm/allocation_task.h"
#include "launcher/supervisor/supervisor.h"

namespace metacomm {
namespace {

struct AgentArguments {
  std::string name;
  std::string directory;
  bool is_daemon = false;
};

CommandAction DefineAgent(CLI::App& command) {
  const auto arguments = std::make_shared<AgentArguments>();
  command.group("");
  command.add_option("--name", arguments->name)->required();
  command.add_option("--directory", arguments->directory)->required();
  command.add_flag("--daemon", arguments->is_daemon);
  return [arguments] {
    return (arguments->is_daemon ? RunAgentDaemon : RunAgentRelay)(arguments->directory, arguments->name);
  };
}

CommandAction DefineSupervisor(CLI::App& command) {
  const auto directory = std::make_shared<std::string>();
  command.group("");
  command.add_option("directory", *directory)->required();
  return [directory] { return RunSupervisor(*directory); };
}

CommandAction DefineAllocationTask(CLI::App& command) {
  const auto program = std::make_shared<CommandLine>();
  command.group("");
  AddProgramOption(command, *program);
  return [program] { return RunAllocationTask(*program); };
}

const CommandRegistration kAllocationTask("allocation-task", "Run the workers of one Slurm node",
                                          DefineAllocationTask);
const CommandRegistration kAgent("agent", "Connect to the node agent of this host", DefineAgent);
const CommandRegistration kSupervisor("supervisor", "Supervise the agents of a run", DefineSupervisor);

}  // namespace
}  // namespace metacomm
