#include "upgrade/pending_rewrites.h"

namespace metacomm::upgrade {

std::optional<RetryRequest> MakeRewriteRetry(const LogState& state) {
  RangeSet units = state.ListPendingRewrites();
  // A retry of these would discard later rounds. They keep their results, and readers warn.
  if (const RangeSet dependent_units = units.empty() ? RangeSet() : state.ListDependentUnits();
      !dependent_units.empty())
    units.Erase(0, dependent_units.back());
  if (units.empty()) return std::nullopt;
  return RetryRequest{.id = state.end_position, .unit_ranges = units.ranges().ToMap()};
}

}  // namespace metacomm::upgrade
