// Reads only the variables, or the elements, that a command needs from each result.
#pragma once

#include "export/run_results.h"

namespace metacomm {

// Calls `visit` for each saved unit among `units`, in order. `parts` has at least the given variables, and is
// valid during the call.
void ScanVariables(RunResults& results, const RangeSet& units, const std::vector<size_t>& variable_indices,
                   const std::function<void(uint64_t unit_id, const ResultLayout& layout,
                                            const VariableParts& parts)>& visit);

}  // namespace metacomm
