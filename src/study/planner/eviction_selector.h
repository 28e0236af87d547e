// Chooses the results that give way when temporary data has filled the stores (docs/internals/planner.md).
#pragma once

#include "study/planner/store_budget.h"

namespace metacomm {

// Returns members whose temporary fields cover each site's excess, from the end of the table. It spares the
// first data group that still has any, and the members for which `may_evict` returns false.
std::vector<MemberId> SelectEvictedMembers(const StudyGraph& graph, const StoredDataTracker& data,
                                           std::vector<uint64_t> excess_sizes,
                                           const std::function<bool(MemberId)>& may_evict);

}  // namespace metacomm
