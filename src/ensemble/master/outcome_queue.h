#pragma once

#include <deque>
#include <functional>
#include <mutex>

#include "datatype/type.h"
#include "result_log/reader/outcome_scanner.h"

namespace metacomm {

// Passes durable outcomes from the progress thread to the callback thread, in the order of the log. Those of
// earlier masters come first. They are read from the log, like large results and those beyond a bound on the
// queue's memory.
class OutcomeQueue {
 public:
  struct Visitor {
    std::function<void(uint64_t unit_id, const TypePtr& type, ByteView result)> handle_result;
    std::function<void(uint64_t unit_id, const std::string& message)> handle_failure;
  };

  // `stored` is the state of the log at the start.
  OutcomeQueue(LogDirectory directory, const LogState& stored);

  // ---- On the progress thread. `positions` are those of ResultLog::AppendOutcome. ----
  void AddResults(const ResultBatch& batch, const RangeSet& units, const std::vector<uint64_t>& positions,
                  const LogState& state);
  void AddFailure(const UnitFailure& failure, const LogState& state);
  // The log has been verified, so earlier outcomes may be read.
  void AllowReplay();

  // ---- On the callback thread. ----
  // Visits the outcomes of at most one record. Returns false if no record is available.
  bool VisitNext(const Visitor& visitor);

 private:
  // The outcomes of these units, which lie between two positions of the log.
  struct LogRange {
    uint64_t begin = 0, end = 0;
    RangeSet saved_units, failed_units;
  };
  struct Item {
    LogEntry entry;                 // Without its record. A fragment has no payload.
    std::optional<LogRange> range;  // Replaces `entry`.
  };

  void AddEntry(LogEntry entry, const LogState& state);
  void VisitEntry(const LogEntry& entry, const Visitor& visitor);
  void ScanRange(const Visitor& visitor);

  const LogDirectory directory_;
  const GenerationHistory stored_generations_;
  uint64_t latest_position_;  // Of a record that precedes all outcomes that have not been added.

  std::mutex mutex_;
  std::deque<Item> items_;
  size_t queued_size_ = 0;
  std::map<uint64_t, TypePtr> types_;
  bool is_replay_pending_ = false;

  // The callback thread is reading this range.
  LogRange range_;
  std::optional<OutcomeScanner> scanner_;
};

}  // namespace metacomm
