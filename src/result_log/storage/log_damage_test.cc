// One test per kind of corruption, without replicas.
#include <fmt/format.h>

#include "testing/log_scan.h"
#include "testing/test_cluster.h"

namespace metacomm {
namespace {

using testing::AllOf;
using testing::HasSubstr;

constexpr uint64_t kUnitCount = 100;

class LogDamageTest : public LogClusterTest {
 protected:
  // Leaves no process running. With `has_snapshot`, the snapshot covers the whole log.
  void WriteLog(bool has_snapshot) {
    cluster_.log_options.snapshot_interval = UINT64_MAX;
    StartMaster();
    ASSERT_TRUE(SaveUnits(0, kUnitCount));
    end_position_ = GetLog().state().end_position;
    has_snapshot ? CloseMaster() : cluster_.StopProcess(kMaster);
  }

  void TruncateLog(uint64_t size) { GetDisk().OpenFile(kFirstSegment, OpenMode::kWrite)->Truncate(size); }

  // The master reports the damage and changes no record; an explicit recovery drops only `lost_units`.
  void ExpectReportAndRecovery(const RangeSet& lost_units) {
    const VerificationReport report = Verify();
    EXPECT_FALSE(report.IsSuccess());
    EXPECT_EQ(FormatUnitIds(report.missing_units), FormatUnitIds(lost_units));
    ASSERT_FALSE(report.damaged_ranges.empty());
    for (int start_count = 0; start_count < 2; ++start_count) {
      StartMaster();
      EXPECT_THAT(GetError(ErrorCode::kCorruption),
                  AllOf(HasSubstr(report.damaged_ranges[0].location), HasSubstr("metacomm recover")));
    }
    cluster_.replication_options.accept_loss = true;
    StartMaster();
    ExpectUnits(RangeSet(0, kUnitCount).Subtract(lost_units));
    EXPECT_EQ(GetLog().state().saved_units.size(), kUnitCount - lost_units.size());
    ASSERT_TRUE(SaveUnits(0, kUnitCount));
    CloseMaster();
    cluster_.replication_options.accept_loss = false;
    StartMaster();
    EXPECT_TRUE(GetLog().IsVerified());
    ExpectUnits({0, kUnitCount});
    EXPECT_TRUE(Verify().IsSuccess());
  }

