#pragma once

#include "result_log/replication/record_fetcher.h"
#include "result_log/replication/voter_selector.h"

namespace metacomm {

// Decides when the records of the master and its followers are scrubbed, and repairs the master's.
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
  // On a follower's current connection.
  struct FollowerScrub {
    uint64_t end_position = 0;  // The argument of ScrubRecords that has caused the latest request.
    uint64_t requested_position = 0, scrubbed_position = 0;
    TimePoint progress_time;
    bool is_reported = false;
  };

  // Returns whether the end of the run need not wait for that holder.
  bool ScrubFollower(HolderIndex index, uint64_t end_position);

  LogStore& store_;
  const ReplicationOptions& options_;
  const FollowerSet& followers_;
  LogScrubber& scrubber_;
  RecordFetcher& fetcher_;
  const RecordStreamer& streamer_;
  const VoterSelector& voters_;
  const TimePoint start_time_ = followers_.GetTime();
  std::map<HolderIndex, FollowerScrub> scrubs_;
  bool is_verified_ = false;
};

}  // namespace metacomm
