#pragma once

#include "result_log/replication/follower_set.h"

namespace metacomm {

// Requests records from the followers, one request at a time, and remembers who has none.
class RecordFetcher {
 public:
  RecordFetcher(const LogStore& store, const FollowerSet& followers) : store_(store), followers_(followers) {}

  // Requests the records at `position` from one of `sources`. Returns false if all have denied them.
  bool FetchRecords(uint64_t position, const std::vector<HolderIndex>& sources);
  // Returns false unless the kRecords message answers the request.
  bool HandleReply(HolderIndex index, const ReplicationMessage& message);
  void HandleDisconnect(HolderIndex index);
  void ForgetDenials() { denials_.clear(); }

  // Returns the position of the holder's next intact record after those that it has denied, or 0.
  uint64_t GetDamageEnd(HolderIndex index) const { return denials_.at(index).end_position; }
  // For records that no holder has.
  [[noreturn]] void ThrowDamageError(uint64_t position) const;

 private:
  struct Denial {
    uint64_t position = 0, end_position = 0;
  };

  const LogStore& store_;
  const FollowerSet& followers_;
  std::optional<std::pair<HolderIndex, uint64_t>> request_;  // Its holder and position, until the reply.
  std::map<HolderIndex, Denial> denials_;                    // The latest of each holder.
};

}  // namespace metacomm
