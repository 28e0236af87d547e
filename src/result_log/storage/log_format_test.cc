// Every later release must open the files in testdata/. Never regenerate them; add a directory per version.
#include "spool/spool.h"
#include "testing/test_cluster.h"

namespace metacomm {
namespace {

class LogFormatTest : public LogClusterTest {
 protected:
  LogFormatTest() {
    const std::string root = METACOMM_SOURCE_DIRECTORY "/src/result_log/testdata/version1/";
    for (const std::string directory : {"log/", "spool/"}) {
      for (const std::string& name : GetPosixFileSystem().ListDirectory(root + directory)) {
        const std::string path = directory + name;
        ReplaceFile(path, ReadFile(root + path), {}, GetDisk());
      }
    }
  }
};

TEST_F(LogFormatTest, ReadsVersion1Log) {
  const VerificationReport report = Verify();
  EXPECT_TRUE(report.damaged_ranges.empty() && report.is_index_intact && report.is_snapshot_consistent);
  ResultReader reader(GetDisk(), "log");
  const LogState& state = reader.state();
  EXPECT_EQ(state.job.value().attributes, "attributes");
  EXPECT_EQ(AsText(state.job->result_type), "result");
  EXPECT_THAT(state.job->round_ends, testing::ElementsAre(8, 12));
  EXPECT_EQ(AsText(state.types.at(kTestTypeId)), "test type");
  EXPECT_EQ(state.attempts.at(8), (AttemptCounts{2, 1}));
  EXPECT_EQ(state.failed_units, RangeSet::Of(7));
  EXPECT_EQ(reader.ReadFailure(7).message, "crashed");
  std::map<uint64_t, size_t> sizes;
  reader.ScanResults({0, 12}, [&](uint64_t unit_id, const StoredResult& result) {
    EXPECT_EQ(AsText(result.bytes), AsText(MakeTestResult(unit_id, 1, result.bytes.size())));
    sizes[unit_id] = result.bytes.size();
  });
  EXPECT_EQ(sizes,
            (decltype(sizes){{0, 16}, {1, 16}, {2, 16}, {3, 19}, {4, 20}, {5, 300}, {6, 22}, {10, 16}}));
}

TEST_F(LogFormatTest, ResumesVersion1Log) {
  cluster_.log_options.segment_size = 512;  // Below the size of its first segment.
  StartMaster();
  constexpr size_t kLargeSize = kMaxBatchPayloadSize + 17;
  EXPECT_EQ(AppendTestBatch(GetLog(), MakeTestFragments(9, 1, kLargeSize)[0]).new_units, RangeSet::Of(9));
  GetLog().AppendGeneration({.discarded_units = {7, 8}});
  ASSERT_TRUE(SaveUnits(0, 12));
  EXPECT_TRUE(Verify().IsSuccess());
  EXPECT_TRUE(AsText(ResultReader(GetDisk(), "log").ReadResult(9).bytes) ==
              AsText(MakeTestResult(9, 1, kLargeSize)));
}

TEST_F(LogFormatTest, ReplacesSnapshotFileOfVersion1) {
  const LogDirectory directory(GetDisk(), "log");
  const uint64_t position = directory.ReadSnapshot().value().state.end_position;
  StartMaster();
  CloseMaster();
  EXPECT_GT(directory.ReadSnapshot().value().state.end_position, position);
  EXPECT_EQ(directory.GetSnapshotPath(), "log/snapshot");
}

TEST_F(LogFormatTest, ReadsVersion1Spool) {
  Spool spool(GetDisk(), "spool", cluster_.log_options.run_id);
  ASSERT_EQ(spool.recovered_count(), 2U);
  EXPECT_EQ(AsText(spool.Read(1)), "second");
}

}  // namespace
}  // namespace metacomm
