#include "result_log/storage/log_outline.h"

#include <random>

#include "testing/test_cluster.h"

namespace metacomm {
namespace {

// A copy of the log, with an account of its history that does not use the log's records.
struct TrackedCopy {
  SimulatedFileSystem disk;
  std::vector<uint64_t> operations;       // Their serial numbers.
  std::map<uint64_t, uint64_t> outcomes;  // By unit id: the operation that gave it.

  bool IsOutdatedBy(const TrackedCopy& other) const {
    const bool is_ancestor = std::ranges::mismatch(operations, other.operations).in1 == operations.end();
    return is_ancestor && !std::ranges::includes(other.outcomes, outcomes);
  }
};

class LogOutlineTest : public LogClusterTest {
 protected:
  static constexpr uint64_t kUnitCount = 6;

  // Goes on from a random earlier copy, as a restored backup does, or from the latest one.
  void AddCopy(std::mt19937_64& random) {
    const TrackedCopy& parent = random() % 4 == 0 ? copies_[random() % copies_.size()] : copies_.back();
    TrackedCopy& copy = copies_.emplace_back();
    copy.operations = parent.operations;
    copy.outcomes = parent.outcomes;
    GetDisk().CopyFrom(parent.disk, false);
    cluster_.GetNode(kMaster).memory = {};
    cluster_.replication_options.minimum_epoch = ++serial_number_;
    copy.operations.push_back(serial_number_);  // A start commits its voters.
    StartMaster();
    for (uint64_t count = random() % 4; count > 0; --count) ApplyOperation(random, copy);
    cluster_.RunUntilIdle();
    CloseMaster();
    copy.disk.CopyFrom(GetDisk(), false);
  }

  void ApplyOperation(std::mt19937_64& random, TrackedCopy& copy) {
    ResultLog& log = GetLog();
    AppendTestJob(log, kUnitCount);
    const uint64_t unit_id = random() % kUnitCount;
    copy.operations.push_back(++serial_number_);
    if (copy.outcomes.contains(unit_id) || random() % 3 == 0) {
      log.AppendGeneration({.revision = 1, .discarded_units = RangeSet::Of(unit_id)});
      copy.outcomes.erase(unit_id);
      return;
    }
    copy.outcomes[unit_id] = serial_number_;
    if (random() % 4 == 0) {
      log.AppendFailure({unit_id, "failure"});
    } else {
      ResultBatch batch = MakeTestBatch(RangeSet::Of(unit_id), 1, 8);
      batch.generation = log.state().generations.GetGeneration();
      ASSERT_FALSE(AppendTestBatch(log, batch).new_units.empty());
    }
  }

  std::deque<TrackedCopy> copies_;
  uint64_t serial_number_ = 0;
};

TEST_F(LogOutlineTest, OnlyADescendantThatDiscardsAnOutcomeOutdatesACopy) {
  size_t outdated_count = 0;
  for (uint64_t seed = 0; seed < 100 && !HasFailure(); ++seed) {
    SCOPED_TRACE("seed " + std::to_string(seed));
    std::mt19937_64 random(seed);
    copies_.clear();
    copies_.emplace_back();
    std::vector<LogState> states(1);
    while (copies_.size() < 15) {
      AddCopy(random);
      states.push_back(Verify().state);
    }
    for (size_t index = 0; index < copies_.size(); ++index) {
      const auto outline = Deserialize<LogOutline>(Serialize(GetLogOutline(states[index])));
      for (size_t other = 0; other < copies_.size(); ++other) {
        const bool is_outdated = copies_[other].IsOutdatedBy(copies_[index]);
        EXPECT_EQ(outline.Outdates(states[other]), is_outdated) << "copy " << other << " by copy " << index;
        outdated_count += is_outdated;
      }
    }
  }
  EXPECT_GT(outdated_count, 500U);
}

}  // namespace
}  // namespace metacomm
