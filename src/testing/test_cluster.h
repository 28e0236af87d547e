// A GoogleTest fixture with one master on a SimulatedLogCluster.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "result_log/reader/result_reader.h"
#include "result_log/reader/verification.h"
#include "testing/simulated_log_cluster.h"
#include "testing/test_batches.h"

namespace metacomm {

class LogClusterTest : public testing::Test {
 protected:
  static constexpr size_t kMaster = SimulatedLogCluster::kMasterNode;
  static constexpr size_t kSpareMaster = SimulatedLogCluster::kSpareMasterNode;
  static constexpr size_t kResultSize = 200;
  static constexpr const char* kFirstSegment = "log/0000000000000000.log";

  LogClusterTest() { cluster_.log_options.segment_size = SegmentedStorage::kDefaultSegmentSize; }

  SimulatedFileSystem& GetDisk(size_t node = kMaster) { return cluster_.GetNode(node).disk; }
  ResultLog& GetLog(size_t node = kMaster) {
    if (const auto& error = cluster_.GetNode(node).error) throw Error(*error);
    return *cluster_.GetNode(node).master;
  }
  // Returns the message of the error that ended the node's process, after checking its code.
  std::string GetError(ErrorCode expected_code, size_t node = kMaster) {
    const auto& error = cluster_.GetNode(node).error;
    EXPECT_TRUE(error && error->code() == expected_code) << (error ? error->what() : "no error");
    return error ? error->what() : "";
  }

  void RunFor(Duration duration) {
    cluster_.RunUntilIdle();
    cluster_.AdvanceTime(duration);
    cluster_.RunUntilIdle();
  }
  void StartMaster(size_t node = kMaster) {
    cluster_.StartMaster(node, [this](uint64_t sequence, CommitPoint) { committed_sequence_ = sequence; });
    cluster_.RunUntilIdle();
  }
  void CloseMaster() {
    GetLog().Close();
    cluster_.StopProcess(kMaster);
  }
  void EraseDisk(size_t node) {
    cluster_.StopProcess(node);
    GetDisk(node).CopyFrom(SimulatedFileSystem(), false);
  }

  // Appends one record per unit. Returns true if they were acknowledged.
  bool SaveUnits(uint64_t begin, uint64_t end, size_t node = kMaster) {
    committed_sequence_ = 0;
    uint64_t sequence = 0;
    AppendTestJob(GetLog(node), end);
    for (uint64_t unit_id = begin; unit_id < end; ++unit_id) {
      positions_[unit_id] = GetLog(node).state().end_position;
      sequence = AppendTestBatch(GetLog(node), MakeTestBatch(RangeSet::Of(unit_id), 1, kResultSize)).sequence;
    }
    cluster_.RunUntilIdle();
    return committed_sequence_ >= sequence;
  }
  void DamageUnit(uint64_t unit_id, size_t node = kMaster) {
    GetDisk(node).DamageFile(kFirstSegment, positions_.at(unit_id) + 100, Bytes(8));
  }

  VerificationReport Verify(size_t node = kMaster) { return VerifyLog(LogDirectory(GetDisk(node), "log")); }
  void ExpectUnits(const RangeSet& units, size_t node = kMaster) {
    EXPECT_TRUE(Verify(node).damaged_ranges.empty());
    ResultReader reader(GetDisk(node), "log");
    ASSERT_EQ(FormatUnitIds(reader.state().saved_units), FormatUnitIds(units));
    units.ForEach([&](uint64_t unit_id) {
      EXPECT_EQ(AsText(reader.ReadResult(unit_id).bytes), AsText(MakeTestResult(unit_id, 1, kResultSize)));
    });
  }

  SimulatedLogCluster cluster_{1};
  uint64_t committed_sequence_ = 0;
  std::map<uint64_t, uint64_t> positions_;  // Of each unit's record.
};

inline auto ThrowsWithText(const std::string& text) {
  return testing::ThrowsMessage<Error>(testing::HasSubstr(text));
}

}  // namespace metacomm
