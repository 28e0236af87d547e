// Comparison of logs by their epochs. One master writes each epoch, so two logs that have the same epoch
// record are equal up to where the first of them leaves that epoch.
#pragma once

#include "result_log/state/log_lineage.h"

namespace metacomm {

struct LogHistory {
  std::vector<EpochStart> epochs;
  uint64_t end_position = 0;
  METACOMM_FIELDS(epochs, end_position)

  // Compares the epoch and position of `point`, but not its hash.
  bool Contains(const CommitPoint& point) const;
  // Returns the epoch of the record that ends at `position`, or 0 for position 0.
  uint64_t GetEpochAt(uint64_t position) const;
  // Moves `point` back over the epoch records that directly precede it, since they hold no saved data.
  CommitPoint RemoveEmptyEpochs(CommitPoint point) const;
  // Returns the size of the common prefix.
  uint64_t FindDivergence(const LogHistory& other) const;
  // Orders logs by last epoch, then by size.
  bool IsBehind(const LogHistory& other) const;
  void Truncate(uint64_t position);
};

// What one disk holds.
struct LogSummary {
  LogHistory history;    // Up to the first damage after the snapshot.
  CommitPoint commit;    // The latest point that this disk knows to be saved.
  HolderSet holder_set;  // At the end of `history`.
  uint64_t token = 0;
  LogLineage lineage;
  METACOMM_FIELDS(history, commit, holder_set, token, lineage)

  bool IsEmpty() const { return history.end_position == 0; }
  uint64_t GetSavedSize() const { return std::min(commit.position, history.end_position); }
};

}  // namespace metacomm
