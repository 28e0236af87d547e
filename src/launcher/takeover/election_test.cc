#include "launcher/takeover/election.h"

#include <gtest/gtest.h>

#include <set>

namespace metacomm {
namespace {

constexpr Duration kTimeout = 3s;

class ElectionTest : public testing::Test {
 protected:
  struct Holder {
    std::optional<Election> election;
    HolderMemory memory{.synced_epoch = 1, .synced_position = 100};
    uint8_t heartbeat_count = 0;
    bool is_master_frozen = false;
  };

  ElectionTest() {
    for (const HolderIndex index : {0, 1, 2}) StartHolder(index);
  }

  void StartHolder(HolderIndex index) {
    holders_[index].election.emplace(HolderReport{index, ++start_time_}, holders_.size(), kTimeout, now_);
    holders_[index].heartbeat_count = 0;
  }

  void RunFor(Duration duration) {
    for (const TimePoint end = now_ + duration; now_ < end;) {
      now_ += Election::kReportInterval;
      for (HolderIndex index = 0; index < holders_.size(); ++index) {
        if (holders_[index].election) RunHolder(index);
      }
    }
  }

  void RunHolder(HolderIndex index) {
    Holder& holder = holders_[index];
    if (holder.election->IsMaster() && !holder.is_master_frozen)
      holder.heartbeat_count = holder.heartbeat_count % 255 + 1;
    holder.election->SetProcessState(holder.memory, holder.heartbeat_count);
    holder.election->AdvanceTime(now_);
    for (HolderIndex other = 0; other < holders_.size(); ++other) {
      if (other != index && holders_[other].election && !cuts_.contains(std::minmax(index, other)))
        holders_[other].election->HandleReport(holder.election->report());
    }
  }

  std::set<HolderIndex> GetMasters() const {
    std::set<HolderIndex> masters;
    for (HolderIndex index = 0; index < holders_.size(); ++index) {
      if (holders_[index].election && holders_[index].election->IsMaster()) masters.insert(index);
    }
    return masters;
  }

  using Masters = std::set<HolderIndex>;
  std::array<Holder, 3> holders_;
  std::set<std::pair<HolderIndex, HolderIndex>> cuts_;
  TimePoint now_;
  uint64_t start_time_ = 0;
};

TEST_F(ElectionTest, OnlyTheOriginBeginsARun) {
  holders_[0].election.reset();
  RunFor(10 * kTimeout);
  EXPECT_EQ(GetMasters(), Masters{});
  StartHolder(0);
  RunFor(10 * kTimeout);
  EXPECT_EQ(GetMasters(), Masters{0});
}

TEST_F(ElectionTest, LatestLogWinsAfterTheTimeoutAndTheOriginThenFollows) {
  RunFor(kTimeout);
  holders_[0].election.reset();
  holders_[2].memory.synced_position = 101;
  RunFor(kTimeout - 200ms);
  EXPECT_EQ(GetMasters(), Masters{});
  RunFor(500ms);
  EXPECT_EQ(GetMasters(), Masters{2});
  StartHolder(0);
  RunFor(10 * kTimeout);
  EXPECT_EQ(GetMasters(), Masters{2});
}

TEST_F(ElectionTest, HolderThatCannotRunTheMasterOnlyVotes) {
  RunFor(kTimeout);
  holders_[0].election.reset();
  holders_[1].election->SetObstacle("the program is missing");
  RunFor(2 * kTimeout);
  EXPECT_EQ(GetMasters(), Masters{2});
}

TEST_F(ElectionTest, HolderThatIsCutOffElectsNobody) {
  RunFor(kTimeout);
  cuts_ = {{0, 1}};
  RunFor(10 * kTimeout);
  cuts_ = {{0, 1}, {1, 2}};
  RunFor(10 * kTimeout);
  EXPECT_EQ(GetMasters(), Masters{0});
}

TEST_F(ElectionTest, FrozenMasterProcessIsReplaced) {
  RunFor(kTimeout);
  holders_[0].is_master_frozen = true;
  RunFor(2 * kTimeout);
  EXPECT_EQ(holders_[2].election->FindMaster()->index, 1U);
}

TEST_F(ElectionTest, CancelledRunIsNotTakenOver) {
  RunFor(kTimeout);
  holders_[0].election->AnnounceStop(JobOutcome{kExitInterrupted, "cancelled"});
  RunFor(200ms);
  holders_[0].election.reset();
  RunFor(10 * kTimeout);
  EXPECT_EQ(GetMasters(), Masters{});
  EXPECT_EQ(holders_[1].election->announced_outcome().value().message, "cancelled");
}

TEST_F(ElectionTest, OriginThatLacksResultsDoesNotReportSuccess) {
  RunFor(kTimeout);
  holders_[0].election.reset();
  RunFor(2 * kTimeout);
  StartHolder(0);
  holders_[1].memory.synced_position = 101;
  RunFor(kTimeout);
  holders_[1].election->AnnounceStop(JobOutcome{});
  RunFor(200ms);
  EXPECT_EQ(holders_[0].election->announced_outcome().value().exit_status, kExitInterrupted);
  EXPECT_EQ(holders_[2].election->announced_outcome().value().exit_status, kExitSuccess);
}

}  // namespace
}  // namespace metacomm
