#include "status/job_events.h"

#include <fmt/format.h>

#include <utility>

#include "base/quantity.h"
#include "status/queue_reason.h"
#include "status/status_text.h"

namespace metacomm {

std::vector<JobEvent> DetectEvents(const JobStatus& status, NotifiedConditions& notified) {
  std::vector<JobEvent> events;
  // Until a master reports, the status is that of its predecessor.
  if (status.state == JobState::kStarting) return events;
  for (const auto& [site, message] : status.failed_sites) {
    if (notified.failed_sites.insert(site).second)
      events.push_back({.event = "site_differs", .message = message, .site = site});
  }
  if (HasEnded(status.state)) return events;
  if (!status.master_host.empty() && status.is_current) {
    std::string previous_host = std::exchange(notified.master_host, status.master_host);
    if (previous_host.empty()) previous_host = status.previous_master_host;
    if (!previous_host.empty() && previous_host != status.master_host) {
      events.push_back({"master_moved", fmt::format("the master has moved from host {} to host {}",
                                                    previous_host, status.master_host)});
    }
  }
  for (const SiteStatus& site : status.sites) {
    if (!site.queue_reason.is_blocking) {
      notified.blocked_sites.erase(site.name);
    } else if (notified.blocked_sites.insert(site.name).second) {
      events.push_back({.event = "allocation_blocked",
                        .message = DescribePendingAllocation(site.name, site.queue_reason),
                        .site = site.name});
    }
    if (site.state == SiteState::kUnreachable && notified.unreachable_sites.insert(site.name).second) {
      events.push_back({.event = "site_unreachable",
                        .message = fmt::format("site {} has not been heard for {}", site.name,
                                               FormatDuration(FromSeconds(site.last_contact_seconds))),
                        .site = site.name});
    } else if (site.state == SiteState::kConnected && notified.unreachable_sites.erase(site.name) != 0) {
      events.push_back({.event = "site_connected",
                        .message = fmt::format("site {} is connected again", site.name),
                        .site = site.name});
    }
  }
  const auto has_begun = [](bool& was_true, bool is_true) {
    return !std::exchange(was_true, is_true) && is_true;
  };
  if (has_begun(notified.is_disk_low, !status.disk_warning.empty()))
    events.push_back({"disk_low", status.disk_warning});
  if (has_begun(notified.is_stalled, status.state == JobState::kStalled))
    events.push_back({"stalled", status.message});
  return events;
}

JobEvent DescribeEnd(const JobStatus& status) {
  const std::string state = GetStatusName(status.state);
  std::string message = status.mode == JobMode::kEnsemble ? FormatSummary(status) : "the run has ended";
  if (!status.message.empty() && status.message != state) message = status.message + "; " + message;
  return {status.exit_status == 0 ? "complete" : "failed", message};
}

}  // namespace metacomm
