#include "launcher/plan/worker_removal.h"

#include <gmock/gmock.h>

namespace metacomm {
namespace {

AgentPlan MakeWorkerAgent(const std::string& host, Rank first_rank, uint32_t count) {
  return {.name = host,
          .site = "a",
          .host = host,
          .ranges = {{ProcessRole::kWorker, first_rank, count, {"model"}}}};
}

TEST(WorkerRemovalTest, EmptiesUnlistedHostsAndThenTakesFromTheFullest) {
  std::vector agents = {MakeWorkerAgent("n1", 1, 4), MakeWorkerAgent("n2", 5, 2),
                        MakeWorkerAgent("n3", 7, 3)};
  const SiteConfig site{.name = "a", .worker_count = 4, .hosts = {"n1", "n2"}};
  EXPECT_EQ(RemoveWorkers(agents, site, 9), 5);
  EXPECT_EQ(ListWorkers(agents[0]), RangeSet(1, 3));
  EXPECT_EQ(ListWorkers(agents[1]), RangeSet(5, 7));
  EXPECT_FALSE(IsRemovedAgent(agents[0]));
  EXPECT_TRUE(IsRemovedAgent(agents[2]));
  EXPECT_EQ(RemoveWorkers(agents, site, 4), 0);
}

TEST(WorkerRemovalTest, RemovesWholeAllocationsFromTheEnd) {
  std::vector<AgentPlan> agents = {{.site = "a", .ranges = {{ProcessRole::kWorker, 1, 12}}}};
  for (uint32_t index = 0; index < 3; ++index)
    agents[0]
        .ranges.emplace_back(ProcessRange{ProcessRole::kAllocation, index})
        .allocation.share.worker_count = 4;
  EXPECT_EQ(RemoveWorkers(agents, {.name = "a", .worker_count = 6}, 12), 8);
  EXPECT_EQ(agents[0].removed_allocations, RangeSet(1, 3));
  EXPECT_TRUE(HasWorkers(agents[0]));
}

}  // namespace
}  // namespace metacomm
