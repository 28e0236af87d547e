#include "launcher/batch/allocation_manager.h"

#include <gmock/gmock.h>

namespace metacomm {
namespace {

constexpr uint64_t kGibibyte = uint64_t{1} << 30;

class AllocationManagerTest : public testing::Test {
 protected:
  using EndKind = AllocationManager::EndKind;

  // Each share has one node of 32 cores.
  void CreateManager(size_t share_count, BatchConfig config = {}) {
    config.node_count = share_count;
    manager_.emplace(std::vector(share_count, AllocationPlan{config, {.worker_count = 32}}), true);
  }

  AllocationActions AdvanceTime(Duration duration = 1s) {
    now_ += duration;
    manager_->RecordDemand(demand_, now_);
    return manager_->AdvanceTime(now_, [](size_t) { return true; });
  }

  AllocationRequest TakeRequest(Duration duration = 1s) {
    const AllocationActions actions = AdvanceTime(duration);
    EXPECT_EQ(actions.submissions.size(), 1);
    return actions.submissions.at(0);
  }

  void StartWork(RequestId id, std::optional<Duration> remaining_time = {}) {
    manager_->HandleStart(id, now_);
    manager_->HandleTaskReport(id, {.is_busy = true, .remaining_time = remaining_time}, now_);
  }

  std::optional<AllocationManager> manager_;
  SiteDemand demand_{.startable_count = 1000};
  TimePoint now_ = TimePoint(1h);
};

TEST_F(AllocationManagerTest, SuccessorIsRequestedOneQueueWaitBeforeTheLimit) {
  CreateManager(1);
  const RequestId first = TakeRequest().id;
  AdvanceTime(10min);
  StartWork(first, 1h);
  EXPECT_THAT(AdvanceTime(49min).submissions, testing::IsEmpty());
  StartWork(TakeRequest(1min).id);
  EXPECT_EQ(AdvanceTime().releases.at(0).id, first);
}

TEST_F(AllocationManagerTest, DrainAndRetirementReleaseEveryRequestAndMakeNoOther) {
  CreateManager(2);
  const AllocationActions actions = AdvanceTime();
  manager_->RetireShare(1);
  EXPECT_EQ(AdvanceTime().releases.at(0).id, actions.submissions.at(1).id);
  demand_.is_draining = true;
  EXPECT_EQ(AdvanceTime().releases.at(0).id, actions.submissions.at(0).id);
  for (const AllocationRequest& request : actions.submissions) manager_->HandleEnd(request.id, false, now_);
  EXPECT_THAT(AdvanceTime().submissions, testing::IsEmpty());
  demand_.is_draining = false;
  EXPECT_EQ(TakeRequest().share_index, 0);
}

TEST_F(AllocationManagerTest, OnlyTheAllocationsThatGpuMembersNeedAreReplaced) {
  CreateManager(4, {.gpu_count = 2});
  demand_.waiting_classes = {{.unit_count = 1000}};
  for (const AllocationRequest& request : AdvanceTime().submissions) {
    EXPECT_EQ(request.resources, NodeResources());
    StartWork(request.id);
  }
  demand_.waiting_classes.push_back({.memory_size = kGibibyte, .gpu_count = 1, .unit_count = 3});
  const AllocationActions actions = AdvanceTime();
  ASSERT_EQ(actions.submissions.size(), 2);
  EXPECT_EQ(actions.submissions[0].resources, (NodeResources{2 * kGibibyte, 2}));
  EXPECT_THAT(actions.releases, testing::IsEmpty());
  EXPECT_THAT(AdvanceTime().submissions, testing::IsEmpty());
}

TEST_F(AllocationManagerTest, AllocationThatFitsNoMemberIsReleasedForItsSuccessor) {
  CreateManager(1);
  const RequestId first = TakeRequest().id;
  manager_->HandleStart(first, now_);
  demand_.waiting_classes = {{.memory_size = kGibibyte, .unit_count = 1000}};
  TakeRequest();
  EXPECT_THAT(AdvanceTime(5s).releases, testing::IsEmpty());
  EXPECT_EQ(AdvanceTime(5s).releases.at(0).id, first);
}

TEST_F(AllocationManagerTest, OneMemberOfThreeNodesGetsThreeAllocations) {
  CreateManager(5);
  demand_ = {.startable_count = 1, .waiting_classes = {{.core_count = 8, .node_count = 3, .unit_count = 1}}};
  EXPECT_EQ(AdvanceTime().submissions.size(), 3);
}

TEST_F(AllocationManagerTest, RefusalsLowerTheMemoryToWhatANodeHas) {
  CreateManager(1);
  demand_.waiting_classes = {{.memory_size = 96 * kGibibyte, .unit_count = 3}};
  AllocationRequest request = TakeRequest();
  for (; request.resources.memory_size > 128 * kGibibyte; request = TakeRequest())
    ASSERT_EQ(manager_->HandleEnd(request.id, true, now_), EndKind::kMemoryRefusal);
  EXPECT_EQ(request.resources.memory_size, 96 * kGibibyte);
}

TEST_F(AllocationManagerTest, RefusalForAnotherCauseKeepsTheMemoryAndEndsAfterADay) {
  CreateManager(1);
  demand_.waiting_classes = {{.memory_size = kGibibyte, .unit_count = 1000}};
  const TimePoint start_time = now_;
  std::vector<AllocationRequest> requests;
  while (!manager_->HasGivenUp(0) && now_ < start_time + 100h) {
    for (const AllocationRequest& request : AdvanceTime(1min).submissions)
      manager_->HandleEnd(requests.emplace_back(request).id, true, now_);
  }
  EXPECT_GT(now_, start_time + 24h);
  EXPECT_LT(requests.size(), 30);
  EXPECT_EQ(requests.back().resources.memory_size, 32 * kGibibyte);
  EXPECT_THAT(AdvanceTime(100h).submissions, testing::IsEmpty());
}

}  // namespace
}  // namespace metacomm
