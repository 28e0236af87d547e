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
    registry_.environment().LoadReference(state_.requested_units = candidates);
  }
  return state_.reference ? &*state_.reference : nullptr;
}

void ReferenceLoader::RequestPeerUnit(uint32_t context_id, const RangeSet& units, bool needs_sample) {
  if (std::exchange(state_.is_loading, true)) return;
  state_.peer_request = {context_id, units.front()};
  if (needs_sample) {
    registry_.environment().LoadReference(RangeSet(units).TakeFirst(ContextHistory::kReferenceUnitCount));
  } else {
    registry_.environment().LoadInput(units.front());
  }
}

std::optional<ReferenceLoader::PeerRequest> ReferenceLoader::HandleLoadedUnit(
    const std::optional<CheckedUnit>& unit) {
  if (!std::exchange(state_.is_loading, false)) return std::nullopt;
  if (!state_.peer_request) state_.reference = unit;
  return std::exchange(state_.peer_request, std::nullopt);
}

}  // namespace metacomm
