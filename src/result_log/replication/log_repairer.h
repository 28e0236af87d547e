#pragma once

#include "result_log/replication/record_fetcher.h"
#include "result_log/replication/voter_selector.h"

namespace metacomm {

// Decides when the master's records, and those of a following origin, are scrubbed, and repairs the master's.
class LogRepairer {
 public:
  LogRepairer(LogStore& store, const ReplicationOptions& options, const FollowerSet& followers,
              LogScrubber& scrubber, RecordFetcher& fetcher, const RecordStreamer& streamer,
              const VoterSelector& voters)
      : store_(store),
        options_(options),
        followers_(followers),
        scrubber_(scrubber),
        fetcher_(fetcher),
        streamer_(streamer),
        voters_(voters) {}

  // Takes a step to repair the damage that the scrubber has reached. If no holder has those records, replaces
  // them by a gap with `may_drop_records`, and otherwise throws kCorruption.
  void RepairDamage(bool may_drop_records);
  // These take the fetcher's reply, and a kFetch, of a follower.
  void HandleRecords(HolderIndex index, const ReplicationMessage& message);
  void HandleFetch(HolderIndex index, uint64_t position);
  // Returns false unless that scrub was requested.
  bool HandleScrubReply(HolderIndex index, uint64_t position);
  void HandleDisconnect(HolderIndex index);

  // See ResultLog::ScrubRecords.
  bool ScrubRecords(uint64_t end_position);
  // Applies ReplicationOptions::unscrubbed_size.
  void ScrubOldRecords();
  // See ResultLog::IsVerified.
  bool is_verified() const { return is_verified_; }

 private:
  LogStore& store_;
  const ReplicationOptions& options_;
  const FollowerSet& followers_;
  LogScrubber& scrubber_;
  RecordFetcher& fetcher_;
  const RecordStreamer& streamer_;
  const VoterSelector& voters_;
  const TimePoint start_time_ = followers_.GetTime();
  uint64_t origin_requested_position_ = 0, origin_scrubbed_position_ = 0;  // On its current connection.
  bool is_verified_ = false;
};

}  // namespace metacomm
