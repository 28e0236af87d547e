// Copies that `cp -al` makes of an open log.
#include <gtest/gtest.h>

#include <filesystem>
#include <random>

#include "result_log/reader/log_view.h"
#include "result_log/storage/log_store.h"
#include "testing/manual_executor.h"

namespace metacomm {
namespace {

TEST(LogHardLinkTest, CopyNeverLosesAnOutcome) {
  namespace fs = std::filesystem;
  std::string root = testing::TempDir() + "log_hard_link_XXXXXX";
  ASSERT_NE(mkdtemp(root.data()), nullptr);
  std::mt19937_64 random(1);
  ManualExecutor executor;
  LogStore store(GetPosixFileSystem(), executor,
                 {.directory = root + "/log", .run_id = 1, .segment_size = 700, .snapshot_interval = 20000},
                 "master", {[] {}, [](const Error& error) { FAIL() << error.what(); }});
  store.Append(RecordType::kEpoch, EncodeEpochRecord(1, 1));
  std::map<std::string, RangeSet> outcomes_by_copy;
  for (uint64_t step = 1; step <= 150; ++step) {
    if (const uint64_t unit_id = random() % 30; random() % 8 == 0) {
      store.Append(RecordType::kGeneration,
                   Serialize(GenerationRecord{.id = step, .discarded_units = {0, unit_id + 1}}));
    } else {
      store.Append(RecordType::kFailure, Serialize(UnitFailure{unit_id, "failure"}));
    }
    store.Drain();
    store.Commit(store.state().end_position);
    store.Drain();
    if (random() % 10 != 0) continue;
    const std::string copy = root + "/copy" + std::to_string(step);
    fs::copy(root + "/log", copy, fs::copy_options::recursive | fs::copy_options::create_hard_links);
    outcomes_by_copy[copy] = store.state().failed_units;
  }
  EXPECT_GT(outcomes_by_copy.size(), 5U);
  for (const auto& [copy, outcomes] : outcomes_by_copy)
    EXPECT_TRUE(outcomes.Subtract(LogView({GetPosixFileSystem(), copy}).state().failed_units).empty())
        << copy;
  fs::remove_all(root);
}

}  // namespace
}  // namespace metacomm
