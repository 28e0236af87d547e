#include "ensemble/master/contexts/reference_loader.h"

#include "ensemble/master/contexts/reference_units.h"

namespace metacomm {

const CheckedUnit* ReferenceLoader::RequestReference() {
  const RangeSet& open_units = registry_.progress().open_units;
  const RangeSet candidates = SelectReferenceUnits(registry_.state()).Intersect(open_units);
  const uint64_t generation = registry_.state().generations.GetGeneration();
  // A retry may have replaced its result.
  if (state_.reference &&
      (!open_units.Contains(state_.reference->unit_id) || state_.generation != generation)) {
    state_.reference.reset();
    state_.requested_units = {};
  }
  if (!state_.reference && !state_.is_loading && !candidates.empty() &&
      candidates != state_.requested_units) {
    state_.is_loading = true;
    state_.generation = generation;
    registry_.environment().LoadReference(state_.requested_units = candidates, {});
  }
  return state_.reference ? &*state_.reference : nullptr;
}

void ReferenceLoader::RequestUnit(Request request) {
  if (std::exchange(state_.is_loading, true)) return;
  request.generation = registry_.state().generations.GetGeneration();
  state_.request = request;
  if (request.needs_sample) {
    registry_.environment().LoadReference(request.units, request.sought_fields);
  } else {
    registry_.environment().LoadInput(request.units.front());
  }
}

std::optional<ReferenceLoader::Request> ReferenceLoader::HandleLoadedUnit(
    const std::optional<CheckedUnit>& unit) {
  if (!std::exchange(state_.is_loading, false)) return std::nullopt;
  if (!state_.request) state_.reference = unit;
  return std::exchange(state_.request, std::nullopt);
}

}  // namespace metacomm
