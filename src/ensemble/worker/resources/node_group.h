#pragma once

#include "ensemble/observer/observed_files.h"
#include "ensemble/protocol/resource_messages.h"
#include "ensemble/worker/resources/node_connection.h"

namespace metacomm {

// The further nodes of an attempt, as its first node sees them. Destroying it ends their processes, but only
// EndNodes waits for that.
class NodeGroup {
 public:
  // Listens on the address from which this host reaches its site's first gateway. Throws kSystem.
  NodeGroup(const ProcessContext& context, const ResourceNeeds& needs, Duration silence_timeout);

  const NodeInvitation& invitation() const { return invitation_; }
  // Blocks until every further node has joined, and returns false if that takes too long.
  bool AcceptNodes(NodeAssignment assignment);
  std::vector<NodeAddress> ListNodes() const;
  // Call it after each kNodeHeartbeatInterval. Returns false once a node is lost.
  bool ExchangeHeartbeats();
  // Blocks until the nodes have ended their processes, or are lost. Returns what they have observed.
  std::vector<AttemptReport> EndNodes();

  // These two are for the attempt's code, on one thread at a time, which need not hold the loop's mutex.
  size_t GetFurtherNodeCount() const { return nodes_.size(); }
  // Blocks. Returns nullopt if the node is silent, now or at an earlier query.
  std::optional<Bytes> ExchangeQuery(size_t node_index, ByteView query) const;

  // As in FenceExecution.
  uint64_t execution_id() const { return execution_id_; }
  // Passes the master's grant to all nodes, this one included. Returns the status of the one that is blocked
  // by the highest epoch.
  FenceStatus UpdateFences(uint32_t granted_epoch);
  // Follows EndNodes, and blocks. Returns the epoch with which the further nodes have ended their fences: 0
  // if they have none, or nullopt if the result must be dropped.
  std::optional<uint32_t> EndFences(FenceEnding ending);

  // Empty unless one is lost, has ended early, or has exceeded its memory.
  const std::string& lost_host() const { return lost_host_; }
  bool has_exceeded_memory() const { return has_exceeded_memory_; }
  // These two are as in NodeReport, for any node that has ended.
  int outside_signal() const { return outside_signal_; }
  bool is_terminated() const { return is_terminated_; }

 private:
  struct Node {
    NodeAddress address;
    FileDescriptor socket;  // Closed once it is lost.
    int64_t missed_count = 0;
    FenceStatus fence;
    bool has_ended = false;
    mutable std::optional<FileDescriptor> query_socket;  // From the first query on. Closed after a failure.
  };

  void ReadSignals(Node& node);
  void LoseNode(Node& node);

  const Duration silence_timeout_;
  NodeInvitation invitation_;
  FileDescriptor listener_;
  std::vector<Node> nodes_;
  std::vector<AttemptReport> reports_;
  std::string lost_host_;
  bool has_exceeded_memory_ = false, is_terminated_ = false;
  int outside_signal_ = 0;
  uint64_t execution_id_ = 0;
  uint32_t granted_epoch_ = 0;
};

}  // namespace metacomm
