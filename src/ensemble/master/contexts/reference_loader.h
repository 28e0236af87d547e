#pragma once

#include "ensemble/master/contexts/context_registry.h"

namespace metacomm {

// Loads the units that checks execute, one at a time, and keeps the reference unit for all of them.
class ReferenceLoader {
 public:
  struct PeerRequest {
    uint32_t context_id = 0;  // Of the checked context.
    uint64_t unit_id = 0;
  };

  explicit ReferenceLoader(const ContextRegistry& registry) : registry_(registry) {}

  // Returns the saved unit that contexts must reproduce. Null while it is loaded, or if there is none.
  const CheckedUnit* RequestReference();
  // Unless another unit is being loaded, loads one of `units`; if `needs_sample`, with its saved result.
  void RequestPeerUnit(uint32_t context_id, const RangeSet& units, bool needs_sample);
  // Keeps a reference unit. Returns the request if `unit` answers RequestPeerUnit.
  std::optional<PeerRequest> HandleLoadedUnit(const std::optional<CheckedUnit>& unit);
  bool is_loading() const { return state_.is_loading; }
  void Reset() { state_ = {}; }

 private:
  struct State {
    std::optional<CheckedUnit> reference;
    uint64_t generation = 0;   // In which that was requested.
    RangeSet requested_units;  // The candidates for it.
    bool is_loading = false;
    std::optional<PeerRequest> peer_request;
  };

  const ContextRegistry& registry_;
  State state_;
};

}  // namespace metacomm
