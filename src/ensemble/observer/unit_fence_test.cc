#include "ensemble/observer/unit_fence.h"

#include <gtest/gtest.h>

#include "testing/fence_table.h"

namespace metacomm {
namespace {

class UnitFenceTest : public testing::Test {
 protected:
  UnitFence MakeFence(uint16_t site, uint64_t generation = 0) { return {tokens_, 7, generation, site}; }
  bool Overwrite(UnitFence& fence, const std::string& directory = "project") const {
    return fence.AdmitAccess(directory, FileAccess::kOverwrite, now_);
  }
  bool Extend(UnitFence& fence) const { return fence.AdmitAccess("project", FileAccess::kExtend, now_); }

  FenceTable tokens_;
  TimePoint now_;
  UnitFence first_ = MakeFence(1), second_ = MakeFence(2);
};

TEST_F(UnitFenceTest, FinishedExecutionBlocksEveryMutationUntilTheMasterGrantsAnEpoch) {
  ASSERT_TRUE(Overwrite(first_));
  EXPECT_EQ(first_.Finish(true), kFirstFenceEpoch);
  now_ += 1h;
  EXPECT_FALSE(Extend(second_));
  EXPECT_FALSE(Overwrite(second_));
  EXPECT_EQ(second_.blocker().value().site, 1);
  second_.GrantEpoch(2);
  EXPECT_TRUE(Overwrite(second_));
  EXPECT_EQ(second_.Finish(true), 2);
}

TEST_F(UnitFenceTest, GrantedExecutionWaitsUntilTheRunningOneHasEnded) {
  ASSERT_TRUE(Overwrite(first_));
  second_.GrantEpoch(2);
  EXPECT_FALSE(Overwrite(second_));
  EXPECT_FALSE(second_.blocker());
  EXPECT_FALSE(Overwrite(first_));
  EXPECT_TRUE(first_.IsOutranked());
  EXPECT_FALSE(Overwrite(second_));
  first_.Release();
  EXPECT_TRUE(Overwrite(second_));
}

TEST_F(UnitFenceTest, NodesOfOneExecutionShareTheFilesAndAreOutrankedTogether) {
  UnitFence node(tokens_, 7, 0, 1, 99), other_node(tokens_, 7, 0, 1, 99);
  ASSERT_TRUE(Overwrite(node) && Overwrite(other_node) && Overwrite(node));
  EXPECT_FALSE(Overwrite(second_));
  second_.GrantEpoch(2);
  EXPECT_FALSE(Overwrite(second_));
  EXPECT_TRUE(node.IsOutranked() && other_node.IsOutranked());
  other_node.Release();
  EXPECT_FALSE(Overwrite(second_));
  node.Release();
  EXPECT_TRUE(Overwrite(second_));
}

TEST_F(UnitFenceTest, SuspendedExecutionDelaysTheNextByTheTimeoutAndLosesItsResult) {
  ASSERT_TRUE(Overwrite(first_));
  second_.GrantEpoch(2);
  EXPECT_FALSE(Overwrite(second_));
  now_ += kFenceTimeout - 1ms;
  EXPECT_FALSE(Overwrite(second_));
  now_ += 1ms;
  EXPECT_TRUE(Overwrite(second_));
  EXPECT_EQ(first_.Finish(true), std::nullopt);
  EXPECT_FALSE(second_.IsOutranked());
}

TEST_F(UnitFenceTest, WaitsOfEndedExecutionsAddUpToTheTimeout) {
  ASSERT_TRUE(Overwrite(first_));
  second_.GrantEpoch(2);
  EXPECT_FALSE(Overwrite(second_));
  now_ += kFenceTimeout - 1s;
  EXPECT_FALSE(Overwrite(second_));
  second_.Release();
  UnitFence third = MakeFence(2), retry = MakeFence(2, 9);
  EXPECT_FALSE(Overwrite(third));
  now_ += 1s - 1ms;
  EXPECT_FALSE(Overwrite(third));
  now_ += 1ms;
  EXPECT_TRUE(Overwrite(third));
  EXPECT_EQ(third.Finish(true), 2);
  EXPECT_TRUE(Overwrite(retry));

  // A running execution gets the whole timeout, whatever it has waited for.
  UnitFence last = MakeFence(1, 10);
  EXPECT_FALSE(Overwrite(last));
  now_ += kFenceTimeout - 1ms;
  EXPECT_FALSE(Overwrite(last));
}

TEST_F(UnitFenceTest, FailureAndTemporaryFilesLeaveNoToken) {
  ASSERT_TRUE(Overwrite(first_));
  first_.Release();
  ASSERT_TRUE(Overwrite(second_));
  EXPECT_EQ(second_.Finish(false), 0);
  EXPECT_EQ(tokens_.size(), 0);
}

TEST_F(UnitFenceTest, NextAttemptInheritsTheEpochOfAFailedOne) {
  first_.GrantEpoch(3);
  ASSERT_TRUE(Overwrite(first_));
  first_.Release();
  ASSERT_TRUE(Overwrite(second_));
  EXPECT_EQ(second_.Finish(true), 3);
}

TEST_F(UnitFenceTest, AppendersDoNotBlockEachOtherUntilOneOverwrites) {
  ASSERT_TRUE(Extend(first_));
  ASSERT_TRUE(Extend(second_));
  EXPECT_FALSE(first_.IsOutranked());
  ASSERT_TRUE(Overwrite(second_));
  EXPECT_TRUE(first_.IsOutranked());
}

TEST_F(UnitFenceTest, SideEffectThatIsSeenAtTheEndTakesAToken) {
  ASSERT_TRUE(Extend(first_));
  ASSERT_TRUE(Extend(second_));
  EXPECT_EQ(first_.Finish(true), kFirstFenceEpoch);
  EXPECT_EQ(second_.Finish(true), std::nullopt);
}

TEST_F(UnitFenceTest, RetryNeedsNoGrantAndBlocksTheEarlierGeneration) {
  first_.GrantEpoch(5);
  ASSERT_TRUE(Overwrite(first_));
  first_.Finish(true);
  UnitFence retry = MakeFence(1, 9);
  ASSERT_TRUE(Overwrite(retry));
  EXPECT_EQ(retry.Finish(true), kFirstFenceEpoch);
  second_.GrantEpoch(6);
  EXPECT_FALSE(Overwrite(second_));
  // The master grants an epoch against that token only if its log lacks the generation.
  second_.GrantEpoch(7);
  EXPECT_TRUE(Overwrite(second_));
}

TEST_F(UnitFenceTest, EpochForAnotherFileSystemProtectsAllFilesOfAFinishedExecution) {
  ASSERT_TRUE(Overwrite(first_));
  second_.GrantEpoch(2);
  first_.GrantEpoch(3);
  ASSERT_TRUE(Overwrite(first_, "archive"));
  EXPECT_FALSE(Overwrite(second_));
  // As if it had read the next token just before that was created.
  tokens_.ReplaceToken({"project", 7, 0}, {.epoch = 3, .state = FenceToken::State::kFinished});
  EXPECT_FALSE(Overwrite(second_));
  EXPECT_FALSE(Overwrite(second_));
  EXPECT_EQ(second_.blocker().value().epoch, 3);
}

}  // namespace
}  // namespace metacomm
