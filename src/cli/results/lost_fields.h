#pragma once

#include "export/run_results.h"

namespace metacomm {

// Returns those of `units` that have a field with store=site that is missing or damaged. It reads them all at
// their sites. Throws kSystem if a site is out of reach, unless that is abandoned or no longer configured.
RangeSet ListUnitsWithLostFields(RunResults& results, const RangeSet& units);

}  // namespace metacomm
