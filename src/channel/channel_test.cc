#include "channel/channel.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "channel/channel_packet.h"

namespace metacomm {
namespace {

constexpr size_t kPacketSize = 8192;
constexpr double kLabBytesPerSecond = 20e6 / 8;

struct PathConditions {
  Duration delay = 80ms;
  Duration jitter{};
  double loss_probability = 0;
  double duplication_probability = 0;
  double bytes_per_second = 1e12;
  Duration max_backlog = 1h;  // Packets beyond it are dropped.
};

// Two channels that check what they receive, and a simulated path in each direction.
class Simulation {
 public:
  struct Side {
    Channel channel;
    PathConditions path;  // From this side.
    std::deque<Bytes> expected;
    bool is_receiving = true;
    uint64_t packet_count = 0;
    TimePoint path_free_time;
  };

  Simulation(uint64_t seed, PathConditions path, ChannelOptions options = {})
      : sides{Side{Channel(1, 0, options), path}, Side{Channel(2, 0, options), path}}, random_(seed) {}

  void Send(int from, size_t size) {
    Bytes message(size);
    for (size_t index = 0; index < size; index += 61) message[index] = random_();
    const size_t header_size = std::min<size_t>(size, random_() % 40);
    sides[from].channel.Send(ByteView(message).first(header_size),
                             SharedBytes::Copy(ByteView(message).subspan(header_size)));
    sides[1 - from].expected.push_back(std::move(message));
  }

  // Returns the time taken until all messages have arrived, or `limit`.
  Duration RunUntilDelivered(Duration limit) {
    const TimePoint start = now;
    for (Side& side : sides) ReceiveMessages(side);
    while (now - start < limit && !(sides[0].expected.empty() && sides[1].expected.empty()))
      Step(start + limit);
    return now - start;
  }

  void RunFor(Duration duration) {
    for (const TimePoint end = now + duration; now < end;) Step(end);
  }

  void DropPacketsInFlight() { in_flight_.clear(); }

  std::array<Side, 2> sides;
  TimePoint now = TimePoint(1h);

 private:
  bool Draw(double probability) { return std::bernoulli_distribution(probability)(random_); }

  void Transmit(int from, const SharedBytes& packet) {
    Side& side = sides[from];
    ++side.packet_count;
    if (Draw(side.path.loss_probability) || side.path_free_time - now > side.path.max_backlog) return;
    side.path_free_time =
        std::max(side.path_free_time, now) + FromSeconds(packet.size() / side.path.bytes_per_second);
    do {
      const Duration jitter(random_() % (side.path.jitter.count() + 1));
      in_flight_.emplace(side.path_free_time + side.path.delay + jitter, std::pair(1 - from, packet));
    } while (Draw(side.path.duplication_probability));
  }

  static void ReceiveMessages(Side& side) {
    while (const auto message = side.is_receiving ? side.channel.Receive() : std::nullopt) {
      ASSERT_FALSE(side.expected.empty());
      ASSERT_TRUE(std::ranges::equal(message->view(), side.expected.front()));
      side.expected.pop_front();
    }
  }

  void Step(TimePoint next_time) {
    for (const int index : {0, 1}) {
      Channel& channel = sides[index].channel;
      ReceiveMessages(sides[index]);
      while (channel.HasPacket(now)) {
        Bytes packet = channel.PullPacket(now, kPacketSize);
        ASSERT_LE(packet.size(), kPacketSize);
        Transmit(index, std::move(packet));
      }
      next_time = std::min(next_time, channel.GetDeadline());
    }
    now = in_flight_.empty() ? next_time : std::min(next_time, in_flight_.begin()->first);
    while (!in_flight_.empty() && in_flight_.begin()->first <= now) {
      const auto [index, packet] = in_flight_.extract(in_flight_.begin()).mapped();
      ASSERT_TRUE(sides[index].channel.HandlePacket(packet, now));
      ReceiveMessages(sides[index]);
    }
  }

