#include "gateway/server/host_service.h"

namespace metacomm {

void HostService::HandleAgentConnected(uint64_t connection) {
  agent_connections_.insert(connection);
  if (uses_checkpoints_) send_(connection, NeighborRequest());
}

void HostService::HandleAgentDisconnected(uint64_t connection) {
  agent_connections_.erase(connection);
  tree_.RemoveHost(connection);
  neighbors_.HandleDisconnected(connection);
}

bool HostService::HandleMessage(uint64_t connection, const Message& message) {
  if (const auto* query = std::get_if<CheckpointQuery>(&message);
      query != nullptr && checkpoints_ != nullptr) {
    send_(connection, AnswerQuery(*query));
  } else if (const auto* discard = std::get_if<CheckpointDiscard>(&message)) {
    RemoveCheckpoints(RangeSet::Of(discard->unit_id));
  } else if (const auto* inventory = std::get_if<NeighborInventory>(&message)) {
    neighbors_.HandleInventory(connection, *inventory);
  } else if (const auto* membership = std::get_if<TreeMembership>(&message)) {
    tree_.HandleMembership(connection, *membership);
  } else {
    return false;
  }
  return true;
}

CheckpointOffer HostService::AnswerQuery(const CheckpointQuery& query) {
  if (!std::exchange(uses_checkpoints_, true)) {
    for (const uint64_t connection : agent_connections_) send_(connection, NeighborRequest());
  }
  std::vector<NeighborAddress> upload_neighbors;
  if (query.is_upload) upload_neighbors = neighbors_.SelectNeighbors(query.key.unit_id, query.host);
  CheckpointOffer offer = checkpoints_->AnswerQuery(query, !upload_neighbors.empty());
  offer.upload_neighbors = std::move(upload_neighbors);
  if (!query.is_upload) offer.neighbor_checkpoints = neighbors_.FindCheckpoints(query.key);
  return offer;
}

void HostService::RemoveCheckpoints(const RangeSet& units) {
  if (checkpoints_ == nullptr || units.empty()) return;
  checkpoints_->RemoveUnits(units);
  neighbors_.RemoveUnits(units);
}

}  // namespace metacomm
