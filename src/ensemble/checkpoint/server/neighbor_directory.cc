#include "ensemble/checkpoint/server/neighbor_directory.h"

#include <algorithm>

#include "base/checksum.h"

namespace metacomm {
namespace {

constexpr size_t kUploadNeighborCount = 2;

// Hosts with consecutive names often share a rack, and fail together.
uint64_t GetRingPosition(const std::string& host) { return ComputeChecksum(AsBytes(host)); }

}  // namespace

void NeighborDirectory::HandleInventory(uint64_t connection, const NeighborInventory& inventory) {
  Neighbor& neighbor = neighbors_[inventory.store_name];
  if (neighbor.connection != connection) {
    HandleDisconnected(connection);
    HandleDisconnected(neighbor.connection);
    neighbor.connection = connection;
    neighbor.address = inventory.neighbor;
    neighbor.host = inventory.host;
    neighbor.confirmed_count = inventory.removal_count;
    connected_[connection] = &neighbor;
    ring_.emplace(GetRingPosition(neighbor.host), &neighbor);
    for (const RangeSet& units : neighbor.removals) send_(connection, {units});
  }
  for (; neighbor.confirmed_count < inventory.removal_count && !neighbor.removals.empty();
       ++neighbor.confirmed_count)
    neighbor.removals.pop_front();
  neighbor.headers.clear();
  for (const CheckpointHeader& header : inventory.headers) {
    const uint64_t unit_id = header.key.unit_id;
    if (std::ranges::any_of(neighbor.removals,
                            [&](const RangeSet& units) { return units.Contains(unit_id); }))
      continue;
    neighbor.headers[unit_id] = header;
    holders_[unit_id].insert(&neighbor);
  }
}

void NeighborDirectory::HandleDisconnected(uint64_t connection) {
  const auto entry = connected_.extract(connection);
  if (!entry) return;
  Neighbor* const neighbor = entry.mapped();
  neighbor->connection = 0;
  auto position = ring_.lower_bound(GetRingPosition(neighbor->host));
  while (position->second != neighbor) ++position;
  ring_.erase(position);
}

std::vector<NeighborCheckpoint> NeighborDirectory::FindCheckpoints(const CheckpointKey& key) const {
  std::vector<NeighborCheckpoint> checkpoints;
  const auto holders = holders_.find(key.unit_id);
  if (holders == holders_.end()) return checkpoints;
  for (const Neighbor* neighbor : holders->second) {
    const auto header = neighbor->headers.find(key.unit_id);
    if (neighbor->connection != 0 && header != neighbor->headers.end() && key.Accepts(header->second.key))
      checkpoints.push_back({neighbor->address, header->second});
  }
  return checkpoints;
}

std::vector<NeighborAddress> NeighborDirectory::SelectNeighbors(uint64_t unit_id, const std::string& host) {
  std::vector<NeighborAddress> addresses;
  auto next = ring_.upper_bound(GetRingPosition(host));
  for (size_t count = 0; count < ring_.size() && addresses.size() < kUploadNeighborCount; ++count, ++next) {
    if (next == ring_.end()) next = ring_.begin();
    if (next->second->host == host) break;
    addresses.push_back(next->second->address);
    // A removal must also end an upload that the inventory does not show yet.
    holders_[unit_id].insert(next->second);
  }
  return addresses;
}

void NeighborDirectory::RemoveUnits(const RangeSet& units) {
  std::map<Neighbor*, RangeSet> removals;
  for (const auto& [begin, end] : units.ranges()) {
    for (auto entry = holders_.lower_bound(begin); entry != holders_.end() && entry->first < end;
         entry = holders_.erase(entry)) {
      for (Neighbor* neighbor : entry->second) {
        neighbor->headers.erase(entry->first);
        removals[neighbor].Insert(entry->first);
      }
    }
  }
  for (auto& [neighbor, removed_units] : removals) {
    if (neighbor->connection != 0) send_(neighbor->connection, {removed_units});
    neighbor->removals.push_back(std::move(removed_units));
  }
}

}  // namespace metacomm
