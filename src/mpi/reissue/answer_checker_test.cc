#include "mpi/reissue/answer_checker.h"

#include <gtest/gtest.h>

#include <bit>

#include "mpi/common/error.h"

namespace metacomm::mpi {
namespace {

Event MakeOutputEvent(MessageRole role, double value) {
  const auto bytes = std::bit_cast<std::array<uint8_t, sizeof value>>(value);
  return {.kind = Event::Kind::kOutput,
          .role = role,
          .checksum = std::bit_cast<uint64_t>(value),
          .block = {Type::MakeScalar(CType::kDouble, GetNativeAbi()), SharedBytes::Copy(bytes)}};
}

class AnswerCheckerTest : public testing::Test {
 protected:
  void ReceiveTask() { checker_.HandleInput(MessageRole::kTask, Lane::kPointToPoint, false); }
  void SendResult(double value) { checker_.CheckNewOutput(MakeOutputEvent(MessageRole::kResult, value)); }

  MpiReissueRules rules_{
      .task_tags = {1}, .result_tags = {2}, .result_message_count = 1, .has_stateless_workers = true};
  AnswerChecker checker_{rules_, 1e-3, true};
};

TEST_F(AnswerCheckerTest, RepeatedAnswerMayDifferOnlyWithinTheTolerance) {
  const Event logged = MakeOutputEvent(MessageRole::kResult, 2.5);
  ReceiveTask();
  EXPECT_NO_THROW(checker_.CheckRepeatedOutput(logged, MakeOutputEvent(MessageRole::kResult, 2.5001)));
  ReceiveTask();
  EXPECT_THROW(checker_.CheckRepeatedOutput(logged, MakeOutputEvent(MessageRole::kResult, 2.6)), MpiError);
}

TEST_F(AnswerCheckerTest, ProcessThatLacksTasksSendsOnlyAnswersAndItsFirstRequest) {
  SendResult(-1);
  checker_.HandleInput(MessageRole::kTask, Lane::kPointToPoint, true);
  EXPECT_NO_THROW(SendResult(-1));
  ReceiveTask();
  EXPECT_NO_THROW(SendResult(2.5));
  EXPECT_NO_THROW(SendResult(-1));
  EXPECT_NO_THROW(checker_.CheckNewOutput(MakeOutputEvent(MessageRole::kBarrier, 0)));
  EXPECT_THROW(SendResult(40), MpiError);
  EXPECT_THROW(checker_.CheckNewOutput(MakeOutputEvent(MessageRole::kOther, 40)), MpiError);
}

TEST_F(AnswerCheckerTest, AnswerOfSeveralMessagesIsPartialUntilItsLast) {
  rules_.result_message_count = 2;
  ReceiveTask();
  SendResult(1);
  EXPECT_TRUE(checker_.is_answer_partial());
  SendResult(2);
  EXPECT_FALSE(checker_.is_answer_partial());
}

TEST_F(AnswerCheckerTest, AnswerWhoseFirstPartDiffersIsNotContinued) {
  rules_.result_message_count = 0;
  Event logged = MakeOutputEvent(MessageRole::kResult, 2.5);
  logged.may_differ = true;
  ReceiveTask();
  checker_.CheckRepeatedOutput(logged, MakeOutputEvent(MessageRole::kResult, 9.5));
  EXPECT_THROW(SendResult(1), MpiError);
  ReceiveTask();
  EXPECT_NO_THROW(SendResult(1));
}

TEST_F(AnswerCheckerTest, CompleteReplayComparesEveryMessageAndAllowsAnyNewOne) {
  rules_.has_stateless_workers = false;
  AnswerChecker checker(rules_, 1e-3, false);
  const Event report = MakeOutputEvent(MessageRole::kOther, 40);
  EXPECT_NO_THROW(checker.CheckNewOutput(report));
  EXPECT_THROW(checker.CheckRepeatedOutput(report, MakeOutputEvent(MessageRole::kOther, 41)), MpiError);
}

}  // namespace
}  // namespace metacomm::mpi
