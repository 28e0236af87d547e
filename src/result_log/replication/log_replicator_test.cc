// Scenarios with two replicas.
#include "testing/test_cluster.h"

namespace metacomm {
namespace {

using testing::HasSubstr;

class LogReplicatorTest : public LogClusterTest {
 protected:
  LogReplicatorTest() {
    cluster_.replication_options.replica_count = 2;
    cluster_.StartReplica(0);
    cluster_.StartReplica(1);
    StartMaster();
    EXPECT_TRUE(SaveUnits(0, 100));
  }

  // A block-level rollback, which nothing on the disk shows.
  void RestoreDisk(size_t node, const SimulatedFileSystem& backup) {
    cluster_.StopProcess(node);
    GetDisk(node).CopyFrom(backup, true);
  }
  void RebootHost(size_t node) {
    cluster_.StopProcess(node);
    cluster_.GetNode(node).memory = {};
  }
  void WaitForHolderTimeout() {
    for (int count = 0; count < 5; ++count) RunFor(cluster_.replication_options.holder_timeout);
  }
  SimulatedFileSystem BackUpDisk(size_t node) {
    SimulatedFileSystem backup;
    backup.CopyFrom(GetDisk(node), true);
    return backup;
  }
  bool ScrubCommittedRecords(size_t node = kMaster) {
    const uint64_t position = GetLog(node).commit_point().position;
    for (int second = 0; second < 5 && !cluster_.GetNode(node).error; ++second) {
      if (GetLog(node).ScrubRecords(position)) return true;
      RunFor(1s);
    }
    return false;
  }
  void RestartReplica(size_t node) {
    cluster_.StartReplica(node);
    RunFor(1s);
  }
};

TEST_F(LogReplicatorTest, NeedsOneReplicaToAcknowledge) {
  cluster_.StopProcess(0);
  EXPECT_TRUE(SaveUnits(100, 110));
  cluster_.StopProcess(1);
  EXPECT_FALSE(SaveUnits(110, 120));
  EXPECT_EQ(GetLog().DescribeWait(), "the result log is waiting for replica 0 and replica 1");
  ExpectUnits({0, 110});
  RestartReplica(0);
  ExpectUnits({0, 120});
  ExpectUnits({0, 120}, 0);
}

TEST_F(LogReplicatorTest, CatchUpHoldsAtMostTwoReadsInMemory) {
  cluster_.StopProcess(0);
  for (uint64_t unit_id = 100; unit_id < 500; unit_id += 5) ASSERT_TRUE(SaveUnits(unit_id, unit_id + 5));
  cluster_.StartReplica(0);
  size_t max_queued_size = 0;
  do {
    while (cluster_.RunStep(kMaster))
      max_queued_size = std::max(max_queued_size, cluster_.GetQueuedSize(kMaster, 0));
  } while (cluster_.RunStep(0));
  EXPECT_GT(max_queued_size, 0U);
  EXPECT_LT(max_queued_size, 5 * cluster_.log_options.read_size / 2);
  ExpectUnits({0, 500}, 0);
}

TEST_F(LogReplicatorTest, PausedReplicaNeitherStallsNorGrowsMemory) {
  cluster_.GetNode(0).is_paused = true;
  for (uint64_t unit_id = 100; unit_id < 1000; unit_id += 5) ASSERT_TRUE(SaveUnits(unit_id, unit_id + 5));
  EXPECT_EQ(GetLog().GetUncommittedSize(), 0U);
  EXPECT_LT(cluster_.GetQueuedSize(kMaster, 0), 2 * cluster_.replication_options.window_size);
  cluster_.GetNode(0).is_paused = false;
  cluster_.RunUntilIdle();
  ExpectUnits({0, 1000}, 0);
}

TEST_F(LogReplicatorTest, RestartsWithOneDeadReplica) {
  cluster_.StopProcess(1);
  StartMaster();
  EXPECT_TRUE(SaveUnits(100, 110));
}

TEST_F(LogReplicatorTest, RebootedMasterWaitsForBothReplicasUnlessLossIsAccepted) {
  cluster_.StopProcess(1);
  RebootHost(kMaster);
  StartMaster();
  WaitForHolderTimeout();
  EXPECT_THAT(GetLog().DescribeWait(), HasSubstr("waiting for replica 1"));
  cluster_.replication_options.accept_loss = true;
  RebootHost(kMaster);
  StartMaster();
  EXPECT_FALSE(GetLog().IsReady());
  WaitForHolderTimeout();
  EXPECT_TRUE(SaveUnits(100, 110));
  ExpectUnits({0, 110});
}

TEST_F(LogReplicatorTest, MasterOutlivesTheRebootOfBothReplicas) {
  RebootHost(0);
  RebootHost(1);
  RestartReplica(0);
  EXPECT_FALSE(SaveUnits(100, 110));
  RestartReplica(1);
  for (const size_t node : {size_t{0}, size_t{1}, kMaster}) ExpectUnits({0, 110}, node);
}

TEST_F(LogReplicatorTest, FirstMasterOutlivesTheLossOfBothReplicasDisks) {
  for (const size_t node : {0, 1}) EraseDisk(node);
  for (const size_t node : {0, 1}) RestartReplica(node);
  EXPECT_TRUE(SaveUnits(100, 110));
}

TEST_F(LogReplicatorTest, ReadersSeeNoUncommittedRecordWhileNoMasterRuns) {
  cluster_.GetNode(0).is_paused = cluster_.GetNode(1).is_paused = true;
  ASSERT_FALSE(SaveUnits(100, 110));
  cluster_.StopProcess(kMaster);
  ExpectUnits({0, 100});
}

TEST_F(LogReplicatorTest, RestartedReplicaLearnsThatItsRecordsAreCommitted) {
  cluster_.GetNode(1).is_paused = true;
  AppendTestBatch(GetLog(), MakeTestBatch({100, 101}, 1, kResultSize));
  while (cluster_.RunStep(kMaster)) {
  }
  while (cluster_.RunStep(0)) {
  }
  RestartReplica(0);
  ExpectUnits({0, 101}, 0);
}

TEST_F(LogReplicatorTest, SpareReplacesLostMasterSoThatASecondLossIsSurvived) {
  constexpr size_t kSpare = SimulatedLogCluster::kSpareReplicaNode;
  cluster_.replication_options.replica_count = 3;
  cluster_.StartReplica(kSpare);
  StartMaster();
  WaitForHolderTimeout();
  EXPECT_EQ(cluster_.GetNode(kSpare).replica->store().state().end_position, 0U);
  EraseDisk(kMaster);
  StartMaster(0);
  ASSERT_TRUE(SaveUnits(100, 110, 0));
  WaitForHolderTimeout();
  EraseDisk(0);
  StartMaster(kSpare);
  ASSERT_TRUE(SaveUnits(110, 120, kSpare));
  RestartReplica(kMaster);
  for (const size_t node : {size_t{1}, kMaster, kSpare}) ExpectUnits({0, 120}, node);
}

TEST_F(LogReplicatorTest, EmptyOrOldMasterWaitsForBothReplicas) {
  const SimulatedFileSystem backups[] = {SimulatedFileSystem(), BackUpDisk(kMaster)};
  uint64_t unit_count = 100;
  for (const SimulatedFileSystem& backup : backups) {
    cluster_.StopProcess(0);
    ASSERT_TRUE(SaveUnits(unit_count, unit_count + 10));
    unit_count += 10;
    RestoreDisk(kMaster, backup);
    cluster_.StopProcess(1);
    cluster_.StartReplica(0);
    StartMaster();
    RunFor(1h);
    EXPECT_FALSE(GetLog().IsReady());
    RestartReplica(1);
    ASSERT_TRUE(GetLog().IsReady());
    ExpectUnits({0, unit_count});
  }
}

TEST_F(LogReplicatorTest, RolledBackMasterWaitsForTheOnlyCurrentReplica) {
  const SimulatedFileSystem backup = BackUpDisk(kMaster);
  cluster_.StopProcess(0);
  ASSERT_TRUE(SaveUnits(100, 110));
  cluster_.StopProcess(1);
  RestoreDisk(kMaster, backup);
  RebootHost(kMaster);
  cluster_.StartReplica(0);
  StartMaster();
  WaitForHolderTimeout();
  EXPECT_FALSE(GetLog().IsReady());
  RestartReplica(1);
  for (const size_t node : {size_t{0}, size_t{1}, kMaster}) ExpectUnits({0, 110}, node);
}

TEST_F(LogReplicatorTest, FencedMasterGetsNoAcknowledgementFromEmptyOrOldReplica) {
  const SimulatedFileSystem backups[] = {SimulatedFileSystem(), BackUpDisk(0)};
  cluster_.GetNode(kMaster).is_paused = true;
  StartMaster(kSpareMaster);
  ASSERT_TRUE(SaveUnits(100, 110, kSpareMaster));
  cluster_.StopProcess(kSpareMaster);
  cluster_.StopProcess(1);
  cluster_.GetNode(kMaster).is_paused = false;
  for (const SimulatedFileSystem& backup : backups) {
    RestoreDisk(0, backup);
    RebootHost(0);
    RestartReplica(0);
    RunFor(1h);
    EXPECT_FALSE(SaveUnits(200, 210));
  }
  RestartReplica(1);
  EXPECT_THAT(GetError(ErrorCode::kFenced), HasSubstr("another master has taken over"));
  StartMaster();
  for (const size_t node : {size_t{0}, size_t{1}, kMaster}) ExpectUnits({0, 110}, node);
}

// The first master's disk is intact and has the highest promise, but another master has saved more.
TEST_F(LogReplicatorTest, ReturningMasterWaitsForBothReplicas) {
  cluster_.StopProcess(kMaster);
  StartMaster(kSpareMaster);
  cluster_.StopProcess(0);
  ASSERT_TRUE(SaveUnits(100, 110, kSpareMaster));
  cluster_.StopProcess(kSpareMaster);
  cluster_.StopProcess(1);
  cluster_.replication_options.minimum_epoch = 1000;
  StartMaster();
  StartMaster();
  RestartReplica(0);
  EXPECT_FALSE(GetLog().IsReady());
  RestartReplica(1);
  ExpectUnits({0, 110});
}

TEST_F(LogReplicatorTest, TwoEmptyDisksDoNotOutvoteAnOldLog) {
  cluster_.replication_options.has_takeover = true;
  RebootHost(kMaster);
  StartMaster(0);
  ASSERT_TRUE(SaveUnits(100, 110, 0));
  for (const size_t node : {0, 1}) {
    EraseDisk(node);
    RebootHost(node);
    cluster_.StartReplica(node);
  }
  StartMaster();
  WaitForHolderTimeout();
  EXPECT_THAT(GetLog().DescribeWait(), HasSubstr("most copies of the result log are empty"));
  cluster_.replication_options.accept_loss = true;
  RebootHost(kMaster);
  StartMaster();
  EXPECT_TRUE(SaveUnits(100, 101));
}

TEST_F(LogReplicatorTest, LogThatWasStoppedHereNeedsNoOtherCopy) {
  cluster_.replication_options.has_takeover = true;
  RebootHost(kMaster);
  LogDirectory(GetDisk(), "log").CreateLatestMarker();
  for (const size_t node : {0, 1}) {
    EraseDisk(node);
    cluster_.StartReplica(node);
  }
  StartMaster();
  EXPECT_TRUE(SaveUnits(100, 110));
  EXPECT_FALSE(LogDirectory(GetDisk(), "log").HasLatestMarker());
}

TEST_F(LogReplicatorTest, AcceptedLossDoesNotShortenALongerLog) {
  const SimulatedFileSystem backup = BackUpDisk(kMaster);
  cluster_.StopProcess(0);
  ASSERT_TRUE(SaveUnits(100, 150));
  cluster_.StopProcess(1);
  RestoreDisk(kMaster, backup);
  RebootHost(kMaster);
  cluster_.StartReplica(0);
  cluster_.replication_options.accept_loss = true;
  StartMaster();
  WaitForHolderTimeout();
  ASSERT_TRUE(SaveUnits(200, 201));
  RestartReplica(1);
  EXPECT_THAT(GetError(ErrorCode::kCorruption), HasSubstr("is older than that of holder 2"));
  for (const size_t node : {size_t{0}, size_t{1}, kMaster}) RebootHost(node);
  for (const size_t node : {0, 1}) cluster_.StartReplica(node);
  StartMaster();
  for (const size_t node : {size_t{0}, size_t{1}, kMaster}) ExpectUnits({0, 150}, node);
}

TEST_F(LogReplicatorTest, ReplicaWhoseFilesAreRemovedStopsAndLosesItsVote) {
  GetDisk(0).RemoveFile(kFirstSegment);
  for (int second = 0; second < 2; ++second) RunFor(1s);
  EXPECT_THAT(GetError(ErrorCode::kSystem, 0), HasSubstr("were removed"));
  EXPECT_FALSE(cluster_.GetNode(0).memory.is_voter);
  RestartReplica(0);
  ExpectUnits({0, 100}, 0);
}

TEST_F(LogReplicatorTest, CommandLeavesTheQueueOnlyOnceItIsCommitted) {
  const LogDirectory directory(GetDisk(0), "log");
  directory.QueueCommand({.kind = SteeringCommand::Kind::kPause, .id = 1});
  LogDirectory(GetDisk(1), "log")
      .QueueCommand({.kind = SteeringCommand::Kind::kExclude, .id = 2, .hosts = {"n1"}});
  cluster_.GetNode(kMaster).is_paused = true;
  for (int count = 0; count < 4; ++count) RunFor(100ms);
  EXPECT_EQ(directory.ListCommands().size(), 1U);
  EXPECT_FALSE(directory.ReadCommittedSteering().is_paused);
  cluster_.GetNode(kMaster).is_paused = false;
  for (int count = 0; count < 4; ++count) RunFor(100ms);
  EXPECT_TRUE(directory.ListCommands().empty());
  EXPECT_TRUE(directory.ReadCommittedSteering().is_paused);
  EXPECT_THAT(directory.ReadCommittedSteering().excluded_hosts, testing::ElementsAre("n1"));
}

TEST_F(LogReplicatorTest, IdleMasterCommitsHeartbeatsAndOneThatCannotCommitAppendsOnlyOne) {
  cluster_.replication_options.has_takeover = true;
  StartMaster();
  const uint64_t position = GetLog().commit_point().position;
  WaitForHolderTimeout();
  EXPECT_GT(GetLog().commit_point().position, position);
  cluster_.GetNode(0).is_paused = cluster_.GetNode(1).is_paused = true;
  for (int count = 0; count < 4; ++count) WaitForHolderTimeout();
  EXPECT_EQ(GetLog().GetUncommittedSize(), kRecordHeaderSize);
}

TEST_F(LogReplicatorTest, EmptyReplicaCatchesUp) {
  EraseDisk(0);
  RestartReplica(0);
  cluster_.StopProcess(1);
  EXPECT_TRUE(SaveUnits(100, 110));
  ExpectUnits({0, 110}, 0);
}

TEST_F(LogReplicatorTest, RecoveryReplicatesTailBeforeAcknowledgingDuplicate) {
  cluster_.StopProcess(0);
  cluster_.StopProcess(1);
  ASSERT_FALSE(SaveUnits(100, 101));
  cluster_.StartReplica(0);
  cluster_.StartReplica(1);
  StartMaster();
  ASSERT_TRUE(SaveUnits(100, 101));
  EraseDisk(kMaster);
  StartMaster();
  ExpectUnits({0, 101});
}

TEST_F(LogReplicatorTest, RepairsDamageOnEveryDisk) {
  ASSERT_TRUE(SaveUnits(100, 103));  // After the snapshot.
  for (const size_t node : {size_t{0}, size_t{1}, kMaster}) cluster_.StopProcess(node);
  for (const uint64_t unit_id : {10, 50, 101}) DamageUnit(unit_id);
  for (const uint64_t unit_id : {50, 70}) DamageUnit(unit_id, 0);
  for (const uint64_t unit_id : {10, 102}) DamageUnit(unit_id, 1);
  cluster_.StartReplica(0);
  cluster_.StartReplica(1);
  StartMaster();
  for (int second = 0; second < 3; ++second) RunFor(1s);
  EXPECT_TRUE(GetLog().IsVerified());
  for (const size_t node : {size_t{0}, size_t{1}, kMaster}) ExpectUnits({0, 103}, node);
}

TEST_F(LogReplicatorTest, FinalScrubRepairsRecordsOfThisEpoch) {
  for (const uint64_t unit_id : {0, 50, 99}) DamageUnit(unit_id);
  ASSERT_TRUE(ScrubCommittedRecords());
  ExpectUnits({0, 100});
}

TEST_F(LogReplicatorTest, FinalScrubRepairsEveryReplica) {
  for (const uint64_t unit_id : {0, 50}) DamageUnit(unit_id, 0);
  for (const uint64_t unit_id : {50, 99}) DamageUnit(unit_id, 1);
  DamageUnit(99);
  ASSERT_TRUE(ScrubCommittedRecords());
  for (const size_t node : {size_t{0}, size_t{1}, kMaster}) ExpectUnits({0, 100}, node);
}

TEST_F(LogReplicatorTest, FinalScrubDoesNotWaitForStoppedReplica) {
  cluster_.StopProcess(0);
  DamageUnit(50, 1);
  WaitForHolderTimeout();
  ASSERT_TRUE(ScrubCommittedRecords());
  ExpectUnits({0, 100}, 1);
}

TEST_F(LogReplicatorTest, ScrubsOldRecordsOfALargeLogDuringTheRun) {
  cluster_.replication_options.unscrubbed_size = 20 * kResultSize;
  cluster_.replication_options.unscrubbed_rate = 0;
  StartMaster();
  ASSERT_TRUE(SaveUnits(100, 200));
  for (const uint64_t unit_id : {150, 199}) DamageUnit(unit_id);
  RunFor(1s);
  ASSERT_EQ(Verify().damaged_ranges.size(), 1U);
  EXPECT_EQ(Verify().damaged_ranges[0].begin, positions_[199]);
}

TEST_F(LogReplicatorTest, FinalScrubReportsDamageThatEveryDiskHas) {
  for (const size_t node : {size_t{0}, size_t{1}, kMaster}) DamageUnit(30, node);
  EXPECT_FALSE(ScrubCommittedRecords());
  EXPECT_THAT(GetError(ErrorCode::kCorruption), HasSubstr("no replica has an intact copy"));
}

TEST_F(LogReplicatorTest, FinalScrubRepairsOriginThatFollows) {
  for (const size_t node : {kMaster, size_t{0}}) cluster_.StopProcess(node);
  cluster_.StartReplica(kMaster);
  StartMaster(0);
  RunFor(1s);
  ASSERT_TRUE(SaveUnits(100, 200, 0));
  DamageUnit(150);
  ASSERT_TRUE(ScrubCommittedRecords(0));
  ExpectUnits({0, 200});
}

TEST_F(LogReplicatorTest, RepairsDamageThatCatchUpFinds) {
  DamageUnit(30);
  EraseDisk(0);
  RestartReplica(0);
  ExpectUnits({0, 100});
  ExpectUnits({0, 100}, 0);
}

TEST_F(LogReplicatorTest, ReportsDamageThatEveryDiskHas) {
  for (const size_t node : {size_t{0}, size_t{1}, kMaster}) DamageUnit(30, node);
  StartMaster();
  EXPECT_THAT(GetError(ErrorCode::kCorruption), HasSubstr("unit ids 30; no replica has an intact copy"));
  cluster_.replication_options.accept_loss = true;
  StartMaster();
  EXPECT_FALSE(GetLog().state().saved_units.Contains(30));
  ASSERT_TRUE(SaveUnits(0, 100));
  ExpectUnits({0, 100});
}

TEST_F(LogReplicatorTest, EmptyMasterThatAcceptsLossKeepsTheRecordsAfterTheDamage) {
  for (const size_t node : {0, 1}) DamageUnit(30, node);
  EraseDisk(kMaster);
  RebootHost(kMaster);
  cluster_.replication_options.accept_loss = true;
  StartMaster();
  ASSERT_TRUE(GetLog().IsReady());
  EXPECT_EQ(FormatUnitIds(RangeSet(0, 100).Subtract(GetLog().state().saved_units)), "30");
  ASSERT_TRUE(SaveUnits(30, 31));
  for (const size_t node : {0, 1}) RestartReplica(node);
  for (int second = 0; second < 3; ++second) RunFor(1s);
  for (const size_t node : {size_t{0}, size_t{1}, kMaster}) ExpectUnits({0, 100}, node);
}

TEST_F(LogReplicatorTest, ReplicaWithFailedSyncDoesNotVote) {
  cluster_.StopProcess(1);
  GetDisk(0).ScheduleFailures(1, 1);
  EXPECT_FALSE(SaveUnits(100, 101));
  EXPECT_THAT(GetError(ErrorCode::kSystem, 0), HasSubstr("Input/output error"));
}

TEST_F(LogReplicatorTest, ReplicaWithFullDiskVotesAgainWhenThereIsSpace) {
  cluster_.StopProcess(1);
  GetDisk(0).SetCapacity(GetDisk(0).GetUsedSize());
  EXPECT_FALSE(SaveUnits(100, 110));
  RunFor(500ms);
  EXPECT_THAT(GetLog().DescribeWait(), testing::HasSubstr("no space is left on the disk of replica 0"));
  GetDisk(0).ClearFailures();
  RunFor(1s);
  ExpectUnits({0, 110});
  RunFor(500ms);
  EXPECT_EQ(GetLog().DescribeWait(), "");
}

TEST_F(LogReplicatorTest, ReplicaRefusesMalformedAndUnexpectedFrames) {
  LogReplica& replica = *cluster_.GetNode(0).replica;
  EXPECT_THAT([&] { replica.HandleFrame(999, Bytes{7}); }, ThrowsWithText("malformed"));
  const ReplicationMessage start{ReplicationMessage::Kind::kStart, GetLog().epoch()};
  EXPECT_THAT([&] { replica.HandleFrame(999, Serialize(start)); }, ThrowsWithText("has no promise"));
  ExpectUnits({0, 100}, 0);
}

}  // namespace
}  // namespace metacomm
