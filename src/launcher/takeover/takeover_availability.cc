#include "launcher/takeover/takeover_availability.h"

#include <fmt/format.h>

#include <algorithm>

namespace metacomm {
namespace {

HolderRole GetRole(const HolderReport& holder, const Leadership& leadership) {
  const HolderReport* master = leadership.FindMaster();
  if (&holder == master) return HolderRole::kMaster;
  const HolderSites& sites = leadership.sites();
  const bool is_first =
      sites.HasVotePerSite() || holder.index >= kVoterCount ? sites.IsFirstOfSite(holder.index) : true;
  // One holder of each other site gets the log.
  const bool is_redundant = master != nullptr && !sites.AreAtSameSite(holder.index, master->index) &&
                            !holder.is_current && (master->voter_mask >> holder.index & 1) == 0 &&
                            !sites.IsFirstOfSite(holder.index);
  if ((!is_first && holder.synced_position == 0) || is_redundant) return HolderRole::kSpare;
  if (master != nullptr && (holder.synced_epoch != master->synced_epoch || !holder.is_current))
    return HolderRole::kCatchingUp;
  return holder.is_voter ? HolderRole::kVoter : HolderRole::kFollower;
}

// With a vote per site, takeover is available if the job would survive the loss of the master's whole site.
std::string DescribeSiteUnavailability(const Leadership& leadership,
                                       const std::vector<HolderStatus>& holders) {
  if (leadership.report().needs_origin_site)
    return "a Pool's master stays at the site of its script, and waits if that site is lost";
  std::set<std::string> absent_sites;
  for (const HolderStatus& holder : holders) absent_sites.insert(holder.site);
  std::vector<std::string> ineligibilities;
  for (const HolderStatus& holder : holders) {
    if (holder.role != HolderRole::kVoter && holder.role != HolderRole::kMaster) continue;
    absent_sites.erase(holder.site);
    const std::string& ineligibility = leadership.GetHolders().at(holder.index)->ineligibility;
    if (holder.role == HolderRole::kVoter && !ineligibility.empty())
      ineligibilities.push_back(fmt::format("on host {}, {}", holder.host, ineligibility));
  }
  if (!absent_sites.empty())
    return fmt::format("no voter is current at site {}", fmt::join(absent_sites, " or "));
  if (ineligibilities.size() + 1 < kVoterCount) return "";
  return fmt::format("no other site can run the master: {}", fmt::join(ineligibilities, "; "));
}

std::string DescribeUnavailability(const JobDescription& job, const Leadership& leadership,
                                   const std::vector<HolderStatus>& holders) {
  const HolderReport* master = leadership.FindMaster();
  if (master == nullptr) {
    if (!leadership.report().has_seen_master) return "no master has opened the log";
    std::string reason = "the master is lost, and no other host has taken over yet";
    for (const auto& [index, holder] : leadership.GetHolders()) {
      if (holder->is_voter && !holder->ineligibility.empty())
        reason += fmt::format("; on host {}, {}", holder->host, holder->ineligibility);
    }
    return reason;
  }
  if (master->phase != HolderPhase::kServingMaster)
    return fmt::format("the master on host {} is starting", master->host);
  if (!leadership.IsLiveMaster(*master)) return "the master does not commit";
  if (leadership.sites().HasVotePerSite()) return DescribeSiteUnavailability(leadership, holders);
  if (std::ranges::all_of(
          job.sites[job.GetHolderSite(master->index)].gateways,
          [&](const GatewayDescription& gateway) { return gateway.site_address.host == master->host; })) {
    return fmt::format("every gateway of its site is on host {}, as the master is; see gateway_hosts",
                       master->host);
  }
  size_t voter_count = 0;
  std::vector<std::string> causes, ineligibilities;
  for (const HolderStatus& holder : holders) {
    if (!leadership.sites().AreAtSameSite(holder.index, master->index)) continue;
    if (holder.role == HolderRole::kVoter && holder.host != master->host) {
      ++voter_count;
      const std::string& ineligibility = leadership.GetHolders().at(holder.index)->ineligibility;
      if (!ineligibility.empty())
        ineligibilities.push_back(fmt::format("on host {}, {}", holder.host, ineligibility));
    } else if (holder.role == HolderRole::kVoter) {
      causes.push_back(fmt::format("another is on the master's host {}", holder.host));
    } else if (holder.role == HolderRole::kCatchingUp || holder.role == HolderRole::kFollower) {
      causes.push_back(fmt::format("host {} is catching up", holder.host));
    } else if (holder.role == HolderRole::kUnreachable && holder.index < kVoterCount) {
      causes.push_back(holder.host.empty() ? "the host of the output directory does not answer"
                                           : fmt::format("host {} does not answer", holder.host));
    }
  }
  if (voter_count + 1 < kVoterCount) {
    return fmt::format("it needs {} current copies of the log on other hosts, and has {}: {}",
                       kVoterCount - 1, voter_count, fmt::join(causes, "; "));
  }
  if (ineligibilities.size() < voter_count) return "";
  return fmt::format("no other holder can run the master: {}", fmt::join(ineligibilities, "; "));
}

}  // namespace

TakeoverStatus DescribeTakeover(const JobDescription& job, const Leadership& leadership) {
  TakeoverStatus status;
  const auto reports = leadership.GetHolders();
  for (HolderIndex index = 0; index < job.GetHolderCount(); ++index) {
    if (job.IsRetiredHolder(index)) continue;
    const auto report = reports.find(index);
    const RemoteReplica* remote = job.FindRemoteReplica(index);
    if (report != reports.end()) {
      status.holders.push_back({index, report->second->host, GetRole(*report->second, leadership)});
    } else {
      status.holders.push_back({index, index == kOriginHolder ? ""
                                       : remote != nullptr    ? remote->host
                                                              : job.replicas[index - 1].host});
    }
    if (job.HasReplicaSites()) status.holders.back().site = job.sites[job.GetHolderSite(index)].name;
  }
  status.reason = DescribeUnavailability(job, leadership, status.holders);
  status.ineligibility = leadership.report().ineligibility;
  status.is_copy_current = leadership.report().is_current;
  const HolderReport* master = leadership.FindMaster();
  status.has_serving_master =
      master != nullptr && master->phase == HolderPhase::kServingMaster && leadership.IsLiveMaster(*master);
  status.is_available = status.reason.empty();
  return status;
}

}  // namespace metacomm
