// Copies metacomm, and on request the program, to the sites that lack them (docs/clusters.md).
#pragma once

#include <functional>

#include "launcher/config/config.h"

namespace metacomm {

// What becomes of a site with `send_program` if none of its hosts answers.
struct OutagePolicy {
  // Optional. Returns the words of the site's commands in the job's latest launch, which show what it has
  // received.
  std::function<CommandLine(const std::string& site_name)> get_earlier_commands;
  bool is_trial = false;  // No result is kept, so the site may have any build.
};

// For each ssh or Slurm site, asks one host what it has, copies what is missing into the home directory
// there, and sets the site's metacomm_path and sent_program. Without a portable build or `send_program`, it
// connects nowhere. Throws kInvalidArgument if a copy fails, or no host of a site with `send_program`
// answers. Any other site that cannot be reached is left to the supervisor.
void DeployToSites(Config& config, const CommandLine& program, const OutagePolicy& policy = {});

}  // namespace metacomm
