#include "launcher/takeover/leadership.h"

#include <gtest/gtest.h>

#include <set>

#include "launcher/takeover/takeover_availability.h"

namespace metacomm {
namespace {

constexpr Duration kTimeout = 3s;

class LeadershipTest : public testing::Test {
 protected:
  struct Holder {
    std::optional<Leadership> leadership;
    HolderMemory memory{.synced_epoch = 1, .synced_position = 100, .is_voter = true, .voter_mask = 7};
    uint8_t commit_count = 0;
    bool can_commit = true;
    Duration start_duration{};  // That its program needs.
    Duration master_age{};
  };

  LeadershipTest() {
    for (const HolderIndex index : {0, 1, 2}) StartHolder(index);
  }

  void StartHolder(HolderIndex index, uint64_t session = 0) {
    holders_[index].leadership.emplace(HolderReport{index, ++start_time_, session}, holders_.size(), kTimeout,
                                       now_);
    holders_[index].commit_count = 0;
    holders_[index].master_age = 0s;
  }

  void RunFor(Duration duration) {
    for (const TimePoint end = now_ + duration; now_ < end;) {
      now_ += Leadership::kReportInterval;
      for (HolderIndex index = 0; index < holders_.size(); ++index) {
        if (holders_[index].leadership) RunHolder(index);
      }
    }
  }

  void RunHolder(HolderIndex index) {
    Holder& holder = holders_[index];
    holder.master_age += Leadership::kReportInterval;
    if (!holder.leadership->IsMaster()) {
      holder.commit_count = 0;
      holder.master_age = 0s;
    } else if (holder.master_age > holder.start_duration && holder.can_commit) {
      holder.commit_count = holder.commit_count % 255 + 1;
    }
    holder.leadership->SetProcessState(holder.memory, holder.commit_count, false);
    holder.leadership->AdvanceTime(now_);
    for (HolderIndex other = 0; other < holders_.size(); ++other) {
      if (other != index && holders_[other].leadership && !cuts_.contains(std::minmax(index, other)))
        holders_[other].leadership->HandleReport(holder.leadership->report());
    }
  }

  std::set<HolderIndex> GetMasters() const {
    std::set<HolderIndex> masters;
    for (HolderIndex index = 0; index < holders_.size(); ++index) {
      if (holders_[index].leadership && holders_[index].leadership->IsMaster()) masters.insert(index);
    }
    return masters;
  }

