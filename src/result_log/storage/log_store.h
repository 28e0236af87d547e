#pragma once

#include <deque>

#include "result_log/storage/executor.h"
#include "result_log/storage/log_directory.h"
#include "result_log/storage/log_history.h"
#include "result_log/storage/log_replay.h"
#include "wire/process_record.h"

namespace metacomm {

struct LogOptions {
  std::string directory;
  uint64_t run_id = 0;
  uint64_t segment_size = SegmentedStorage::kDefaultSegmentSize;
  // A snapshot follows this many bytes, counting each record as at least 2 KiB. It bounds the restart time.
  uint64_t snapshot_interval = uint64_t{128} << 20;
  size_t read_size = size_t{4} << 20;  // Bytes per step of a catch-up, a repair or a background check.
  // The size of a file that is removed when the disk is full, so that the status can still be written.
  size_t reserve_size = size_t{1} << 20;
  // What the previous process of this holder passed to `save_memory` last, if that is known. The holder keeps
  // its token if the disk has all of that, and otherwise takes `new_token`, which must be unique and nonzero.
  HolderMemory memory;
  HolderIndex holder_index = kOriginHolder;
  uint64_t new_token = 1;
  std::function<void(const HolderMemory&)> save_memory;
  // Optional. Called before saved records after `position` are discarded. It may throw.
  std::function<void(uint64_t position)> keep_discarded_records;
};

// Consecutive whole records, as `head` followed by `body`, so that a large body is never copied.
struct LogChunk {
  uint64_t position = 0;
  uint64_t end_position = 0;
  uint64_t chained_hash = 0;
  SharedBytes head;
  SharedBytes body;
};

// One disk's copy of the log, for the master or a replica: recovery, group commit and snapshots. Methods
// that are marked as blocking are for recovery and repair. After an error, it must not be used to write.
class LogStore {
 public:
  struct Callbacks {
    std::function<void()> on_synced;  // synced_position() or synced_commit_point() may have advanced.
    std::function<void(const Error&)> on_error;  // A background write or sync has failed for good.
  };

  // Locks the directory, loads the snapshot, replays the records after it up to the first damage, and makes
  // them durable. `role` names the process in messages.
  LogStore(FileSystem& file_system, Executor& executor, LogOptions options, const std::string& role,
           Callbacks callbacks);

  const LogOptions& options() const { return options_; }
  const LogDirectory& directory() const { return directory_; }
  uint64_t token() const { return token_; }
  const LogState& state() const { return state_; }
  const Promise& promise() const { return promise_; }
  const CommitPoint& commit_point() const { return commit_point_; }
  // What readers would see after a power loss.
  const CommitPoint& synced_commit_point() const { return synced_commit_point_; }
  uint64_t synced_position() const { return synced_position_; }
  // Writes are held in memory until there is space.
  bool is_disk_full() const { return is_disk_full_; }
  // The constructor did not read the records before this position.
  uint64_t unchecked_end_position() const { return unchecked_end_position_; }
  // The flushed records that are not yet committed.
  const std::deque<LogChunk>& chunks() const { return chunks_; }
  LogHistory GetHistory() const { return {state_.epochs, state_.end_position}; }
  LogSummary GetSummary() const;

  // Blocking.
  void SetPromise(uint64_t epoch, Incarnation master_incarnation);
  // Waits until everything appended is synced.
  void Drain();
  // Discards everything after `position`, a torn tail included. Must precede the first Append.
  void Truncate(uint64_t position);
  // Returns intact synced records from `position`, or nothing.
  SharedBytes ReadRecords(uint64_t position) const;
  // Writes another disk's copy of records over damage, or at the end before the first Append. If that
  // extends the intact prefix, replays it. Throws kProtocol unless `records` begins with an intact record.
  // The copy may have gaps, so call RebuildState once no damage is left.
  void Repair(uint64_t position, const SharedBytes& records);
  // Replaces the damage at `position` by gap records, or returns false if no intact record follows it.
  // Unless `position` is the end, call RebuildState once no damage is left.
  bool DropDamage(uint64_t position);
  // Returns the position of the first intact record after the damage at `position`, or 0.
  uint64_t FindDamageEnd(uint64_t position) const;
  // As DropDamage, for a range that another disk has shown to be damaged.
  void WriteGap(uint64_t position, uint64_t end_position);
  void RebuildState();
  // Writes a final snapshot if everything is committed.
  void Close();
  // Takes a snapshot of the current state, which is written once that is committed.
  void PrepareSnapshot();

