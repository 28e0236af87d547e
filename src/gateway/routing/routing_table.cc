#include "gateway/routing/routing_table.h"

#include <algorithm>

namespace metacomm {

void RoutingTable::SetLink(GatewayId neighbor, Incarnation incarnation) {
  if (incarnation == 0 || retired_.contains({neighbor, incarnation})) {
    links_.erase(neighbor);
  } else {
    links_[neighbor] = incarnation;
  }
  UpdateRoute(neighbor);
  for (const auto& [destination, reported_incarnation] : neighbor_links_[neighbor]) UpdateRoute(destination);
}

void RoutingTable::SetNeighborLinks(GatewayId neighbor, RouteList links) {
  std::vector<std::pair<GatewayId, Incarnation>> changes;
  std::ranges::set_symmetric_difference(neighbor_links_[neighbor], links, std::back_inserter(changes));
  neighbor_links_[neighbor] = std::move(links);
  for (const auto& [destination, incarnation] : changes) UpdateRoute(destination);
}

std::tuple<int, SiteIndex, bool, uint16_t> RoutingTable::GetCost(GatewayId next_hop,
                                                                 SiteIndex destination_site) const {
  const int site_cost = next_hop.site == destination_site ? 0 : next_hop.site == own_id_.site ? 1 : 2;
  return {site_cost, next_hop.site, next_hop.index < own_id_.index, next_hop.index};
}

// Chooses the best route to the highest incarnation that is reachable.
void RoutingTable::UpdateRoute(GatewayId destination) {
  if (destination == own_id_) return;
  Route& current = routes_[destination];
  std::optional<Route> best;
  const auto get_cost = [&](const Route& route) {
    return std::tuple(~route.incarnation, route.next_hop != destination,
                      GetCost(*route.next_hop, destination.site));
  };
  const auto consider_route = [&](GatewayId next_hop, const RouteList& links) {
    const auto link = links.find(destination);
    if (link == links.end() || link->second == 0 || retired_.contains(*link)) return;
    // A lower incarnation in a relay's report is stale. On a direct link it is a restart after a clock step.
    if (link->second < current.incarnation && next_hop != destination) return;
    const Route route{next_hop, link->second};
    if (!best || get_cost(route) < get_cost(*best)) best = route;
  };
  consider_route(destination, links_);
  for (const auto& [neighbor, links] : neighbor_links_) {
    // Liveness inside a site is never judged across a slow link.
    if (links.empty() || destination == neighbor ||
        (destination.site == own_id_.site && neighbor.site != own_id_.site))
      continue;
    if (links_.contains(neighbor)) consider_route(neighbor, links);
  }
  current.next_hop.reset();
  if (!best) return;
  if (current.incarnation != 0 && current.incarnation != best->incarnation)
    retired_.emplace(destination, current.incarnation);
  current = *best;
}

RoutingTable::Route RoutingTable::GetRoute(GatewayId destination) const {
  const auto entry = routes_.find(destination);
  return entry == routes_.end() ? Route{} : entry->second;
}

std::optional<GatewayId> RoutingTable::FindNextHop(SiteIndex site, bool is_relay_allowed) const {
  std::optional<GatewayId> best;
  for (auto entry = routes_.lower_bound({site, 0}); entry != routes_.end() && entry->first.site == site;
       ++entry) {
    const std::optional<GatewayId>& next_hop = entry->second.next_hop;
    if (!next_hop || (!is_relay_allowed && next_hop->site != site)) continue;
    if (!best || GetCost(*next_hop, site) < GetCost(*best, site)) best = next_hop;
  }
  return best;
}

std::vector<GatewayId> RoutingTable::FindDetours(GatewayId destination) const {
  std::vector<GatewayId> relays;
  const Incarnation incarnation = GetRoute(destination).incarnation;
  for (const auto& [neighbor, neighbor_incarnation] : links_) {
    if (neighbor.site == own_id_.site || neighbor.site == destination.site) continue;
    const RouteList& links = neighbor_links_.at(neighbor);
    const auto link = links.find(destination);
    if (link == links.end() || link->second != incarnation) continue;
    if (relays.empty() || relays.back().site != neighbor.site) {
      relays.push_back(neighbor);
    } else if (GetCost(neighbor, destination.site) < GetCost(relays.back(), destination.site)) {
      relays.back() = neighbor;
    }
  }
  return relays;
}

}  // namespace metacomm
