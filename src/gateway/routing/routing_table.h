#pragma once

#include <set>

#include "gateway/link/link_protocol.h"

namespace metacomm {

// Chooses the next hop and the current incarnation of each gateway. No I/O. A route has at most one relay,
// which forwards only over a direct link, so no loop is possible.
class RoutingTable {
 public:
  struct Route {
    std::optional<GatewayId> next_hop;  // Empty while the gateway is unreachable.
    Incarnation incarnation = 0;        // The latest known; 0 before the first contact.
    bool operator==(const Route&) const = default;
  };

  explicit RoutingTable(GatewayId own_id) : own_id_(own_id) {}

  // `incarnation` is 0 if the direct link is down or silent.
  void SetLink(GatewayId neighbor, Incarnation incarnation);
  // Records the direct links of `neighbor`.
  void SetNeighborLinks(GatewayId neighbor, RouteList links);

  // The working direct links of this gateway.
  const RouteList& links() const { return links_; }
  Route GetRoute(GatewayId destination) const;
  // The next hop towards any gateway of `site`.
  std::optional<GatewayId> FindNextHop(SiteIndex site, bool is_relay_allowed) const;
  // One gateway of each third site that has direct links to this gateway and to `destination`.
  std::vector<GatewayId> FindDetours(GatewayId destination) const;

 private:
  // Lower is better. Spreads a site's gateways over those of the other site.
  std::tuple<int, SiteIndex, bool, uint16_t> GetCost(GatewayId next_hop, SiteIndex destination_site) const;
  void UpdateRoute(GatewayId destination);

  GatewayId own_id_;
  RouteList links_;
  std::map<GatewayId, RouteList> neighbor_links_;
  std::map<GatewayId, Route> routes_;
  // Replaced incarnations. A stale report must not revive one, because its channels are gone.
  std::set<std::pair<GatewayId, Incarnation>> retired_;
};

}  // namespace metacomm
