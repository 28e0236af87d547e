// ssh passes no options to the ssh that it starts for a jump host, which would therefore try passwords, and
// open one connection for each host behind it. So this executable stands in for `ssh` on the PATH of ssh.
#pragma once

#include <optional>

#include "launcher/config/config.h"
#include "launcher/config/host.h"

namespace metacomm {

// Returns the command that runs `remote_command` on `host`. Start it through SshWrapper::WrapCommand.
CommandLine MakeSshCommand(const SiteConfig& site, const std::string& host,
                           const CommandLine& remote_command);
// Returns `<command_prefix> metacomm <arguments>`, for another host of the site if `is_remote`.
CommandLine MakeSiteCommand(const SiteConfig& site, bool is_remote, const CommandLine& arguments);
// Returns the command that runs `metacomm <arguments>` on `host`, which is empty for this host.
CommandLine MakeHostCommand(const SiteConfig& site, const std::string& host, const CommandLine& arguments);
// Adds an argument to a command from MakeHostCommand.
CommandLine AppendHostArgument(CommandLine command, const std::string& argument);
bool IsSshCommand(const CommandLine& command);
// Quotes each word, so that sh, csh and fish read it alike.
std::string FormatShellCommand(const CommandLine& command);

// Owns the directory that has the link named `ssh`, and the sockets of shared connections to jump hosts.
class SshWrapper {
 public:
  // Returns a command from MakeSshCommand with the wrapper on its PATH, and any other command unchanged.
  CommandLine WrapCommand(CommandLine command);

 private:
  std::optional<TemporaryDirectory> directory_;
};

// If this process was started as `ssh`, replaces it by the real one. Otherwise returns.
void ExecuteSshIfWrapper(int argument_count, char** arguments);

}  // namespace metacomm
