#include "ensemble/site/stage_health.h"

#include <algorithm>
#include <utility>

namespace metacomm {
namespace {

// More failures in a row than the site has workers are likelier an outage than bad units.
constexpr int kMassFailureTimeoutFactor = 4;
constexpr int kRetriesPerSilenceTimeout = 4;

}  // namespace

StageHealth::Failures StageHealth::RecordSuccess(int32_t rank, TimePoint start_time, TimePoint now) {
  Stage& stage = stages_[rank];
  if (!stage.first_success_time) stage.first_success_time = now;
  // It may have begun before the outage.
  if (!stage.failure_time || start_time < *stage.failure_time) return {};
  Stage previous = std::exchange(stage, {stage.first_success_time});
  // Only a second execution tells a good unit from a bad one.
  const bool may_be_outage = previous.has_failed_check || previous.failures.size() > 1;
  for (auto& [unit_id, failure] : previous.failures) {
    if (failure.is_single_attempt && may_be_outage) failure.kind = FailureKind::kNone;
  }
  return std::move(previous.failures);
}

bool StageHealth::HoldFailure(uint64_t unit_id, UnconfirmedFailure failure, TimePoint now) {
  Stage& stage = stages_[failure.rank];
  if (!stage.first_success_time || stage.has_timed_out) return false;
  if (!stage.failure_time) {
    stage.failure_time = failure.time;
    stage.next_retry_time = now + timings_.silence_timeout / kRetriesPerSilenceTimeout;
  }
  stage.failures[unit_id] = failure;
  return true;
}

// Without a canary, bad units look like an outage, so they wait as in the OutageDetector.
Duration StageHealth::GetOutageTimeout(const Stage& stage, uint64_t worker_count) const {
  if (stage.has_failed_check) return job_.stall_timeout;
  const Duration age = std::max<Duration>(stage.failure_time.value() - stage.first_success_time.value(), 0s);
  return std::min(timings_.silence_timeout + age, timings_.max_assumed_unit_time) *
         (stage.failures.size() > worker_count ? kMassFailureTimeoutFactor : 1);
}

StageHealth::Failures StageHealth::TakeDueFailures(uint64_t worker_count, TimePoint now) {
  Failures failures;
  for (auto& [rank, stage] : stages_) {
    if (stage.failures.empty()) continue;
    const Duration elapsed_time = now - stage.failure_time.value();
    if (elapsed_time > GetOutageTimeout(stage, worker_count)) {
      stage.has_timed_out = true;
      failures.merge(stage.failures);
    } else if (now >= stage.next_retry_time) {
      stage.next_retry_time =
          now + std::clamp(elapsed_time / 2, timings_.silence_timeout / kRetriesPerSilenceTimeout,
                           timings_.silence_timeout);
      // Each has its turn, since some may be bad.
      const auto oldest =
          std::ranges::min_element(stage.failures, {}, [](const auto& entry) { return entry.second.time; });
      failures[oldest->first] = {FailureKind::kNone};
      stage.failures.erase(oldest);
    }
  }
  return failures;
}

StageHealth::Failures StageHealth::TakeAllFailures() {
  Failures failures;
  for (auto& [rank, stage] : std::exchange(stages_, {})) failures.merge(stage.failures);
  return failures;
}

std::vector<int32_t> StageHealth::ListUncheckedStages(TimePoint now) const {
  std::vector<int32_t> ranks;
  for (const auto& [rank, stage] : stages_) {
    if (!stage.failures.empty() && now >= stage.next_check_time) ranks.push_back(rank);
  }
  return ranks;
}

void StageHealth::RecordFailedCheck(int32_t rank, TimePoint now) {
  Stage& stage = stages_[rank];
  stage.has_failed_check = stage.failure_time.has_value();
  stage.next_check_time = now + timings_.silence_timeout / kRetriesPerSilenceTimeout;
}

}  // namespace metacomm
