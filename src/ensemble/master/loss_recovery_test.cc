#include "ensemble/master/loss_recovery.h"

#include "testing/test_cluster.h"

namespace metacomm {
namespace {

class LossRecoveryTest : public LogClusterTest {
 protected:
  LossRecoveryTest() { StartMaster(); }

  uint64_t GetEndPosition() { return GetLog().state().end_position; }

  void AppendUnits(const RangeSet& units, uint64_t type_id = kTestTypeId) {
    ResultBatch batch = MakeTestBatch(units, 1, kResultSize);
    batch.type_id = type_id;
    AppendTestBatch(GetLog(), batch);
  }

  // Damages the record at `position`, and starts a master that replaces it by a gap and then dies.
  void LoseRecord(uint64_t position) {
    cluster_.RunUntilIdle();
    CloseMaster();
    GetDisk().DamageFile(kFirstSegment, position + kRecordHeaderSize, Bytes(2, 0xee));
    cluster_.replication_options.accept_loss = true;
    StartMaster();
    cluster_.replication_options.accept_loss = false;
    StartMaster();
  }

  void DiscardOutcomes(bool accepts_loss = false, bool has_rounds = false) {
    DiscardDependentOutcomes(GetLog(), LogDirectory(GetDisk(), "log"), accepts_loss, has_rounds);
    cluster_.RunUntilIdle();
  }

  void ExpectCompletion(uint64_t unit_count) {
    AppendTestJob(GetLog(), unit_count);
    AppendUnits({0, unit_count});
    cluster_.RunUntilIdle();
    StartMaster();
    const uint64_t end_position = GetEndPosition();
    DiscardOutcomes();
    EXPECT_EQ(GetEndPosition(), end_position);
    ExpectUnits({0, unit_count});
    EXPECT_TRUE(Verify().IsSuccess());
  }
};

TEST_F(LossRecoveryTest, DiscardsResultsOfLostType) {
  constexpr uint64_t kOtherTypeId = kTestTypeId + 1;
  ASSERT_TRUE(SaveUnits(0, 2));
  AppendTestJob(GetLog(), 6);
  const uint64_t position = GetEndPosition();
  GetLog().AppendType(kOtherTypeId, AsBytes("other type"));
  AppendUnits({2, 4}, kOtherTypeId);
  LoseRecord(position);
  DiscardOutcomes();
  ExpectUnits({0, 2});
  ExpectCompletion(6);
}

TEST_F(LossRecoveryTest, DiscardsRoundsAfterLostResult) {
  AppendTestJob(GetLog(), 6);
  GetLog().AppendJob({.unit_count = 6, .round_ends = {2, 4, 6}});
  AppendUnits({0, 3});
  const uint64_t position = GetEndPosition();
  AppendUnits({3, 4});
  AppendUnits({4, 6});
  LoseRecord(position);
  DiscardOutcomes(false, true);
  ExpectUnits({0, 3});
  EXPECT_THAT(GetLog().state().job->round_ends, testing::ElementsAre(2, 4));
  ExpectCompletion(6);
}

TEST_F(LossRecoveryTest, DiscardsResultsOfLostRound) {
  AppendTestJob(GetLog(), 2);
  AppendUnits({0, 2});
  const uint64_t position = GetEndPosition();
  GetLog().AppendJob({.unit_count = 4, .round_ends = {2, 4}});
  AppendUnits({2, 4});
  LoseRecord(position);
  DiscardOutcomes(false, true);
  ExpectUnits({0, 2});
  ExpectCompletion(4);
}

// The log is an old copy, without gaps, and a spool has results that were planned from its lost outcomes.
TEST_F(LossRecoveryTest, RefusesSpooledResultsOfLaterRounds) {
  AppendTestJob(GetLog(), 2);
  AppendUnits({0, 1});
  cluster_.RunUntilIdle();
  DiscardOutcomes(true, true);
  AppendTestJob(GetLog(), 4);
  const ResultBatch batch = MakeTestBatch({1, 4}, 1, kResultSize);
  EXPECT_EQ(GetLog().AppendBatch(EncodeResultBatch(batch), batch).new_units, RangeSet::Of(1));
}

TEST_F(LossRecoveryTest, LostRetryBringsNoResultBack) {
  ASSERT_TRUE(SaveUnits(0, 4));
  const uint64_t position = GetEndPosition();
  GetLog().AppendGeneration({.discarded_units = {1, 3}});
  AppendUnits({1, 2});
  LoseRecord(position);
  EXPECT_FALSE(Verify().IsSuccess());
  DiscardOutcomes();
  EXPECT_FALSE(GetLog().state().saved_units.Contains(2));
  ExpectCompletion(4);
}

}  // namespace
}  // namespace metacomm
