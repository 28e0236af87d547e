#include "ensemble/master/generations/retry_request.h"

#include <algorithm>

#include "result_log/reader/result_reader.h"

namespace metacomm {

GenerationRecord PlanDiscard(const LogState& state, RangeSet units) {
  GenerationRecord generation{.revision = state.generations.GetRevision()};
  if (!units.empty()) {
    const uint64_t unit_count =
        units.back() + 1 == INT64_MAX ? units.front() : state.FindDependentUnit(units.front());
    if (unit_count < state.job.value().unit_count) {
      generation.round_count = state.job->CountRoundsBelow(unit_count);
      units.Insert(unit_count, INT64_MAX);
    }
  }
  generation.discarded_units = std::move(units);
  return generation;
}

std::map<SiteIndex, uint64_t> CountSiteResults(const std::string& output_directory, const RangeSet& units) {
  try {
    ResultReader reader(output_directory, UnitScope::kAll);
    const LogState& state = reader.state();
    const RangeSet other_units = state.saved_units.Subtract(units);
    const bool reads_others = 2 * other_units.size() < state.saved_units.size();
    std::map<SiteIndex, uint64_t> counts;
    reader.ScanDescriptions(reads_others ? other_units : units,
                            [&](uint64_t, const StoredResult& result) { ++counts[result.site]; });
    if (!reads_others) return counts;
    for (const auto& [site, total] : state.site_saved_counts)
      counts[site] = total - std::min(total, counts[site]);
    return counts;
  } catch (const Error&) {
    return {};
  }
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
  if (const RangeSet dependent_units = state.ListDependentUnits();
      !request.may_discard_rounds && !dependent_units.empty())
    skipped_units = units.Intersect({0, dependent_units.back()});
  RetryPlan plan{PlanDiscard(state, units.Subtract(skipped_units)), std::move(skipped_units)};
  plan.generation.request_id = request.id;
  plan.generation.site_counts = request.site_counts;
  return plan;
}

}  // namespace metacomm
