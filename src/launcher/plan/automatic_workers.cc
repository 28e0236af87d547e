#include "launcher/plan/automatic_workers.h"

#include <algorithm>
#include <fstream>

#include "base/system/processor_count.h"
#include "base/text.h"

namespace metacomm {
namespace {

// Returns the whole processors that one cgroup may use, or UINT32_MAX without a quota.
uint32_t ReadProcessorQuota(const Path& directory) {
  int64_t quota = 0;
  int64_t period = 0;
  // Without a quota, cgroup v2 has "max" and v1 has -1.
  if (!(std::ifstream(directory / "cpu.max") >> quota >> period)) {
    std::ifstream(directory / "cpu.cfs_quota_us") >> quota;
    std::ifstream(directory / "cpu.cfs_period_us") >> period;
  }
  return quota > 0 && period > 0 ? static_cast<uint32_t>(quota / period) : UINT32_MAX;
}

}  // namespace

uint32_t CountAutomaticWorkers(uint32_t cores_per_worker, const Path& root) {
  // A cluster need not bind a step to the processors that it has allocated.
  uint32_t processor_count = std::min<uint32_t>(
      GetProcessorCount(),
      ParseNumber<uint32_t>(GetEnvironmentVariable("SLURM_CPUS_ON_NODE")).value_or(UINT32_MAX));
  processor_count = std::min(
      processor_count,
      ParseNumber<uint32_t>(GetEnvironmentVariable("METACOMM_ALLOCATED_CORES")).value_or(UINT32_MAX));
  std::ifstream lines(root / "proc/self/cgroup");
  for (std::string id, controllers, path;
       std::getline(lines, id, ':') && std::getline(lines, controllers, ':') && std::getline(lines, path);) {
    if (!controllers.empty() && ("," + controllers + ",").find(",cpu,") == std::string::npos) continue;
    // The quota of each ancestor applies too. A container sees its own cgroup at the mount point.
    Path directory = root / "sys/fs/cgroup" / (controllers.empty() ? "" : "cpu");
    for (const Path& name : Path(path)) {
      directory /= name.relative_path();
      processor_count = std::min(processor_count, ReadProcessorQuota(directory));
    }
  }
  return std::clamp(processor_count / cores_per_worker, 1U, kMaximumAutomaticWorkerCount);
}

}  // namespace metacomm
