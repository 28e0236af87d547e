// What a reader may see of a log that a master may be writing.
#pragma once

#include <mutex>

#include "result_log/state/log_lineage.h"
#include "result_log/storage/log_directory.h"

namespace metacomm {

struct LogBounds {
  LogSnapshot snapshot;
  // Every record before it must be intact. Later ones may yet be replaced, so no reader sees them.
  uint64_t commit_position = 0;
};

// Throws kNotFound if the directory has no log.
LogBounds ReadLogBounds(const LogDirectory& directory);

// Returns the limit of `state`, or one that is queued for the next master.
uint64_t ReadUnitLimit(const LogDirectory& directory, const LogState& state);

// Returns a default value if the log is missing or damaged.
LogLineage ReadLogLineage(const LogDirectory& directory);

// Immutable and thread-safe. With `applies_limit`, it lacks the units above a limit.
class LogView {
 public:
  // Throws kCorruption if saved records after the snapshot are damaged or missing.
  explicit LogView(LogDirectory directory, bool applies_limit = true);

  const LogDirectory& directory() const { return directory_; }
  bool applies_limit() const { return applies_limit_; }
  const LogState& state() const { return state_; }
  // The first call loads the index, or rebuilds it from the log if it is damaged.
  const LogIndex& GetIndex() const;
  [[noreturn]] void ThrowDamageError(uint64_t position) const;

 private:
  LogDirectory directory_;
  bool applies_limit_;
  LogState state_;
  IndexExtent index_extent_;
  std::vector<Bytes> tail_blocks_;  // The index entries after the snapshot.
  mutable std::mutex index_mutex_;
  mutable std::optional<LogIndex> index_;
};

}  // namespace metacomm
