#include "gateway/server/rank_restarter.h"

namespace metacomm {

bool RankRestarter::HandleConnection(ProcessId process) {
  Incarnation& latest = latest_incarnations_[process.rank];
  if (process.incarnation < latest) return false;
  latest = process.incarnation;
  missing_ranks_.erase(process.rank);
  return true;
}

void RankRestarter::HandleDeath(ProcessId process, bool is_reported_by_agent, TimePoint now) {
  Incarnation& latest = latest_incarnations_[process.rank];
  if (process.incarnation != 0 && process.incarnation < latest) return;
  latest = std::max(latest, process.incarnation);
  // An agent that is being replaced gets a moment to connect.
  missing_ranks_[process.rank] = {latest, is_reported_by_agent ? FindOwner(process.rank) : 0,
                                  now + timing_.client_heartbeat_interval};
}

void RankRestarter::HandleOrphan(ProcessId process, TimePoint now) {
  const auto latest = latest_incarnations_.find(process.rank);
  if (latest == latest_incarnations_.end() || latest->second < process.incarnation)
    HandleDeath(process, false, now);
}

void RankRestarter::CheckSites(const std::function<bool(SiteIndex)>& is_reachable, TimePoint now) {
  // A move is permanent, so it waits out a short outage.
  constexpr int kSiteTimeoutFactor = 20;
  const Duration timeout =
      std::clamp(job_.site_autonomy, timing_.rank_timeout, kSiteTimeoutFactor * job_.reissue_timeout);
  for (size_t index = 0; index < job_.sites.size() && site_ == job_.master_site; ++index) {
    if (index == site_ || is_reachable(index)) reached_times_[index] = now;
    if (now - reached_times_[index] < timeout) continue;
    reached_times_[index] = now;
    const SiteDescription& site = job_.sites[index];
    for (uint32_t offset = 0; offset < site.worker_count; ++offset)
      HandleOrphan({site.first_rank + offset}, now);
  }
}

ClientId RankRestarter::FindOwner(Rank rank) const {
  const auto owner =
      std::ranges::find_if(agents_, [&](const auto& agent) { return agent.second.ranks.Contains(rank); });
  return owner == agents_.end() ? 0 : owner->first;
}

ClientId RankRestarter::ChooseNewOwner(Rank rank) {
  const auto best =
      std::ranges::max_element(agents_, {}, [](const auto& agent) { return agent.second.spare_count; });
  if (best == agents_.end() || best->second.spare_count == 0) return 0;
  --best->second.spare_count;
  best->second.ranks.Insert(rank);
  return best->first;
}

RankRestarter::Actions RankRestarter::TakeActions(TimePoint now) {
  Actions actions;
  for (auto& [rank, missing] : missing_ranks_) {
    if (agents_.contains(missing.agent)) continue;
    const ProcessId process{rank, missing.dead_incarnation};
    missing.agent = FindOwner(rank);
    if (missing.agent == 0) missing.agent = ChooseNewOwner(rank);
    if (missing.agent != 0) {
      actions.requests.emplace_back(missing.agent, process);
    } else if (site_ != job_.master_site && now >= missing.orphan_time) {
      missing.orphan_time = now + timing_.rank_timeout;
      actions.orphans.push_back(process);
    }
  }
  return actions;
}

}  // namespace metacomm
