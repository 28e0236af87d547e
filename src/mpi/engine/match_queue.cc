#include "mpi/engine/match_queue.h"

#include <algorithm>

namespace metacomm::mpi {
namespace {

bool MatchesTag(int pattern, int tag) { return pattern == tag || pattern == MPI_ANY_TAG; }

}  // namespace

Request* MatchQueue::TakeReceive(int source, int tag) {
  for (auto entry = receives_.begin(); entry != receives_.end(); ++entry) {
    Request* request = *entry;
    if ((request->rank != source && request->rank != MPI_ANY_SOURCE) || !MatchesTag(request->tag, tag))
      continue;
    if (entry == receives_.begin()) {
      receives_.pop_front();
    } else {
      receives_.erase(entry);
    }
    return request;
  }
  return nullptr;
}

void MatchQueue::RemoveReceive(Request& request) { receives_.erase(std::ranges::find(receives_, &request)); }

void MatchQueue::AddMessage(Message message) {
  const auto entry = messages_.insert(messages_.end(), std::move(message));
  messages_by_source_[entry->source].push_back(entry);
}

const Message* MatchQueue::FindMessage(int source, int tag) const {
  if (messages_.empty()) return nullptr;
  if (source == MPI_ANY_SOURCE) {
    for (const Message& message : messages_) {
      if (MatchesTag(tag, message.tag)) return &message;
    }
  } else if (const auto entries = messages_by_source_.find(source); entries != messages_by_source_.end()) {
    for (const auto& entry : entries->second) {
      if (MatchesTag(tag, entry->tag)) return &*entry;
    }
  }
  return nullptr;
}

const Message* MatchQueue::FindTransfer(Rank sender, uint64_t transfer_id) const {
  for (const Message& message : messages_) {
    if (message.sender == sender && message.transfer_id == transfer_id) return &message;
  }
  return nullptr;
}

Message MatchQueue::TakeMessage(const Message& message) {
  auto& entries = messages_by_source_.at(message.source);
  const auto entry = std::ranges::find_if(entries, [&](const auto& other) { return &*other == &message; });
  Message result = std::move(**entry);
  messages_.erase(*entry);
  entries.erase(entry);
  return result;
}

}  // namespace metacomm::mpi
