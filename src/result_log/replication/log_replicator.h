#pragma once

#include <set>

#include "liveness/running_clock.h"
#include "result_log/replication/command_poller.h"
#include "result_log/replication/replication_message.h"
#include "result_log/storage/log_scrubber.h"

namespace metacomm {

struct ReplicationOptions {
  size_t replica_count = 0;  // Spares included. There is one more holder: the origin.
  // They have no host any more, and count as lost disks, like those above replica_count.
  std::set<HolderIndex> retired_holders;
  // They share the origin's host, and so vote only until a spare can replace them.
  std::set<HolderIndex> colocated_holders;
  Incarnation incarnation = 0;
  // A lower bound for the new epoch. The wall clock keeps epochs unique after every disk was rolled back.
  uint64_t minimum_epoch = 1;
  bool accept_loss = false;  // See ResultLog::Open.
  LaunchTable launch_table;  // Likewise.
  // A voter that is silent, or stores nothing, for this long is replaced, if there is a spare.
  Duration holder_timeout = 10s;
  // Whether another holder can become the master. This one then commits a heartbeat record when it is idle.
  bool has_takeover = false;
  uint64_t window_size = uint64_t{24} << 20;  // Unacknowledged bytes per holder.
  // The end of a run waits for the check of the records that have not been scrubbed. They are at most this
  // size, plus unscrubbed_rate bytes for each second of the master's life: 0.2% of that time, for a disk that
  // reads 1 GB/s.
  uint64_t unscrubbed_size = uint64_t{1} << 30;
  uint64_t unscrubbed_rate = 2'000'000;
};

// The master's side of the replication protocol: fencing, adoption of the latest log, streaming, commit,
// repair, steering commands and the replacement of voters. It also runs a log without replicas. Any method
// may throw; only kProtocol is not fatal.
class LogReplicator {
 public:
  // `on_progress` asks for a call of Advance, after background work.
  LogReplicator(LogStore& store, Executor& executor, const ReplicationOptions& options, SendFunction send,
                std::function<void()> on_progress, TimePoint now);

  void HandleConnect(HolderIndex index);
  void HandleDisconnect(HolderIndex index);
  void HandleFrame(HolderIndex index, const SharedBytes& frame);
  // The holder is about to connect, and so does not count as silent for a while.
  void ExpectHolder(HolderIndex index) { followers_.at(index).heard_time = clock_.GetTime(); }
  void HandleTimer(TimePoint now);
  // Takes every step that is possible now. Call it after any event, and after LogStore::Flush.
  void Advance();

  // Tells the holders which commands are committed. HandleTimer calls it too.
  void PublishSteering();

  // See ResultLog::ScrubRecords.
  bool ScrubRecords(uint64_t end_position);

  uint64_t epoch() const { return epoch_; }
  bool IsReady() const { return is_ready_; }
  bool IsVerified() const { return is_verified_; }
  // Whether this launch has a kCancel command. It needs no commit, nor a log that is ready.
  bool IsCancelRequested() const { return is_cancel_requested_; }
  const SteeringState& committed_steering() const { return committed_steering_; }
  // This holder and those that have promised.
  HolderTokens GetPresentHolders() const;
  // The holders that keep the log from being ready, from committing or from repairing damage. They are
  // silent, or their disks are full.
  std::set<HolderIndex> GetAwaitedHolders() const;
  // Whether most voters have empty disks, and the others cannot show that nothing was saved on those.
  bool NeedsRecovery() const;
  bool IsFollowerDiskFull(HolderIndex index) const {
    return followers_.contains(index) && followers_.at(index).is_disk_full;
  }
  // Whether the holder is this one, is silent, stores nothing, or has every committed record.
  bool IsCurrentOrSilent(HolderIndex index) const;

 private:
  using Kind = ReplicationMessage::Kind;

  // Another holder.
  struct Follower {
    TimePoint heard_time;  // On clock_. Unlike the other fields, it outlives a connection.
    bool is_connected = false;
    bool is_disk_full = false;
    std::optional<LogSummary> summary;      // Set once it has promised epoch_ on this connection.
    std::vector<SteeringCommand> commands;  // Its queue.
    bool has_steering = false;              // It has been sent committed_steering_.
    uint64_t answered_probe = 0;
    bool is_started = false;
    uint64_t sent_position = 0;
    uint64_t acknowledged_position = 0;
    TimePoint progress_time;  // On clock_: when it last acknowledged more, or had nothing to acknowledge.
    uint64_t sent_commit_position = 0;
    uint64_t requested_scrub_position = 0, scrubbed_position = 0;
    uint64_t read_number = 0;                 // Nonzero while its next records are read from the disk.
    std::optional<uint64_t> fetch_position;   // Of the unanswered kFetch.
    std::optional<uint64_t> denied_position;  // Of the latest kFetch that it had no records for.
    uint64_t denied_end_position = 0;         // Of its next intact record, or 0.
    std::optional<uint64_t> damage_position;  // Where the local disk could not supply its next record.
  };

