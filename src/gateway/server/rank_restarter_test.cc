#include "gateway/server/rank_restarter.h"

#include <gtest/gtest.h>

namespace metacomm {
namespace {

using Requests = std::vector<std::pair<ClientId, ProcessId>>;
constexpr ClientId kAgent = 7;

// A gateway of the master's site, which has rank 1. The other site has rank 2.
class RankRestarterTest : public testing::Test {
 protected:
  RankRestarterTest() { restarter_.SetAgent(kAgent, {.spare_count = 2}); }

  Requests AdvanceTime(Duration duration, bool hears_master, bool reaches_other_site = true) {
    Requests requests;
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 100ms) {
      if (hears_master) restarter_.HandleMasterContact(now_);
      restarter_.CheckSites([&](SiteIndex) { return reaches_other_site; }, now_);
      restarter_.CheckUnstartedRanks(joined_ranks_, now_);
      std::ranges::copy(restarter_.TakeActions(now_).requests, std::back_inserter(requests));
    }
    return requests;
  }

  RangeSet joined_ranks_;
  JobDescription job_{.reissue_timeout = 10s,
                      .sites = {{.first_rank = 1, .worker_count = 1}, {.first_rank = 2, .worker_count = 1}}};
  TimePoint now_;
  RankRestarter restarter_{job_, 0, now_};
};

TEST_F(RankRestarterTest, RankOfAHostThatIsNeverReachedMovesOnlyIfItStartsAtTheLaunch) {
  EXPECT_EQ(AdvanceTime(10min, true), Requests());
  job_.sites[0].starts_at_launch = true;
  restarter_.SetAgent(kAgent + 1, {});
  EXPECT_EQ(AdvanceTime(5s, true), Requests());
  EXPECT_EQ(AdvanceTime(2s, true), Requests({{kAgent, {1, 0}}}));
}

TEST_F(RankRestarterTest, StartingRankMovesOnlyWhenItsAgentIsLost) {
  job_.sites[0].starts_at_launch = true;
  restarter_.SetAgent(kAgent + 1, {.ranks = RangeSet::Of(1)});
  EXPECT_EQ(AdvanceTime(10min, true), Requests());
  restarter_.RemoveAgent(kAgent + 1);
  EXPECT_EQ(AdvanceTime(1s, true), Requests({{kAgent, {1, 0}}}));
}

TEST_F(RankRestarterTest, JoinedRankOutlivesItsAgentsConnection) {
  restarter_.SetAgent(kAgent + 1, {.ranks = RangeSet::Of(1)});
  joined_ranks_.Insert(1);
  restarter_.RemoveAgent(kAgent + 1);
  EXPECT_EQ(AdvanceTime(10min, true), Requests());
}

TEST_F(RankRestarterTest, CutOffGatewayMovesNoRank) {
  restarter_.HandleConnection({1, 10});
  AdvanceTime(1s, true);
  AdvanceTime(6s, false, false);
  restarter_.HandleDeath({1, 10}, false, now_);
  EXPECT_EQ(AdvanceTime(10min, false, false), Requests());
  EXPECT_EQ(AdvanceTime(2s, true), Requests());
  restarter_.HandleConnection({1, 10});
  EXPECT_EQ(AdvanceTime(1min, true), Requests());
}

TEST_F(RankRestarterTest, RankThatStaysSilentAfterTheCutIsMoved) {
  AdvanceTime(1s, true);
  AdvanceTime(6s, false);
  restarter_.HandleDeath({1, 10}, false, now_);
  EXPECT_EQ(AdvanceTime(10s, true), Requests({{kAgent, {1, 10}}}));
}

TEST_F(RankRestarterTest, FormerOwnerIsAskedIfNobodyRestartsTheRank) {
  restarter_.SetAgent(kAgent, {.ranks = RangeSet::Of(1)});
  restarter_.HandleDeath({1, 10}, true, now_);
  EXPECT_EQ(AdvanceTime(5s, true), Requests());
  EXPECT_EQ(AdvanceTime(5s, true), Requests({{kAgent, {1, 10}}}));
}

TEST_F(RankRestarterTest, OnlyRestartedProcessesAreAnnounced) {
  restarter_.HandleConnection({1, 10});
  restarter_.HandleConnection({1, 10});
  EXPECT_TRUE(restarter_.TakeNewLocations().empty());
  restarter_.HandleConnection({1, 11});
  restarter_.HandleConnection({2, 5});
  EXPECT_EQ(restarter_.TakeNewLocations().size(), 2);
}

TEST_F(RankRestarterTest, ProcessThatOnlyAnotherGatewayHasSeenIsReplaced) {
  restarter_.HandleConnection({1, 10});
  restarter_.HandleLocation(1, {.incarnation = 20, .site = 0});
  EXPECT_FALSE(restarter_.HandleConnection({1, 10}));
  restarter_.HandleDeath({1, 20}, false, now_);
  EXPECT_EQ(AdvanceTime(1s, true), Requests({{kAgent, {1, 20}}}));
}

TEST_F(RankRestarterTest, RankMovesAgainWhenItsNewSiteIsLost) {
  restarter_.HandleLocation(1, {.incarnation = 20, .site = 1});
  restarter_.HandleLocation(2, {.incarnation = 30, .site = 0});
  restarter_.HandleDeath({1, 0}, false, now_);
  EXPECT_EQ(AdvanceTime(1min, true), Requests());
  EXPECT_EQ(AdvanceTime(203s, true, false), Requests({{kAgent, {1, 20}}}));
}

}  // namespace
}  // namespace metacomm
