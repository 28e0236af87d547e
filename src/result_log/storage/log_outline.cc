#include "result_log/storage/log_outline.h"

#include <algorithm>

namespace metacomm {

bool LogOutline::Outdates(const LogState& copy) const {
  const LogHistory copy_history{copy.epochs, copy.end_position};
  const uint64_t end_position =
      copy_history.RemoveEmptyEpochs({copy_history.GetEpochAt(copy.end_position), copy.end_position})
          .position;
  if (history.FindDivergence(copy_history) < end_position) return false;
  return std::any_of(discarded_units.lower_bound(end_position), discarded_units.end(),
                     [&](const auto& entry) {
                       return !entry.second.Intersect(copy.saved_units).empty() ||
                              !entry.second.Intersect(copy.failed_units).empty();
                     });
}

LogOutline GetLogOutline(const LogState& state) {
  LogOutline outline{{state.epochs, state.end_position}};
  for (const Generation& generation : state.generations.generations()) {
    if (!generation.record.discarded_units.empty())
      outline.discarded_units[generation.position] = generation.record.discarded_units;
  }
  return outline;
}

}  // namespace metacomm
