// What a start reads of the segments that an earlier process has checked.
#include "testing/test_cluster.h"

namespace metacomm {
namespace {

class LogScrubberTest : public LogClusterTest {
 protected:
  static constexpr uint64_t kSegmentSize = 100000, kSavedCount = 4000;

  void SetUp() override {
    cluster_.log_options.segment_size = kSegmentSize;
    cluster_.log_options.read_size = 1000;
    StartMaster();
    ASSERT_TRUE(SaveUnits(0, kSavedCount));
    log_size_ = GetLog().state().end_position;
    ASSERT_FALSE(GetLog().ScrubRecords(log_size_));
    cluster_.RunUntilIdle();
    ASSERT_TRUE(GetLog().ScrubRecords(log_size_));
    CloseMaster();
  }

  // Returns the number of bytes that a master reads until it may end the run.
  uint64_t RestartMaster() {
    const uint64_t previous_size = GetDisk().read_size();
    StartMaster();
    EXPECT_TRUE(GetLog().IsVerified());
    EXPECT_TRUE(GetLog().ScrubRecords(log_size_));
    CloseMaster();
    return GetDisk().read_size() - previous_size;
  }

  // Damages a record, and keeps the stamp that the segment was checked with valid, as a failing disk does.
  void DamageSilently() {
    DamageUnit(10);
    const LogDirectory directory(GetDisk(), "log");
    CheckedRecords records = directory.ReadCheckedRecords(0).value();
    records.stamp = directory.OpenSegments().GetChangeStamp(0);
    directory.WriteCheckedRecords(0, records);
  }

  uint64_t log_size_ = 0;
};

TEST_F(LogScrubberTest, ReadsOnlyTheLastSegmentAgain) {
  ASSERT_GT(log_size_, 10 * kSegmentSize);
  EXPECT_LT(RestartMaster(), 2 * kSegmentSize);
  EXPECT_LT(RestartMaster(), 2 * kSegmentSize);
}

TEST_F(LogScrubberTest, ChecksAChangedSegment) {
  DamageUnit(10);
  StartMaster();
  EXPECT_THAT(GetError(ErrorCode::kCorruption), testing::HasSubstr(kFirstSegment));
}

TEST_F(LogScrubberTest, FindsARemovedSegment) {
  GetDisk().RemoveFile("log/" + FormatSegmentName(3 * kSegmentSize, ".log"));
  StartMaster();
  GetError(ErrorCode::kCorruption);
}

TEST_F(LogScrubberTest, ChecksASegmentInWhichAReaderHasFoundDamage) {
  DamageSilently();
  RestartMaster();
  EXPECT_THROW(ResultReader(GetDisk(), "log").ReadResult(10), Error);
  StartMaster();
  GetError(ErrorCode::kCorruption);
}

TEST_F(LogScrubberTest, RecoveryChecksEveryRecord) {
  DamageSilently();
  cluster_.replication_options.accept_loss = true;
  StartMaster();
  ExpectUnits(RangeSet(0, kSavedCount).Subtract(RangeSet::Of(10)));
}

}  // namespace
}  // namespace metacomm
