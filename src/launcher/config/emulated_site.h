// A local site with `emulate_hosts` (docs/testbed.md). It becomes an ssh site, or with `emulate_batch` a
// batch site, whose hosts are reached through launcher/emulation.
#pragma once

#include "launcher/config/config.h"
#include "launcher/config/host.h"

namespace metacomm {

class ConfigTable;

constexpr const char* kEmulatedShellCommand = "emulated-shell";

// Sets the emulation, launcher, hosts and workers of `site` if `table` has emulate_hosts.
void ParseEmulatedSite(const ConfigTable& table, SiteConfig& site);

bool HasEmulatedHosts(const Config& config);
Path GetEmulatedSiteDirectory(const Path& output_directory, const std::string& site_name);
// The hosts of emulated sites are unreachable until this has given them the testbed in `output_directory`.
void BindEmulatedSites(const Path& output_directory, Config& config);

}  // namespace metacomm
