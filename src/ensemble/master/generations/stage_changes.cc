#include "ensemble/master/generations/stage_changes.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "ensemble/context/environment.h"

namespace metacomm {
namespace {

// Terminals, editors and desktops set these for each of their windows or sessions.
bool IsSessionVariable(const std::string& name) {
  return MatchesVariable(
      {"GNOME_TERMINAL_*", "KONSOLE_*",       "SHELL_SESSION_ID", "ITERM_*",        "KITTY_*",
       "WEZTERM_*",        "ALACRITTY_*",     "TILIX_ID",         "TERMINATOR_*",   "ZELLIJ*",
       "WT_SESSION",       "WSL_INTEROP",     "VSCODE_*",         "JPY_*",          "RSTUDIO_*",
       "GIT_ASKPASS",      "SESSION_MANAGER", "INVOCATION_ID",    "JOURNAL_STREAM", "SYSTEMD_EXEC_PID",
       "MANAGERPID"},
      name);
}

}  // namespace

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
                                const AdmissionRequest& request,
                                const StageVariableSelector& select_variables) {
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
  std::set<std::string> changed_variables;
  if (request.launch_environment && variables != state.environments.end() &&
      variables->second.revision < current_revision && !request.launch_environment->is_restored)
    changed_variables =
        environments.ListDifferences(variables->second.digests, request.launch_environment->digests);
  std::erase_if(changed_variables, IsSearchOrLocaleVariable);
  // RefuseUnnamedVariables decides the others.
  if (!changed_variables.empty())
    changed_variables = NamedVariables(ensemble.scan_code).SelectNames(changed_variables);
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
    std::set<std::string> names = NamedVariables(stage.scan_code).SelectNames(changed_variables);
    if (names.empty()) names = select_variables(index, changed_variables);
    if (!names.empty()) {
      add_change(index, variables->second.revision,
                 fmt::format("${}, which the stage {} names", *names.begin(), stage.name));
    }
  }
  return changes;
}

std::string RefuseUnnamedVariables(const EnsembleDefinition& ensemble, const JobDescription& job,
                                   const LogState& state, const EnvironmentChecker& environments,
                                   SiteIndex site, const AdmissionRequest& request) {
  const auto entry = state.environments.find(job.sites.at(site).name);
  const LaunchEnvironment& worker = request.launch_environment.value();
  if (entry == state.environments.end() || worker.is_restored || state.steering.recomputes ||
      !HasSavedResults(state, site))
    return "";
  const EnvironmentRecord& record = entry->second;
  std::set<std::string> names = environments.ListDifferences(record.digests, worker.digests);
  std::erase_if(names, IsSessionVariable);
  std::set<std::string> scanned_names = names;
  std::erase_if(scanned_names, IsSearchOrLocaleVariable);
  if (!scanned_names.empty()) {
    for (const std::string& name : NamedVariables(ensemble.scan_code).SelectNames(scanned_names))
      names.erase(name);
  }
  if (names.empty()) return "";
  return fmt::format(
      "site {} (host {}) differs from revision {} in {}, which no stage names and any may read. Restore the "
      "value, or compute all stages again with --recompute. {}",
      record.site, request.host, record.revision, FormatVariableNames(names),
      FormatLiveVariableRemedy(names, job.live_variables));
}

bool HasSavedResults(const LogState& state, SiteIndex site) {
  const auto count = state.site_saved_counts.find(site);
  return count != state.site_saved_counts.end() && count->second > 0;
}

}  // namespace metacomm
