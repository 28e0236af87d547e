// The master's durable record of a job (docs/internals/log-format.md).
#pragma once

#include <functional>
#include <memory>

#include "base/system/event_loop.h"
#include "result_log/replication/log_replicator.h"

namespace metacomm {

// on_commit and on_error are never called from within an Append method or from Open. They must not destroy
// the log.
struct LogCallbacks {
  // Everything up to `sequence` is saved and visible to a new ResultReader. Every Append, even one that
  // adds nothing, is followed by a call that covers its sequence, so a sequence may repeat.
  std::function<void(uint64_t sequence, CommitPoint point)> on_commit;
  // Nothing more will be committed: kSystem (failed write or sync), kFenced or kCorruption. Called once.
  std::function<void(const Error& error)> on_error;
  // Optional. Open calls it often, with what DescribeWait and IsCancelRequested return. An exception ends
  // Open.
  std::function<void(const std::string& cause, bool is_cancel_requested)> on_wait;
};

// Used on one thread. Disk I/O and replication run in the background. A record is saved when it is synced
// locally and, if the job has replicas, on a majority of the voters. A full disk delays it.
// The class has no threads, sockets or clock: Open supplies them, and a simulator has its own.
class ResultLog {
 public:
  // Locks context.data_directory, recovers it, catches up from the replicas and commits a new epoch.
  // Dispatches `loop` until then, so the caller must not hold loop.mutex(), and `loop` must not be running.
  // Throws kFenced if another master has the directory, kInvalidArgument for the log of another job or an
  // unknown format version, and kCorruption if saved records are damaged and no replica has them. With
  // `accept_loss`, it instead drops such records, so that their units have no outcome, and does not wait for
  // a holder that is silent. Throws kInvalidArgument, and keeps the log, if LogLineage::ConflictsWith holds
  // for the latest log and `launch_table`. The destructor writes a snapshot. Destroy the log while `loop`
  // exists and is not running.
  static std::unique_ptr<ResultLog> Open(EventLoop& loop, const ProcessContext& context,
                                         LogCallbacks callbacks, bool accept_loss = false,
                                         const LaunchTable& launch_table = {});
  virtual ~ResultLog() = default;

  // ---- For the code that drives the log. ----
  struct Environment {
    FileSystem& file_system;
    Executor& executor;  // Must run no task or completion of a destroyed ResultLog.
    SendFunction send;   // The peer is a holder's index.
    // Asks for one call of Flush, after the current round of events.
    std::function<void()> request_flush;
  };

  // Throws if the local disk cannot be opened. Later errors go to callbacks.on_error, also before IsReady.
  ResultLog(Environment environment, LogOptions log_options, const ReplicationOptions& replication_options,
            LogCallbacks callbacks, TimePoint now);

  // Events of the connection to each other holder. After kProtocol from HandleFrame, close that connection.
  void HandleConnect(HolderIndex index);
  void HandleDisconnect(HolderIndex index);
  void HandleFrame(HolderIndex index, const SharedBytes& frame);
  void ExpectHolder(HolderIndex index) { replicator_.ExpectHolder(index); }
  // Call it about every 100 ms.
  void HandleTimer(TimePoint now);
  // Writes and replicates what was appended, and calls the callbacks; no other method calls them.
  void Flush();
  // For a master that runs no program: takes a step towards committing `end`, which concludes the master of
  // end.epoch. Returns true once the followers have been told. Throws kFenced if another master has run
  // since.
  bool CommitEnd(RunEnd end, bool awaits_origin);
  // Blocks to write a final snapshot.
  void Close();

  // The Append methods and state() may be used once this is true.
  bool IsReady() const { return replicator_.IsReady(); }
  // The index then has every result so far, also if a later record is still uncommitted when the log is
  // closed.
  void PrepareSnapshot() { store_.PrepareSnapshot(); }
  HolderIndex holder_index() const { return store_.options().holder_index; }
  std::set<HolderIndex> GetAwaitedHolders() const { return replicator_.GetAwaitedHolders(); }
  bool MayBeGivenUp() const { return replicator_.MayBeGivenUp(); }
  bool NeedsRecovery() const { return replicator_.NeedsRecovery(); }
  // Whether this disk is full, or that of an awaited holder.
  bool IsWaitingForSpace() const;

  // ---- For the master. ----
  struct AppendOutcome {
    uint64_t sequence = 0;
    RangeSet new_units;            // Completed by this batch; by a fragment if it was the last missing one.
    uint64_t duplicate_count = 0;  // Discarded results. A large result counts at its first fragment.
    bool has_stale_units = false;  // Some results were discarded because of the batch's generation.
    // If new_units is not empty: the position of their record, or those of all fragments of a large result.
    std::vector<uint64_t> positions;
  };

