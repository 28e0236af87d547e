// The files beside a log's segments (docs/internals/log-format.md).
#pragma once

#include "result_log/state/log_index.h"
#include "result_log/state/log_state.h"
#include "result_log/storage/segmented_storage.h"

namespace metacomm {

// The highest epoch that this disk has accepted.
struct Promise {
  uint64_t run_id = 0;
  uint64_t epoch = 0;
  Incarnation master_incarnation = 0;
  uint64_t reserved_1 = 0, reserved_2 = 0;  // Only version 1 sets them.
  RangeSet repair_positions;  // Saved records that are being overwritten, and may not be synced.
  bool operator==(const Promise&) const = default;
  METACOMM_FIELDS(run_id, epoch, master_incarnation, reserved_1, reserved_2, repair_positions)
};

// The saved prefix of the index file.
struct IndexExtent {
  uint64_t size = 0;
  uint64_t chained_hash = 0;
  METACOMM_FIELDS(size, chained_hash)
};

struct LogSnapshot {
  IndexExtent index;
  LogState state;
  METACOMM_FIELDS(index, state)

  CommitPoint GetCommitPoint() const;
};

// Records of one segment that were intact while its file had this stamp.
struct CheckedRecords {
  uint64_t begin = 0, end = 0;
  std::string stamp;
  METACOMM_FIELDS(begin, end, stamp)
};

// Stateless, so it is as thread-safe as its FileSystem. The Read methods treat a damaged file like a missing
// one, and throw kInvalidArgument for an unknown format version or snapshot section.
class LogDirectory {
 public:
  LogDirectory(FileSystem& file_system, std::string path)
      : file_system_(file_system), path_(std::move(path)) {}

  const std::string& path() const { return path_; }
  SegmentedStorage OpenSegments(uint64_t segment_size = SegmentedStorage::kDefaultSegmentSize) const {
    return {file_system_, path_, segment_size};
  }

  std::optional<Promise> ReadPromise() const;
  void WritePromise(const Promise& promise) const;
  void RemovePromise() const;

  std::unique_ptr<File> OpenCommitFile(OpenMode mode) const;
  CommitPoint ReadCommitPoint() const;
  // Overwrites the file in place, without a sync.
  static void WriteCommitPoint(File& file, const CommitPoint& point);

  std::string GetSnapshotPath() const;
  std::optional<LogSnapshot> ReadSnapshot() const;
  // Appends `blocks` to the index after `index`, then replaces the snapshot. Returns the new extent.
  IndexExtent WriteSnapshot(IndexExtent index, const std::vector<Bytes>& blocks,
                            ByteView serialized_state) const;
  void RemoveSnapshot() const;
  // Reads the index up to `extent`, and adds its entries to `index` unless that is null. Returns false if the
  // file is damaged.
  bool ReadIndex(const IndexExtent& extent, LogIndex* index) const;

  // These take the first position of a segment. The file only saves time, so they ignore errors.
  std::optional<CheckedRecords> ReadCheckedRecords(uint64_t segment) const;
  void WriteCheckedRecords(uint64_t segment, const CheckedRecords& records) const;
  void RemoveCheckedRecords(uint64_t segment) const;

  // Commands wait in a holder's queue until it learns that they are committed. Any process may add one.
  void QueueCommand(const SteeringCommand& command) const;
  // By ascending id.
  std::vector<SteeringCommand> ListCommands() const;
  void RemoveCommands(const std::function<bool(const SteeringCommand&)>& is_removed) const;
  // What a master has last told this holder. Writing it removes the queued commands that it contains.
  SteeringState ReadCommittedSteering() const;
  void WriteCommittedSteering(const SteeringState& steering) const;
  // The committed state, as the queued commands would change it.
  SteeringState ReadRequestedSteering() const;

  // The marker says that no other holder has a saved record that this one lacks, because the run is new or
  // was stopped here. It lasts until the holder joins an epoch.
  bool HasLatestMarker() const;
  // Whether it has that marker, or a committed end.
  bool IsKnownLatest() const { return HasLatestMarker() || ReadCommittedSteering().end; }
  void CreateLatestMarker() const;
  void RemoveLatestMarker() const;

  // The request of `metacomm takeover`, until a master of this holder has committed.
  bool HasTakeoverRequest() const;
  void CreateTakeoverRequest() const;
  void RemoveTakeoverRequest() const;

  // A file of zeros, whose removal frees space on a full disk. After a failure, the file does not exist.
  void CreateReserve(size_t size) const;
  // Ignores errors.
  void RemoveReserve() const;

 private:
  FileSystem& file_system_;
  std::string path_;
};

// Creates `directory` and locks it until the returned file is destroyed. Throws kFenced if another process
// holds the lock; `owner` says what kind of process that would be.
std::unique_ptr<File> LockDirectory(FileSystem& file_system, const std::string& directory,
                                    const std::string& owner);

}  // namespace metacomm
