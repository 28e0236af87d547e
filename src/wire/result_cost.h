// What computing a result has cost. It travels and is stored with the result's batch.
#pragma once

#include "base/clock.h"
#include "base/serialization.h"

namespace metacomm {

struct ResultCost {
  Duration duration{};            // Of the attempt, with the earlier work that its checkpoint has kept.
  uint64_t peak_memory_size = 0;  // Resident, of its largest process. 0 if it is unknown.
  uint32_t attempt_count = 0;     // 0 in a result of release 0.2.0 or earlier, which has no cost.
  uint32_t restart_count = 0;     // The checkpoints from which it was continued.
};

// The costs of a batch's results, rounded so that they take a few bytes.
struct BatchCost {
  // One for each unit in ascending order, or the mean of units that are all short. Empty without a cost.
  // A value is 1000 * e + m, for m * 10^e microseconds.
  std::vector<uint16_t> duration_codes;
  uint32_t peak_memory_mebibytes = 0;
  uint32_t repeated_attempt_count = 0, restart_count = 0;  // Of each unit.
  METACOMM_FIELDS(duration_codes, peak_memory_mebibytes, repeated_attempt_count, restart_count)

  ResultCost GetResultCost(size_t unit_index) const;
  Duration GetTotalDuration(uint64_t unit_count) const;
};

// Collects the costs of one batch.
class BatchCostBuilder {
 public:
  // False if a result with `cost` needs a new batch.
  bool CanAdd(const ResultCost& cost) const;
  void AddCost(const ResultCost& cost);
  // Starts the next batch.
  BatchCost TakeCost();

 private:
  std::vector<Duration> durations_;
  ResultCost common_;
};

}  // namespace metacomm
