#pragma once

#include "ensemble/checkpoint/server/checkpoint_server.h"
#include "ensemble/checkpoint/server/neighbor_directory.h"
#include "ensemble/protocol/messages.h"
#include "store/hosts/host_tree.h"

namespace metacomm {

// A gateway's part in the data that its site's hosts pass to each other: the tree of shared files, and the
// search for checkpoints.
class HostService {
 public:
  using SendFunction = std::function<void(uint64_t connection, const Message& message)>;

  // `checkpoints` may be null.
  HostService(CheckpointServer* checkpoints, const SendFunction& send)
      : checkpoints_(checkpoints), send_(send), tree_(send), neighbors_(send) {}

  void HandleAgentConnected(uint64_t connection);
  void HandleAgentDisconnected(uint64_t connection);
  // From a worker or an agent. Returns false for a message of another service.
  bool HandleMessage(uint64_t connection, const Message& message);
  void RemoveCheckpoints(const RangeSet& units);

 private:
  CheckpointOffer AnswerQuery(const CheckpointQuery& query);

  CheckpointServer* const checkpoints_;
  SendFunction send_;
  HostTree tree_;
  NeighborDirectory neighbors_;
  std::set<uint64_t> agent_connections_;
  bool uses_checkpoints_ = false;
};

}  // namespace metacomm
