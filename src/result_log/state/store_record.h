// What the log says about the sites' stores (docs/internals/store.md).
#pragma once

#include "base/range_set.h"
#include "wire/job_description.h"

namespace metacomm {

// The log as a `metacomm takeover` has found it. A given-up log may have results of the other units.
struct TakeoverPoint {
  uint64_t generation = 0;
  RangeSet saved_units;
  METACOMM_FIELDS(generation, saved_units)
};

struct StoreRecord {
  std::vector<std::string> site_names;   // By the index that results and references have.
  std::vector<StoreLocation> locations;  // Of all launches.
  uint64_t takeover_count = 0;           // LogState::takeover_count at the last of `takeovers`.
  std::vector<TakeoverPoint> takeovers;
  METACOMM_FIELDS(site_names, locations, takeover_count, takeovers)
};

}  // namespace metacomm