  // `batch` is the parsed body of a batch record. If the `body` of a compressed batch is only its head, the
  // payload of `batch` follows it.
  void Append(RecordType type, const SharedBytes& body, const ResultBatch* batch = nullptr);
  // Appends whole records of another log. Throws kProtocol unless they are intact and continue this one.
  void AppendRecords(const SharedBytes& records);
  // Moves the appended records to chunks(), and starts to write and sync them unless a sync is running.
  void Flush();
  // Commits the synced chunks up to `position`. Returns true if commit_point() has advanced.
  bool Commit(uint64_t position);
  // Starts to sync the commit file if it has changed, unless a sync of it is running.
  void SyncCommitPoint();
  // Syncs the commit file, tries a full disk again, and reports an error if files have been removed. Call it
  // about once a second.
  void HandleTimer();

 private:
  struct PendingSnapshot {
    uint64_t position = 0;
    Bytes serialized_state;
    std::vector<Bytes> index_blocks;
    IndexExtent index;
  };

  void LoadState();
  void ReplayTail();
  void RewriteTail();
  void SetRepairPositions(RangeSet positions);
  // Calls `write` and syncs, such that recovery writes [begin, end) again if either fails.
  void OverwriteRange(uint64_t begin, uint64_t end, const std::function<void()>& write);
  void StorePromise(const Promise& promise);
  void SaveMemory(uint64_t synced_position) const;
  void RemoveSnapshot();
  void ApplyAppendedRecord(const Record& record, const ResultBatch* batch);
  void AddChunk(SharedBytes body);
  void StartWrite();
  void StartReservation();
  void StartFileCheck();
  // Returns false after an error, which it reports.
  bool WriteCommitFile(const CommitPoint& point);
  void StartSnapshot();
  // Reports `error`, if set. Returns true if it is set or the store has failed.
  bool CheckFailure(const std::optional<Error>& error);

  Executor& executor_;
  LogOptions options_;
  Callbacks callbacks_;
  LogDirectory directory_;
  std::unique_ptr<File> lock_;
  uint64_t token_ = 0;
  std::shared_ptr<File> commit_file_;
  // Belongs to the commit queue while is_writing_.
  std::optional<SegmentedStorage> segments_;
  Promise promise_;

  LogState state_;
  IndexBuilder index_builder_;
  Bytes unflushed_bytes_;
  uint64_t flushed_position_ = 0;
  std::deque<LogChunk> chunks_;
  uint64_t synced_position_ = 0;
  CommitPoint commit_point_;
  CommitPoint synced_commit_point_;
  uint64_t unchecked_end_position_ = 0;

  // A copy that `cp -al` has made shares the last segment and the commit file. The log leaves both before a
  // record that may discard results, and the commit file before it refers to a segment that the copy lacks.
  uint64_t discard_end_position_ = 0;  // Of the latest such record.
  uint64_t last_segment_ = 0;          // Its first position, as of the latest write.
  uint64_t commit_file_segment_ = 0;   // The value of last_segment_ at the latest write of the commit file.

  IndexExtent index_extent_;
  uint64_t snapshot_position_ = 0;
  uint64_t size_since_snapshot_ = 0;
  size_t snapshot_size_ = 0;
  std::shared_ptr<PendingSnapshot> pending_snapshot_;

  std::set<uint64_t> known_segments_;  // As of the latest check of the files.
  bool is_checking_files_ = false;
  bool has_missed_files_ = false;  // In that check.

  bool is_writing_ = false;
  bool is_writing_snapshot_ = false;
  bool is_commit_file_dirty_ = false;
  bool is_syncing_commit_file_ = false;
  bool is_state_stale_ = false;        // DropDamage has removed records that state_ includes.
  bool is_disk_full_ = false;          // From a write that found no space until the next one that succeeds.
  bool is_writing_suspended_ = false;  // Until the reserve file exists again.
  bool has_failed_ = false;
};

}  // namespace metacomm
