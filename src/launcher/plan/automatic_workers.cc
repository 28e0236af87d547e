#include "launcher/plan/automatic_workers.h"

#include <algorithm>

#include "ensemble/worker/resources/host_resources.h"

namespace metacomm {

uint32_t CountAutomaticWorkers(uint32_t cores_per_worker, const Path& root) {
  return std::clamp(DetectHostResources(GetProcessVariables(), root).core_count / cores_per_worker, 1U,
                    kMaximumAutomaticWorkerCount);
}

}  // namespace metacomm
