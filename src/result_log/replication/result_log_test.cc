// Appending, deduplication and reading, without replicas.
#include "result_log/reader/position_reader.h"
#include "testing/log_scan.h"
#include "testing/test_cluster.h"

namespace metacomm {
namespace {

using testing::HasSubstr;

class ResultLogTest : public LogClusterTest {
 protected:
  ResultLogTest() { StartMaster(); }

  void RestartAfterPowerLoss() {
    cluster_.StopProcess(kMaster);
    GetDisk().LosePower(true);
    StartMaster();
  }
  std::string ReadResult(uint64_t unit_id) {
    return std::string(AsText(ResultReader(GetDisk(), "log").ReadResult(unit_id).bytes));
  }
};

constexpr size_t kLargeSize = 2 * kMaxBatchPayloadSize + 17;

TEST_F(ResultLogTest, KeepsFirstResultOfEachUnit) {
  const auto first = AppendTestBatch(GetLog(), MakeTestBatch({2, 4}, 1, 10, true));
  const auto second = AppendTestBatch(GetLog(), MakeTestBatch({0, 6}, 2, 10, true));
  EXPECT_EQ(first.duplicate_count, 0U);
  EXPECT_EQ(second.duplicate_count, 2U);
  EXPECT_EQ(FormatUnitIds(second.new_units), "0-1, 4-5");
  cluster_.RunUntilIdle();
  RestartAfterPowerLoss();
  EXPECT_EQ(AppendTestBatch(GetLog(), MakeTestBatch({0, 6}, 3, 10)).duplicate_count, 6U);
  for (uint64_t unit_id = 0; unit_id < 6; ++unit_id) {
    EXPECT_EQ(ReadResult(unit_id), AsText(MakeTestResult(unit_id, unit_id / 2 == 1 ? 1 : 2, 10 + unit_id)));
  }
}

TEST_F(ResultLogTest, AcknowledgesDuplicateOnlyAfterFirstCopy) {
  const ResultBatch batch = MakeTestBatch({0, 1}, 1, 10);
  const uint64_t sequence = AppendTestBatch(GetLog(), batch).sequence;
  EXPECT_EQ(AppendTestBatch(GetLog(), batch).sequence, sequence);
  GetLog().Flush();
  EXPECT_LT(committed_sequence_, sequence);
  cluster_.RunUntilIdle();
  EXPECT_EQ(std::exchange(committed_sequence_, 0), sequence);
  EXPECT_EQ(AppendTestBatch(GetLog(), batch).sequence, sequence);
  cluster_.RunUntilIdle();
  EXPECT_EQ(committed_sequence_, sequence);
}

TEST_F(ResultLogTest, ReaderDoesNotSeeUnsavedRecords) {
  ASSERT_TRUE(SaveUnits(0, 2));
  AppendTestBatch(GetLog(), MakeTestBatch({2, 3}, 1, kResultSize));
  GetLog().Flush();
  cluster_.GetNode(kMaster).executor->RunStep(Executor::Queue::kCommit);
  ResultReader reader(GetDisk(), "log");
  EXPECT_THAT([&] { reader.ReadResult(2); }, ThrowsWithText("unit 2 has no saved result"));
  cluster_.RunUntilIdle();
  reader.Refresh();
  EXPECT_EQ(reader.ReadResult(2).host, "host");
}

TEST_F(ResultLogTest, SnapshotWaitsForItsCommit) {
  ManualExecutor& executor = *cluster_.GetNode(kMaster).executor;
  for (uint64_t unit_id = 0; unit_id < 100; ++unit_id) {
    AppendTestBatch(GetLog(), MakeTestBatch(RangeSet::Of(unit_id), 1, kResultSize));
    GetLog().Flush();
  }
  // The first group has one record. Its task and completion run; the second group's do not.
  executor.RunStep(Executor::Queue::kCommit);
  executor.RunStep(Executor::Queue::kCommit);
  GetLog().Flush();
  executor.Drain(Executor::Queue::kSnapshot);
  ExpectUnits({0, 1});
}

TEST_F(ResultLogTest, PreparedSnapshotIsWrittenAlthoughALaterRecordIsUncommitted) {
  ASSERT_TRUE(SaveUnits(0, 3));
  GetLog().PrepareSnapshot();
  AppendTestBatch(GetLog(), MakeTestBatch({3, 4}, 1, kResultSize));
  CloseMaster();
  EXPECT_TRUE(GetDisk().OpenFile("log/index", OpenMode::kRead));
}

TEST_F(ResultLogTest, ReaderSeesSavedRecordsAfterPowerLoss) {
  ASSERT_TRUE(SaveUnits(0, 3));
  cluster_.StopProcess(kMaster);
  GetDisk().LosePower(true);
  ExpectUnits({0, 3});
}

TEST_F(ResultLogTest, SavesLargeResultFromOneExecutionAcrossRestarts) {
  const auto first = MakeTestFragments(4, 1, kLargeSize);
  const auto second = MakeTestFragments(4, 2, kLargeSize);
  for (const ResultBatch& fragment : {first[0], second[2], first[1], second[0], second[0]}) {
    EXPECT_TRUE(AppendTestBatch(GetLog(), fragment).new_units.empty());
    cluster_.RunUntilIdle();
    RestartAfterPowerLoss();
  }
  EXPECT_THAT([&] { ReadResult(4); }, ThrowsWithText("no saved result"));
  EXPECT_EQ(AppendTestBatch(GetLog(), second[1]).new_units, RangeSet::Of(4));
  EXPECT_TRUE(AppendTestBatch(GetLog(), first[2]).new_units.empty());
  EXPECT_EQ(AppendTestBatch(GetLog(), first[0]).duplicate_count, 1U);
  EXPECT_TRUE(GetLog().state().partial_results.empty());
  cluster_.RunUntilIdle();
  EXPECT_TRUE(ReadResult(4) == AsText(MakeTestResult(4, 2, kLargeSize)));
}

TEST_F(ResultLogTest, ReturnedPositionsLocateResultsWhichAreCountedBySite) {
  ResultLog::AppendOutcome large;
  for (const ResultBatch& fragment : MakeTestFragments(3, 1, kLargeSize))
    large = AppendTestBatch(GetLog(), fragment);
  ResultBatch batch = MakeTestBatch({2, 6}, 1, 10);
  batch.site = 4;
  const ResultLog::AppendOutcome small = AppendTestBatch(GetLog(), batch);
  cluster_.RunUntilIdle();
  PositionReader reader(LogDirectory(GetDisk(), "log"), small.sequence);
  EXPECT_TRUE(AsText(reader.ReadFragments(3, large.positions).bytes) ==
              AsText(MakeTestResult(3, 1, kLargeSize)));
  EXPECT_EQ(ParseResultBatch(reader.ReadRecord(small.positions.at(0), RecordType::kBatch).body).units,
            small.new_units);
  RestartAfterPowerLoss();
  EXPECT_EQ(GetLog().state().site_saved_counts, (std::map<SiteIndex, uint64_t>{{1, 1}, {4, 3}}));
}

TEST_F(ResultLogTest, LogGrowsLinearlyWithTheRounds) {
  JobRecord job;
  GetLog().AppendJob(job);
  while (job.unit_count < 2000) {
    job.round_ends.push_back(++job.unit_count);
    GetLog().AppendAddition({AdditionKind::kRound, job.unit_count - 1, job.unit_count});
  }
  EXPECT_LT(GetLog().state().end_position, 2000 * 40);
  cluster_.RunUntilIdle();
  RestartAfterPowerLoss();
  EXPECT_EQ(Serialize(*GetLog().state().job), Serialize(job));
}

TEST_F(ResultLogTest, ScansAgreeInUnitOrderAndLogOrder) {
  RangeSet units(0, 2);
  units.Insert(5, 8);
  AppendTestBatch(GetLog(), MakeTestFragments(6, 9, kLargeSize)[0]);  // Never completed.
  for (const ResultBatch& fragment : MakeTestFragments(3, 1, kLargeSize)) AppendTestBatch(GetLog(), fragment);
  AppendTestBatch(GetLog(), MakeTestBatch(units, 1, 9, true));
  AppendTestBatch(GetLog(), MakeTestBatch({2, 3}, 1, 0));
  GetLog().AppendFailure({4, "old"});
  GetLog().AppendGeneration({.discarded_units = {4, 5}});
  GetLog().AppendFailure({4, "new"});
  cluster_.RunUntilIdle();
  using Results = std::vector<std::pair<uint64_t, size_t>>;
  Results results;
  const auto add_result = [&](uint64_t unit_id, const StoredResult& result) {
    EXPECT_TRUE(AsText(result.bytes) == AsText(MakeTestResult(unit_id, 1, result.bytes.size())));
    results.emplace_back(unit_id, result.bytes.size());
  };
  ResultReader reader(GetDisk(), "log");
  ResultReader(reader).ScanResults({1, 7}, add_result);
  EXPECT_EQ(std::exchange(results, {}), (Results{{1, 10}, {2, 0}, {3, kLargeSize}, {5, 14}, {6, 15}}));
  std::string messages;
  ScanLog(GetDisk(), add_result, [&](const UnitFailure& failure) { messages += failure.message; });
  EXPECT_EQ(results, (Results{{3, kLargeSize}, {0, 9}, {1, 10}, {5, 14}, {6, 15}, {7, 9}, {2, 0}}));
  EXPECT_EQ(messages, "new");
  EXPECT_EQ(reader.ReadFailure(4).message, "new");
}

TEST_F(ResultLogTest, FailureExcludesResultUntilRetry) {
  GetLog().AppendAttempts(0, {2, 1});
  GetLog().AppendAttempts(1, {1, 3});
  GetLog().AppendFailure({0, "crashed", "arm", "n1", 3});
  cluster_.RunUntilIdle();
  RestartAfterPowerLoss();
  EXPECT_EQ(GetLog().state().attempts, (std::map<uint64_t, AttemptCounts>{{1, {1, 3}}}));
  ASSERT_TRUE(SaveUnits(0, 2));
  GetLog().AppendFailure({1, "late"});
  EXPECT_EQ(GetLog().state().failed_units, RangeSet::Of(0));
  EXPECT_TRUE(GetLog().state().attempts.empty());
  EXPECT_FALSE(Verify().IsSuccess());
  GetLog().AppendGeneration({.discarded_units = {0, 1}});
  ASSERT_TRUE(SaveUnits(0, 2));
  EXPECT_TRUE(Verify().IsSuccess());
}

TEST_F(ResultLogTest, RestartDoesNotReadPayload) {
  ASSERT_TRUE(SaveUnits(0, 2000));
  cluster_.StopProcess(kMaster);
  const uint64_t initial_read_size = GetDisk().read_size();
  cluster_.StartMaster(kMaster);
  EXPECT_EQ(GetLog().state().saved_units.size(), 2000U);
  EXPECT_LT(GetDisk().read_size() - initial_read_size, 2 * cluster_.log_options.snapshot_interval);
  EXPECT_FALSE(GetLog().IsVerified());
  cluster_.RunUntilIdle();
  EXPECT_TRUE(GetLog().IsVerified());
}

TEST_F(ResultLogTest, FailedSyncStopsAcknowledgementsAndRecoveryRewritesTail) {
  ASSERT_TRUE(SaveUnits(0, 1));
  GetDisk().ScheduleFailures(1, 1);
  EXPECT_FALSE(SaveUnits(1, 2));
  EXPECT_THAT(GetError(ErrorCode::kSystem), HasSubstr("sync log/"));
  StartMaster();
  ASSERT_TRUE(SaveUnits(1, 2));  // A duplicate of the record that only the page cache had.
  RestartAfterPowerLoss();
  ExpectUnits({0, 2});
}

TEST_F(ResultLogTest, FullDiskDelaysAcknowledgementsUntilThereIsSpace) {
  ASSERT_TRUE(SaveUnits(0, 1));
  GetDisk().SetCapacity(GetDisk().GetUsedSize() + 100);
  EXPECT_FALSE(SaveUnits(1, 3));
  RunFor(1s);
  EXPECT_THAT(GetLog().DescribeWait(), HasSubstr("no space is left"));
  ExpectUnits({0, 1});
  GetDisk().ClearFailures();
  RunFor(1s);
  EXPECT_FALSE(GetLog().IsDiskFull());
  RestartAfterPowerLoss();
  ExpectUnits({0, 3});
}

TEST_F(ResultLogTest, DetectsOldDiskByCommitPoint) {
  ASSERT_TRUE(SaveUnits(0, 1));
  const CommitPoint early_point = GetLog().commit_point();
  SimulatedFileSystem backup;
  backup.CopyFrom(GetDisk(), true);
  const HolderMemory memory = cluster_.GetNode(kMaster).memory;
  StartMaster();
  ASSERT_TRUE(SaveUnits(1, 2));
  const CommitPoint lost_point = GetLog().commit_point();
  cluster_.StopProcess(kMaster);
  GetDisk().CopyFrom(backup, true);
  cluster_.GetNode(kMaster).memory = memory;
  StartMaster();
  EXPECT_FALSE(GetLog().Contains(lost_point));
  // The same epoch and position, with other contents.
  ASSERT_TRUE(SaveUnits(2, 3));
  ASSERT_EQ(GetLog().commit_point().position, lost_point.position);
  EXPECT_FALSE(GetLog().Contains(lost_point));
  ASSERT_TRUE(SaveUnits(3, 4));
  EXPECT_FALSE(GetLog().Contains(lost_point));
  EXPECT_TRUE(GetLog().Contains(early_point));
}

TEST_F(ResultLogTest, RefusesLogOfAnotherJob) {
  ASSERT_TRUE(SaveUnits(0, 1));
  ++cluster_.log_options.run_id;
  for (const char* path : {"", "log/promise"}) {
    GetDisk().RemoveFile(path);
    StartMaster();
    EXPECT_THAT(GetError(ErrorCode::kInvalidArgument), HasSubstr("belongs to another run"));
  }
  ExpectUnits({0, 1});
}

TEST_F(ResultLogTest, RefusesUnknownFormatVersion) {
  uint64_t position = GetLog().state().end_position;
  uint64_t chained_hash = GetLog().state().chained_hash;
  Bytes body = EncodeEpochRecord(cluster_.log_options.run_id, 9);
  body[3] = 5;
  WriteRecord(*GetDisk().OpenFile(kFirstSegment, OpenMode::kWrite), RecordType::kEpoch, body, position,
              chained_hash);
  StartMaster();
  EXPECT_THAT(GetError(ErrorCode::kInvalidArgument), HasSubstr("has format version 5"));
}

TEST_F(ResultLogTest, RefusesUnknownRecordType) {
  uint64_t position = GetLog().state().end_position;
  uint64_t chained_hash = GetLog().state().chained_hash;
  WriteRecord(*GetDisk().OpenFile(kFirstSegment, OpenMode::kWrite), RecordType{200}, {}, position,
              chained_hash);
  cluster_.replication_options.accept_loss = true;
  StartMaster();
  EXPECT_THAT(GetError(ErrorCode::kInvalidArgument), HasSubstr("a record of type 200"));
  EXPECT_EQ(GetDisk().OpenFile(kFirstSegment, OpenMode::kRead)->GetSize(), position);
}

TEST_F(ResultLogTest, RefusesUnknownSnapshotSection) {
  CloseMaster();
  const LogDirectory directory(GetDisk(), "log");
  const LogSnapshot snapshot = directory.ReadSnapshot().value();
  Bytes state = Serialize(snapshot.state);
  ASSERT_EQ(state.back(), 0);  // The count of sections.
  state.pop_back();
  state.insert(state.end(), {1, 120, 0});
  directory.WriteSnapshot(snapshot.index, {}, state);
  EXPECT_THROW(ResultReader(GetDisk(), "log"), Error);
  StartMaster();
  EXPECT_THAT(GetError(ErrorCode::kInvalidArgument), HasSubstr("a section with tag 120"));
}

}  // namespace
}  // namespace metacomm
