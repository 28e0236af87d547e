#include "gateway/routing/routing_table.h"

namespace metacomm {

void RoutingTable::SetLink(GatewayId neighbor, Incarnation incarnation) {
  if (incarnation == 0 || retired_.contains({neighbor, incarnation})) {
    links_.erase(neighbor);
  } else {
    links_[neighbor] = incarnation;
  }
  UpdateRoutes();
}

void RoutingTable::SetNeighborLinks(GatewayId neighbor, RouteList links) {
  neighbor_links_[neighbor] = std::move(links);
  UpdateRoutes();
}

std::tuple<int, SiteIndex, bool, uint16_t> RoutingTable::GetCost(GatewayId next_hop,
                                                                 SiteIndex destination_site) const {
  const int site_cost = next_hop.site == destination_site ? 0 : next_hop.site == own_id_.site ? 1 : 2;
  return {site_cost, next_hop.site, next_hop.index < own_id_.index, next_hop.index};
}

void RoutingTable::UpdateRoutes() {
  // For each destination, the best route to the highest incarnation that is reachable.
  std::map<GatewayId, Route> best_routes;
  const auto get_cost = [&](GatewayId destination, const Route& route) {
    return std::tuple(~route.incarnation, route.next_hop != destination,
                      GetCost(*route.next_hop, destination.site));
  };
  const auto consider_route = [&](GatewayId destination, const Route& route) {
    if (destination == own_id_ || route.incarnation == 0 ||
        retired_.contains({destination, route.incarnation}))
      return;
    // A lower incarnation in a relay's report is stale. On a direct link it is a restart after a clock step.
    if (route.incarnation < GetRoute(destination).incarnation && route.next_hop != destination) return;
    Route& best = best_routes.try_emplace(destination, route).first->second;
    if (get_cost(destination, route) < get_cost(destination, best)) best = route;
  };
  for (const auto& [neighbor, neighbor_incarnation] : links_) {
    consider_route(neighbor, {neighbor, neighbor_incarnation});
    for (const auto& [destination, incarnation] : neighbor_links_[neighbor]) {
      // Liveness inside a site is never judged across a slow link.
      if (destination == neighbor || (destination.site == own_id_.site && neighbor.site != own_id_.site))
        continue;
      consider_route(destination, {neighbor, incarnation});
    }
  }
  for (auto& [destination, route] : routes_) route.next_hop.reset();
  for (const auto& [destination, best] : best_routes) {
    Route& route = routes_[destination];
    if (route.incarnation != 0 && route.incarnation != best.incarnation)
      retired_.emplace(destination, route.incarnation);
    route = best;
  }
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
