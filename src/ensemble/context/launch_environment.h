// What an agent and its workers tell each other about the variables that a site has recorded
// (docs/internals/environment.md).
#pragma once

#include <filesystem>

#include "base/serialization.h"
#include "base/system/variables.h"

namespace metacomm {

// By name. The digest of a value that is an absolute path ends with a slash.
using VariableDigests = std::map<std::string, std::string>;
VariableDigests ComputeVariableDigests(const Variables& settings);
// Not zero.
uint64_t ComputeEnvironmentId(const VariableDigests& digests);

struct LaunchEnvironment {
  VariableDigests digests;   // Of the agent's own settings, apart from live_variables.
  uint64_t selected_id = 0;  // Of the recorded environment that the master has asked for, or 0.
  bool is_restored = false;  // The agent had its values, and the worker has those instead of the agent's.
  METACOMM_FIELDS(digests, selected_id, is_restored)
};

// For the agent. Returns "NAME=VALUE" entries for its worker.
std::vector<std::string> FormatLaunchEnvironment(const LaunchEnvironment& environment,
                                                 const std::filesystem::path& selection_path);
// Returns the argument of the latest SelectEnvironment, or 0.
uint64_t ReadEnvironmentId(const std::filesystem::path& path);
// The directory for a site's environments, given that of its workers' directories.
std::filesystem::path GetEnvironmentDirectory(const std::filesystem::path& workers_directory);

// For the worker. Returns nullopt if no agent has started it.
std::optional<LaunchEnvironment> ReadLaunchEnvironment();
// The agent starts later workers in the environment with `id`, or in its own if that is 0. Throws kSystem.
void SelectEnvironment(uint64_t id);
// Leaves the id of this worker's environment for the workers of later launches, if that is possible.
void RecordCheckpointEnvironment(const std::string& data_directory, const std::string& site_name);
// Returns that id, or 0.
uint64_t ReadCheckpointEnvironment(const std::string& data_directory, const std::string& site_name);

}  // namespace metacomm
