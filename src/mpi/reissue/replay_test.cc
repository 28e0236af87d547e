#include "mpi/reissue/replay.h"

#include <gtest/gtest.h>

#include "mpi/common/error.h"

namespace metacomm::mpi {
namespace {

using ReplayOutcome = Replay::Outcome;

Event MakeTaggedEvent(int tag, StreamId stream = 0, uint64_t failed_poll_count = 0) {
  return {.stream = stream, .failed_poll_count = failed_poll_count, .envelope = {.tag = tag}};
}

LoggedCall MakeTaggedCall(int tag, bool is_poll = false, std::optional<uint64_t> thread_key = std::nullopt) {
  return {thread_key, 0, is_poll, [tag](const Event& event) { return event.envelope.tag == tag; }};
}

TEST(ReplayTest, CallsTakeTheEventsInOrderAndAreThenLive) {
  Replay replay;
  EXPECT_EQ(replay.FindOutcome(MakeTaggedCall(1)), ReplayOutcome::kUnknown);
  for (const int tag : {1, 2}) replay.AddEvent(MakeTaggedEvent(tag));
  for (const int tag : {1, 2}) {
    ASSERT_EQ(replay.FindOutcome(MakeTaggedCall(tag)), ReplayOutcome::kEvent);
    EXPECT_EQ(replay.TakeEvent(MakeTaggedCall(tag)).envelope.tag, tag);
  }
  EXPECT_EQ(replay.buffered_size(), 0);
  EXPECT_FALSE(replay.is_end_known());
  EXPECT_EQ(replay.FindOutcome(MakeTaggedCall(3, true)), ReplayOutcome::kUnknown);
  replay.EndEvents();
  EXPECT_EQ(replay.FindOutcome(MakeTaggedCall(3)), ReplayOutcome::kLive);
}

TEST(ReplayTest, OtherCallIsFatalUnlessItIsAPoll) {
  Replay replay;
  replay.AddEvent(MakeTaggedEvent(1));
  EXPECT_EQ(replay.FindOutcome(MakeTaggedCall(2, true)), ReplayOutcome::kFailedPoll);
  EXPECT_THROW(replay.FindOutcome(MakeTaggedCall(2)), MpiError);
}

TEST(ReplayTest, PollFailsAsOftenAsItDidInTheEarlierProcess) {
  Replay replay;
  const LoggedCall poll = MakeTaggedCall(1, true);
  for (const int count : {3, 0, 2}) replay.AddEvent(MakeTaggedEvent(1, 0, count));
  for (const int expected_count : {3, 0, 2}) {
    int count = 0;
    for (; count < 10 && replay.FindOutcome(poll) == ReplayOutcome::kFailedPoll; ++count)
      replay.CountFailedPoll(poll);
    EXPECT_EQ(count, expected_count);
    replay.TakeEvent(poll);
  }
}

TEST(ReplayTest, EachThreadContinuesTheStreamThatItMatches) {
  Replay replay;
  replay.AddEvent(MakeTaggedEvent(7, 2));
  replay.AddEvent(MakeTaggedEvent(8, 4));
  replay.EndEvents();
  for (const auto& [tag, expected_stream] : {std::pair(8, 4), {7, 2}}) {
    const LoggedCall call = MakeTaggedCall(tag, false, tag);
    ASSERT_EQ(replay.FindOutcome(call), ReplayOutcome::kEvent);
    EXPECT_EQ(replay.TakeEvent(call).stream, expected_stream);
  }
  const LoggedCall new_thread_call = MakeTaggedCall(9, true, 9);
  replay.CountFailedPoll(new_thread_call);
  Event event;
  replay.LabelEvent(new_thread_call, event);
  EXPECT_EQ(event.stream, 6);
  EXPECT_EQ(event.failed_poll_count, 1);
}

}  // namespace
}  // namespace metacomm::mpi
