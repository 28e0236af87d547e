// The folds of a study's summaries, at the master and in the workers.
#pragma once

#include <functional>

#include "study/folds/fold_planner.h"
#include "study/worker/stage_input.h"

namespace metacomm {

// Returns the indices of the summaries whose fields are stored. A FoldPlanner's summary_index refers to this
// list.
std::vector<size_t> ListFoldedSummaries(const StudyDefinition& study);
std::vector<FoldedSummary> DescribeFoldedSummaries(const StudyDefinition& study);

// Returns the saved result of a unit of the job.
using JobResultReader = std::function<UpstreamResult(uint64_t unit_id)>;

// Returns the argument of PackFoldInput. Reads no blob. `read_plan` returns that of an earlier fold unit.
// The fold must be one that PlanFolds has added or kept for this version of `study`.
Bytes BuildFoldInput(const StudyDefinition& study, const FoldPlan& plan, const JobResultReader& read_result,
                     const std::function<FoldPlan(uint64_t unit_id)>& read_plan);

FoldOutcome DecodeFoldResult(const UpstreamResult& result);

}  // namespace metacomm