  // Each Append returns a sequence number at which its contents, or their first copy, are saved. Sequence
  // numbers never decrease.

  // Discards the results of units that have an outcome, or that no longer accept the batch's generation.
  // The caller has checked the batch's checksum. `compressed_body` is empty, or CompressBatch(parsed), and
  // then takes the place of `encoded`.
  AppendOutcome AppendBatch(const SharedBytes& encoded, const ResultBatch& parsed,
                            const SharedBytes& compressed_body = {});
  // Idempotent.
  uint64_t AppendType(uint64_t type_id, ByteView description);
  // Idempotent; the latest job record applies.
  uint64_t AppendJob(const JobRecord& job);
  uint64_t AppendAddition(const AdditionRecord& record);
  // These two abort before they append a record that FinalResults does not allow.
  uint64_t AppendWithdrawal(const WithdrawalRecord& record);
  uint64_t AppendFinality(const FinalityRecord& record);
  // A unit that `site` has saved needs a further execution, or with nullopt no longer does. Has no effect on
  // a unit that is not saved.
  uint64_t AppendFenceEpoch(const FenceEpochRecord& record);
  // AppendAttempts and AppendFailure have no effect on a unit that has an outcome.
  uint64_t AppendAttempts(uint64_t unit_id, AttemptCounts counts);
  uint64_t AppendFailure(const UnitFailure& failure);
  // Begins a generation. Sets record.id to one that no master has used, even if its record was lost.
  uint64_t AppendGeneration(GenerationRecord record);
  // Idempotent; the latest record of each site applies.
  uint64_t AppendFingerprint(const FingerprintRecord& record);
  uint64_t AppendEnvironment(const EnvironmentRecord& record);
  // Idempotent; the latest record applies.
  uint64_t AppendStores(const StoreRecord& record);
  uint64_t AppendContext(const ContextRecord& record);
  uint64_t AppendInputs(const InputsRecord& record);
  // Adds `units` to LogState::unaudited_units, or clears those if `units` is empty.
  uint64_t AppendUnauditedUnits(const RangeSet& units);
  uint64_t AppendObservation(const SharedBytes& contents);

  // Includes records that are appended but not yet saved. Its end_position is the latest sequence number.
  const LogState& state() const { return store_.state(); }
  // Returns false if the log lacks something that was acknowledged at `point`.
  bool Contains(const CommitPoint& point) const;
  // Its position is the highest saved sequence number.
  CommitPoint commit_point() const { return store_.commit_point(); }
  uint64_t epoch() const { return replicator_.epoch(); }
  // The bytes that the log holds in memory. The caller bounds them by not appending.
  size_t GetUncommittedSize() const { return state().end_position - commit_point().position; }
  // Open reads only what follows the snapshot. Earlier records are checked in the background, and damage
  // is repaired from a replica or reported to on_error. Returns true once that has finished. Wait for it
  // before replaying earlier results with a ResultReader and before reporting success.
  bool IsVerified() const { return replicator_.IsVerified(); }
  // Checks those records before `end_position`, which is committed, that this process has not checked, here
  // and on each follower whose host is not away. Damage is handled likewise. Call it until it returns
  // true.
  bool ScrubRecords(uint64_t end_position) { return replicator_.ScrubRecords(end_position); }
  // Names what keeps the log from committing, or returns an empty string.
  virtual std::string DescribeWait() const;
  // The log appends the commands of every holder's queue by itself; see state().steering.
  bool IsCancelRequested() const { return replicator_.IsCancelRequested(); }
  bool IsDiskFull() const { return store_.is_disk_full(); }
  // Whether the output directory that the user named has every committed record before `position`, or its
  // host is away. A slow disk never has the latest heartbeat.
  bool IsWrittenBack(uint64_t position = UINT64_MAX) const {
    return replicator_.IsCurrentOrSilent(kOriginHolder, position);
  }
  FollowingSiteProgress GetFollowingSiteProgress() const { return replicator_.GetFollowingSiteProgress(); }

 private:
  uint64_t AppendRecord(RecordType type, const SharedBytes& body);
  uint64_t FinishAppend();
  void RequestFlush();
  void SetError(const Error& error);
  // Runs `operation` unless the log has failed, and records any exception except kProtocol as the failure.
  void RunGuarded(const std::function<void()>& operation);

  std::function<void()> request_flush_;
  LogCallbacks callbacks_;
  LogStore store_;
  LogReplicator replicator_;
  TimePoint next_commit_sync_time_;
  uint64_t reported_position_ = 0;
  bool has_unreported_append_ = false;
  bool is_flush_requested_ = false;
  std::optional<Error> error_;
  bool is_error_reported_ = false;
};

// The cause of a wait for space. `owner` is a directory or a holder.
std::string DescribeFullDisk(const std::string& owner);

}  // namespace metacomm
