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

  void RestoreDisk(size_t node, const SimulatedFileSystem& backup, bool keep_identities = false) {
    cluster_.StopProcess(node);
    GetDisk(node).CopyFrom(backup, keep_identities);
  }
  SimulatedFileSystem BackUpDisk(size_t node) {
    SimulatedFileSystem backup;
    backup.CopyFrom(GetDisk(node), true);
    return backup;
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
  EXPECT_EQ(GetLog().DescribeWait(), "the result log is waiting for replica 0 and 1");
  ExpectUnits({0, 110});
  RestartReplica(0);
  ExpectUnits({0, 120});
  ExpectUnits({0, 120}, 0);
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
  RunFor(cluster_.replication_options.quorum_timeout);
  EXPECT_TRUE(SaveUnits(100, 110));
}

TEST_F(LogReplicatorTest, MasterWithoutCommitFileWaitsForBothReplicas) {
  cluster_.StopProcess(1);
  GetDisk().RemoveFile("log/commit");
  StartMaster();
  RunFor(1h);
  EXPECT_THAT(GetLog().DescribeWait(), HasSubstr("waiting for replica 1, because"));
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

// The one case that no disk shows: a block-level rollback while the only current replica is away.
TEST_F(LogReplicatorTest, RolledBackMasterStopsWhenCurrentReplicaReturns) {
  const SimulatedFileSystem backup = BackUpDisk(kMaster);
  cluster_.StopProcess(0);
  ASSERT_TRUE(SaveUnits(100, 110));
  cluster_.StopProcess(1);
  RestoreDisk(kMaster, backup, true);
  cluster_.StartReplica(0);
  StartMaster();
  RunFor(1s);
  RestartReplica(1);
  EXPECT_THAT(GetError(ErrorCode::kCorruption), HasSubstr("is older than that of replica 1"));
  StartMaster();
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
  ASSERT_TRUE(SaveUnits(100, 103));  // After the checkpoint.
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

TEST_F(LogReplicatorTest, ReplicaWithFailedSyncDoesNotVote) {
  cluster_.StopProcess(1);
  GetDisk(0).ScheduleFailures(1, 1);
  EXPECT_FALSE(SaveUnits(100, 101));
  EXPECT_THAT(GetError(ErrorCode::kSystem, 0), HasSubstr("Input/output error"));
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
