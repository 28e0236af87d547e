#pragma once

#include <vector>

#include "mpi/engine/message.h"
#include "mpi/engine/request.h"

namespace metacomm::mpi {

// Pairs receives with messages in MPI's order: a message takes the earliest matching receive, and a receive
// the earliest matching message.
class MatchQueue {
 public:
  MatchQueue() = default;
  MatchQueue(const MatchQueue&) = delete;
  MatchQueue& operator=(const MatchQueue&) = delete;
  ~MatchQueue();

  bool is_empty() const { return receives_.front() == nullptr && messages_.front() == nullptr; }

  void AddReceive(Request& request) { receives_.PushBack(request); }
  // Returns null if none matches.
  Request* TakeReceive(int source, int tag) {
    Request* const result = receives_.Find([&](const Request& request) {
      return (request.rank == source || request.rank == MPI_ANY_SOURCE) && MatchesTag(request.tag, tag);
    });
    if (result != nullptr) RemoveReceive(*result);
    return result;
  }
  void RemoveReceive(Request& request) { receives_.Remove(request); }
  std::vector<Request*> ListReceives() const;

  void AddMessage(MessagePtr message);
  // `source` and `tag` may be wildcards. Returns null if none matches.
  Message* FindMessage(int source, int tag) const {
    const auto has_tag = [&](const Message& message) { return MatchesTag(tag, message.tag); };
    if (source == MPI_ANY_SOURCE) return messages_.Find(has_tag);
    return source >= 0 && source < std::ssize(messages_by_source_) ? messages_by_source_[source].Find(has_tag)
                                                                   : nullptr;
  }
  Message* FindTransfer(Rank sender, uint64_t transfer_id) const;
  // `message` must be a result of FindMessage or FindTransfer.
  MessagePtr TakeMessage(Message& message);

 private:
  static bool MatchesTag(int pattern, int tag) { return pattern == tag || pattern == MPI_ANY_TAG; }

  IntrusiveList<Request, &Request::links> receives_;
  IntrusiveList<Message, &Message::arrival_links> messages_;  // Owned.
  // The same messages by source, so that a receive from one worker does not search those of all others.
  std::vector<IntrusiveList<Message, &Message::source_links>> messages_by_source_;
};

}  // namespace metacomm::mpi
