#include "testbed/link_queue.h"

#include <gtest/gtest.h>

namespace metacomm {
namespace {

constexpr LinkShape kShape{.bits_per_second = 12e6, .delay = 80ms, .queue = 500ms};  // One packet per ms.
constexpr TimePoint kStart{1h};

Segment MakePacket(uint64_t connection_id) {
  return {connection_id, Segment::Kind::kData, Bytes(kPacketPayloadSize)};
}

TEST(LinkQueueTest, PacketArrivesAfterTransmissionAndDelay) {
  LinkQueue queue(kShape);
  queue.Push(MakePacket(1), kStart);
  EXPECT_NEAR(ToSeconds(queue.GetNextEventTime(kStart) - kStart), 0.081, 1e-6);
  EXPECT_FALSE(queue.Pop(kStart + 80900us));
  EXPECT_TRUE(queue.Pop(kStart + 81ms));
  EXPECT_EQ(queue.delivered_wire_size(), 1500);
  EXPECT_EQ(queue.GetNextEventTime(kStart + 81ms), TimePoint::max());
}

TEST(LinkQueueTest, SaturatedLinkDeliversTcpGoodput) {
  LinkQueue queue({.bits_per_second = 20e6, .delay = 80ms});
  for (TimePoint now = kStart; now <= kStart + 10080ms; now += 1ms) {
    while (queue.CanAccept(now)) queue.Push({1, Segment::Kind::kData, Bytes(queue.GetSegmentSize())}, now);
    while (queue.Pop(now)) continue;
  }
  EXPECT_NEAR(queue.delivered_payload_size() * 8 / 10.0, 20e6 * 1448 / 1500, 2e3);
}

TEST(LinkQueueTest, FullQueueRefusesUntilItDrains) {
  LinkQueue queue(kShape);
  int packet_count = 0;
  for (; queue.CanAccept(kStart); ++packet_count) queue.Push(MakePacket(1), kStart);
  EXPECT_EQ(packet_count, 501);
  EXPECT_TRUE(queue.CanAccept(queue.GetNextEventTime(kStart)));
}

TEST(LinkQueueTest, HealRetransmitsAtTheLinkRate) {
  LinkQueue queue(kShape);
  queue.Push(MakePacket(1), kStart);
  queue.Push(MakePacket(2), kStart);
  queue.SetCut(true, kStart + 10ms);
  const TimePoint heal_time = kStart + 10s;
  EXPECT_FALSE(queue.CanAccept(heal_time));
  EXPECT_FALSE(queue.Pop(heal_time));
  queue.SetCut(false, heal_time);
  EXPECT_FALSE(queue.Pop(heal_time + 80ms));
  EXPECT_EQ(queue.Pop(heal_time + 81ms)->connection_id, 1);
  EXPECT_FALSE(queue.Pop(heal_time + 81ms));
  EXPECT_EQ(queue.Pop(heal_time + 82ms)->connection_id, 2);
}

TEST(LinkQueueTest, ShorterDelayDoesNotReorder) {
  LinkQueue queue(kShape);
  queue.Push(MakePacket(1), kStart);
  queue.SetShape({.delay = 1ms});
  queue.Push(MakePacket(2), kStart);
  EXPECT_FALSE(queue.Pop(kStart + 50ms));
  EXPECT_EQ(queue.Pop(kStart + 81ms)->connection_id, 1);
  EXPECT_EQ(queue.Pop(kStart + 81ms)->connection_id, 2);
}

}  // namespace
}  // namespace metacomm
