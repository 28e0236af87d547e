// All times and rates here are simulated. The links carry 2.5 MB/s with a delay of 80 ms unless stated.
#include "gateway/routing/router_core.h"

#include <gtest/gtest.h>

#include "testing/simulated_links.h"

namespace metacomm {
namespace {

constexpr double kLinkRate = 2.5e6;
constexpr GatewayId kReceiver{0, 0};
constexpr GatewayId kSender{1, 0};

// Sends numbered messages and checks that each stream arrives in order, without gaps or duplicates.
class Workload {
 public:
  struct Measurement {
    double link_share = 0;  // Bytes received at site 0, relative to kLinkRate.
    std::map<GatewayId, double> link_share_by_sender;
    Duration delay_percentile_99{};
  };

  explicit Workload(size_t site_count, size_t gateway_count = 2, uint32_t seed = 1)
      : links(site_count, gateway_count, seed, [this](RouterCore& core) { InstallHandlers(core); }) {}

  void Send(GatewayId source, GatewayId destination, TrafficClass traffic_class, size_t size) {
    if (!links.IsRunning(source) || !states_[source].contains(destination)) return;
    ByteWriter header;
    header.WriteVarint(states_[source][destination][traffic_class].sent_count++);
    header.WriteVarint(links.now().time_since_epoch().count());
    links.GetCore(source).SendMessage(destination, Service::kEnsemble, traffic_class, header.bytes(),
                                      payload_.Slice(0, size));
  }

  // Keeps the bulk queue of each gateway of `site` full.
  void SaturateLink(SiteIndex site, SiteIndex destination_site = 0) {
    for (const GatewayId id : links.ids()) {
      if (id.site != site) continue;
      bulk_destinations_[id] = {destination_site, id.index};
      FillQueue(id);
    }
  }

  // Sends small messages from kSender to kReceiver meanwhile, and calls `on_step` every 20 ms.
  Measurement Measure(Duration duration, const std::function<void()>& on_step = {}) {
    received_sizes_.clear();
    delays_.clear();
    for (Duration elapsed{}; elapsed < duration; elapsed += 20ms) {
      Send(kSender, kReceiver, TrafficClass::kMessage, 10);
      if (on_step) on_step();
      links.RunFor(20ms);
    }
    Measurement result;
    for (const auto& [sender, size] : received_sizes_) {
      result.link_share += result.link_share_by_sender[sender] =
          static_cast<double>(size) / ToSeconds(duration) / kLinkRate;
    }
    std::ranges::sort(delays_);
    result.delay_percentile_99 = delays_.empty() ? Duration::max() : delays_[delays_.size() * 99 / 100];
    return result;
  }

  void SetCut(SiteIndex first, SiteIndex second, bool is_cut) {
    links.GetPath(first, second).is_cut = links.GetPath(second, first).is_cut = is_cut;
  }

  void ExpectAllDelivered() {
    for (const auto& [source, peers] : states_) {
      for (const auto& [destination, streams] : peers) {
        for (const auto& [traffic_class, stream] : streams)
          EXPECT_EQ(states_[destination][source][traffic_class].received_count, stream.sent_count);
      }
    }
  }

 private:
  struct Stream {
    uint64_t sent_count = 0;
    uint64_t received_count = 0;
  };

  void InstallHandlers(RouterCore& core) {
    const GatewayId id = core.own_id();
    states_[id].clear();

    core.SetHandlers(
        {.on_session =
             [this, id](GatewayId peer) {
               states_[id][peer].clear();
               FillQueue(id);
             },
         .on_message =
             [this, id](GatewayId peer, Service, TrafficClass traffic_class, const SharedBytes& message) {
               ByteReader reader(message);
               EXPECT_EQ(reader.ReadVarint(), states_[id][peer][traffic_class].received_count++);
               if (id.site != 0) return;
               received_sizes_[peer] += message.size();
               if (traffic_class == TrafficClass::kMessage)
                 delays_.push_back(links.now() - TimePoint(Duration(reader.ReadVarint())));
             },
         .on_rank_packet =
             [this](const Packet& packet) {
               packet_sizes_by_rank[packet.source.rank()] += packet.payload.size();
             },
         .on_writable = [this, id](GatewayId) { FillQueue(id); }});
  }

