// The master's sessions with the other holders: who has promised its epoch, and who is silent.
#pragma once

#include "liveness/running_clock.h"
#include "result_log/replication/replication_message.h"
#include "result_log/replication/replication_options.h"
#include "result_log/storage/log_store.h"

namespace metacomm {

class FollowerSet {
 public:
  struct Follower {
    TimePoint heard_time;  // On GetTime. Unlike the other fields, it outlives a connection.
    bool is_connected = false;
    bool is_disk_full = false;
    std::optional<LogSummary> summary;  // Set once it has promised the epoch on this connection.
    uint64_t answered_probe = 0;
  };

  FollowerSet(const LogStore& store, const ReplicationOptions& options, SendFunction send, TimePoint now);

  // Messages have this epoch from now on. Each connected follower then needs HandleConnect.
  void SetEpoch(uint64_t epoch) { epoch_ = epoch; }
  void Send(HolderIndex index, ReplicationMessage message, ByteView head = {},
            const SharedBytes& body = {}) const;

  // Requests a promise. HandleDisconnect must precede it.
  void HandleConnect(HolderIndex index);
  void HandleDisconnect(HolderIndex index);
  void HandleTimer(TimePoint now);
  void HandlePromise(HolderIndex index, const LogSummary& summary);
  void HandleProbeReply(HolderIndex index, uint64_t number) { followers_.at(index).answered_probe = number; }
  void SetDiskFull(HolderIndex index, bool is_full) { followers_.at(index).is_disk_full = is_full; }
  void RecordSignOfLife(HolderIndex index) { followers_.at(index).heard_time = GetTime(); }
  // Treats the follower's log as if it ended at `position`.
  void TruncateHistory(HolderIndex index, uint64_t position) {
    followers_.at(index).summary.value().history.Truncate(position);
  }

  uint64_t epoch() const { return epoch_; }
  HolderIndex own_index() const { return store_.options().holder_index; }
  // Without the retired holders.
  const std::map<HolderIndex, Follower>& entries() const { return followers_; }
  // The running time at the latest HandleTimer.
  TimePoint GetTime() const { return clock_.GetTime(); }
  bool HasTimedOut(TimePoint time) const { return GetTime() - time >= options_.holder_timeout; }

  // Returns null unless the holder has promised.
  const LogSummary* FindSummary(HolderIndex index) const;
  // The first element describes this disk.
  std::vector<LogSummary> GetSummaries() const;
  // This holder and those that have promised.
  HolderTokens GetPresentHolders() const;
  bool IsRetired(HolderIndex index) const { return index != own_index() && !followers_.contains(index); }
  bool IsSilent(HolderIndex index) const;
  bool IsDiskFull(HolderIndex index) const {
    return followers_.contains(index) && followers_.at(index).is_disk_full;
  }
  bool HaveAllAnswered(bool or_is_silent) const;
  // Whether each holder at another site has promised, or is silent.
  bool HaveOtherSitesAnswered() const;
  bool HasOtherSitePromised() const;
  // Whether the follower has confirmed the epoch since the latest promise of any follower.
  bool HasConfirmed(HolderIndex index) const {
    return followers_.at(index).answered_probe >= confirming_probe_;
  }

 private:
  void SendProbes();

  const LogStore& store_;
  const ReplicationOptions& options_;
  SendFunction send_;
  std::map<HolderIndex, Follower> followers_;
  RunningClock clock_;
  uint64_t epoch_ = 0;
  uint64_t probe_number_ = 0;
  uint64_t confirming_probe_ = 0;  // The first one after the latest promise.
};

}  // namespace metacomm
