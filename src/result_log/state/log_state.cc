#include "result_log/state/log_state.h"

#include <algorithm>

namespace metacomm {
namespace {

uint64_t FindLimit(const RangeSet& withdrawn_units) {
  return withdrawn_units.Contains(INT64_MAX - 1) ? withdrawn_units.ranges().rbegin()->first : INT64_MAX;
}

}  // namespace

uint64_t JobRecord::CountRoundsBelow(uint64_t unit_id) const {
  return std::ranges::upper_bound(round_ends, unit_id) - round_ends.begin();
}

RangeSet LogState::ListDependentUnits() const {
  RangeSet units = dependent_units;
  for (size_t index = 1; index < job.value().round_ends.size(); ++index)
    units.Insert(job->round_ends[index - 1]);
  return units;
}

uint64_t LogState::FindDependentUnit(uint64_t unit_id) const {
  const RangeSet units = ListDependentUnits().Intersect({unit_id + 1, INT64_MAX});
  return units.empty() ? job.value().unit_count : units.front();
}

uint64_t LogState::GetLimitedUnitCount() const {
  return std::min(job.value().unit_count, FindLimit(withdrawn_units));
}

uint64_t LogState::CountNeededUnits() const {
  return GetLimitedUnitCount() - (withdrawn_units.size() - (INT64_MAX - FindLimit(withdrawn_units)));
}

}  // namespace metacomm
