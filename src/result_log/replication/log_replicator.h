#pragma once

#include "result_log/replication/command_replicator.h"
#include "result_log/replication/log_adopter.h"
#include "result_log/replication/log_repairer.h"

namespace metacomm {

// With one replica site, `metacomm takeover` there gives up the committed records after `position`.
struct FollowingSiteProgress {
  uint64_t position = UINT64_MAX;
  bool is_lost = false;  // None of its holders is receiving records.
};

// The master's side of the replication protocol. It takes the epoch and commits, and passes every other event
// to the part that owns its state. It also runs a log without replicas. Any method may throw; only kProtocol
// is not fatal.
class LogReplicator {
 public:
  // `on_progress` asks for a call of Advance, after background work.
  LogReplicator(LogStore& store, Executor& executor, const ReplicationOptions& options, SendFunction send,
                const std::function<void()>& on_progress, TimePoint now);

  void HandleConnect(HolderIndex index);
  void HandleDisconnect(HolderIndex index);
  void HandleFrame(HolderIndex index, const SharedBytes& frame);
  // The holder is about to connect, and so does not count as silent for a while.
  void ExpectHolder(HolderIndex index) { followers_.RecordSignOfLife(index); }
  void HandleTimer(TimePoint now);
  // Takes every step that is possible now. Call it after any event, and after LogStore::Flush.
  void Advance();

  void PublishSteering() { commands_.PublishSteering(); }
  bool ScrubRecords(uint64_t end_position) { return repairer_.ScrubRecords(end_position); }

  uint64_t epoch() const { return followers_.epoch(); }
  bool IsReady() const { return is_ready_; }
  bool IsVerified() const { return repairer_.is_verified(); }
  bool IsCancelRequested() const { return commands_.is_cancel_requested(); }
  const SteeringState& committed_steering() const { return commands_.committed_steering(); }
  // The holders that keep the log from being ready, from committing or from repairing damage. They are
  // silent, or their disks are full.
  std::set<HolderIndex> GetAwaitedHolders() const;
  // Whether most voters have empty disks, and the others cannot show that nothing was saved on those.
  bool NeedsRecovery() const;
  // Whether `metacomm takeover` may have given up this log without this master's knowledge.
  bool MayBeGivenUp() const {
    return options_.sites.HasFollowingSite() && !followers_.HasOtherSitePromised();
  }
  bool IsFollowerDiskFull(HolderIndex index) const { return followers_.IsDiskFull(index); }
  // Whether the holder is this one, is silent, stores nothing, or has every committed record before
  // `position`.
  bool IsCurrentOrSilent(HolderIndex index, uint64_t position) const;
  FollowingSiteProgress GetFollowingSiteProgress() const;

 private:
  void TakeEpoch(uint64_t epoch);
  // Returns false if the message is unexpected.
  bool HandleMessage(HolderIndex index, const ReplicationMessage& message);
  void HandlePromise(HolderIndex index, const LogSummary& summary);
  void HandleRejection(uint64_t promised_epoch);
  void HandleRecords(HolderIndex index, const ReplicationMessage& message);
  void BeginEpoch();
  void Commit();
  HolderSet GetHolderSet() const;

  LogStore& store_;
  const ReplicationOptions options_;
  FollowerSet followers_;
  LogScrubber scrubber_;
  CommandReplicator commands_;
  RecordFetcher fetcher_;
  RecordStreamer streamer_;
  VoterSelector voters_;
  LogAdopter adopter_;
  LogRepairer repairer_;
  bool is_recovered_ = false;  // The epoch record is appended.
  bool is_ready_ = false;
};

}  // namespace metacomm
