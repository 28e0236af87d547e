#pragma once

#include "mpi/runtime/point_to_point.h"

namespace metacomm::mpi {

// The messages of one collective operation on one rank. Sends never block, so no order of calls deadlocks.
// The constructor and the methods that wait throw if a member has died or the communicator is revoked.
class CollectiveCall {
 public:
  explicit CollectiveCall(Communicator& communicator, CollectiveTag tag = CollectiveTag::kData);
  CollectiveCall(const CollectiveCall&) = delete;
  CollectiveCall& operator=(const CollectiveCall&) = delete;
  // Ends the requests that an exception has left.
  ~CollectiveCall();

  Communicator& communicator() const { return communicator_; }
  int rank() const { return communicator_.rank(); }

  // Whether ranks must not forward each other's data, because they may be restarted without it.
  bool is_flat() const { return engine_.is_reissuing(); }

  void Send(int destination, const Block& block);
  // Only if is_flat.
  void SendToAll(const std::vector<int>& destinations, const Block& block);
  // Finish reports a conversion error.
  void ReceiveInto(int source, const Buffer& buffer);
  // Receives from all `sources` concurrently, and returns the unconverted blocks in the same order.
  std::vector<Block> ReceiveAll(const std::vector<int>& sources);
  Block Receive(int source) { return std::move(ReceiveAll({source})[0]); }

  // Waits for every request, and throws the first error.
  void Finish();

 private:
  Request& AddRequest(int peer_rank);

  Communicator& communicator_;
  Engine& engine_;
  const int tag_;
  std::deque<Request> requests_;
};

}  // namespace metacomm::mpi
