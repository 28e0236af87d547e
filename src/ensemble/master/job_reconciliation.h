// Derives the job from an EnsembleDefinition, and compares it with the stored one. Refusals throw RunStopped.
#pragma once

#include "ensemble/ensemble.h"
#include "ensemble/protocol/messages.h"
#include "result_log/state/log_state.h"

namespace metacomm {

void CheckUnitCount(uint64_t unit_count);

// Returns the job record to store. Appends to `differences` what needs a new revision, and refuses what no
// revision can change.
JobRecord ReconcileJob(const std::optional<JobRecord>& stored, const EnsembleDefinition& ensemble,
                       std::vector<std::string>& differences);

EnsembleDescription DescribeEnsemble(const EnsembleDefinition& ensemble);

}  // namespace metacomm
