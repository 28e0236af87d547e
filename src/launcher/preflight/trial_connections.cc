#include "launcher/preflight/trial_connections.h"

#include <fmt/format.h>

#include <algorithm>

namespace metacomm {

void TrialConnections::RecordStatus(const JobStatus& status) {
  for (const SiteStatus& site : status.sites) {
    for (const PeerLinkStatus& link : site.links) {
      if (link.is_up && !link.is_detoured) links_.emplace(site.name, link.peer);
    }
  }
  for (const ProcessStatus& process : status.processes) {
    if (process.role == "gateway") gateways_.emplace(process.site, process.index.value_or(0));
    if (process.role != "worker") continue;
    worker_hosts_.insert(process.host);
    started_ranks_.insert(process.rank.value_or(0));
  }
  connected_worker_count_ = std::max(connected_worker_count_, status.sites[trial_site_].worker_count);
}

std::vector<std::string> TrialConnections::ListProblems() const {
  std::vector<std::string> problems;
  for (const LinkConfig& link : config_.links) {
    const SiteConfig& dialing = config_.sites[link.dialing_site];
    const SiteConfig& listening = config_.sites[link.listening_site];
    if (dialing.launcher == LauncherKind::kManual || listening.launcher == LauncherKind::kManual) continue;
    // The report of one end may lag that of the other by seconds.
    if (links_.contains({listening.name, dialing.name}) || links_.contains({dialing.name, listening.name}))
      continue;
    problems.push_back(fmt::format(
        "the gateways of site {} have not reached those of site {}{}", dialing.name, listening.name,
        listening.first_port == 0 ? "" : fmt::format(" (ports from {})", listening.first_port)));
  }
  for (const SiteConfig& site : config_.sites) {
    if (site.launcher == LauncherKind::kManual) continue;
    for (uint32_t index = 0; index < site.gateway_hosts.size() && index < site.gateway_count; ++index) {
      if (gateways_.contains({site.name, index})) continue;
      problems.push_back(fmt::format("gateway {} of site {} has not started on host {}", index, site.name,
                                     site.gateway_hosts[index]));
    }
  }
  // With automatic workers, a host that is reached starts more than its configured one.
  const uint64_t configured_count = config_.sites[trial_site_].worker_count;
  const uint64_t unreached_host_count =
      configured_count - std::min<uint64_t>(configured_count, worker_hosts_.size());
  const uint64_t started_count = started_ranks_.size();
  const uint64_t missing_count =
      unreached_host_count + started_count - std::min(started_count, connected_worker_count_);
  if (missing_count > 0 && (!has_outcome_ || started_count + unreached_host_count > 1)) {
    problems.push_back(fmt::format("{} of {} trial workers have not reached the master through a gateway",
                                   missing_count, started_count + unreached_host_count));
  }
  return problems;
}

double TrialConnections::GetWorkersPerHost() const {
  return worker_hosts_.empty() ? 1 : static_cast<double>(started_ranks_.size()) / worker_hosts_.size();
}

}  // namespace metacomm
