#include "mpi/collective/collective_call.h"

namespace metacomm::mpi {

CollectiveCall::CollectiveCall(Communicator& communicator, int tag)
    : communicator_(communicator), engine_(communicator.engine()), tag_(tag) {
  if (engine_.failure_event_count() == 0) return;
  Engine::Lock lock = engine_.AcquireLock();
  if (const auto error = engine_.FindError(lock, communicator.context(), Lane::kCollective, MPI_PROC_NULL)) {
    throw MpiError(*error);
  }
}

CollectiveCall::~CollectiveCall() {
  if (requests_.empty()) return;
  Engine::Lock lock = engine_.AcquireLock();
  for (Request& request : requests_) {
    if (!request.is_send) engine_.Cancel(lock, request);
  }
  for (Request& request : requests_) engine_.Wait(lock, request);
}

Request& CollectiveCall::AddRequest(int peer_rank) {
  Request& request = requests_.emplace_back();
  request.context = &communicator_.context();
  request.lane = Lane::kCollective;
  request.rank = peer_rank;
  request.tag = tag_;
  return request;
}

void CollectiveCall::Send(int destination, const Block& block) {
  Engine::Lock lock = engine_.AcquireLock();
  Send(lock, destination, block);
}

void CollectiveCall::Send(Engine::Lock& lock, int destination, const Block& block) {
  if (engine_.TrySend(lock, communicator_.context(), Lane::kCollective, destination, tag_, block.type,
                      block.bytes))
    return;
  Request& request = AddRequest(destination);
  request.block = block;
  engine_.StartSend(lock, request, SendMode::kStandard);
  if (engine_.IsComplete(lock, request) && request.status.MPI_ERROR == MPI_SUCCESS) requests_.pop_back();
}

void CollectiveCall::SendToAll(const std::vector<int>& destinations, const Block& block) {
  Engine::Lock lock = engine_.AcquireLock();
  engine_.SendToAll(lock, communicator_.context(), destinations, tag_, block);
}

void CollectiveCall::ReceiveInto(int source, const Buffer& buffer) {
  Engine::Lock lock = engine_.AcquireLock();
  ReceiveInto(lock, source, buffer);
}

void CollectiveCall::ReceiveInto(Engine::Lock& lock, int source, const Buffer& buffer) {
  Request& request = AddRequest(source);
  buffer.AttachTo(request);
  engine_.StartReceive(lock, request);
}

uint64_t CollectiveCall::Exchange(const RankRange& destinations, const Block& block, int source,
                                  const Buffer& buffer) {
  Engine::Lock lock = engine_.AcquireLock();
  for (int rank = destinations.first; rank < destinations.end; rank += destinations.stride)
    Send(lock, rank, block);
  ReceiveInto(lock, source, buffer);
  return Finish(lock);
}

uint64_t CollectiveCall::ReceiveAndFinish(int source, const Buffer& buffer) {
  Engine::Lock lock = engine_.AcquireLock();
  ReceiveInto(lock, source, buffer);
  return Finish(lock);
}

std::vector<Block> CollectiveCall::ReceiveAll(const std::vector<int>& sources) {
  Engine::Lock lock = engine_.AcquireLock();
  for (const int source : sources) engine_.StartReceive(lock, AddRequest(source));
  std::vector<Block> blocks;
  blocks.reserve(sources.size() + 1);
  for (auto request = std::prev(requests_.end(), std::ssize(sources)); request != requests_.end();
       ++request) {
    engine_.Wait(lock, *request);
    request->ThrowIfFailed();
    blocks.push_back(std::move(request->block));
  }
  return blocks;
}

Block CollectiveCall::Receive(int source) {
  Request& request = AddRequest(source);
  Engine::Lock lock = engine_.AcquireLock();
  engine_.StartReceive(lock, request);
  engine_.Wait(lock, request);
  request.ThrowIfFailed();
  Block block = std::move(request.block);
  requests_.pop_back();
  return block;
}

void CollectiveCall::Finish() {
  if (requests_.empty()) return;
  Engine::Lock lock = engine_.AcquireLock();
  Finish(lock);
}

uint64_t CollectiveCall::Finish(Engine::Lock& lock) {
  for (Request& request : requests_) engine_.Wait(lock, request);
  uint64_t received_size = 0;
  for (const Request& request : requests_) {
    request.ThrowIfFailed();
    received_size += GetStatusSize(request.status);
  }
  requests_.clear();
  return received_size;
}

}  // namespace metacomm::mpi
