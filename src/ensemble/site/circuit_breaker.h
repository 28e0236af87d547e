#pragma once

#include "ensemble/protocol/messages.h"

namespace metacomm {

// This many consecutive failures open a worker's circuit breaker.
constexpr uint32_t kBreakerThreshold = 4;

// The count of an AttemptRecord to which an execution without a result adds.
enum class FailureKind : uint8_t { kNone, kLoss, kFailure };

struct UnconfirmedFailure {
  FailureKind kind = FailureKind::kNone;
  bool is_single_attempt = false;  // It is the unit's first failure, and would fail the unit.
  int32_t rank = 0;                // Of its UnitClass.
  TimePoint time;
};

// The health of one rank, across its restarts. While the breaker is open, the worker runs only health checks,
// whose failures count toward no unit. From the first failed one, it is reported as quarantined.
struct CircuitBreaker {
  double failure_score = 0;  // Since the latest success.
  double threshold = kBreakerThreshold;
  uint32_t failed_check_count = 0;
  TimePoint next_check_time;
  std::string host, reason;
  // By unit. The worker's next success confirms them.
  std::map<uint64_t, UnconfirmedFailure> unconfirmed_failures;
  TimePoint confirmation_deadline;  // Without a success by then, it has left or hangs.

  bool IsOpen() const { return failure_score >= threshold; }
  void RecordSuccess() {
    // If the first health check succeeds, the units were at fault, and many more must fail before the next.
    const bool was_false_alarm = IsOpen() && failed_check_count == 0;
    if (failure_score > 0) *this = {.threshold = threshold * (was_false_alarm ? 2 * kBreakerThreshold : 1)};
  }
  // A success may no longer show that the worker was healthy at those failures.
  void DowngradeFailures() {
    for (auto& [unit_id, failure] : unconfirmed_failures)
      failure.kind = failure.kind == FailureKind::kFailure ? FailureKind::kLoss : FailureKind::kNone;
  }
  void RecordFailedCheck(const SchedulerTimings& timings, TimePoint now) {
    failure_score = std::max(failure_score, threshold);
    next_check_time = now + std::min(timings.report_interval * (1 << std::min(failed_check_count++, 16U)),
                                     timings.silence_timeout);
  }
};

}  // namespace metacomm
