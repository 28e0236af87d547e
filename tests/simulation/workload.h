// The units of a simulated job, and the record against which the promises are checked.
#pragma once

#include <fmt/format.h>

#include <optional>
#include <set>

#include "base/range_set.h"
#include "datatype/type.h"
#include "process.h"

namespace metacomm::simulation {

struct Workload {
  enum class Behaviour { kSucceeds, kFails, kCrashes, kFailsOnce, kFitsOneSite, kFitsNoSite };
  enum class Program {
    kTable,      // It handles no outcomes.
    kHandler,    // It does, so a restarted master replays them.
    kResponses,  // Each outcome adds a unit.
    kRounds,     // Each round has initial_count units.
  };

  uint64_t seed = 0;
  uint64_t unit_count = 0;
  Program program = Program::kTable;
  uint64_t initial_count = 0;  // If AddsUnits, the job begins with this many units.
  Duration unit_time{};
  uint64_t slow_unit_period = 0;     // One unit in this many takes 30 times as long; 0 for none.
  uint64_t special_unit_period = 0;  // One unit in this many has another behaviour than kSucceeds.
  size_t result_size = 16;
  bool has_variable_sizes = false;
  bool has_side_effects = false;       // See SharedFiles.
  std::optional<uint64_t> large_unit;  // Its result has several fragments.
  SiteIndex widest_site = 0;           // The one that kFitsOneSite means.

  // Of inputs and results.
  static TypePtr GetValueType();
  bool AddsUnits() const { return program == Program::kResponses || program == Program::kRounds; }
  Behaviour GetBehaviour(uint64_t unit_id) const;
  Duration GetDuration(uint64_t unit_id, SiteIndex site) const;
  void MakeInput(uint64_t unit_id, Bytes& output) const;
  // A result starts with the id of its execution, so that a replaced result can be told from the first.
  Bytes MakeResult(uint64_t unit_id, ByteView input, uint64_t execution_id) const;
  bool MustFail(uint64_t unit_id) const;
};

// What the workers and masters have observed. Methods throw Violation.
class History {
 public:
  explicit History(const Workload& workload)
      : workload_(workload), execution_counts_(workload.unit_count), recent_counts_(workload.unit_count) {}

  // Returns the execution id.
  uint64_t RecordStart(uint64_t unit_id, TimePoint now);
  // A master has reported the outcome as durable, or a reader has found it. Returns the execution id.
  uint64_t RecordResult(uint64_t unit_id, ByteView result);
  void RecordFailure(uint64_t unit_id, const std::string& message);
  // A master has appended a generation, which gives `units` new attempts.
  void RecordGenerationStart(uint64_t generation, const RangeSet& units);
  // That generation is committed, so only later executions of its units may be saved.
  void RecordGenerationCommit(uint64_t generation);
  // The unit must start again, or have an outcome, by `deadline`.
  void ExpectReissue(uint64_t unit_id, TimePoint deadline) { reissue_deadlines_.emplace(unit_id, deadline); }
  // The bound starts again for those of `units` that are awaited, because their new worker has died too.
  void PostponeReissue(const RangeSet& units, TimePoint deadline);
  void CheckDeadlines(TimePoint now) const;

  uint64_t GetExecutionCount(uint64_t unit_id) const { return execution_counts_[unit_id]; }
  uint64_t execution_count() const { return executed_units_.size(); }
  // Of the unit and the time of each start. A change that keeps the behaviour keeps it.
  uint64_t start_digest() const { return start_digest_; }

  std::map<uint64_t, uint64_t> interruption_counts;  // By unit: executions whose worker died.
  std::map<uint64_t, uint64_t> lost_result_counts;   // By unit: unacknowledged results whose worker died.
  RangeSet acknowledged_units;                       // The master has acknowledged their batches.
  RangeSet retried_units;
  uint64_t retry_generation = 0;  // The latest committed one.
  uint64_t latest_epoch = 0;      // Of the masters that have opened the log.
  std::set<uint64_t> confirmed_command_ids;

 private:
  const Workload& workload_;
  uint64_t start_digest_ = 0;
  std::vector<uint64_t> executed_units_;  // By execution id.
  std::vector<uint32_t> execution_counts_;
  std::vector<uint32_t> recent_counts_;  // By unit: its executions since it last got new attempts.
  std::map<uint64_t, uint64_t> saved_executions_;
  std::map<uint64_t, uint64_t> first_valid_executions_;            // By retried unit.
  std::map<uint64_t, std::pair<uint64_t, RangeSet>> generations_;  // By id: first execution, and units.
  std::map<uint64_t, TimePoint> reissue_deadlines_;
};

// Throws a Violation with the text of `message` unless `condition` holds.
#define REQUIRE(condition, ...) \
  ((condition) ? static_cast<void>(0) : throw Violation(fmt::format(__VA_ARGS__)))

}  // namespace metacomm::simulation
