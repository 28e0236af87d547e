// The command lines that start metacomm at a site.
#pragma once

#include "launcher/config/config.h"

namespace metacomm {

// Returns `<command_prefix> metacomm <arguments>`, for another host of the site if `is_remote`.
CommandLine MakeSiteCommand(const SiteConfig& site, bool is_remote, const CommandLine& arguments);
// Returns the command that runs `metacomm <arguments>` on `host`, which is empty for this host.
CommandLine MakeHostCommand(const SiteConfig& site, const std::string& host, const CommandLine& arguments);

}  // namespace metacomm
