#pragma once

#include "ensemble/master/contexts/context_registry.h"

namespace metacomm {

// Loads the units that checks execute, one at a time, and keeps the reference unit for all of them.
class ReferenceLoader {
 public:
  struct Request {
    uint32_t context_id = 0, scope_index = 0;  // Of the check.
    RangeSet units;
    bool needs_sample = false;            // Of the saved result.
    std::set<std::string> sought_fields;  // As in CheckEnvironment::LoadReference.
    uint64_t generation = 0;              // RequestUnit sets it.
  };

  explicit ReferenceLoader(const ContextRegistry& registry) : registry_(registry) {}

  // Returns the saved unit that contexts must reproduce. Null while it is loaded, or if there is none.
  const CheckedUnit* RequestReference();
  // Unless another unit is being loaded, loads one of the request's.
  void RequestUnit(Request request);
  // Keeps a reference unit. Returns the request if `unit` answers RequestUnit.
  std::optional<Request> HandleLoadedUnit(const std::optional<CheckedUnit>& unit);
  bool is_loading() const { return state_.is_loading; }
  // Whether RequestReference may yet return a unit.
  bool is_loading_reference() const { return state_.is_loading && !state_.reference; }
  bool IsLoadingFor(uint32_t context_id) const {
    return state_.request && state_.request->context_id == context_id;
  }
  void Reset() { state_ = {}; }

 private:
  struct State {
    std::optional<CheckedUnit> reference;
    uint64_t generation = 0;   // In which that was requested.
    RangeSet requested_units;  // The candidates for it.
    bool is_loading = false;
    std::optional<Request> request;
  };

  const ContextRegistry& registry_;
  State state_;
};

}  // namespace metacomm
