#include "ensemble/master/contexts/reference_units.h"

#include <algorithm>
#include <ranges>

namespace metacomm {

RangeSet GetRoundUnits(const JobRecord& job, uint64_t unit_count) {
  const auto round_end = std::ranges::lower_bound(job.round_ends, unit_count);
  return {round_end == job.round_ends.begin() ? 0 : round_end[-1], unit_count};
}

RangeSet SelectReferenceUnits(const LogState& state) {
  const auto contexts = state.contexts.contexts() | std::views::values;
  const auto follows_reference = [](const ContextHistory::Context& context) {
    return context.record.IsTrusted() || context.record.is_resume;
  };
  if (!state.contexts.reference_units().empty() || std::ranges::none_of(contexts, follows_reference))
    return state.contexts.reference_units();
  RangeSet units =
      state.generations.SelectUnitsOfRevision(state.saved_units, state.generations.GetRevision());
  for (const ContextHistory::Context& context : contexts) units.Erase(context.units);
  if (units.empty()) return units;
  return units.Intersect(GetRoundUnits(state.job.value(), units.back() + 1))
      .TakeFirst(ContextHistory::kReferenceUnitCount);
}

}  // namespace metacomm
