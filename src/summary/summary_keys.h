#pragma once

#include "base/toml_library.h"
#include "summary/summary_definition.h"

namespace metacomm {

// Reads a [[summary]], apart from `name`, `field` and `where`, which are left to the caller, as is
// CheckSummaryDefinition. Throws kInvalidArgument, also for an unknown key.
SummaryDefinition ParseSummaryKeys(const toml::table& keys);

}  // namespace metacomm
