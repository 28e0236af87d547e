#pragma once

#include <map>
#include <set>
#include <string>

#include "wire/identity.h"

namespace metacomm {

// A stage of a study. Each has its own program, so a context reproduces one result of each stage that its
// site runs.
struct CheckedStage {
  std::string name;
  std::map<SiteIndex, uint64_t> latest_units;  // Of the sites that have saved a result of it.
  // The rows of some saved units whose inputs exist, by unit id.
  std::map<uint64_t, uint64_t> repeatable_rows;
  std::set<uint64_t> incomplete_units;  // Those of them whose own temporary fields are deleted.
};

}  // namespace metacomm
