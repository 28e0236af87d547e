#include <cstdio>
#include <memory>

#include "base/quantity.h"
#include "cli/command.h"
#include "launcher/emulation/emulated_hosts.h"
#include "launcher/faults/fault_injector.h"
#include "testbed/emulator.h"

namespace metacomm {
namespace {

struct TestbedOptions {
  std::string output_directory;
  std::string schedule_path;
  std::string direction = "both";
  std::string bandwidth;
  std::string delay;
  LinkCommand link_command;
};

int RunTestbedCommand(const std::string& name, TestbedOptions& options) {
  if (name == "emulate") {
    RunEmulator(options.output_directory);
    EmulatedHosts(options.output_directory).RestoreAllHosts();
  } else if (name == "faults") {
    RunFaultSchedule(LoadFaultSchedule(options.schedule_path), options.output_directory);
  } else {
    LinkCommand& command = options.link_command;
    command.direction = ParseLinkDirection(options.direction);
    if (!options.bandwidth.empty()) command.bits_per_second = ParseBitRate(options.bandwidth);
    if (!options.delay.empty()) command.delay = ParseDuration(options.delay);
    const std::string status = SendLinkCommand(options.output_directory, command);
    if (name == "status") std::puts(status.c_str());
  }
  return 0;
}

CommandAction DefineTestbedCommand(CLI::App& command) {
  using Action = LinkCommand::Action;
  const auto options = std::make_shared<TestbedOptions>();
  command.require_subcommand(1);
  const auto add_command = [&](const char* name, const char* description) {
    CLI::App* subcommand = command.add_subcommand(name, description);
    subcommand->add_option("DIR", options->output_directory, "Output directory of the run")->required();
    return subcommand;
  };
  const auto add_link_command = [&](const char* name, Action action, const char* description) {
    CLI::App* subcommand = add_command(name, description);
    subcommand->add_option("SITE", options->link_command.site, "Site whose links are affected")->required();
    subcommand->add_option("--peer", options->link_command.peer, "Only the link to this site");
    if (action != Action::kReset) {
      subcommand->add_option("--direction", options->direction, "both (default), outbound or inbound");
    }
    subcommand->callback([options, action] { options->link_command.action = action; });
    return subcommand;
  };
  add_link_command("cut", Action::kCut, "Silence the emulated links of a site");
  add_link_command("heal", Action::kHeal, "Restore the emulated links of a site");
  add_link_command("reset", Action::kReset, "Abort the TCP connections on the emulated links of a site");
  CLI::App* shape = add_link_command("shape", Action::kShape, "Change the emulated links of a site");
  shape->add_option("--bandwidth", options->bandwidth, "For example 2Mbit/s; default: as configured");
  shape->add_option("--delay", options->delay, "One way, for example 800ms; default: as configured");
  add_command("status", "Print the state and byte counters of the emulated links as JSON");
  add_command("faults", "Apply a fault schedule to a running job")
      ->add_option("FILE", options->schedule_path, "Fault schedule (TOML)")
      ->required();
  add_command("emulate", "Run the link emulator (`metacomm run` starts it)");
  return [options, &command] {
    return RunTestbedCommand(command.get_subcommands().front()->get_name(), *options);
  };
}

const CommandRegistration kTestbedCommand("testbed", "Control emulated links and inject faults",
                                          DefineTestbedCommand);

}  // namespace
}  // namespace metacomm
