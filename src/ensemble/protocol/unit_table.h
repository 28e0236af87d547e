#pragma once

#include <array>

#include "base/range_set.h"

namespace metacomm {

// Gives each unit of a set exactly one state. `State` is an enumeration that ends with kCount.
template <typename State>
class UnitTable {
 public:
  // Adds `units`, or changes their state. `units` must not refer to a set of this table.
  void SetState(const RangeSet& units, State state) {
    for (RangeSet& set : sets_) set.Erase(units);
    sets_[static_cast<size_t>(state)].Insert(units);
    units_.Insert(units);
  }
  void Erase(const RangeSet& units) {
    for (RangeSet& set : sets_) set.Erase(units);
    units_.Erase(units);
  }

  const RangeSet& operator[](State state) const { return sets_[static_cast<size_t>(state)]; }
  const RangeSet& units() const { return units_; }

 private:
  std::array<RangeSet, static_cast<size_t>(State::kCount)> sets_;
  RangeSet units_;
};

}  // namespace metacomm
