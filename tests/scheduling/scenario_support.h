// Building blocks of the scripted scenarios.
#pragma once

#include <gmock/gmock.h>

#include "makespan_bound.h"
#include "site_model.h"

namespace metacomm::scheduling {

inline JobShape MakeShape(std::vector<SiteShape> sites, uint64_t unit_count, UnitShape unit) {
  return {std::move(sites), std::vector<UnitShape>(unit_count, unit)};
}

// The master's site and two behind the lab's links.
inline std::vector<SiteShape> MakeThreeSites(uint32_t worker_count) {
  return {{worker_count}, MakeRemoteSite(worker_count), MakeRemoteSite(worker_count)};
}

// The executions for which `applies` is true end in `ending`, and the others succeed.
inline ModelOptions EndWhen(Ending ending, std::function<bool(const Execution&)> applies) {
  return {.get_behaviour = [ending, applies = std::move(applies)](const Execution& execution) {
    return Behaviour{applies(execution) ? ending : Ending::kSuccess};
  }};
}

// Whether the job ends within `seconds`, with exactly `failed_count` failures and at most `execution_limit`
// executions.
inline testing::AssertionResult EndsWithin(JobModel& model, double seconds, size_t execution_limit,
                                           size_t failed_count = 0) {
  const bool has_ended = model.RunUntil(seconds);
  const bool is_expected =
      has_ended && model.executions.size() <= execution_limit && model.failures.size() == failed_count;
  return testing::AssertionResult(is_expected)
         << "after " << model.GetTime() << " s: " << model.log.saved_units.size() << " saved, "
         << model.failures.size() << " failed, " << model.executions.size() << " executions";
}

inline size_t CountExecutions(const JobModel& model, const std::function<bool(const Execution&)>& applies) {
  return std::ranges::count_if(model.executions, applies);
}

}  // namespace metacomm::scheduling
