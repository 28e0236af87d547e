#include "mpi/reissue/replay.h"

#include <gtest/gtest.h>

#include <cmath>

#include "mpi/common/error.h"
#include "mpi/reissue/worker_log.h"

namespace metacomm::mpi {
namespace {

constexpr int kTaskTag = 1, kResultTag = 2, kOtherTag = 3;

// A result has its checksum as its value.
Block MakeBlock(uint64_t value) {
  return {Type::MakeScalar(CType::kUint64, GetNativeAbi()),
          SharedBytes::Copy({reinterpret_cast<const uint8_t*>(&value), sizeof value})};
}

// The log is written as a first process would cause it; the replay belongs to the second.
class ReplayTest : public testing::Test {
 protected:
  uint64_t LogInput(int tag) { return log_.AddInput({.tag = tag}, {}).id; }
  void LogTask(std::initializer_list<uint64_t> result_checksums) {
    log_.RecordConsumption(LogInput(kTaskTag));
    for (const uint64_t checksum : result_checksums)
      log_.RecordOutput(MessageRole::kResult, {.tag = kResultTag}, MakeBlock(checksum), checksum);
  }

  void Restart(double tolerance = INFINITY) {
    replay_.emplace(
        rules_, tolerance, Replay::History{log_.has_started_tasks()},
        [this](const Step& input, Receipt receipt) { receipts_[input.envelope.tag].push_back(receipt); });
    for (Step& step : log_.MakeReplay(std::isfinite(tolerance))) replay_->AddStep(std::move(step));
  }
  void TakeTask() {
    if (receipts_[kTaskTag].empty())
      replay_->HandleStall({Stall::Kind::kExclusive, 0, kMasterRank, kTaskTag});
    ASSERT_FALSE(receipts_[kTaskTag].empty());
    replay_->HandleConsumption(receipts_[kTaskTag].front());
    receipts_[kTaskTag].pop_front();
  }
  void PollForTask() {
    for (int count = 0; count < 1000 && receipts_[kTaskTag].empty(); ++count)
      replay_->HandleStall({Stall::Kind::kPoll, 0, kMasterRank, kTaskTag});
  }
  // Returns whether rank 0 gets it.
  bool SendResult(uint64_t checksum) {
    return replay_->CheckOutput(MessageRole::kResult, {.tag = kResultTag}, MakeBlock(checksum), checksum);
  }

