// The stand-ins for ssh and Slurm at a site with emulated hosts. They are not listed in the help.
#include "cli/command.h"
#include "launcher/config/emulated_site.h"
#include "launcher/emulation/emulated_batch.h"
#include "launcher/emulation/emulated_shell.h"

namespace metacomm {
namespace {

// Its arguments are the output directory, ssh's options, the host and the script.
CommandAction DefineEmulatedShell(CLI::App& command) {
  command.group("")->prefix_command();
  return [&command] {
    const std::vector<std::string> words = command.remaining();
    if (words.size() < 3)
      throw Error(ErrorCode::kInvalidArgument, "expected a directory, a host and a script");
    return RunEmulatedShell(EmulatedHosts(words.front()), words.end()[-2], words.back());
  };
}

CommandAction DefineEmulatedAllocation(CLI::App& command) {
  const auto request = std::make_shared<EmulatedRequest>();
  command.group("");
  command.add_option("--directory", request->output_directory)->required();
  command.add_option("--site", request->site)->required();
  command.add_option("--job-name", request->job_name)->required();
  command.add_option("--hosts", request->host_count)->required();
  command.add_option("--exclude", request->excluded_hosts)->delimiter(',')->allow_extra_args(false);
  command.add_option("--announces-limit", request->batch.announces_limit);
  command.add_option_function<double>(
      "--queue-seconds", [=](double seconds) { request->batch.queue_wait = FromSeconds(seconds); });
  command.add_option_function<double>(
      "--limit-seconds", [=](double seconds) { request->batch.time_limit = FromSeconds(seconds); });
  AddProgramOption(command, request->task_command);
  return [request] { return RunEmulatedAllocation(*request); };
}

CommandAction DefineEmulatedRelease(CLI::App& command) {
  const auto request = std::make_shared<EmulatedRequest>();
  command.group("");
  command.add_option("directory", request->output_directory)->required();
  command.add_option("job_name", request->job_name)->required();
  return [request] {
    ReleaseEmulatedAllocations(EmulatedHosts(request->output_directory), request->job_name);
    return 0;
  };
}

const CommandRegistration kEmulatedShell(kEmulatedShellCommand, "Run a command on an emulated host",
                                         DefineEmulatedShell);
const CommandRegistration kEmulatedAllocation(kEmulatedAllocationCommand,
                                              "Run tasks in an emulated allocation",
                                              DefineEmulatedAllocation);
const CommandRegistration kEmulatedRelease(kEmulatedReleaseCommand, "End an emulated allocation",
                                           DefineEmulatedRelease);

}  // namespace
}  // namespace metacomm
