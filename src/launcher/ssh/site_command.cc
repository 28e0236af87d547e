#include "launcher/ssh/site_command.h"

#include "launcher/ssh/ssh_wrapper.h"

namespace metacomm {

CommandLine MakeSiteCommand(const SiteConfig& site, bool is_remote, const CommandLine& arguments) {
  CommandLine command = site.command_prefix;
  command.push_back(is_remote && !site.metacomm_path.empty() ? site.metacomm_path : GetExecutablePath());
  AppendWords(command, arguments);
  return command;
}

CommandLine MakeHostCommand(const SiteConfig& site, const std::string& host, const CommandLine& arguments) {
  const CommandLine command = MakeSiteCommand(site, !host.empty(), arguments);
  return host.empty() ? command : MakeSshCommand(site, host, command);
}

}  // namespace metacomm
