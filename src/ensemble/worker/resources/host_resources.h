// What a host gives to a job. Its agent finds that once, and passes it to the workers in a variable.
#pragma once

#include <filesystem>

#include "base/system/variables.h"
#include "ensemble/protocol/resource_messages.h"

namespace metacomm {

constexpr const char* kHostResourcesVariable = "METACOMM_HOST_RESOURCES";

struct HostResources {
  uint32_t core_count = 1;
  uint64_t memory_size = 0;
  // By an allocation or a control group, which may end all of its processes if they exceed memory_size.
  bool is_memory_limited = false;
  std::vector<std::string> gpu_names;  // As in CUDA_VISIBLE_DEVICES.
  std::string allocation_id;           // Empty outside a batch job.
  uint32_t agent_pid = 0;
  std::string metacomm_path;
  // What the agent of a batch site may request of a node in another allocation.
  uint64_t requestable_memory_size = 0, requestable_gpu_count = 0;
  METACOMM_FIELDS(requestable_memory_size, requestable_gpu_count, core_count, memory_size, is_memory_limited,
                  gpu_names, allocation_id, agent_pid, metacomm_path)

  HostDescription Describe(const std::string& host_name) const;
};

// Returns the least that the affinity mask, the control groups and the batch system allow. The files are read
// below `root`.
HostResources DetectHostResources(const Variables& variables = GetProcessVariables(),
                                  const std::filesystem::path& root = "/");
// Returns "NAME=VALUE".
std::string FormatHostResourcesVariable(const HostResources& host);
// Without the variable, it detects them.
HostResources LoadHostResources();

}  // namespace metacomm
