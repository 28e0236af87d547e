// The master's durable record of a job (docs/internals/log-format.md).
#pragma once

#include <functional>
#include <memory>

#include "base/system/event_loop.h"
#include "result_log/state/log_state.h"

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
class ResultLog {
 public:
  // Locks context.data_directory, recovers it, catches up from the replicas and commits a new epoch.
  // Dispatches `loop` until then, so the caller must not hold loop.mutex(), and `loop` must not be running.
  // Throws kFenced if another master has the directory, kInvalidArgument for the log of another job or an
  // unknown format version, and kCorruption if saved records are damaged and no replica has them. With
  // `accept_loss`, it instead drops such records, so that their units have no outcome, and does not wait for
  // a holder that is silent.
  // The destructor writes a checkpoint. Destroy the log while `loop` exists and is not running.
  static std::unique_ptr<ResultLog> Open(EventLoop& loop, const ProcessContext& context,
                                         LogCallbacks callbacks, bool accept_loss = false);
  virtual ~ResultLog() = default;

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
  // The caller has checked the batch's checksum.
  virtual AppendOutcome AppendBatch(const SharedBytes& encoded, const ResultBatch& parsed) = 0;
  // Idempotent.
  virtual uint64_t AppendType(uint64_t type_id, ByteView description) = 0;
  // Idempotent; the latest job record applies.
  virtual uint64_t AppendJob(const JobRecord& job) = 0;
  virtual uint64_t AppendAddition(const AdditionRecord& record) = 0;
  virtual uint64_t AppendWithdrawal(const WithdrawalRecord& record) = 0;
  // AppendAttempts and AppendFailure have no effect on a unit that has an outcome.
  virtual uint64_t AppendAttempts(uint64_t unit_id, AttemptCounts counts) = 0;
  virtual uint64_t AppendFailure(const UnitFailure& failure) = 0;
  // Begins a generation. Sets record.id to one that no master has used, even if its record was lost.
  virtual uint64_t AppendGeneration(GenerationRecord record) = 0;
  // Idempotent; the latest record of each site applies.
  virtual uint64_t AppendFingerprint(const FingerprintRecord& record) = 0;
  virtual uint64_t AppendContext(const ContextRecord& record) = 0;
  virtual uint64_t AppendInputs(const InputsRecord& record) = 0;
  virtual uint64_t AppendObservation(const SharedBytes& contents) = 0;

  // Includes records that are appended but not yet saved. Its end_position is the latest sequence number.
  virtual const LogState& state() const = 0;
  // Returns false if the log lacks something that was acknowledged at `point`.
  virtual bool Contains(const CommitPoint& point) const = 0;
  virtual CommitPoint commit_point() const = 0;  // Its position is the highest saved sequence number.
  virtual uint64_t epoch() const = 0;
  // The bytes that the log holds in memory. The caller bounds them by not appending.
  virtual size_t GetUncommittedSize() const = 0;
  // Open reads only what follows the checkpoint. Earlier records are checked in the background, and damage
  // is repaired from a replica or reported to on_error. Returns true once that has finished. Wait for it
  // before replaying earlier results with a ResultReader and before reporting success.
  virtual bool IsVerified() const = 0;
  // Names what keeps the log from committing, or returns an empty string.
  virtual std::string DescribeWait() const = 0;
  // The log appends the commands of every holder's queue by itself; see state().steering.
  virtual bool IsCancelRequested() const = 0;
  virtual bool IsDiskFull() const = 0;
  // Whether the output directory that the user named has every committed record, or its host is away.
  virtual bool IsWrittenBack() const = 0;
};

}  // namespace metacomm