  MpiReissueRules rules_{.task_tags = {kTaskTag}, .result_tags = {kResultTag}};
  WorkerLog log_{rules_};
  std::optional<Replay> replay_;
  std::map<int, std::deque<Receipt>> receipts_;  // By tag.
};

TEST_F(ReplayTest, PollingDuringATaskDoesNotSuppressItsAnswer) {
  LogTask({10});
  LogTask({});
  LogInput(kOtherTag);
  Restart();
  TakeTask();
  PollForTask();
  EXPECT_TRUE(SendResult(20));
}

TEST_F(ReplayTest, LastAnswerMustBeReproducedWithinTheTolerance) {
  for (const uint64_t value : {500, 1000}) LogTask({value});
  LogTask({});
  Restart(0.01);
  TakeTask();
  EXPECT_FALSE(SendResult(1005));
  TakeTask();
  EXPECT_TRUE(SendResult(30));

  Restart(0.001);
  TakeTask();
  EXPECT_THROW(SendResult(1005), MpiError);
}

TEST_F(ReplayTest, FillerMayHaveAnyNumberOfResults) {
  LogTask({10, 11});
  LogTask({20, 21});
  LogTask({25});
  log_.RecordConsumption(LogInput(kOtherTag));
  LogTask({});
  Restart();
  TakeTask();
  EXPECT_FALSE(SendResult(25));
  TakeTask();
  for (const uint64_t checksum : {1, 2, 3}) EXPECT_FALSE(SendResult(checksum));
  TakeTask();
  EXPECT_FALSE(SendResult(4));
  replay_->HandleConsumption(receipts_[kOtherTag].at(0));
  TakeTask();
  EXPECT_TRUE(SendResult(30));
}

TEST_F(ReplayTest, RefusesARepeatedAnswerThatIsShorter) {
  LogTask({10, 11});
  LogInput(kTaskTag);
  Restart();
  TakeTask();
  EXPECT_FALSE(SendResult(12));
  EXPECT_THROW(TakeTask(), MpiError);
}

TEST_F(ReplayTest, KeepsATaskThatIsHeldDuringALongAnswer) {
  LogTask({});
  for (int count = 0; count < 5; ++count) LogTask({10, 11});
  LogTask({});
  EXPECT_FALSE(log_.has_omitted_tasks());
}

TEST_F(ReplayTest, OmitsTasksOfTwoMessagesOnceTheirCountsAgreeAgain) {
  for (int count = 0; count < 5; ++count) {
    LogTask({});
    LogTask({10, 11});
  }
  LogTask({});
  EXPECT_EQ(log_.size(), 2U);
}

TEST_F(ReplayTest, FillsTasksThatWereOmittedBeforeAnEarlierMessage) {
  constexpr int kParameterTag = 4;
  rules_.result_message_count = 1;
  for (const uint64_t checksum : {5, 10, 20}) LogTask({checksum});
  log_.RecordConsumption(LogInput(kOtherTag));
  LogInput(kParameterTag);
  LogInput(kTaskTag);
  Restart();
  TakeTask();
  EXPECT_FALSE(SendResult(20));
  replay_->HandleConsumption(receipts_[kOtherTag].at(0));
  replay_->HandleMatch(receipts_[kParameterTag].at(0));
  for (int count = 0; count < 2; ++count) {
    TakeTask();
    EXPECT_FALSE(SendResult(20));
  }
  replay_->HandleConsumption(receipts_[kParameterTag].at(0));
  TakeTask();
  EXPECT_TRUE(SendResult(30));
}

TEST_F(ReplayTest, RefusesReorderedAnswersWithoutResultMessages) {
  LogTask({});
  LogTask({20});
  LogTask({});
  Restart();
  TakeTask();
  TakeTask();
  EXPECT_FALSE(SendResult(10));
  TakeTask();
  EXPECT_THROW(SendResult(20), MpiError);
}

TEST_F(ReplayTest, WaitForOneOtherTagIsNoRequestForATask) {
  LogTask({10});
  LogTask({});
  for (int count = 0; count < 2; ++count) LogInput(kOtherTag);
  Restart();
  TakeTask();
  EXPECT_TRUE(SendResult(20));
  replay_->HandleConsumption(receipts_[kOtherTag].at(0), true);
  EXPECT_TRUE(replay_->has_stopped_at_result());
  replay_->HandleConsumption(receipts_[kOtherTag].at(1), false);
  EXPECT_FALSE(replay_->has_stopped_at_result());
}

TEST_F(ReplayTest, NeedlessFillerSuppressesNoLaterRequest) {
  constexpr uint64_t kRequest = 7;
  log_.RecordOutput(MessageRole::kResult, {.tag = kResultTag}, {}, kRequest);
  LogTask({10, kRequest});
  LogTask({});
  Restart();
  EXPECT_FALSE(SendResult(kRequest));
  TakeTask();
  for (const uint64_t checksum : {uint64_t{20}, kRequest}) EXPECT_TRUE(SendResult(checksum));
  replay_->AddStep({.kind = Step::Kind::kIdle, .count = 2});
  TakeTask();
  for (const uint64_t checksum : {uint64_t{10}, kRequest}) EXPECT_FALSE(SendResult(checksum));
  replay_->AddStep(log_.AddInput({.tag = kOtherTag}, {}));
  replay_->HandleConsumption(receipts_[kOtherTag].at(0));
  EXPECT_TRUE(SendResult(kRequest));
}

TEST_F(ReplayTest, RequestThatPrecedesAGapIsNoSurplus) {
  constexpr uint64_t kRequest = 7;
  const auto log_result = [&](uint64_t checksum) {
    log_.RecordOutput(MessageRole::kResult, {.tag = kResultTag}, MakeBlock(checksum), checksum);
  };
  log_result(kRequest);
  const uint64_t parameter_id = LogInput(kOtherTag);
  LogTask({});
  log_.RecordConsumption(parameter_id);
  for (const uint64_t checksum : {uint64_t{10}, kRequest}) log_result(checksum);
  LogTask({20});
  log_.RecordConsumption(LogInput(kOtherTag));
  Restart();
  EXPECT_FALSE(SendResult(kRequest));
  TakeTask();
  replay_->HandleConsumption(receipts_[kOtherTag].at(0));
  for (const uint64_t checksum : {uint64_t{10}, kRequest}) EXPECT_FALSE(SendResult(checksum));
  TakeTask();
  EXPECT_FALSE(SendResult(20));
  replay_->HandleConsumption(receipts_[kOtherTag].at(1));
  EXPECT_TRUE(SendResult(kRequest));
}

TEST_F(ReplayTest, MessageBeforeAFillerDoesNotDuplicateARequest) {
  constexpr uint64_t kRequest = 7;
  constexpr int kParameterTag = 4;
  const Envelope barrier{.address = MakeAddress(0, Lane::kCollective)};
  log_.RecordOutput(MessageRole::kResult, {.tag = kResultTag}, {}, kRequest);
  LogTask({10, kRequest});
  LogTask({20});
  log_.RecordOutput(MessageRole::kBarrier, barrier, {}, 0);
  log_.RecordOutput(MessageRole::kResult, {.tag = kResultTag}, {}, kRequest);
  LogInput(kParameterTag);
  LogInput(kTaskTag);
  Restart(0);
  EXPECT_FALSE(SendResult(kRequest));
  TakeTask();
  for (const uint64_t checksum : {uint64_t{20}, kRequest}) EXPECT_FALSE(SendResult(checksum));
  replay_->HandleConsumption(receipts_[kParameterTag].at(0));
  TakeTask();
  EXPECT_FALSE(SendResult(20));
  EXPECT_FALSE(replay_->CheckOutput(MessageRole::kBarrier, barrier, {}, 0));
  EXPECT_FALSE(SendResult(kRequest));
}

TEST_F(ReplayTest, PossibleReplyFollowsTheResultThatPrecededIt) {
  for (const uint64_t checksum : {10, 20}) LogTask({checksum});
  log_.RecordConsumption(LogInput(kOtherTag));
  LogTask({30});
  LogTask({});
  Restart();
  EXPECT_TRUE(receipts_[kOtherTag].empty());
  TakeTask();
  EXPECT_FALSE(SendResult(20));
  EXPECT_EQ(receipts_[kOtherTag].size(), 1U);
}

TEST_F(ReplayTest, RefusesAFillerThatAwaitsAReplyWithoutACompleteReplay) {
  const Stall reply_stall{Stall::Kind::kExclusive, 0, kMasterRank, kOtherTag};
  for (const uint64_t checksum : {10, 20, 30}) LogTask({checksum});
  log_.RecordConsumption(LogInput(kOtherTag));
  log_.RecordOutput(MessageRole::kBarrier, {.address = MakeAddress(0, Lane::kCollective)}, {}, 0);
  LogTask({});
  Restart();
  TakeTask();
  EXPECT_FALSE(SendResult(30));
  replay_->HandleConsumption(receipts_[kOtherTag].at(0));
  TakeTask();
  EXPECT_FALSE(SendResult(30));
  replay_->HandleStall(reply_stall);
  EXPECT_THROW(replay_->CheckDeadlock(reply_stall), MpiError);
}

TEST_F(ReplayTest, TaskAfterAStopValueOvertakesItsParameters) {
  LogTask({10});
  LogTask({});
  LogInput(kOtherTag);
  LogInput(kTaskTag);
  Restart();
  TakeTask();
  replay_->HandleMatch(receipts_[kOtherTag].at(0));
  TakeTask();
  replay_->HandleConsumption(receipts_[kOtherTag].at(0));
  EXPECT_TRUE(SendResult(20));
}

TEST_F(ReplayTest, RefusesFinalizeBeforeAReplayedTask) {
  LogTask({});
  Restart();
  EXPECT_THROW(replay_->CheckOutput(MessageRole::kFinalize, {.address = UINT64_MAX}, {}, 0), MpiError);
}

TEST_F(ReplayTest, RefusesMoreResultsThanDeclared) {
  rules_.result_message_count = 1;
  LogTask({10});
  LogTask({});
  Restart();
  TakeTask();
  EXPECT_TRUE(SendResult(20));
  EXPECT_THROW(SendResult(21), MpiError);
}

TEST_F(ReplayTest, LastAnswerIsTrustedOnlyIfItIsAConstantAcknowledgement) {
  for (const uint64_t checksum : {10, 20, 30}) LogTask({checksum});
  const LastAnswer intact = log_.FindLastAnswer().value();
  LastAnswer restarted = intact;
  restarted.lacks_tasks = true;
  const auto is_unverified = [](const std::vector<LastAnswer>& answers) {
    return FindUnverifiedAnswer(answers) != nullptr;
  };
  EXPECT_FALSE(is_unverified({intact, restarted}));
  EXPECT_TRUE(is_unverified({restarted, restarted}));
  LastAnswer other_shape = restarted;
  other_shape.previous_shape = intact.shape + 1;
  EXPECT_TRUE(is_unverified({intact, other_shape}));
  ++restarted.checksum;
  EXPECT_TRUE(is_unverified({intact, restarted}));

  log_.RecordConsumption(LogInput(kOtherTag));
  EXPECT_TRUE(log_.FindLastAnswer());
  LogTask({});
  EXPECT_FALSE(log_.FindLastAnswer());
}

}  // namespace
}  // namespace metacomm::mpi
