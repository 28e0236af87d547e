// The batch system of a site with `emulate_batch`. A host belongs to the allocation that has locked its file
// `allocation`, so there is no controller.
#pragma once

#include "launcher/batch/slurm_commands.h"
#include "launcher/emulation/emulated_hosts.h"

namespace metacomm {

constexpr const char* kEmulatedAllocationCommand = "emulated-allocation";
constexpr const char* kEmulatedReleaseCommand = "emulated-release";

// The counterparts of MakeAllocationCommand, MakeReleaseCommand and MakePendingReasonQuery.
CommandLine MakeEmulatedAllocationCommand(const SiteConfig& site, const AllocationShare& share,
                                          const CommandLine& rank_command);
CommandLine MakeEmulatedReleaseCommand(const SiteConfig& site, const AllocationShare& share);
CommandLine MakeEmulatedReasonQuery();

struct EmulatedRequest {
  std::string output_directory, site, job_name;
  uint32_t host_count = 1;
  std::vector<std::string> excluded_hosts;
  EmulatedBatch batch;
  CommandLine task_command;
};

// As srun: waits for hosts, runs a task on each, copies its input to each, and copies their output by lines.
// A task whose host has rebooted starts again. Returns the exit status.
int RunEmulatedAllocation(const EmulatedRequest& request);
// As scancel --name.
void ReleaseEmulatedAllocations(const EmulatedHosts& hosts, const std::string& job_name);

// What a task of an emulated allocation is told in place of Slurm's variables.
struct EmulatedTask {
  uint32_t index = 0, count = 1;
  std::optional<TimePoint> deadline;
};
std::optional<EmulatedTask> ReadEmulatedTask();

}  // namespace metacomm
