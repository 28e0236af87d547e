#pragma once

#include "result_log/replication/log_replicator.h"
#include "result_log/replication/result_log.h"

namespace metacomm {

// The implementation of ResultLog, without threads, sockets or a clock. ResultLog::Open drives it from an
// EventLoop; a simulator drives it with a SimulatedFileSystem and a ManualExecutor.
class LogMaster : public ResultLog {
 public:
  struct Environment {
    FileSystem& file_system;
    Executor& executor;  // Must run no task or completion of a destroyed LogMaster.
    SendFunction send;   // The peer is a holder's index.
    // Asks for one call of Flush, after the current round of events.
    std::function<void()> request_flush;
  };

  // Throws if the local disk cannot be opened. Later errors go to callbacks.on_error, also before IsReady.
  LogMaster(Environment environment, LogOptions log_options, const ReplicationOptions& replication_options,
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
  // Blocks to write a final checkpoint.
  void Close();

  // The Append methods and state() may be used once this is true.
  bool IsReady() const { return replicator_.IsReady(); }
  HolderIndex holder_index() const { return store_.options().holder_index; }
  std::set<HolderIndex> GetAwaitedHolders() const { return replicator_.GetAwaitedHolders(); }
  bool NeedsRecovery() const { return replicator_.NeedsRecovery(); }
  // Whether this disk is full, or that of an awaited holder.
  bool IsWaitingForSpace() const;

  AppendOutcome AppendBatch(const SharedBytes& encoded, const ResultBatch& parsed) override;
  uint64_t AppendType(uint64_t type_id, ByteView description) override;
  uint64_t AppendJob(const JobRecord& job) override;
  uint64_t AppendAddition(const AdditionRecord& record) override;
  uint64_t AppendWithdrawal(const WithdrawalRecord& record) override;
  uint64_t AppendAttempts(uint64_t unit_id, AttemptCounts counts) override;
  uint64_t AppendFailure(const UnitFailure& failure) override;
  uint64_t AppendGeneration(GenerationRecord record) override;
  uint64_t AppendFingerprint(const FingerprintRecord& record) override;
  uint64_t AppendContext(const ContextRecord& record) override;
  uint64_t AppendInputs(const InputsRecord& record) override;
  uint64_t AppendObservation(const SharedBytes& contents) override;
  const LogState& state() const override { return store_.state(); }
  bool Contains(const CommitPoint& point) const override;
  CommitPoint commit_point() const override { return store_.commit_point(); }
  uint64_t epoch() const override { return replicator_.epoch(); }
  size_t GetUncommittedSize() const override { return state().end_position - commit_point().position; }
  bool IsVerified() const override { return replicator_.IsVerified(); }
  std::string DescribeWait() const override;
  bool IsCancelRequested() const override { return replicator_.IsCancelRequested(); }
  bool IsDiskFull() const override { return store_.is_disk_full(); }
  bool IsWrittenBack() const override { return replicator_.IsCurrentOrSilent(kOriginHolder); }

 private:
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
