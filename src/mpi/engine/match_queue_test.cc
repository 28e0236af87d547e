#include "mpi/engine/match_queue.h"

#include <gtest/gtest.h>

namespace metacomm::mpi {
namespace {

TEST(MatchQueueTest, MessageTakesTheEarliestMatchingReceive) {
  Request other_tag{.rank = 1, .tag = 9}, wildcard{.rank = MPI_ANY_SOURCE, .tag = MPI_ANY_TAG},
      exact{.rank = 1, .tag = 5};
  MatchQueue queue;
  for (Request* request : {&other_tag, &wildcard, &exact}) queue.AddReceive(*request);
  EXPECT_EQ(queue.TakeReceive(1, 5), &wildcard);
  EXPECT_EQ(queue.TakeReceive(2, 5), nullptr);
  EXPECT_EQ(queue.TakeReceive(1, 5), &exact);
  queue.RemoveReceive(other_tag);
  EXPECT_EQ(queue.TakeReceive(1, 9), nullptr);
}

TEST(MatchQueueTest, ReceiveTakesTheEarliestMatchingMessage) {
  MatchQueue queue;
  uint64_t size = 0;
  for (const auto& [source, tag] : {std::pair{2, 0}, {1, 0}, {1, 7}, {2, 7}}) {
    queue.AddMessage(MessagePool().Create({.source = source, .tag = tag, .size = size++}, nullptr));
  }
  const auto take_size = [&](int source, int tag) {
    return queue.TakeMessage(*queue.FindMessage(source, tag))->size;
  };
  EXPECT_EQ(queue.FindMessage(3, MPI_ANY_TAG), nullptr);
  EXPECT_EQ(take_size(MPI_ANY_SOURCE, 7), 2);
  EXPECT_EQ(take_size(2, 7), 3);
  EXPECT_EQ(take_size(MPI_ANY_SOURCE, MPI_ANY_TAG), 0);
  EXPECT_EQ(take_size(1, MPI_ANY_TAG), 1);
  EXPECT_EQ(queue.FindMessage(MPI_ANY_SOURCE, MPI_ANY_TAG), nullptr);
}

}  // namespace
}  // namespace metacomm::mpi
