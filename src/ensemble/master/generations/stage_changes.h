// Selects the outcomes of a study that an accepted change discards (docs/internals/planner.md).
#pragma once

#include "ensemble/ensemble.h"
#include "ensemble/master/generations/environment_checker.h"

namespace metacomm {

// Returns the units of these stages that have an outcome, and are not withdrawn.
RangeSet SelectStageOutcomes(const EnsembleDefinition& ensemble, const LogState& state,
                             const std::set<uint32_t>& stage_indices);

bool HasSavedResults(const LogState& state, SiteIndex site);

// What differs between a worker and the earlier workers of its site.
struct StageChanges {
  RangeSet outdated_units;               // Of the stages that use it, up to those workers' revision.
  std::vector<std::string> differences;  // Those that concern outdated_units.
};
// Returns those of the variables that the stage may read, although its own code does not name them.
using StageVariableSelector =
    std::function<std::set<std::string>(uint32_t stage_index, const std::set<std::string>& names)>;
StageChanges CompareStageWorker(const EnsembleDefinition& ensemble, const LogState& state,
                                const EnvironmentChecker& environments, const std::string& site_name,
                                const AdmissionRequest& request,
                                const StageVariableSelector& select_variables);

// Any stage may read a variable that none names, so the site's results cannot be kept under another value.
// Returns the refusal of a worker that would compute with one, or an empty string.
std::string RefuseUnnamedVariables(const EnsembleDefinition& ensemble, const JobDescription& job,
                                   const LogState& state, const EnvironmentChecker& environments,
                                   SiteIndex site, const AdmissionRequest& request);

}  // namespace metacomm
