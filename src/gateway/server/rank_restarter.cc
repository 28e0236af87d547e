#include "gateway/server/rank_restarter.h"

#include "datatype/abi.h"

namespace metacomm {

bool RankRestarter::HandleConnection(ProcessId process) {
  const auto [rank, incarnation] = process;
  const Incarnation latest = latest_incarnations_[rank];
  if (incarnation < latest) return false;
  const bool was_missing = missing_ranks_.erase(rank) != 0;
  if (incarnation > latest && (latest != 0 || was_missing || job_.GetSiteOfRank(rank) != site_))
    new_locations_[rank] = {incarnation, site_};
  latest_incarnations_[rank] = incarnation;
  return true;
}

void RankRestarter::HandleLocation(Rank rank, const RankLocation& location) {
  Incarnation& latest = latest_incarnations_[rank];
  if (location.incarnation < latest) return;
  if (std::exchange(latest, location.incarnation) < location.incarnation) missing_ranks_.erase(rank);
  current_sites_[rank] = location.site;
}

SiteIndex RankRestarter::GetCurrentSite(Rank rank) const {
  const auto entry = current_sites_.find(rank);
  return entry == current_sites_.end() ? job_.GetSiteOfRank(rank) : entry->second;
}

void RankRestarter::HandleMasterContact(TimePoint time) {
  if (master_time_ && !HasMaster(time)) first_action_time_ = time + timing_.rank_timeout;
  master_time_ = time;
}

void RankRestarter::AddMissingRank(Rank rank, ClientId agent, TimePoint now) {
  // An agent that is being replaced gets a moment to connect.
  missing_ranks_[rank] = {latest_incarnations_[rank], agent, now + timing_.client_heartbeat_interval,
                          now + timing_.rank_timeout};
}

void RankRestarter::HandleDeath(ProcessId process, bool is_reported_by_agent, TimePoint now) {
  Incarnation& latest = latest_incarnations_[process.rank];
  if (process.incarnation == 0 ? GetCurrentSite(process.rank) != site_ : process.incarnation < latest) return;
  latest = std::max(latest, process.incarnation);
  AddMissingRank(process.rank, is_reported_by_agent ? FindOwner(process.rank) : 0, now);
}

void RankRestarter::HandleOrphan(ProcessId process, SiteIndex sender, TimePoint now) {
  const auto missing = missing_ranks_.find(process.rank);
  if (missing != missing_ranks_.end() && missing->second.site == sender) {
    missing->second.site.reset();
    capacities_[sender].spare_count = 0;
  }
  Incarnation& latest = latest_incarnations_[process.rank];
  if (process.incarnation < latest || (process.incarnation == latest && missing != missing_ranks_.end()))
    return;
  latest = process.incarnation;
  AddMissingRank(process.rank, 0, now);
}

void RankRestarter::SetAgent(ClientId agent, AgentRanks ranks) {
  has_new_agent_ |= agents_.insert_or_assign(agent, std::move(ranks)).second;
}

void RankRestarter::RemoveAgent(ClientId agent) {
  if (const auto entry = agents_.extract(agent)) agentless_ranks_.Insert(entry.mapped().ranks);
}

void RankRestarter::CheckUnstartedRanks(const RangeSet& joined_ranks, TimePoint now) {
  if (launch_time_ && (std::exchange(has_new_agent_, false) || !HasMaster(now))) launch_time_ = now;
  if (const SiteDescription& site = job_.sites[site_];
      site.starts_at_launch && launch_time_ && now - *launch_time_ >= timing_.rank_timeout) {
    launch_time_.reset();
    agentless_ranks_.Insert(site.first_rank, site.first_rank + site.worker_count);
  }
  std::exchange(agentless_ranks_, {}).Subtract(joined_ranks).ForEach([&](Rank rank) {
    if (FindOwner(rank) == 0 && !missing_ranks_.contains(rank) && GetCurrentSite(rank) == site_)
      AddMissingRank(rank, 0, now);
  });
}

void RankRestarter::CheckSites(const std::function<bool(SiteIndex)>& is_reachable, TimePoint now) {
  if (site_ != job_.master_site) {
    if (is_reachable(job_.master_site)) HandleMasterContact(now);
    return;
  }
  // A move is permanent, so it waits out a short outage.
  constexpr int kSiteTimeoutFactor = 20;
  const Duration timeout =
      std::clamp(job_.site_autonomy, timing_.rank_timeout, kSiteTimeoutFactor * job_.reissue_timeout);
  for (size_t index = 0; index < job_.sites.size(); ++index) {
    if (index == site_ || is_reachable(index) || !HasMaster(now)) reached_times_[index] = now;
    if (now - reached_times_[index] < timeout) continue;
    reached_times_[index] = now;
    for (Rank rank = 1, world_size = job_.GetWorldSize(); rank < world_size; ++rank) {
      if (GetCurrentSite(rank) == index) HandleOrphan({rank, latest_incarnations_[rank]}, index, now);
    }
    for (auto& [rank, missing] : missing_ranks_) {
      if (missing.site == index) missing.site.reset();
    }
    capacities_[index].spare_count = 0;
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

SiteCapacity RankRestarter::GetOwnCapacity() const {
  SiteCapacity capacity{.long_size = ParseAbi(job_.sites[site_].abi).long_size};
  for (const auto& [id, agent] : agents_) capacity.spare_count += agent.spare_count;
  return capacity;
}

// The site's own workers already exchange the same types with rank 0, but this rank's values may be wider.
std::optional<SiteIndex> RankRestarter::ChooseOtherSite(Rank rank, TimePoint now) {
  const SiteIndex home = job_.GetSiteOfRank(rank);
  uint8_t long_size = GetOwnCapacity().long_size;
  if (const uint8_t home_size = capacities_[home].long_size) long_size = std::min(long_size, home_size);
  for (auto& [site, capacity] : capacities_) {
    if (site == home || capacity.spare_count == 0 || capacity.long_size < long_size ||
        job_.sites[site].worker_count == 0 ||
        now - reached_times_[site] > timing_.client_heartbeat_interval) {
      continue;
    }
    --capacity.spare_count;
    return site;
  }
  return std::nullopt;
}

RankRestarter::Actions RankRestarter::TakeActions(TimePoint now) {
  Actions actions;
  if (!HasMaster(now) || now < first_action_time_) return actions;
  const bool is_master_site = site_ == job_.master_site;
  for (auto& [rank, missing] : missing_ranks_) {
    // Several agents list a rank that has moved, so the one that is awaited may not know of this death.
    if (agents_.contains(missing.agent) && now < missing.request_time) continue;
    missing.request_time = now + timing_.rank_timeout;
    const ProcessId process{rank, missing.dead_incarnation};
    missing.agent = missing.site ? 0 : FindOwner(rank);
    if (missing.agent == 0 && !missing.site) missing.agent = ChooseNewOwner(rank);
    if (missing.agent != 0) {
      actions.requests.emplace_back(missing.agent, process);
    } else if (now >= missing.orphan_time) {
      if (is_master_site && !missing.site) missing.site = ChooseOtherSite(rank, now);
      if (is_master_site && !missing.site) continue;
      missing.orphan_time = now + timing_.rank_timeout;
      actions.orphans[missing.site.value_or(job_.master_site)].push_back(process);
    }
  }
  if (!is_master_site && now >= capacity_time_) {
    capacity_time_ = now + timing_.rank_timeout;
    actions.capacity = GetOwnCapacity();
  }
  return actions;
}

}  // namespace metacomm
