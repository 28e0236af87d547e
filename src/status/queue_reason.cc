#include "status/queue_reason.h"

#include <fmt/format.h>

namespace metacomm {

std::string DescribePendingAllocation(const std::string& site_name, const QueueReason& reason) {
  if (!reason.is_blocking)
    return fmt::format("site {} waits in {}'s queue, for the reason {}", site_name, reason.system,
                       reason.text);
  return fmt::format(
      "{} cannot start the allocation of site {}, for the reason {}; check {}.options and the account",
      reason.system, site_name, reason.text, reason.launcher);
}

void AddPendingReasons(const std::map<std::string, QueueReason>& reasons, JobStatus& status) {
  for (SiteStatus& site : status.sites) {
    const auto entry = reasons.find(site.name);
    if (entry == reasons.end()) continue;
    const QueueReason& reason = site.queue_reason = entry->second;
    if (reason.launcher == "slurm") site.slurm_reason = reason.text;
    const std::string description = DescribePendingAllocation(site.name, reason);
    if (status.state == JobState::kStalled) {
      status.message += "; " + description;
    } else if (reason.is_blocking || site.worker_count == 0) {
      status.warnings.push_back(description);
    }
  }
}

}  // namespace metacomm
