#include <random>

#include "testing/log_scan.h"
#include "testing/test_cluster.h"

namespace metacomm {
namespace {

class LogGenerationTest : public LogClusterTest {
 protected:
  LogGenerationTest() {
    StartMaster();
    AppendTestJob(GetLog(), kUnitCount);
  }

  uint64_t GetGeneration() { return GetLog().state().generations.GetGeneration(); }
  ResultLog::AppendOutcome AppendInGeneration(ResultBatch batch, uint64_t generation) {
    batch.generation = generation;
    return GetLog().AppendBatch(EncodeResultBatch(batch), batch);
  }

  // Checks that both scans return exactly the results of `executions`, which are by unit id.
  void ExpectExecutions(const std::map<uint64_t, Incarnation>& executions) {
    cluster_.RunUntilIdle();
    std::map<uint64_t, Incarnation> found;
    const auto add_result = [&](uint64_t unit_id, const StoredResult& result) {
      EXPECT_TRUE(AsText(result.bytes) ==
                  AsText(MakeTestResult(unit_id, result.incarnation, result.bytes.size())));
      EXPECT_TRUE(found.emplace(unit_id, result.incarnation).second);
    };
    ResultReader reader(GetDisk(), "log");
    reader.ScanResults({0, kUnitCount}, add_result);
    EXPECT_EQ(std::exchange(found, {}), executions);
    ScanLog(GetDisk(), add_result, nullptr);
    EXPECT_EQ(found, executions);
    for (const auto& [unit_id, execution] : executions)
      EXPECT_EQ(reader.ReadResult(unit_id).incarnation, execution);
  }

  static constexpr uint64_t kUnitCount = 40;
};

TEST_F(LogGenerationTest, LateCopyDoesNotRestoreDiscardedResult) {
  AppendInGeneration(MakeTestBatch({0, 3}, 1, 8), 0);
  GetLog().AppendGeneration({.discarded_units = {1, 2}});
  cluster_.RunUntilIdle();
  cluster_.StopProcess(kMaster);
  StartMaster();
  const ResultLog::AppendOutcome outcome = AppendInGeneration(MakeTestBatch({0, 4}, 1, 8), 0);
  EXPECT_EQ(outcome.new_units, RangeSet::Of(3));
  EXPECT_TRUE(outcome.has_stale_units);
  EXPECT_TRUE(AppendInGeneration(MakeTestBatch({1, 2}, 3, 8), GetGeneration() + 1).new_units.empty());
  AppendInGeneration(MakeTestBatch({1, 2}, 2, 8), GetGeneration());
  ExpectExecutions({{0, 1}, {1, 2}, {2, 1}, {3, 1}});
}

TEST_F(LogGenerationTest, ScanVisitsALargeResultBelowALimit) {
  for (const ResultBatch& fragment : MakeTestFragments(0, 1, kMaxBatchPayloadSize + 1))
    AppendTestBatch(GetLog(), fragment);
  cluster_.RunUntilIdle();
  LogDirectory(GetDisk(), "log").QueueCommand({.kind = SteeringCommand::Kind::kLimit, .id = 1, .value = 1});
  RangeSet units;
  ScanLog(
      GetDisk(), [&](uint64_t unit_id, const StoredResult&) { units.Insert(unit_id); },
      [](const UnitFailure&) {});
  EXPECT_EQ(units, RangeSet::Of(0));
}

TEST_F(LogGenerationTest, DiscardsFragmentsOfEarlierGeneration) {
  const std::vector<ResultBatch> fragments = MakeTestFragments(0, 1, kMaxBatchPayloadSize + 1);
  for (const ResultBatch& fragment : fragments) AppendInGeneration(fragment, 0);
  GetLog().AppendGeneration({.discarded_units = {0, 1}});
  for (const ResultBatch& fragment : fragments) EXPECT_TRUE(AppendInGeneration(fragment, 0).has_stale_units);
  ExpectExecutions({});
  for (const ResultBatch& fragment : MakeTestFragments(0, 2, kMaxBatchPayloadSize + 1))
    AppendTestBatch(GetLog(), fragment);
  ExpectExecutions({{0, 2}});
}

TEST_F(LogGenerationTest, RecordsRevisionOfEachOutcome) {
  AppendTestBatch(GetLog(), MakeTestBatch({0, 3}, 1, 8));
  GetLog().AppendGeneration({.revision = 2});
  EXPECT_TRUE(AppendInGeneration(MakeTestBatch({3, 4}, 1, 8), 0).new_units.empty());
  AppendTestBatch(GetLog(), MakeTestBatch({3, 5}, 2, 8));
  GetLog().AppendGeneration({.revision = 3, .discarded_units = {1, 2}});
  const GenerationHistory& history = GetLog().state().generations;
  std::vector<uint32_t> revisions;
  RangeSet(0, 6).ForEach([&](uint64_t unit_id) { revisions.push_back(history.GetUnitRevision(unit_id)); });
  EXPECT_THAT(revisions, testing::ElementsAre(1, 3, 1, 2, 2, 3));
  EXPECT_EQ(history.SelectUnitsOfRevision({0, 6}, 2), RangeSet(3, 5));
}

TEST_F(LogGenerationTest, ReadersAgreeWithModelAfterRandomRetries) {
  std::mt19937 random(1);
  const auto draw_units = [&] {
    const uint64_t begin = random() % kUnitCount;
    return RangeSet(begin, std::min<uint64_t>(kUnitCount, begin + 1 + random() % 12));
  };
  std::map<uint64_t, Incarnation> executions;
  for (Incarnation execution = 1; execution <= 200; ++execution) {
    const RangeSet units = draw_units().Subtract(draw_units());
    if (random() % 3 == 0) {
      GetLog().AppendGeneration({.discarded_units = units});
      units.ForEach([&](uint64_t unit_id) { executions.erase(unit_id); });
    } else if (!units.empty()) {
      AppendTestBatch(GetLog(), MakeTestBatch(units, execution, 8));
      units.ForEach([&](uint64_t unit_id) { executions.emplace(unit_id, execution); });
    }
    ExpectExecutions(executions);
  }
  const VerificationReport report = Verify();
  EXPECT_TRUE(report.duplicate_units.empty() && report.is_snapshot_consistent);
}

}  // namespace
}  // namespace metacomm
