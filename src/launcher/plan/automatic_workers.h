// `workers = "auto"`. The plan has one worker for each host, and that host's agent starts the additional
// ones.
#pragma once

#include "launcher/config/host.h"
#include "wire/job_description.h"

namespace metacomm {

constexpr uint32_t kMaximumAutomaticWorkerCount = 1000;

// The processors that the affinity mask, the cgroup's quota and the batch system allow this process, divided
// by `cores_per_worker`. From 1 to kMaximumAutomaticWorkerCount. The files are read below `root`.
uint32_t CountAutomaticWorkers(uint32_t cores_per_worker, const Path& root = "/");

// The rank of additional worker `index` on the host of the planned worker `rank`. It is above every planned
// rank, and below 2^31.
inline Rank GetAdditionalRank(Rank rank, uint32_t index) {
  return 1'000'000'000 + rank % 1'100'000 * kMaximumAutomaticWorkerCount + index;
}

}  // namespace metacomm