  void FillQueue(GatewayId id) {
    const auto destination = bulk_destinations_.find(id);
    if (destination == bulk_destinations_.end() || !states_[id].contains(destination->second)) return;
    while (links.GetCore(id).GetQueuedSize(destination->second, TrafficClass::kBulk) < 200'000)
      Send(id, destination->second, TrafficClass::kBulk, 30'000);
  }

  const SharedBytes payload_ = Bytes(100'000);
  std::map<GatewayId, std::map<GatewayId, std::map<TrafficClass, Stream>>> states_;
  std::map<GatewayId, GatewayId> bulk_destinations_;
  std::map<GatewayId, uint64_t> received_sizes_;
  std::vector<Duration> delays_;

 public:
  std::map<Rank, uint64_t> packet_sizes_by_rank;
  SimulatedLinks links;  // Last, because its constructor calls InstallHandlers.
};

void ExpectFullLinkWithShortQueue(Workload& workload, double expected_share = 1, Duration delay = 80ms) {
  const Workload::Measurement result = workload.Measure(25s);
  EXPECT_GT(result.link_share, 0.96 * expected_share);
  EXPECT_LT(ToSeconds(result.delay_percentile_99 - delay), 0.03);
}

TEST(RouterCoreTest, GatewaysFillTheLinkEquallyWithShortQueue) {
  for (const size_t gateway_count : {1, 2, 4}) {
    Workload workload(2, gateway_count);
    workload.SaturateLink(1);
    workload.links.RunFor(1s);
    for (const auto& [sender, share] : workload.Measure(2s).link_share_by_sender)
      EXPECT_NEAR(share * gateway_count, 1, 0.1);
    ExpectFullLinkWithShortQueue(workload);
    EXPECT_NEAR(workload.links.GetStatistics(kSender, 0).estimated_capacity * gateway_count / kLinkRate, 1,
                0.05);
  }
}

TEST(RouterCoreTest, FullReverseDirectionDoesNotLowerTheRate) {
  Workload workload(2);
  workload.SaturateLink(1);
  workload.SaturateLink(0, 1);
  workload.links.RunFor(3s);
  ExpectFullLinkWithShortQueue(workload);
}

TEST(RouterCoreTest, SmallMessagesDoNotWaitForTheRepairOfALoss) {
  Workload workload(2);
  workload.links.GetPath(1, 0).loss_period = 70;
  workload.links.RunFor(1s);
  EXPECT_LT(workload.Measure(60s).delay_percentile_99, 90ms);
}

TEST(RouterCoreTest, LightlyUsedLinkCarriesLittleBesideItsData) {
  Workload workload(2);
  workload.links.RunFor(2s);
  const uint64_t frame_count = workload.links.GetPath(1, 0).frame_count;
  for (int step = 0; step < 200; ++step) {
    workload.Send(kSender, kReceiver, TrafficClass::kBulk, 10'000);
    workload.links.RunFor(100ms);
  }
  // Per second: 10 to 20 packets, and up to 4 probes and 4 echoes on each of the four sessions.
  EXPECT_LE(workload.links.GetPath(1, 0).frame_count - frame_count, 20 * 60);
}

TEST(RouterCoreTest, RateFollowsTheCapacity) {
  Workload workload(2);
  workload.SaturateLink(1);
  for (const double share : {1.0, 0.25, 5.0, 1.0}) {
    SCOPED_TRACE(share);
    workload.links.GetPath(1, 0).bytes_per_second = share * kLinkRate;
    workload.links.RunFor(5s);
    ExpectFullLinkWithShortQueue(workload, share * 0.98);
  }
}

// Sets both links of site 1, with a FIFO of 120 s.
void SetDeepLinkRates(SimulatedLinks& links, double bytes_per_second) {
  for (const SiteIndex site : {0, 2}) {
    for (SimulatedLinks::Path* path : {&links.GetPath(1, site), &links.GetPath(site, 1)}) {
      path->bytes_per_second = bytes_per_second;
      path->max_queue_delay = 120s;
    }
  }
}

// Returns the longest queueing delay, in seconds, on the links that leave site 1. Each gateway of that site
// also sends `message_size` bytes every 100 ms.
double MeasureMaxQueueDelay(Workload& workload, Duration duration, size_t message_size) {
  Duration maximum{};
  for (Duration elapsed{}; elapsed < duration; elapsed += 100ms) {
    for (const uint16_t index : {0, 1})
      workload.Send({1, index}, {0, index}, TrafficClass::kBulk, message_size);
    workload.links.RunFor(100ms);
    for (const SiteIndex site : {0, 2})
      maximum = std::max(maximum, workload.links.GetPath(1, site).busy_until - workload.links.now());
  }
  return ToSeconds(maximum);
}

TEST(RouterCoreTest, DeepQueueDrainsAfterTheCapacityFallsToOneTwentieth) {
  // With a message_size of 0 the site has a backlog from the start; otherwise only after the change.
  for (const size_t message_size : {0, 10'000, 30'000, 90'000}) {
    for (const Duration start_time : {3500ms, 5800ms}) {
      SCOPED_TRACE(testing::Message() << message_size << " bytes, " << ToSeconds(start_time) << " s");
      Workload workload(3);
      SetDeepLinkRates(workload.links, kLinkRate);
      if (message_size == 0) workload.SaturateLink(1);
      MeasureMaxQueueDelay(workload, start_time, message_size);
      SetDeepLinkRates(workload.links, kLinkRate / 20);
      // At the full rate, the round trip before any feedback already queues 3.2 s.
      EXPECT_LT(MeasureMaxQueueDelay(workload, 20s, message_size), 12);
      workload.SaturateLink(1);
      EXPECT_LT(MeasureMaxQueueDelay(workload, 80s, 0), 1);
      EXPECT_GT(workload.Measure(20s).link_share, 1.5 / 20);
      SetDeepLinkRates(workload.links, kLinkRate);
      workload.links.RunFor(20s);
      EXPECT_GT(workload.Measure(2s).link_share, 1.8);
    }
  }
}

TEST(RouterCoreTest, LinkThatHoldsItsDataDuringOutagesIsFullBetweenThem) {
  for (const Duration outage : {600ms, 1000ms, 2000ms}) {
    Workload workload(2);
    workload.SaturateLink(1);
    workload.links.RunFor(3s);
    double uptime_share = 0;
    for (int cycle = 0; cycle < 5; ++cycle) {
      workload.links.GetPath(1, 0).stalled_until = workload.links.GetPath(0, 1).stalled_until =
          workload.links.now() + outage;
      uptime_share += workload.Measure(outage + 2s).link_share * ToSeconds(outage + 2s) / 2 / 5;
    }
    EXPECT_GT(uptime_share, 0.9) << ToSeconds(outage);
  }
}

TEST(RouterCoreTest, RateRecoversWhenTheBaseDelayChanges) {
  Workload workload(2);
  workload.SaturateLink(1);
  for (const Duration delay : {80ms, 800ms, 80ms, 110ms}) {
    SCOPED_TRACE(delay.count());
    workload.links.GetPath(1, 0).delay = workload.links.GetPath(0, 1).delay = delay;
    workload.links.RunFor(delay > 100ms ? 40s : 5s);
    ExpectFullLinkWithShortQueue(workload, 1, delay);
  }
}

TEST(RouterCoreTest, DelayCausedByAnotherFlowDoesNotStarveTheSite) {
  Workload workload(2);
  workload.SaturateLink(1);
  workload.links.RunFor(3s);
  // The sawtooth of a loss-based flow in a deep queue.
  double total_share = 0;
  for (int step = 0; step < 400; ++step) {
    workload.links.GetPath(1, 0).delay = 300ms + (step % 60) * 4ms;
    total_share += workload.Measure(100ms).link_share;
  }
  EXPECT_GT(total_share / 400, 0.75);
  workload.links.GetPath(1, 0).delay = 80ms;
  workload.links.RunFor(25s);
  ExpectFullLinkWithShortQueue(workload);
}

TEST(RouterCoreTest, SchedulingNoiseCostsLittleRate) {
  Workload workload(2);
  std::mt19937 random(1);
  double total_share = 0;
  for (int step = 0; step < 600; ++step) {
    // The noise first meets an idle link.
    if (step == 200) workload.SaturateLink(1);
    workload.links.GetPath(1, 0).stalled_until =
        workload.links.now() + std::chrono::milliseconds(random() % 80);
    workload.links.PauseGateway({0, static_cast<uint16_t>(random() % 2)},
                                std::chrono::milliseconds(random() % 60));
    total_share += workload.Measure(100ms).link_share;
  }
  EXPECT_GT(total_share / 400, 0.93);
}

TEST(RouterCoreTest, StallsOfTheSendersLengthenTheQueueOnlyWhileTheyLast) {
  Workload workload(2);
  workload.SaturateLink(1);
  workload.links.RunFor(3s);
  std::mt19937 random(1);
  double total_share = 0;
  for (int step = 0; step < 300; ++step) {
    const auto stall = std::chrono::milliseconds(random() % 70);
    for (const uint16_t index : {0, 1}) workload.links.PauseGateway({1, index}, stall);
    total_share += workload.Measure(100ms).link_share;
  }
  EXPECT_GT(total_share / 300, 0.95);
  workload.links.RunFor(15s);
  ExpectFullLinkWithShortQueue(workload);
}

TEST(RouterCoreTest, SurvivorTakesTheShareOfKilledGateway) {
  Workload workload(2);
  workload.SaturateLink(1);
  workload.links.RunFor(3s);
  workload.links.KillGateway({1, 1});
  workload.links.RunFor(300ms);
  for (const GatewayId id : {kReceiver, kSender, GatewayId{0, 1}})
    EXPECT_FALSE(workload.links.GetCore(id).IsReachable({1, 1}));
  EXPECT_GT(workload.Measure(1s).link_share, 0.9);
  workload.links.StartGateway({1, 1});
  workload.links.RunFor(15s);
  ExpectFullLinkWithShortQueue(workload);
}

TEST(RouterCoreTest, PausedGatewayIsUnreachableButDeclaresNobodyUnreachable) {
  Workload workload(2);
  workload.links.RunFor(1s);
  int change_count = 0;
  workload.links.GetCore(kSender).SetHandlers(
      {.on_reachability_changed = [&](GatewayId) { ++change_count; }});
  workload.links.PauseGateway(kSender, 20s);
  workload.links.RunFor(1100ms);
  EXPECT_FALSE(workload.links.GetCore({1, 1}).IsReachable(kSender));
  workload.links.RunFor(21s);
  EXPECT_TRUE(workload.links.GetCore({1, 1}).IsReachable(kSender));
  EXPECT_EQ(change_count, 0);
}

TEST(RouterCoreTest, IdleLinkCarriesLittleButItsCutIsNoticedWithTheNextMessage) {
  Workload workload(3);
  workload.links.RunFor(5s);
  const uint64_t frame_count = workload.links.GetPath(1, 0).frame_count;
  workload.links.RunFor(20s);
  // Each of the four sessions has a probe and an echo every 2 s.
  EXPECT_LE(workload.links.GetPath(1, 0).frame_count - frame_count, 4 * 2 * 10);
  workload.links.GetPath(0, 1).is_cut = true;
  workload.Send(kSender, kReceiver, TrafficClass::kControl, 10);
  // The site's other three sessions are found silent at almost the same time.
  workload.links.RunFor(2200ms);
  EXPECT_TRUE(workload.links.GetStatistics(kSender, 0).is_detoured);
  workload.links.RunFor(1800ms);
  workload.ExpectAllDelivered();
}

TEST(RouterCoreTest, BothEndsOfABusyLinkTakeTheDetourAfterOneTimeout) {
  Workload workload(3);
  workload.SaturateLink(1);
  workload.links.RunFor(3s);
  workload.SetCut(0, 1, true);
  workload.links.RunFor(1700ms);
  EXPECT_TRUE(workload.links.GetStatistics(kSender, 0).is_detoured);
  EXPECT_TRUE(workload.links.GetStatistics(kReceiver, 1).is_detoured);
}

TEST(RouterCoreTest, SiteAmongManyFindsADetourOverTheBackbone) {
  Workload workload(24, 1);
  workload.links.RunFor(2s);
  workload.SetCut(0, 12, true);
  workload.SetCut(5, 17, true);
  workload.Send({12, 0}, kReceiver, TrafficClass::kControl, 10);
  workload.Send({17, 0}, {5, 0}, TrafficClass::kMessage, 10);
  workload.links.RunFor(5s);
  workload.ExpectAllDelivered();
}

TEST(RouterCoreTest, DetourReplacesCutLinkAndSharesTheRelayFairly) {
  Workload workload(3);
  workload.SaturateLink(1);
  workload.links.RunFor(3s);
  workload.links.GetPath(0, 1).is_cut = true;
  workload.links.RunFor(4s);
  EXPECT_TRUE(workload.links.GetStatistics(kSender, 0).is_detoured);
  EXPECT_GT(workload.Measure(5s).link_share, 0.9);
  workload.SaturateLink(2);
  workload.links.RunFor(3s);
  for (const auto& [sender, share] : workload.Measure(10s).link_share_by_sender)
    EXPECT_NEAR(share, 0.25, 0.05);
  EXPECT_LT(workload.links.GetCore({2, 0}).GetTotalQueuedSize(), 1'000'000);
  workload.links.GetPath(0, 1).is_cut = false;
  workload.links.RunFor(3s);
  EXPECT_FALSE(workload.links.GetStatistics(kSender, 0).is_detoured);
  EXPECT_GT(workload.Measure(5s).link_share, 1.9);
}

TEST(RouterCoreTest, BacklogOfMessagesStaysAtItsSenderWhenItTakesARelay) {
  Workload workload(3, 1);
  workload.links.GetPath(2, 0).bytes_per_second = kLinkRate / 5;
  workload.SetCut(0, 1, true);
  workload.links.RunFor(5s);
  for (int count = 0; count < 200; ++count)
    workload.Send(kSender, kReceiver, TrafficClass::kMessage, 100'000);
  workload.links.RunFor(8s);
  EXPECT_LT(workload.links.GetCore({2, 0}).GetTotalQueuedSize(), 1'000'000);
  workload.links.RunFor(40s);
  workload.ExpectAllDelivered();
}

TEST(RouterCoreTest, FullLinkUsesOnlyTheSpareCapacityOfDetour) {
  Workload workload(3);
  workload.SaturateLink(1);
  workload.links.RunFor(4s);
  ExpectFullLinkWithShortQueue(workload, 1.97);
  workload.SaturateLink(2);
  workload.links.RunFor(3s);
  const uint64_t detour_size = workload.links.GetPath(1, 2).carried_size;
  for (const auto& [sender, share] : workload.Measure(10s).link_share_by_sender) EXPECT_GT(share, 0.47);
  EXPECT_LT(workload.links.GetPath(1, 2).carried_size - detour_size, 100'000);
}

TEST(RouterCoreTest, DetourFillsTheGapsInTheRelaysOwnTraffic) {
  constexpr size_t kMessageSize = 5'000;
  for (const auto& [load, burst_length] : {std::pair(0.4, 1), std::pair(0.7, 10), std::pair(0.85, 1)}) {
    Workload workload(3);
    workload.SaturateLink(1);
    std::mt19937 random(1);
    std::poisson_distribution<int> burst_count(load * kLinkRate * 0.02 / kMessageSize / burst_length);
    const auto send_bursts = [&, length = burst_length] {
      for (int count = burst_count(random); count > 0; --count) {
        const auto index = static_cast<uint16_t>(random() % 2);
        for (int message = 0; message < length; ++message)
          workload.Send({2, index}, {0, index}, TrafficClass::kBulk, kMessageSize);
      }
    };
    workload.Measure(5s, send_bursts);
    Workload::Measurement result = workload.Measure(30s, send_bursts);
    EXPECT_GT(result.link_share, 1.92) << load;
    const double relay_share = result.link_share_by_sender[{2, 0}] + result.link_share_by_sender[{2, 1}];
    EXPECT_NEAR(relay_share, load, 0.05);
    EXPECT_LT(result.delay_percentile_99, 110ms);
  }
}

TEST(RouterCoreTest, RankPacketsAreBoundedFairAndAheadOfBulkData) {
  Workload workload(2, 1);
  workload.SaturateLink(1);
  workload.links.RunFor(2s);
  const SharedBytes payload = Bytes(16'000);
  for (const auto& [rank, count, size] : {std::tuple(101, 10'000, 16'000), std::tuple(102, 5'000, 2'000)}) {
    for (int index = 0; index < count; ++index) {
      workload.links.GetCore(kSender).SendPacket(
          {Endpoint::OfRank(rank), Endpoint::OfRank(1), TrafficClass::kMessage, 0, payload.Slice(0, size)});
    }
  }
  EXPECT_LE(workload.links.GetCore(kSender).GetTotalQueuedSize(), RouterCore::kMaxQueuedSize);
  workload.links.GetCore(kSender).SendPacket(
      {Endpoint::OfRank(103), Endpoint::OfRank(1), TrafficClass::kMessage, 0, Bytes(8)});
  workload.links.RunFor(120ms);
  EXPECT_EQ(workload.packet_sizes_by_rank[103], 8);
  EXPECT_LT(workload.Measure(4s).link_share, 0.01);
  EXPECT_NEAR(workload.packet_sizes_by_rank[101], 5e6, 4e5);
  workload.links.RunFor(6s);
  EXPECT_EQ(workload.packet_sizes_by_rank[102], 10'000'000);
}

TEST(RouterCoreTest, RandomFaultsCauseNoGapDuplicateOrReordering) {
  // Each iteration of --gtest_repeat takes the next seeds, and --gtest_random_seed moves the first one.
  static int seed = GTEST_FLAG_GET(random_seed);
  for (const int end_seed = seed + 20; seed < end_seed && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Workload workload(3, 2, seed);
    SimulatedLinks& links = workload.links;
    std::mt19937 random(seed);
    const auto choose_gateway = [&] { return links.ids()[random() % links.ids().size()]; };
    for (int step = 0; step < 1000; ++step) {
      const GatewayId first = choose_gateway();
      const GatewayId second = choose_gateway();
      SimulatedLinks::Path& path = links.GetPath(first.site, second.site);
      workload.Send(first, second, static_cast<TrafficClass>(random() % 3),
                    random() % 2 == 0 ? random() % 100 : random() % 100'000);
      const uint32_t fault = random() % 100;
      if (!links.IsRunning(first)) {
        if (fault < 30) links.StartGateway(first);
      } else if (fault < 1) {
        links.KillGateway(first);
      } else if (fault < 2) {
        links.PauseGateway(first, std::chrono::milliseconds(random() % 4000));
      } else if (fault < 8) {
        links.ResetSession(first, second);
      } else if (fault < 20) {
        path.is_cut = random() % 4 == 0;
      } else if (fault < 24 && first.site != second.site) {
        path.delay = random() % 3 == 0 ? 800ms : 80ms;
        path.max_data_jitter = std::chrono::milliseconds(random() % 1500);
      }
      links.RunFor(std::chrono::milliseconds(random() % 60));
    }
    for (const GatewayId id : links.ids()) {
      if (!links.IsRunning(id)) links.StartGateway(id);
      for (const GatewayId peer : links.ids()) links.GetPath(id.site, peer.site).is_cut = false;
    }
    links.RunFor(40s);
    workload.ExpectAllDelivered();
    for (const GatewayId id : links.ids()) {
      for (const GatewayId peer : links.ids()) EXPECT_EQ(links.GetCore(id).IsReachable(peer), id != peer);
    }
  }
}

}  // namespace
}  // namespace metacomm
