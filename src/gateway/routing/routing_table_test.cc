#include "gateway/routing/routing_table.h"

#include <gtest/gtest.h>

namespace metacomm {
namespace {

using Route = RoutingTable::Route;

constexpr GatewayId kDestination{1, 0};
constexpr GatewayId kSibling{0, 1};
constexpr GatewayId kThirdSite{2, 0};

TEST(RoutingTableTest, PrefersDirectLinkThenOwnSiteThenThirdSite) {
  RoutingTable table({0, 0});
  for (const GatewayId relay : {kThirdSite, kSibling}) {
    table.SetLink(relay, 1);
    table.SetNeighborLinks(relay, {{kDestination, 5}});
  }
  table.SetLink(kDestination, 5);
  for (const GatewayId next_hop : {kDestination, kSibling, kThirdSite}) {
    EXPECT_EQ(table.GetRoute(kDestination), (Route{next_hop, 5}));
    table.SetLink(next_hop, 0);
  }
  EXPECT_EQ(table.GetRoute(kDestination), (Route{std::nullopt, 5}));
}

TEST(RoutingTableTest, StaleReportOfUnknownPredecessorDoesNotReplaceIncarnation) {
  RoutingTable table({0, 0});
  table.SetLink(kDestination, 5);
  table.SetLink(kThirdSite, 1);
  table.SetNeighborLinks(kThirdSite, {{kDestination, 4}});
  table.SetLink(kDestination, 0);
  EXPECT_EQ(table.GetRoute(kDestination), (Route{std::nullopt, 5}));
  table.SetLink(kDestination, 5);
  EXPECT_EQ(table.GetRoute(kDestination), (Route{kDestination, 5}));
}

TEST(RoutingTableTest, RestartAfterClockStepIsAcceptedOnDirectLink) {
  RoutingTable table({0, 0});
  table.SetLink(kDestination, 5);
  table.SetLink(kDestination, 3);
  table.SetLink(kThirdSite, 1);
  table.SetNeighborLinks(kThirdSite, {{kDestination, 5}});
  EXPECT_EQ(table.GetRoute(kDestination), (Route{kDestination, 3}));
}

}  // namespace
}  // namespace metacomm
