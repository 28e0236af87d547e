#include "mpi/runtime/site_layout.h"

#include <gtest/gtest.h>

namespace metacomm::mpi {
namespace {

using Teams = std::vector<std::vector<int>>;

TEST(SiteLayoutTest, GroupsRanksBySiteOrByRun) {
  const std::vector<SiteIndex> sites = {2, 0, 0, 1, 2, 2};
  const SiteLayout by_site(sites, SiteLayout::Order::kBySite);
  EXPECT_EQ(by_site.teams(), (Teams{{0, 4, 5}, {1, 2}, {3}}));
  EXPECT_EQ(&by_site.GetTeam(5), &by_site.GetTeam(0));
  EXPECT_EQ(SiteLayout(sites, SiteLayout::Order::kByRank).teams(), (Teams{{0}, {1, 2}, {3}, {4, 5}}));
}

}  // namespace
}  // namespace metacomm::mpi
