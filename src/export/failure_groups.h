#pragma once

#include <set>

#include "export/run_results.h"

namespace metacomm {

// Failed units whose messages have the same GetFailureGroupKey.
struct FailureGroup {
  RangeSet units;
  std::set<std::string> hosts;  // Of the last attempts, as SITE/HOST.
  UnitFailure example;          // The failure of the lowest unit id.
};

// `units` must have failed. The largest group is first. With `is_separate`, each unit is a group.
std::vector<FailureGroup> GroupFailures(RunResults& results, const RangeSet& units, bool is_separate = false);

}  // namespace metacomm
