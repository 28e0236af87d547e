#include "mpi/reissue/worker_log.h"

#include <gtest/gtest.h>

#include <random>

namespace metacomm::mpi {
namespace {

enum Tag { kTaskTag = 1, kResultTag, kStopTag, kParameterTag, kReplyTag };

// Each message has its tag and a number, which is also each byte of its payload.
using LoggedMessages = std::vector<std::pair<int, uint8_t>>;

class WorkerLogTest : public testing::Test {
 protected:
  void RecordMessage(int tag, uint8_t number, size_t size = 1) {
    const Block block{nullptr, SharedBytes(Bytes(size, number))};
    if (tag == kResultTag) {
      log_.RecordEvent({.kind = Event::Kind::kOutput,
                        .role = MessageRole::kResult,
                        .envelope = {.tag = tag},
                        .block = block});
    } else {
      log_.RecordEvent({.id = log_.AddInput({.tag = tag}, block).id});
    }
  }

  LoggedMessages ReadReplay() {
    LoggedMessages messages;
    log_.StartReplay();
    while (const std::optional<Event> event = log_.ReadNextEvent())
      messages.emplace_back(event->envelope.tag, event->block.bytes.view().back());
    return messages;
  }

  MpiReissueRules rules_{{kTaskTag}, {kResultTag}, {kStopTag}, {kParameterTag}};
  LogStorage storage_{LogFile(testing::TempDir())};
  WorkerLog log_{rules_, true, storage_};
};

TEST_F(WorkerLogTest, OmitsNothingWithoutTheDeclaration) {
  std::mt19937 generator(1);
  LoggedMessages expected;
  for (int index = 0; index < 3000; ++index) {
    const auto [tag, number] = expected.emplace_back(kTaskTag + generator() % 5, generator());
    RecordMessage(tag, number, size_t{1} << generator() % 13);
    if (generator() % 300 == 0) {
      ASSERT_EQ(ReadReplay(), expected) << index;
    }
  }
}

TEST_F(WorkerLogTest, KeepsTheLastAnswerAndEachTaskWithAReply) {
  rules_.has_stateless_workers = true;
  for (uint8_t task = 1; task <= 5; ++task) {
    RecordMessage(kTaskTag, task);
    RecordMessage(kResultTag, task);
    if (task == 2) RecordMessage(kReplyTag, task);
  }
  RecordMessage(kStopTag, 0);
  EXPECT_EQ(
      ReadReplay(),
      LoggedMessages(
          {{kTaskTag, 2}, {kResultTag, 2}, {kReplyTag, 2}, {kTaskTag, 5}, {kResultTag, 5}, {kStopTag, 0}}));
}

TEST_F(WorkerLogTest, DropsSupersededParameters) {
  rules_.has_stateless_workers = true;
  for (uint8_t generation = 1; generation <= 100; ++generation) {
    for (const int tag : {kParameterTag, kTaskTag, kResultTag}) RecordMessage(tag, generation);
  }
  RecordMessage(kTaskTag, 101);
  EXPECT_EQ(
      ReadReplay(),
      LoggedMessages(
          {{kParameterTag, 1}, {kParameterTag, 100}, {kTaskTag, 100}, {kResultTag, 100}, {kTaskTag, 101}}));
}

// The counts agree after the first answer, although the worker holds the second task.
TEST_F(WorkerLogTest, KeepsTheTasksOfAWorkerThatHoldsTwoAndSendsTwoResults) {
  rules_.has_stateless_workers = true;
  LoggedMessages expected = {{kTaskTag, 0}};
  for (uint8_t task = 0; task < 5; ++task)
    expected.insert(expected.end(), {{kTaskTag, task + 1}, {kResultTag, task}, {kResultTag, task}});
  for (const auto& [tag, number] : expected) RecordMessage(tag, number);
  EXPECT_EQ(ReadReplay(), expected);
}

}  // namespace
}  // namespace metacomm::mpi