  uint64_t end_position_ = 0;
};

TEST_F(LogDamageTest, DropsRecordThatIsTornAtAnyByte) {
  StartMaster();
  ASSERT_TRUE(SaveUnits(0, 2));
  const uint64_t begin = GetLog().state().end_position;
  const uint64_t end = AppendTestBatch(GetLog(), MakeTestBatch({2, 3}, 1, kResultSize)).sequence;
  GetLog().Flush();
  cluster_.GetNode(kMaster).executor->RunStep(Executor::Queue::kCommit);
  cluster_.StopProcess(kMaster);
  SimulatedFileSystem backup;
  backup.CopyFrom(GetDisk(), true);
  for (uint64_t size = begin; size < end; ++size) {
    cluster_.StopProcess(kMaster);
    GetDisk().CopyFrom(backup, true);
    TruncateLog(size);
    EXPECT_EQ(Verify().uncommitted_size, size - begin);
    StartMaster();
    ExpectUnits({0, 2});
    ASSERT_TRUE(SaveUnits(2, 3));
    ExpectUnits({0, 3});
  }
}

TEST_F(LogDamageTest, DropsGarbageAfterLastRecord) {
  WriteLog(true);
  GetDisk().OpenFile(kFirstSegment, OpenMode::kWrite)->Write(end_position_, MakeTestResult(0, 0, 5000));
  EXPECT_TRUE(Verify().IsSuccess());
  StartMaster();
  ExpectUnits({0, kUnitCount});
  EXPECT_EQ(Verify().uncommitted_size, 0U);
}

TEST_F(LogDamageTest, DetectsFlippedBitInEveryByte) {
  StartMaster();
  ASSERT_TRUE(SaveUnits(0, 3));
  CloseMaster();
  const std::string contents = ReadFile(kFirstSegment, GetDisk());
  for (size_t offset = 0; offset < contents.size(); ++offset) {
    GetDisk().DamageFile(kFirstSegment, offset,
                         Bytes{static_cast<uint8_t>(contents[offset] ^ 1 << offset % 8)});
    ASSERT_EQ(Verify().damaged_ranges.size(), 1U) << offset;
    GetDisk().DamageFile(kFirstSegment, 0, AsBytes(contents));
  }
}

TEST_F(LogDamageTest, NamesOffsetAndUnitsOfZeroedBlock) {
  WriteLog(true);
  GetDisk().DamageFile(kFirstSegment, positions_[10] + 5, Bytes(positions_[39] - positions_[10]));
  const auto names_damage = AllOf(HasSubstr(fmt::format("{} at offset {}", kFirstSegment, positions_[10])),
                                  HasSubstr("unit ids 10-39"));
  EXPECT_THAT(DescribeDamage(Verify().damaged_ranges.at(0)), names_damage);
  ResultReader reader(GetDisk(), "log");
  EXPECT_THAT([&] { reader.ReadResult(10); }, testing::ThrowsMessage<Error>(names_damage));
  EXPECT_THAT([&] { ScanLog(GetDisk(), [](uint64_t, const StoredResult&) {}, nullptr); },
              testing::ThrowsMessage<Error>(names_damage));
  EXPECT_EQ(reader.ReadResult(40).bytes.size(), kResultSize);
  ExpectReportAndRecovery({10, 40});
}

TEST_F(LogDamageTest, ReportsDamageInSeveralPlaces) {
  for (const bool has_snapshot : {false, true}) {
    EraseDisk(kMaster);
    WriteLog(has_snapshot);
    RangeSet lost_units;
    for (const uint64_t unit_id : {0, 50, 99}) {
      DamageUnit(unit_id);
      lost_units.Insert(unit_id);
    }
    EXPECT_EQ(Verify().damaged_ranges.size(), 3U);
    ExpectReportAndRecovery(lost_units);
  }
}

TEST_F(LogDamageTest, ReportsDamagedFirstRecord) {
  WriteLog(true);
  GetDisk().DamageFile(kFirstSegment, 0, Bytes(40));
  ExpectReportAndRecovery({});
}

TEST_F(LogDamageTest, ReportsTruncationOfSavedRecords) {
  WriteLog(false);
  TruncateLog(positions_[90]);
  ExpectReportAndRecovery({90, kUnitCount});
}

TEST_F(LogDamageTest, ReportsTruncationWithoutCommitFile) {
  WriteLog(true);
  GetDisk().RemoveFile("log/commit");
  TruncateLog(positions_[90] + 7);
  ExpectReportAndRecovery({90, kUnitCount});
}

TEST_F(LogDamageTest, ReportsMisdirectedWrite) {
  WriteLog(true);
  const std::string record =
      ReadFile(kFirstSegment, GetDisk()).substr(positions_[5], positions_[6] - positions_[5]);
  GetDisk().DamageFile(kFirstSegment, positions_[20], AsBytes(record));
  ExpectReportAndRecovery({20, 21});
}

TEST_F(LogDamageTest, ReportsMissingSegment) {
  constexpr uint64_t kSegmentSize = 4096;
  cluster_.log_options.segment_size = kSegmentSize;
  WriteLog(true);
  GetDisk().RemoveFile("log/" + FormatSegmentName(kSegmentSize, ".log"));
  RangeSet lost_units;
  for (uint64_t unit_id = 0; positions_[unit_id] < 2 * kSegmentSize; ++unit_id) {
    if (positions_[unit_id + 1] > kSegmentSize) lost_units.Insert(unit_id);
  }
  ExpectReportAndRecovery(lost_units);
}

TEST_F(LogDamageTest, ToleratesLossOfDerivedFiles) {
  for (const char* path : {"log/snapshot", "log/index", "log/commit", "log/promise"}) {
    for (const bool is_removed : {false, true}) {
      SCOPED_TRACE(path);
      EraseDisk(kMaster);
      WriteLog(true);
      is_removed ? GetDisk().RemoveFile(path) : GetDisk().DamageFile(path, 14, Bytes(8, 0xff));
      ExpectUnits({0, kUnitCount});
      StartMaster();
      ASSERT_TRUE(SaveUnits(0, kUnitCount + 1));
      CloseMaster();
      ExpectUnits({0, kUnitCount + 1});
      EXPECT_TRUE(Verify().IsSuccess());
    }
  }
}

TEST_F(LogDamageTest, VerificationReportsDuplicateAndInvalidUnits) {
  WriteLog(true);
  uint64_t chained_hash = kAnyHash;
  WriteRecord(*GetDisk().OpenFile(kFirstSegment, OpenMode::kWrite), RecordType::kBatch,
              EncodeResultBatch(MakeTestBatch({kUnitCount - 1, kUnitCount + 1}, 2, 8)), end_position_,
              chained_hash);
  LogDirectory::WriteCommitPoint(*GetDisk().OpenFile("log/commit", OpenMode::kWrite), {1, end_position_});
  const VerificationReport report = Verify();
  EXPECT_EQ(report.duplicate_units, RangeSet::Of(kUnitCount - 1));
  EXPECT_EQ(report.invalid_units, RangeSet::Of(kUnitCount));
  EXPECT_FALSE(report.IsSuccess());
}

}  // namespace
}  // namespace metacomm
