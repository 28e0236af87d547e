#pragma once

#include <deque>
#include <functional>
#include <set>

#include "ensemble/protocol/checkpoint_messages.h"

namespace metacomm {

// What a gateway knows of the checkpoints on its site's hosts. The hosts form a ring, and each uploads to its
// successors. A checkpoint is never offered after the removal of its unit. No I/O.
class NeighborDirectory {
 public:
  using SendFunction = std::function<void(uint64_t connection, const NeighborRemoval& removal)>;

  explicit NeighborDirectory(SendFunction send) : send_(std::move(send)) {}

  void HandleInventory(uint64_t connection, const NeighborInventory& inventory);
  void HandleDisconnected(uint64_t connection);

  std::vector<NeighborCheckpoint> FindCheckpoints(const CheckpointKey& key) const;
  // Returns where a worker on `host` may store the unit's checkpoint.
  std::vector<NeighborAddress> SelectNeighbors(uint64_t unit_id, const std::string& host);
  void RemoveUnits(const RangeSet& units);

 private:
  struct Neighbor {
    uint64_t connection = 0;  // 0 while it is disconnected.
    NeighborAddress address;
    std::string host;
    std::map<uint64_t, CheckpointHeader> headers;  // By unit.
    std::deque<RangeSet> removals;                 // Which it has not confirmed.
    uint64_t confirmed_count = 0;                  // On this connection.
  };

  SendFunction send_;
  std::map<std::string, Neighbor> neighbors_;        // By NeighborInventory::store_name.
  std::map<uint64_t, Neighbor*> connected_;          // By connection.
  std::multimap<uint64_t, Neighbor*> ring_;          // The connected ones, by a checksum of the host.
  std::map<uint64_t, std::set<Neighbor*>> holders_;  // By unit: those that may have its checkpoint.
};

}  // namespace metacomm
