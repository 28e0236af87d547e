#pragma once

#include <memory_resource>

#include "mpi/runtime/point_to_point.h"

namespace metacomm::mpi {

// The messages of one collective operation on one rank. Sends never block, so no order of calls deadlocks.
// The constructor and the methods that wait throw if a member has died or the communicator is revoked.
class CollectiveCall {
 public:
  explicit CollectiveCall(Communicator& communicator, CollectiveTag tag = CollectiveTag::kData)
      : CollectiveCall(communicator, static_cast<int>(tag)) {}
  CollectiveCall(Communicator& communicator, int tag);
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
  Block Receive(int source);

  // Waits for every request, and throws the first error.
  void Finish();

 private:
  Request& AddRequest(int peer_rank);

  Communicator& communicator_;
  Engine& engine_;
  const int tag_;
  // Small operations allocate nothing.
  std::array<std::max_align_t, 4096 / sizeof(std::max_align_t)> request_storage_;
  std::pmr::monotonic_buffer_resource request_memory_{request_storage_.data(), sizeof request_storage_};
  std::pmr::list<Request> requests_{&request_memory_};
};

}  // namespace metacomm::mpi
