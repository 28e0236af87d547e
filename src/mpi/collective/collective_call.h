#pragma once

#include <list>
#include <memory_resource>

#include "mpi/runtime/point_to_point.h"

namespace metacomm::mpi {

struct RankRange {
  int first = 0;
  int end = 0;  // Exclusive.
  int stride = 1;
};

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
  // Sends get_block(rank) to every other rank.
  template <typename BlockGetter>
  void SendToOthers(const BlockGetter& get_block) {
    Engine::Lock lock = engine_.AcquireLock();
    VisitOthers([&](int other) { Send(lock, other, get_block(other)); });
  }
  // Only if is_flat.
  void SendToAll(const std::vector<int>& destinations, const Block& block);
  // Finish reports a conversion error.
  void ReceiveInto(int source, const Buffer& buffer);
  // Receives from all `sources` concurrently, and returns the unconverted blocks in the same order.
  std::vector<Block> ReceiveAll(const std::vector<int>& sources);
  Block Receive(int source);

  // Waits for every request, and throws the first error.
  void Finish();

  // These four end with Finish, and return the portable size of all that they have received.
  uint64_t ReceiveAndFinish(int source, const Buffer& buffer);
  uint64_t Exchange(const RankRange& destinations, const Block& block, int source, const Buffer& buffer);
  // Sends get_block(rank) to every other rank, and receives from it into get_buffer(rank).
  template <typename BlockGetter, typename BufferGetter>
  uint64_t ExchangeWithOthers(const BlockGetter& get_block, const BufferGetter& get_buffer) {
    Engine::Lock lock = engine_.AcquireLock();
    {
      const auto batch = engine_.StartBatch(lock);
      VisitOthers([&](int other) { Send(lock, other, get_block(other)); });
    }
    VisitOthers([&](int other) { ReceiveInto(lock, other, get_buffer(other)); });
    return Finish(lock);
  }
  template <typename BufferGetter>
  uint64_t ReceiveFromOthers(const BufferGetter& get_buffer) {
    Engine::Lock lock = engine_.AcquireLock();
    VisitOthers([&](int other) { ReceiveInto(lock, other, get_buffer(other)); });
    return Finish(lock);
  }

 private:
  // Each rank starts with its successor, so that no rank is the first destination of all.
  template <typename Visitor>
  void VisitOthers(const Visitor& visit) const {
    const int own_rank = rank(), size = communicator_.size();
    for (int other = own_rank + 1; other < own_rank + size; ++other)
      visit(other < size ? other : other - size);
  }
  void Send(Engine::Lock& lock, int destination, const Block& block);
  void ReceiveInto(Engine::Lock& lock, int source, const Buffer& buffer);
  uint64_t Finish(Engine::Lock& lock);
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
