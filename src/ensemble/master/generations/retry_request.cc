#include "ensemble/master/generations/retry_request.h"

#include <algorithm>

namespace metacomm {

GenerationRecord PlanDiscard(const LogState& state, RangeSet units) {
  GenerationRecord generation{.revision = state.generations.GetRevision(),
                              .request_id = state.generations.GetRequestId()};
  const std::vector<uint64_t>& round_ends = state.job.value().round_ends;
  const auto round_end =
      units.empty() ? round_ends.end() : std::ranges::upper_bound(round_ends, units.front());
  if (round_ends.end() - round_end > 1) {
    generation.round_count = round_end - round_ends.begin() + 1;
    units.Insert(*round_end, INT64_MAX);
  }
  generation.discarded_units = std::move(units);
  return generation;
}

RetryPlan PlanRetry(const LogState& state, const RetryRequest& request) {
  const JobRecord& job = state.job.value();
  RangeSet units = request.unit_ranges || request.revision ? RangeSet(0, job.unit_count) : state.failed_units;
  if (request.unit_ranges) {
    RangeSet listed_units;
    for (const auto& [begin, end] : *request.unit_ranges)
      listed_units.Insert(begin, std::min(end, job.unit_count));
    units = units.Intersect(listed_units);
  }
  if (request.revision) units = state.generations.SelectUnitsOfRevision(std::move(units), *request.revision);
  RangeSet skipped_units;
  if (!request.may_discard_rounds && job.round_ends.size() > 1)
    skipped_units = units.Intersect({0, job.round_ends[job.round_ends.size() - 2]});
  RetryPlan plan{PlanDiscard(state, units.Subtract(skipped_units)), std::move(skipped_units)};
  plan.generation.request_id = request.id;
  return plan;
}

}  // namespace metacomm
