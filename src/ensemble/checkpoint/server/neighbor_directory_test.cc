#include "ensemble/checkpoint/server/neighbor_directory.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <random>

namespace metacomm {
namespace {

NeighborInventory MakeInventory(Rank index) {
  const std::string host = "host" + std::to_string(index);
  return {.neighbor = {index}, .store_name = host, .host = host};
}

TEST(NeighborDirectoryTest, EachHostIsTheFirstNeighborOfOneOther) {
  NeighborDirectory directory([](uint64_t, const NeighborRemoval&) {});
  directory.HandleInventory(1, MakeInventory(0));
  EXPECT_TRUE(directory.SelectNeighbors(0, "host0").empty());
  std::set<Rank> first_neighbors;
  for (Rank index = 1; index < 50; ++index) directory.HandleInventory(index + 1, MakeInventory(index));
  for (Rank index = 0; index < 50; ++index) {
    const std::vector<NeighborAddress> neighbors = directory.SelectNeighbors(0, MakeInventory(index).host);
    ASSERT_EQ(neighbors.size(), 2U);
    for (const NeighborAddress& neighbor : neighbors) EXPECT_NE(neighbor.agent_id, index);
    first_neighbors.insert(neighbors[0].agent_id);
  }
  EXPECT_EQ(first_neighbors.size(), 50U);
}

// Messages are delayed, and are lost with their connection. A checkpoint's checksum is its serial number.
TEST(NeighborDirectoryTest, RemovedCheckpointIsNeverOfferedAndOthersAreFound) {
  constexpr uint64_t kHostCount = 4, kUnitCount = 6;
  struct Host {
    uint64_t connection = 0, removal_count = 0;
    std::map<uint64_t, CheckpointHeader> headers;
    std::deque<RangeSet> inbox;
    std::deque<NeighborInventory> outbox;
  };
  size_t offer_count = 0;
  for (uint64_t seed = 0; seed < 300; ++seed) {
    std::mt19937_64 random(seed);
    std::array<Host, kHostCount> hosts;
    NeighborDirectory directory([&](uint64_t connection, const NeighborRemoval& removal) {
      ASSERT_EQ(hosts[connection % kHostCount].connection, connection);
      hosts[connection % kHostCount].inbox.push_back(removal.units);
    });
    uint64_t serial = 0;
    std::array<uint64_t, kUnitCount> removal_serials{};
    const auto send_inventory = [&](Rank index) {
      NeighborInventory& inventory = hosts[index].outbox.emplace_back(MakeInventory(index));
      for (const auto& [unit_id, header] : hosts[index].headers) inventory.headers.push_back(header);
      inventory.removal_count = hosts[index].removal_count;
    };
    const auto reconnect = [&](Rank index) {
      Host& host = hosts[index];
      if (random() % 2 == 0) directory.HandleDisconnected(host.connection);
      host = {++serial * kHostCount + index, 0, host.headers};
      send_inventory(index);
      directory.HandleInventory(host.connection, host.outbox.front());
    };
    const auto deliver_messages = [&](Rank index) {
      Host& host = hosts[index];
      if (!host.inbox.empty() && random() % 2 == 0) {
        host.inbox.front().ForEach([&](uint64_t unit_id) { host.headers.erase(unit_id); });
        host.inbox.pop_front();
        ++host.removal_count;
        send_inventory(index);
      } else if (!host.outbox.empty()) {
        directory.HandleInventory(host.connection, host.outbox.front());
        host.outbox.pop_front();
      }
    };
    for (Rank index = 0; index < kHostCount; ++index) reconnect(index);
    for (int step = 0; step < 300; ++step) {
      const auto index = static_cast<Rank>(random() % kHostCount);
      const uint64_t unit_id = random() % kUnitCount, action = random() % 10;
      if (action == 0) {
        reconnect(index);
      } else if (action == 1) {
        directory.RemoveUnits(RangeSet::Of(unit_id));
        removal_serials[unit_id] = ++serial;
      } else if (action < 4) {
        const Rank neighbor = directory.SelectNeighbors(unit_id, MakeInventory(index).host).at(0).agent_id;
        hosts[neighbor].headers[unit_id] = {.key = {unit_id}, .checksum = ++serial};
        send_inventory(neighbor);
      } else {
        deliver_messages(index);
      }
      for (const NeighborCheckpoint& checkpoint : directory.FindCheckpoints({unit_id})) {
        ASSERT_GT(checkpoint.header.checksum, removal_serials[unit_id]) << "seed " << seed;
        ++offer_count;
      }
    }
    for (Rank index = 0; index < kHostCount; ++index) {
      while (!hosts[index].inbox.empty() || !hosts[index].outbox.empty()) deliver_messages(index);
    }
    for (uint64_t unit_id = 0; unit_id < kUnitCount; ++unit_id) {
      const auto count =
          std::ranges::count_if(hosts, [&](const Host& host) { return host.headers.contains(unit_id); });
      ASSERT_EQ(std::ssize(directory.FindCheckpoints({unit_id})), count) << "seed " << seed;
    }
  }
  EXPECT_GT(offer_count, 10'000U);
}

}  // namespace
}  // namespace metacomm