  using Masters = std::set<HolderIndex>;
  std::array<Holder, 3> holders_;
  std::set<std::pair<HolderIndex, HolderIndex>> cuts_;
  TimePoint now_;
  uint64_t start_time_ = 0;
};

TEST_F(LeadershipTest, OnlyTheOriginBeginsARunHoweverLongItTakes) {
  holders_[0].leadership.reset();
  RunFor(10 * kTimeout);
  EXPECT_EQ(GetMasters(), Masters{});
  holders_[0].start_duration = 1h;
  StartHolder(0);
  RunFor(100 * kTimeout);
  EXPECT_EQ(GetMasters(), Masters{0});
}

TEST_F(LeadershipTest, OnlyAHolderWithALogAndTheLaunchReplacesABlockedFirstMaster) {
  holders_[0].start_duration = 1h;
  holders_[1].memory.synced_position = 0;
  RunFor(kTimeout);
  holders_[1].leadership->AcceptLaunch();
  RunFor(10 * kTimeout);
  EXPECT_EQ(GetMasters(), Masters{0});
  holders_[2].leadership->AcceptLaunch();
  RunFor(3 * kTimeout);
  EXPECT_EQ(GetMasters(), Masters{2});
}

TEST_F(LeadershipTest, LatestLogWinsAfterTheTimeoutAndTheOriginThenFollows) {
  RunFor(kTimeout);
  holders_[0].leadership.reset();
  holders_[2].memory.synced_position = 101;
  RunFor(kTimeout - 200ms);
  EXPECT_EQ(GetMasters(), Masters{});
  RunFor(700ms);
  EXPECT_EQ(GetMasters(), Masters{2});
  StartHolder(0);
  RunFor(10 * kTimeout);
  EXPECT_EQ(GetMasters(), Masters{2});
}

TEST_F(LeadershipTest, RunIsRefusedOnceEveryHolderHasRefusedIt) {
  RunFor(kTimeout);
  holders_[0].leadership.reset();
  for (const HolderIndex index : {1, 2}) {
    RunFor(3 * kTimeout);
    ASSERT_EQ(GetMasters(), Masters{index});
    EXPECT_EQ(
        holders_[index].leadership->HandleMasterExit(MasterExit::kRefusal, MasterFault::kNone, "differs"),
        index == 1);
  }
}

TEST_F(LeadershipTest, StatusSaysThatTheMasterIsLost) {
  const JobDescription job{.replicas = std::vector<SocketAddress>(2)};
  const auto get_reason = [&] { return DescribeTakeover(job, *holders_[1].leadership).reason; };
  EXPECT_EQ(get_reason(), "no master has opened the log");
  RunFor(kTimeout);
  holders_[0].leadership.reset();
  RunFor(kTimeout / 2);
  EXPECT_EQ(get_reason(), "the master is lost, and no other host has taken over yet");
}

TEST_F(LeadershipTest, HolderThatCannotRunTheMasterOnlyVotes) {
  RunFor(kTimeout);
  holders_[0].leadership.reset();
  holders_[1].leadership->SetIneligibility("the program is missing");
  RunFor(2 * kTimeout);
  EXPECT_EQ(GetMasters(), Masters{2});
}

TEST_F(LeadershipTest, HolderThatIsCutOffElectsNobody) {
  RunFor(kTimeout);
  cuts_ = {{0, 1}};
  RunFor(10 * kTimeout);
  cuts_ = {{0, 1}, {1, 2}};
  RunFor(10 * kTimeout);
  EXPECT_EQ(GetMasters(), Masters{0});
}

TEST_F(LeadershipTest, MasterThatDoesNotCommitIsReplacedAlsoIfItsOwnVoteIsNeeded) {
  RunFor(kTimeout);
  holders_[0].can_commit = false;
  holders_[2].leadership.reset();
  RunFor(2 * kTimeout);
  EXPECT_EQ(GetMasters(), Masters{1});
}

TEST_F(LeadershipTest, FullDisksEverywhereCauseNoElection) {
  RunFor(kTimeout);
  for (Holder& holder : holders_) holder.memory.is_disk_full = true;
  holders_[0].can_commit = false;
  RunFor(100 * kTimeout);
  EXPECT_EQ(GetMasters(), Masters{0});
}

TEST_F(LeadershipTest, TimeForAStartDoublesUntilASlowProgramSucceeds) {
  RunFor(kTimeout);
  holders_[0].leadership.reset();
  holders_[1].start_duration = holders_[2].start_duration = 5min;
  RunFor(15min);
  ASSERT_EQ(GetMasters().size(), 1U);
  EXPECT_EQ(holders_[1].leadership->FindMaster()->phase, HolderPhase::kServingMaster);
}

TEST_F(LeadershipTest, OneOfTwoStartingMastersResigns) {
  RunFor(kTimeout);
  holders_[0].leadership.reset();
  for (Holder& holder : holders_) holder.start_duration = 1h;
  RunFor(kTimeout + 1s);
  cuts_ = {{0, 1}, {0, 2}};
  StartHolder(0);
  RunFor(2s);
  ASSERT_EQ(GetMasters(), (Masters{0, 1}));
  cuts_.clear();
  RunFor(300ms);
  EXPECT_EQ(GetMasters().size(), 1U);
}

TEST_F(LeadershipTest, GivenUpMasterWithALaterEpochNeitherLeadsNorEndsTheRun) {
  for (const bool has_ended : {false, true}) {
    for (const HolderIndex index : {0, 1, 2}) {
      holders_[index].memory = {
          .token = 1, .synced_epoch = 1, .synced_position = 100, .is_voter = true, .voter_mask = 7};
      StartHolder(index);
    }
    RunFor(kTimeout);
    cuts_ = {{0, 1}, {0, 2}};
    for (const HolderIndex index : {1, 2}) holders_[index].memory.takeover_count = 1;
    holders_[0].memory.promised_epoch = holders_[0].memory.synced_epoch = 1000;
    RunFor(3 * kTimeout);
    ASSERT_EQ(GetMasters(), (Masters{0, 1}));
    if (has_ended) holders_[0].leadership->AnnounceStop(JobOutcome{kExitSuccess});
    cuts_.clear();
    RunFor(Leadership::kReportInterval * 3);
    EXPECT_EQ(holders_[0].leadership->IsMaster(), has_ended);
    for (const HolderIndex index : {1, 2}) {
      EXPECT_EQ(holders_[index].leadership->FindMaster()->index, 1);
      EXPECT_EQ(holders_[index].leadership->report().last_master_index, 1);
      EXPECT_FALSE(holders_[index].leadership->outcome());
    }
  }
}

TEST_F(LeadershipTest, CancelledRunIsNotTakenOver) {
  RunFor(kTimeout);
  holders_[0].leadership->AnnounceStop(JobOutcome{kExitInterrupted, "cancelled"});
  RunFor(200ms);
  holders_[0].leadership.reset();
  RunFor(10 * kTimeout);
  EXPECT_EQ(GetMasters(), Masters{});
  EXPECT_EQ(holders_[1].leadership->outcome().value().message, "cancelled");
}

TEST_F(LeadershipTest, CommittedEndAppliesOnlyToItsOwnLaunch) {
  const RunEnd end{.epoch = 1, .session = 5, .exit_status = kExitFailure};
  for (const HolderIndex index : {0, 1, 2}) StartHolder(index, 5);
  holders_[0].leadership->SetCommittedEnd(end);
  RunFor(10 * kTimeout);
  EXPECT_EQ(GetMasters(), Masters{});
  EXPECT_EQ(holders_[2].leadership->outcome().value().exit_status, kExitFailure);
  for (const HolderIndex index : {0, 1, 2}) StartHolder(index, 6);
  holders_[0].leadership->SetCommittedEnd(end);
  RunFor(kTimeout);
  EXPECT_EQ(GetMasters(), Masters{0});
}

TEST_F(LeadershipTest, HolderIsCurrentOnlyWhileItKeepsUp) {
  RunFor(kTimeout);
  EXPECT_TRUE(holders_[1].leadership->report().is_current);
  holders_[0].memory.synced_position = 101;
  RunFor(2 * kTimeout);
  EXPECT_FALSE(holders_[1].leadership->report().is_current);
  holders_[1].memory.synced_position = 101;
  RunFor(300ms);
  EXPECT_TRUE(holders_[1].leadership->report().is_current);
}

TEST_F(LeadershipTest, HolderIsNotCurrentWhileItsLogIsAbsent) {
  RunFor(kTimeout);
  for (const bool has_log : {false, true}) {
    holders_[1].leadership->SetLogPresent(has_log);
    RunFor(Leadership::kReportInterval);
    EXPECT_EQ(holders_[1].leadership->report().is_current, has_log);
  }
}

TEST_F(LeadershipTest, MasterIsNotCurrentWhileItCannotBeginTheEpochOfTheEnd) {
  RunFor(kTimeout);
  EXPECT_TRUE(holders_[0].leadership->report().is_current);
  cuts_ = {{0, 1}, {0, 2}};
  holders_[0].memory.promised_epoch = 2;
  RunFor(2 * kTimeout);
  EXPECT_FALSE(holders_[0].leadership->report().is_current);
}

TEST_F(LeadershipTest, OriginThatLacksResultsDoesNotReportSuccess) {
  RunFor(kTimeout);
  holders_[0].leadership.reset();
  RunFor(2 * kTimeout);
  StartHolder(0);
  holders_[1].memory.synced_position = 101;
  RunFor(kTimeout);
  holders_[1].leadership->AnnounceStop(JobOutcome{});
  RunFor(200ms);
  EXPECT_EQ(holders_[0].leadership->outcome().value().exit_status, kExitInterrupted);
  EXPECT_EQ(holders_[2].leadership->outcome().value().exit_status, kExitSuccess);
}

}  // namespace
}  // namespace metacomm
