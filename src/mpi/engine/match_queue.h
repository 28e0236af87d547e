#pragma once

#include <deque>
#include <list>
#include <unordered_map>

#include "mpi/engine/request.h"

namespace metacomm::mpi {

// A message that has arrived before its receive.
struct Message {
  Rank sender = 0;
  int source = 0;  // The sender's rank in the communicator.
  int tag = 0;
  uint64_t size = 0;         // Of the payload.
  uint64_t transfer_id = 0;  // Nonzero if the sender awaits the match.
  bool is_offered = false;   // The payload is still at the sender.
  Block block;
  uint64_t receipt = 0;  // Nonzero on a worker with [mpi_reissue].
};

// Pairs receives with messages in MPI's order: a message takes the earliest matching receive, and a receive
// the earliest matching message.
class MatchQueue {
 public:
  bool is_empty() const { return receives_.empty() && messages_.empty(); }

  void AddReceive(Request& request) { receives_.push_back(&request); }
  // Returns null if none matches.
  Request* TakeReceive(int source, int tag);
  void RemoveReceive(Request& request);
  const std::deque<Request*>& receives() const { return receives_; }

  void AddMessage(Message message);
  // `source` and `tag` may be wildcards. Returns null if none matches.
  const Message* FindMessage(int source, int tag) const;
  const Message* FindTransfer(Rank sender, uint64_t transfer_id) const;
  // `message` must be a result of FindMessage or FindTransfer.
  Message TakeMessage(const Message& message);

 private:
  std::deque<Request*> receives_;
  std::list<Message> messages_;
  // The same messages by source, so that a receive from one worker does not search those of all others.
  std::unordered_map<int, std::deque<std::list<Message>::iterator>> messages_by_source_;
};

}  // namespace metacomm::mpi