  std::mt19937_64 random_;
  std::multimap<TimePoint, std::pair<int, SharedBytes>> in_flight_;
};

TEST(ChannelTest, DeliversInOrderExactlyOnceUnderSeededFaults) {
  for (uint64_t seed = 0; seed < 150; ++seed) {
    SCOPED_TRACE("seed " + std::to_string(seed));
    std::mt19937_64 random(seed);
    Simulation simulation(seed, {}, {.window_size = 4096U << random() % 10});
    for (int phase = 0; phase < 12; ++phase) {
      for (auto& side : simulation.sides) {
        side.path = {.delay = 1ms * (random() % 200),
                     .jitter = 1ms * (random() % 3 == 0 ? random() % 3000 : 0),
                     .loss_probability = std::array{0.0, 0.02, 0.4, 1.0}[random() % 4],
                     .duplication_probability = random() % 2 * 0.2};
        side.is_receiving = random() % 5 != 0;
        if (random() % 4 == 0) side.channel.HandlePathChange(simulation.now);
      }
      for (int count = 0; count < 12; ++count) simulation.Send(random() % 2, random() % (1 << random() % 19));
      simulation.RunFor(1ms * (random() % 2000));
    }
    for (auto& side : simulation.sides) {
      side.path = {.delay = 1ms, .loss_probability = 0.01};
      side.is_receiving = true;
    }
    ASSERT_LT(simulation.RunUntilDelivered(5min), 5min);
  }
}

TEST(ChannelTest, FillsTheLabLink) {
  Simulation simulation(1, {.bytes_per_second = kLabBytesPerSecond});
  for (int count = 0; count < 1250; ++count) simulation.Send(0, 20'000);
  EXPECT_LT(simulation.RunUntilDelivered(1min), 10'200ms);
  EXPECT_EQ(simulation.sides[0].channel.GetRetransmittedSize(), 0U);
}

TEST(ChannelTest, FillsALinkWhoseQueueOverflows) {
  Simulation simulation(1, {.bytes_per_second = kLabBytesPerSecond, .max_backlog = 200ms});
  simulation.Send(0, 50'000'000);
  EXPECT_LT(simulation.RunUntilDelivered(1min), 23s);
}

TEST(ChannelTest, FillsALongFastLinkAfterItsFirstPacketWasLost) {
  Simulation simulation(1, {.loss_probability = 1, .bytes_per_second = 125e6}, {.window_size = 40 << 20});
  simulation.Send(0, 100);
  simulation.RunFor(10ms);
  for (auto& side : simulation.sides) side.path.loss_probability = 0;
  ASSERT_LT(simulation.RunUntilDelivered(1min), 1min);
  simulation.Send(0, 200'000'000);
  EXPECT_LT(simulation.RunUntilDelivered(1min), 2500ms);
}

TEST(ChannelTest, DoesNotRetransmitBehindATwoMinuteBacklog) {
  Simulation simulation(1, {.bytes_per_second = kLabBytesPerSecond});
  simulation.sides[0].path_free_time = simulation.now + 120s;
  simulation.Send(0, 3'000'000);
  EXPECT_LT(simulation.RunUntilDelivered(5min), 122s);
  EXPECT_EQ(simulation.sides[0].channel.GetRetransmittedSize(), 0U);
}

TEST(ChannelTest, DoesNotRetransmitWithinTheDeclaredReordering) {
  Simulation simulation(1, {.jitter = 800ms, .bytes_per_second = kLabBytesPerSecond}, {.min_reordering = 1s});
  simulation.Send(0, 10'000'000);
  EXPECT_LT(simulation.RunUntilDelivered(1min), 1min);
  EXPECT_EQ(simulation.sides[0].channel.GetRetransmittedSize(), 0U);
}

TEST(ChannelTest, RecoversWithinASecondOfACutsEndWithoutAHint) {
  for (const Duration cut : {0ms, 30ms, 1100ms, 3'600'000ms}) {
    Simulation simulation(1, {});
    simulation.Send(0, 500'000);
    simulation.RunFor(1ms);
    simulation.DropPacketsInFlight();
    simulation.sides[0].path.loss_probability = 1;
    simulation.RunFor(cut);
    simulation.sides[0].path.loss_probability = 0;
    EXPECT_LT(simulation.RunUntilDelivered(1min), 1s);
  }
}

TEST(ChannelTest, StopsAtTheWindowWhileThePeerDoesNotReceive) {
  Simulation simulation(1, {}, {.window_size = 100'000});
  simulation.sides[1].is_receiving = false;
  simulation.Send(0, 1'000'000);
  simulation.RunFor(1min);
  EXPECT_EQ(simulation.sides[0].channel.GetQueuedSize(), 1'000'003U - 100'000);
  simulation.sides[1].is_receiving = true;
  EXPECT_LT(simulation.RunUntilDelivered(1min), 3s);
}

TEST(ChannelTest, IsSilentWhenIdle) {
  Simulation simulation(1, {});
  simulation.Send(0, 0);
  simulation.RunFor(1s);
  EXPECT_TRUE(simulation.sides[1].expected.empty());
  const uint64_t packet_count = simulation.sides[0].packet_count + simulation.sides[1].packet_count;
  simulation.RunFor(1h);
  EXPECT_EQ(simulation.sides[0].packet_count + simulation.sides[1].packet_count, packet_count);
  EXPECT_EQ(simulation.sides[0].channel.GetDeadline(), TimePoint::max());
  EXPECT_EQ(simulation.sides[0].channel.GetUnacknowledgedSize(), 0U);
}

TEST(ChannelTest, IgnoresPacketsOfOtherIncarnations) {
  const TimePoint now(1h);
  Channel old_sender(1, 9);
  old_sender.Send(AsBytes("old"));
  const SharedBytes old_packet = old_sender.PullPacket(now, kPacketSize);
  EXPECT_EQ(Channel::GetSourceIncarnation(old_packet), 1U);
  EXPECT_FALSE(Channel(10, 0).HandlePacket(old_packet, now));

  Channel restarted_sender(2, 0);
  restarted_sender.Send(AsBytes("new"));
  Channel receiver(9, 0);
  EXPECT_TRUE(receiver.HandlePacket(restarted_sender.PullPacket(now, kPacketSize), now));
  EXPECT_FALSE(receiver.HandlePacket(old_packet, now));
  EXPECT_EQ(AsText(*receiver.Receive()), "new");
  EXPECT_FALSE(receiver.Receive());
}

TEST(ChannelTest, RefusesImpossiblePackets) {
  const auto handle = [](const ChannelHeader& header) { Channel(2, 1).HandlePacket(Serialize(header), {}); };
  EXPECT_THROW(handle({1, 2, Acknowledgement{.received_offset = 1}}), Error);
  EXPECT_THROW(handle({1, 2, std::nullopt, SegmentHeader{.offset = UINT64_MAX}}), Error);
  EXPECT_THROW(handle({0, 2}), Error);
}

}  // namespace
}  // namespace metacomm