  void Send(HolderIndex index, ReplicationMessage message, ByteView head = {}, const SharedBytes& body = {});
  void TakeEpoch(uint64_t epoch);
  void SendProbes();
  void HandlePromise(HolderIndex index, const LogSummary& summary);
  void HandleRejection(uint64_t promised_epoch);
  void HandleRecords(HolderIndex index, const ReplicationMessage& message);
  // Requests the records at `position` from one of `sources`. Returns false if all have denied them.
  bool FetchRecords(uint64_t position, const std::vector<HolderIndex>& sources);
  [[noreturn]] void ThrowDamageError(uint64_t position) const;

  // Recovery (log_replicator_recovery.cc).
  std::vector<LogSummary> GetSummaries() const;
  // Of the latest log among the holders that have promised.
  HolderSet GetLatestHolderSet() const;
  void Recover();
  void CheckLineage(const LogLineage& latest) const;
  bool AdoptLatestLog();
  void AdoptRecords(HolderIndex source, const SharedBytes& records);
  void BeginEpoch();

  // Voters (log_replicator_voters.cc).
  bool IsSilent(HolderIndex index) const;
  // Whether it is silent, or its disk has been full or hung for the timeout.
  bool IsLost(HolderIndex index) const;
  bool NeedsReplacement(HolderIndex index) const;
  bool IsRetired(HolderIndex index) const { return index != own_index_ && !followers_.contains(index); }
  // The holders whose disks have voted under `holder_set`, and that have not promised.
  std::set<HolderIndex> GetAbsentVoters(const HolderSet& holder_set) const;
  bool HasHeardAllVoters(const HolderSet& holder_set) const;
  bool HaveAllAnswered(bool or_is_silent) const;
  bool IsQuorumConfirmed() const;
  bool IsLossAccepted() const;
  bool MayBeOutvotedByEmptyDisks(const HolderSet& holder_set) const;
  bool MayRestartVoting(const HolderSet& holder_set) const;
  void RestartVoting();
  void UpdateVoters();
  HolderTokens SelectVoters() const;
  void AppendHolderSet(const HolderSet& holder_set);
  bool NeedsCopy(HolderIndex index) const;

  // Commands and heartbeats (log_replicator_commands.cc).
  void AppendCommands();
  void AppendHeartbeat();

  // Streaming.
  void StartFollower(HolderIndex index);
  void SendRecords(HolderIndex index);
  void StartRead(HolderIndex index);
  void Commit();
  void ScrubOldRecords();
  void RepairDamage();

  LogStore& store_;
  Executor& executor_;
  ReplicationOptions options_;
  const HolderIndex own_index_ = store_.options().holder_index;
  SendFunction send_;
  std::function<void()> on_progress_;
  LogScrubber scrubber_;
  CommandPoller poller_;
  std::map<HolderIndex, Follower> followers_;
  RunningClock clock_;
  const TimePoint start_time_ = clock_.GetTime();
  uint64_t epoch_ = 0;
  uint64_t probe_number_ = 0;
  uint64_t confirming_probe_ = 0;  // The first one after the latest promise.
  uint64_t read_number_ = 0;
  uint64_t holder_set_end_position_ = 0;  // Of the latest kHolderSet record of this epoch.
  SteeringState committed_steering_;
  std::optional<SteeringState> next_steering_;  // As of next_steering_position_.
  uint64_t next_steering_position_ = 0;
  uint64_t idle_position_ = 0;  // The log has ended here since idle_time_.
  TimePoint idle_time_;
  const LogLineage initial_lineage_ = store_.GetSummary().lineage;
  const bool has_latest_marker_ = store_.directory().HasLatestMarker();
  const bool had_ended_ = store_.state().steering.end.has_value();  // The epoch record clears the end.
  bool is_unproven_ =
      store_.state().end_position == 0;  // This disk was empty, and has committed nothing since.
  bool has_new_commands_ = true;
  bool has_published_steering_ = false;
  bool is_cancel_requested_ = false;
  bool is_recovered_ = false;  // The epoch record is appended.
  bool is_ready_ = false;
  bool is_verified_ = false;
};

}  // namespace metacomm
