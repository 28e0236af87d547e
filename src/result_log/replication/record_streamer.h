#pragma once

#include "result_log/replication/follower_set.h"
#include "result_log/storage/log_scrubber.h"

namespace metacomm {

// Sends the log to the followers that are started, from memory or from the disk, and counts what they have
// stored.
class RecordStreamer {
 public:
  // `scrubber` is given the damage that a read finds. `on_progress` follows a read.
  RecordStreamer(const LogStore& store, Executor& executor, const ReplicationOptions& options,
                 const FollowerSet& followers, LogScrubber& scrubber, std::function<void()> on_progress)
      : store_(store),
        executor_(executor),
        options_(options),
        followers_(followers),
        scrubber_(scrubber),
        on_progress_(std::move(on_progress)) {}

  // The follower has promised.
  void StartStream(HolderIndex index);
  void HandleDisconnect(HolderIndex index) { streams_.erase(index); }
  // Returns false unless those records have been sent.
  bool HandleAcknowledgement(HolderIndex index, uint64_t position);
  void HandleTimer();
  // Sends what the follower's window allows. It is started.
  void SendRecords(HolderIndex index);

  bool IsStarted(HolderIndex index) const { return streams_.contains(index); }
  std::vector<HolderIndex> ListStartedFollowers() const;
  uint64_t GetAcknowledgedPosition(HolderIndex index) const {
    return IsStarted(index) ? streams_.at(index).acknowledged_position : 0;
  }
  // Whether the holder is silent, or its disk has been full or hung for the timeout.
  bool IsLost(HolderIndex index) const;

 private:
  struct Stream {
    uint64_t sent_position = 0;
    uint64_t acknowledged_position = 0;
    TimePoint progress_time;  // When it last acknowledged more, or had nothing to acknowledge.
    uint64_t sent_commit_position = 0;
    uint64_t read_number = 0;                 // Nonzero while its next records are read from the disk.
    std::optional<uint64_t> damage_position;  // Where the local disk could not supply its next record.
  };

  void StartRead(HolderIndex index);
  void FinishRead(HolderIndex index, const SharedBytes& records);

  const LogStore& store_;
  Executor& executor_;
  const ReplicationOptions& options_;
  const FollowerSet& followers_;
  LogScrubber& scrubber_;
  std::function<void()> on_progress_;
  std::map<HolderIndex, Stream> streams_;
  uint64_t read_number_ = 0;
};

}  // namespace metacomm
