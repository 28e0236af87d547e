#include "ensemble/master/generations/stage_changes.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

namespace metacomm {

RangeSet SelectStageOutcomes(const EnsembleDefinition& ensemble, const LogState& state,
                             const std::set<uint32_t>& stage_indices) {
  if (stage_indices.empty()) return {};
  RangeSet units = state.saved_units;
  units.Insert(state.failed_units);
  units.Erase(state.withdrawn_units);
  return units.empty() ? units : ensemble.select_stage_units(units, stage_indices, state.end_position);
}

StageChanges CompareStageWorker(const EnsembleDefinition& ensemble, const LogState& state,
                                const EnvironmentChecker& environments, const std::string& site_name,
                                const AdmissionRequest& request) {
  StageChanges changes;
  const uint32_t current_revision = state.generations.GetRevision();
  const auto add_change = [&](uint32_t stage_index, uint32_t revision, std::string difference) {
    RangeSet units = SelectStageOutcomes(ensemble, state, {stage_index});
    for (uint32_t later_revision = revision + 1; later_revision <= current_revision; ++later_revision)
      units.Erase(state.generations.SelectUnitsOfRevision(units, later_revision));
    if (units.empty()) return;
    changes.outdated_units.Insert(units);
    changes.differences.push_back(std::move(difference));
  };
  const auto code = state.fingerprints.find(site_name);
  // Within a revision, the EnvironmentChecker keeps the variables of a site equal.
  const auto variables = state.environments.find(site_name);
  std::set<std::string> unnamed_variables;
  if (request.launch_environment && variables != state.environments.end() &&
      variables->second.revision < current_revision && !request.launch_environment->is_restored)
    unnamed_variables =
        environments.ListDifferences(variables->second.digests, request.launch_environment->digests);
  std::set<std::string> changed_variables = unnamed_variables;
  std::erase_if(changed_variables, IsSearchOrLocaleVariable);
  for (uint32_t index = 0; index < ensemble.stages.size(); ++index) {
    const EnsembleStage& stage = ensemble.stages[index];
    if (code != state.fingerprints.end()) {
      Fingerprint components = code->second.components;
      std::erase_if(components, [&](const auto& component) {
        return !component.first.ends_with(FormatStageSuffix(stage.name));
      });
      if (const auto differences = ListDifferences(components, request.fingerprint); !differences.empty())
        add_change(index, code->second.revision, differences.front());
    }
    if (changed_variables.empty()) continue;
    const std::set<std::string> names = NamedVariables(stage.scan_code).SelectNames(changed_variables);
    for (const std::string& name : names) unnamed_variables.erase(name);
    if (!names.empty()) {
      add_change(index, variables->second.revision,
                 fmt::format("${}, which the stage {} names", *names.begin(), stage.name));
    }
  }
  if (!unnamed_variables.empty() && !state.steering.recomputes) {
    changes.warning = fmt::format(
        "results that site {} saved with other values of {} are kept, because no stage names those; if they "
        "matter, add --recompute",
        site_name, FormatVariableNames(unnamed_variables));
  }
  return changes;
}

}  // namespace metacomm
