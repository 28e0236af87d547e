#include "mpi/collective/collective_call.h"

namespace metacomm::mpi {

CollectiveCall::CollectiveCall(Communicator& communicator, CollectiveTag tag)
    : communicator_(communicator), engine_(communicator.engine()), tag_(static_cast<int>(tag)) {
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
  return requests_.emplace_back(Request{
      .context = &communicator_.context(), .lane = Lane::kCollective, .rank = peer_rank, .tag = tag_});
}

void CollectiveCall::Send(int destination, const Block& block) {
  Request& request = AddRequest(destination);
  request.block = block;
  Engine::Lock lock = engine_.AcquireLock();
  engine_.StartSend(lock, request, SendMode::kStandard);
}

void CollectiveCall::SendToAll(const std::vector<int>& destinations, const Block& block) {
  Engine::Lock lock = engine_.AcquireLock();
  engine_.SendToAll(lock, communicator_.context(), destinations, tag_, block);
}

void CollectiveCall::ReceiveInto(int source, const Buffer& buffer) {
  Request& request = AddRequest(source);
  buffer.AttachTo(request);
  Engine::Lock lock = engine_.AcquireLock();
  engine_.StartReceive(lock, request);
}

std::vector<Block> CollectiveCall::ReceiveAll(const std::vector<int>& sources) {
  const size_t first_index = requests_.size();
  Engine::Lock lock = engine_.AcquireLock();
  for (const int source : sources) engine_.StartReceive(lock, AddRequest(source));
  std::vector<Block> blocks;
  for (size_t index = first_index; index < requests_.size(); ++index) {
    engine_.Wait(lock, requests_[index]);
    requests_[index].ThrowIfFailed();
    blocks.push_back(std::move(requests_[index].block));
  }
  return blocks;
}

void CollectiveCall::Finish() {
  {
    Engine::Lock lock = engine_.AcquireLock();
    for (Request& request : requests_) engine_.Wait(lock, request);
  }
  for (const Request& request : requests_) request.ThrowIfFailed();
  requests_.clear();
}

}  // namespace metacomm::mpi
