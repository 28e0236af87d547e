#pragma once

#include "base/clock.h"
#include "result_log/replication/replication_message.h"
#include "result_log/storage/log_scrubber.h"

namespace metacomm {

struct ReplicationOptions {
  size_t replica_count = 0;
  Incarnation incarnation = 0;
  // A lower bound for the new epoch. The wall clock keeps epochs unique after every disk was rolled back.
  uint64_t minimum_epoch = 1;
  bool accept_loss = false;  // See ResultLog::Open.
  // How long a trusted disk waits for a silent replica before it proceeds with a trusted one alone.
  Duration quorum_timeout = 500ms;
  uint64_t window_size = uint64_t{24} << 20;  // Unacknowledged bytes per replica.
};

// The master's side of the replication protocol: fencing, adoption of the latest log, streaming, commit and
// repair. It also runs a log without replicas. Any method may throw; only kProtocol is not fatal.
class LogReplicator {
 public:
  // `on_progress` asks for a call of Advance, after background work.
  LogReplicator(LogStore& store, Executor& executor, const ReplicationOptions& options, SendFunction send,
                std::function<void()> on_progress, TimePoint now);

  void HandleConnect(size_t index);
  void HandleDisconnect(size_t index);
  void HandleFrame(size_t index, const SharedBytes& frame);
  void HandleTimer(TimePoint now);
  // Takes every step that is possible now. Call it after any event, and after LogStore::Flush.
  void Advance();

  uint64_t epoch() const { return epoch_; }
  bool IsReady() const { return is_ready_; }
  bool IsVerified() const { return is_verified_; }
  // Names what keeps the log from being ready or from committing, or returns an empty string.
  std::string DescribeWait() const;

 private:
  using Kind = ReplicationMessage::Kind;

  struct Replica {
    bool is_connected = false;
    std::optional<LogSummary> summary;  // Set once it has promised epoch_ on this connection.
    TimePoint promise_time;
    uint64_t required_probe = 0;  // The other replicas must answer this probe before this one may start.
    uint64_t answered_probe = 0;
    bool is_started = false;
    uint64_t sent_position = 0;
    uint64_t acknowledged_position = 0;
    uint64_t sent_commit_position = 0;
    uint64_t read_number = 0;                 // Nonzero while its next records are read from the disk.
    std::optional<uint64_t> fetch_position;   // Of the unanswered kFetch.
    std::optional<uint64_t> denied_position;  // Of the latest kFetch that it had no records for.
    std::optional<uint64_t> damage_position;  // Where the local disk could not supply its next record.
  };

  void Send(size_t index, ReplicationMessage message, ByteView head = {}, const SharedBytes& body = {});
  void TakeEpoch(uint64_t epoch);
  void SendProbes();
  void HandlePromise(size_t index, const LogSummary& summary);
  void HandleRejection(uint64_t promised_epoch);
  void HandleRecords(size_t index, const ReplicationMessage& message);
  // Requests the records at `position` from one of `sources`. Returns false if all have denied them.
  bool FetchRecords(uint64_t position, const std::vector<size_t>& sources);
  [[noreturn]] void ThrowDamageError(uint64_t position) const;

  // Recovery (log_replicator_recovery.cc).
  bool HasAllPromises() const;
  bool HasRecoveryQuorum() const;
  std::vector<LogSummary> GetSummaries() const;
  void Recover();
  bool AdoptLatestLog();
  void BeginEpoch();

  // Streaming.
  bool MayStart(size_t index) const;
  void StartReplica(size_t index);
  void SendRecords(size_t index);
  void StartRead(size_t index);
  void RepairDamage();

  LogStore& store_;
  Executor& executor_;
  ReplicationOptions options_;
  SendFunction send_;
  std::function<void()> on_progress_;
  LogScrubber scrubber_;
  std::vector<Replica> replicas_;
  TimePoint start_time_;
  TimePoint now_;
  uint64_t previous_epoch_;  // What this disk had promised before.
  uint64_t epoch_ = 0;
  uint64_t probe_number_ = 0;
  uint64_t read_number_ = 0;
  bool is_recovered_ = false;  // The epoch record is appended.
  bool is_ready_ = false;
  bool is_verified_ = false;
};

}  // namespace metacomm
