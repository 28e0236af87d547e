// How a worker treats the stored inputs of a unit, and the stored fields of its result.
#pragma once

#include "ensemble/ensemble.h"
#include "ensemble/stores/store_connection.h"

namespace metacomm {

// Calls compute_result. A unit whose stored input is lost or out of reach is returned, after a delay in which
// the master may learn of that.
ExecutionOutcome ComputeUnit(const EnsembleDefinition& ensemble, uint64_t unit_id, const TypePtr& input_type,
                             ByteView input, Bytes& result);

// Moves the stored fields of `result`, which has `type`, to the store. Returns `success` with the type to
// log, or a host fault if a write fails.
ExecutionOutcome StoreResultFields(StoreConnection& store, const Type& type, Bytes& result,
                                   ExecutionOutcome success);

}  // namespace metacomm
