#include "mpi/engine/match_queue.h"

namespace metacomm::mpi {

MatchQueue::~MatchQueue() {
  while (Message* const message = messages_.front()) TakeMessage(*message);
}

std::vector<Request*> MatchQueue::ListReceives() const {
  std::vector<Request*> requests;
  for (Request* request = receives_.front(); request != nullptr; request = request->links.next)
    requests.push_back(request);
  return requests;
}

void MatchQueue::AddMessage(MessagePtr message) {
  if (message->source >= std::ssize(messages_by_source_)) messages_by_source_.resize(message->source + 1);
  messages_by_source_[message->source].PushBack(*message);
  messages_.PushBack(*message.release());
}

Message* MatchQueue::FindTransfer(Rank sender, uint64_t transfer_id) const {
  return messages_.Find(
      [&](const Message& message) { return message.sender == sender && message.transfer_id == transfer_id; });
}

MessagePtr MatchQueue::TakeMessage(Message& message) {
  messages_by_source_[message.source].Remove(message);
  messages_.Remove(message);
  return MessagePtr(&message);
}

}  // namespace metacomm::mpi
