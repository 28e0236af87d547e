#pragma once

#include <map>

#include "base/range_set.h"
#include "base/serialization.h"

namespace metacomm {

// Which generation has last discarded each unit, as sites and workers know it. A unit's input, attempts and
// checkpoints are valid from that generation on, as its result is (docs/internals/revisions.md).
class DiscardHistory {
 public:
  // `generation` must be above all earlier ones.
  void AddGeneration(uint64_t generation, const RangeSet& discarded_units);
  // Returns 0 for a unit that no generation has discarded.
  uint64_t GetUnitGeneration(uint64_t unit_id) const;
  // Returns those of `units` that a generation after `generation` has discarded: all, if it is unknown.
  RangeSet SelectDiscardedAfter(const RangeSet& units, uint64_t generation) const;

 private:
  RangeSet generations_;
  std::map<uint64_t, RangeSet> units_by_generation_;  // Disjoint, and not empty.

 public:
  METACOMM_FIELDS(generations_, units_by_generation_)
};

}  // namespace metacomm
