// Copies, verifies or finds a run's blobs in the stores of its sites.
#pragma once

#include "launcher/stores/run_stores.h"

namespace metacomm {

// The work of `metacomm fetch-blobs`.
std::vector<FetchFailure> AnswerFetchRequest(RunStores& stores, const FetchRequest& request);

}  // namespace metacomm
