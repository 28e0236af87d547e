#include "status/slurm_reason.h"

#include <fmt/format.h>

namespace metacomm {

bool IsBlockingReason(const std::string& reason) {
  const auto contains = [&](std::string_view part) { return reason.find(part) != std::string::npos; };
  // A limit on RunMinutes counts only running jobs; any other on minutes is a budget that is used up.
  constexpr std::array kParts = {"Partition",      "PerJob",         "PerNode",    "QOSMin",
                                 "BadConstraints", "Invalid",        "NotAllowed", "Held",
                                 "held",           "NeverSatisfied", "Minutes"};
  return std::ranges::any_of(kParts, contains) && !contains("RunMinutes");
}

std::string DescribePendingAllocation(const std::string& site_name, const std::string& reason) {
  if (!IsBlockingReason(reason))
    return fmt::format("site {} waits in Slurm's queue, for the reason {}", site_name, reason);
  return fmt::format(
      "Slurm cannot start the allocation of site {}, for the reason {}; check slurm.options and the account",
      site_name, reason);
}

void AddPendingReasons(const std::map<std::string, std::string>& reasons, JobStatus& status) {
  for (SiteStatus& site : status.sites) {
    const auto reason = reasons.find(site.name);
    if (reason == reasons.end()) continue;
    site.slurm_reason = reason->second;
    const std::string description = DescribePendingAllocation(site.name, site.slurm_reason);
    if (status.state == JobState::kStalled) {
      status.message += "; " + description;
    } else if (IsBlockingReason(site.slurm_reason) || site.worker_count == 0) {
      status.warnings.push_back(description);
    }
  }
}

}  // namespace metacomm
