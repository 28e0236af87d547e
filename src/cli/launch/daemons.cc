// The daemons and queries that `metacomm run` starts. They are not listed in the help.
#include <iostream>

#include "cli/command.h"
#include "launcher/agent/agent_daemon.h"
#include "launcher/agent/allocation_task.h"
#include "launcher/ownership/rejoin.h"
#include "launcher/supervisor/supervisor.h"
#include "launcher/takeover/command_queue.h"
#include "result_log/reader/stored_runs.h"
#include "wire/directory_layout.h"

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
  return [arguments] { return (arguments->is_daemon ? RunAgentDaemon : RunAgentRelay)(*arguments); };
}

CommandAction DefineStoredRuns(CLI::App& command) {
  const auto site_directory = std::make_shared<Path>();
  const auto job_id = std::make_shared<uint64_t>();
  command.group("");
  command.add_option("site_directory", *site_directory)->required();
  command.add_option("job_id", *job_id)->required();
  return [site_directory, job_id] {
    for (const std::string& name : GetPosixFileSystem().ListDirectory(*site_directory)) {
      const Path directory = *site_directory / name / kReplicasDirectory;
      if (access(directory.c_str(), R_OK) != 0) continue;  // It may be another user's.
      std::fputs(FormatStoredRuns(ListStoredRuns(directory, *job_id)).c_str(), stdout);
    }
    return 0;
  };
}

CommandAction DefineLiveJobFiles(CLI::App& command) {
  const auto directory = std::make_shared<std::string>();
  command.group("");
  command.add_option("output_directory", *directory)->required();
  const auto site_directory = std::make_shared<std::string>();
  command.add_option("site_directory", *site_directory);
  return [directory, site_directory] {
    return WriteAll(STDOUT_FILENO, FormatLiveJobFiles(*directory, *site_directory)) ? 0 : 1;
  };
}

CommandAction DefineQueueCommands(CLI::App& command) {
  const auto site_directory = std::make_shared<Path>();
  const auto run_id = std::make_shared<uint64_t>();
  command.group("");
  command.add_option("site_directory", *site_directory)->required();
  command.add_option("run_id", *run_id)->required();
  return [site_directory, run_id] {
    const Bytes commands(std::istreambuf_iterator<char>(std::cin), {});
    return QueueCommandsOnHolders(*site_directory, *run_id, SharedBytes::Copy(commands)) ? 0 : 1;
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
  const auto share = std::make_shared<AllocationShare>();
  command.group("");
  command.add_option("--job-name", share->job_name)->required();
  command.add_option("--first-rank", share->first_rank)->required();
  command.add_option("--count", share->worker_count)->required();
  command.add_option("--additional-workers", share->has_additional_workers);
  AddProgramOption(command, *program);
  return [share, program] { return RunAllocationTask(*share, *program); };
}

const CommandRegistration kAllocationTask("allocation-task", "Run the workers of one Slurm node",
                                          DefineAllocationTask);
const CommandRegistration kAgent("agent", "Connect to the node agent of this host", DefineAgent);
const CommandRegistration kStoredRuns("stored-runs", "List the runs that have replicas on this host",
                                      DefineStoredRuns);
const CommandRegistration kLiveJobFiles("live-job-files",
                                        "Print the job directory of a run that has a replica on this host",
                                        DefineLiveJobFiles);
const CommandRegistration kQueueCommands("queue-commands",
                                         "Add steering commands to the queues of the replicas on this host",
                                         DefineQueueCommands);
const CommandRegistration kSupervisor("supervisor", "Supervise the agents of a run", DefineSupervisor);

}  // namespace
}  // namespace metacomm
