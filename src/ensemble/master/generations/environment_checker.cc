#include "ensemble/master/generations/environment_checker.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <ranges>
#include <utility>

#include "ensemble/context/environment.h"

namespace metacomm {
namespace {

constexpr size_t kMaxListedVariableCount = 8;

}  // namespace

std::string FormatLiveVariableRemedy(const std::set<std::string>& names,
                                     const std::vector<std::string>& patterns) {
  std::set<std::string> all_names = names;
  all_names.insert(patterns.begin(), patterns.end());
  return fmt::format("If no result depends on it, begin the configuration with: live_variables = [\"{}\"]",
                     fmt::join(all_names, "\", \""));
}

bool IsSearchOrLocaleVariable(const std::string& name) {
  return MatchesVariable({"*PATH", "LD_*", "LANG", "LANGUAGE", "LC_*", "TZ"}, name);
}

bool IsToolVariable(const std::string& name) {
  static const std::vector<std::string> kPatterns = {
      "EDITOR",         "VISUAL",           "*PAGER",     "BROWSER",         "*COLOR*",
      "CONDA*",         "VIRTUAL_ENV*",     "PYTHON*",    "PYTEST_*",        "JPY_*",
      "JUPYTER*",       "VSCODE_*",         "MPLBACKEND", "*_PROXY",         "*_proxy",
      "GPG_*",          "GNOME_*",          "KDE_*",      "KONSOLE_*",       "VTE_*",
      "KITTY_*",        "ALACRITTY_*",      "WEZTERM_*",  "ITERM_*",         "WT_*",
      "WSL_*",          "WAYLAND_*",        "DESKTOP_*",  "SESSION_MANAGER", "INVOCATION_ID",
      "JOURNAL_STREAM", "SYSTEMD_EXEC_PID", "GIT_ASKPASS"};
  return MatchesVariable(kPatterns, name);
}

std::string FormatVariableNames(const std::set<std::string>& names) {
  std::vector<std::string> listed_names(names.begin(), names.end());
  listed_names.resize(std::min(names.size(), kMaxListedVariableCount));
  return fmt::format("${}{}", fmt::join(listed_names, ", $"),
                     names.size() > listed_names.size()
                         ? fmt::format(" and {} more", names.size() - listed_names.size())
                         : "");
}

EnvironmentChecker::Names EnvironmentChecker::ListDifferences(const VariableDigests& first,
                                                              const VariableDigests& second) const {
  VariableDigests unequal_digests;
  std::ranges::set_symmetric_difference(first, second, std::inserter(unequal_digests, unequal_digests.end()));
  Names names;
  for (const auto& [name, digest] : unequal_digests) {
    if (!MatchesVariable(job_.live_variables, name)) names.insert(name);
  }
  return names;
}

EnvironmentChecker::Names EnvironmentChecker::SelectNamedVariables(Names names, bool is_resume) {
  std::erase_if(names, IsSearchOrLocaleVariable);
  Names named_variables = named_variables_.SelectNames(names);
  std::erase_if(names, IsToolVariable);
  if (is_resume && named_variables.empty()) return used_variables_.SelectNames(std::move(names));
  return named_variables;
}

EnvironmentChecker::Decision EnvironmentChecker::RefuseNamedVariables(const std::string& site_name,
                                                                      const AdmissionRequest& request,
                                                                      const Names& names) const {
  return {Decision::Kind::kRefuse,
          fmt::format("site {} (host {}) differs from revision {} in {}, which the program names. Restore "
                      "the value, or start the job with --accept-changes or --recompute. {}",
                      site_name, request.host, state_.generations.GetRevision(), FormatVariableNames(names),
                      FormatLiveVariableRemedy(names, job_.live_variables))};
}

EnvironmentChecker::Decision EnvironmentChecker::CompareWithContexts(const std::string& site_name,
                                                                     const AdmissionRequest& request) {
  Names named_variables;
  for (const auto& [id, context] : state_.contexts.contexts()) {
    const ContextRecord& record = context.record;
    if (record.site != site_name || record.verdict == ContextVerdict::kFailed ||
        (record.verdict == ContextVerdict::kPending && context.units.empty()))
      continue;
    Fingerprint unequal_components;
    std::ranges::set_symmetric_difference(record.environment, request.environment,
                                          std::inserter(unequal_components, unequal_components.end()));
    Names names;
    for (const auto& [component, digest] : unequal_components) {
      const std::string name = component.substr(1);
      // A wrapper script sets the variables that only the worker has.
      if (component.starts_with('$') && !name.ends_with("_NUM_THREADS") &&
          !MatchesVariable(job_.live_variables, name) &&
          (request.launch_environment->digests.contains(name) || !request.environment.contains(component)))
        names.insert(name);
    }
    named_variables = SelectNamedVariables(std::move(names), true);
    if (named_variables.empty()) break;
  }
  if (named_variables.empty()) return {};
  return state_.steering.acceptance_id != 0 ? Decision{Decision::Kind::kBeginRevision}
                                            : RefuseNamedVariables(site_name, request, named_variables);
}

bool EnvironmentChecker::IsInUse(const EnvironmentRecord& record) const {
  if (record.revision != state_.generations.GetRevision()) return false;
  // The user is told to correct such a worker.
  if (const auto* first = state_.contexts.FindContext(record.context_id);
      first != nullptr && first->record.verdict == ContextVerdict::kFailed &&
      !first->record.has_changed_files)
    return false;
  if (record.launch_epoch == state_.launch_epoch) return true;
  // `retry --site` has discarded them.
  if (const auto site = std::ranges::find(job_.sites, record.site, &SiteDescription::name);
      site != job_.sites.end()) {
    const auto count = state_.site_saved_counts.find(site - job_.sites.begin());
    if (count == state_.site_saved_counts.end() || count->second == 0) return false;
  }
  return std::ranges::any_of(state_.contexts.contexts() | std::views::values, [&](const auto& context) {
    const ContextRecord& other = context.record;
    return other.site == record.site &&
           (other.id == record.context_id || other.epoch >= record.first_epoch) &&
           (other.verdict != ContextVerdict::kPending || !context.units.empty() || other.has_changed_files);
  });
}

// Without results, a user who corrects a variable expects it to apply. A checkpoint is continued only with
// its own variables, so the choice decides only whether it is lost.
const EnvironmentRecord* EnvironmentChecker::FindBindingRecord(const std::string& site_name,
                                                               const AdmissionRequest& request) {
  const auto entry = state_.environments.find(site_name);
  if (entry == state_.environments.end()) return nullptr;
  const EnvironmentRecord& record = entry->second;
  if (IsInUse(record)) return &record;
  const auto* first = state_.contexts.FindContext(record.context_id);
  const bool has_checkpoints = record.revision == state_.generations.GetRevision() &&
                               request.checkpoint_environment_id == ComputeEnvironmentId(record.digests) &&
                               first != nullptr && first->record.verdict == ContextVerdict::kPending;
  return has_checkpoints && SelectNamedVariables(
                                ListDifferences(record.digests, request.launch_environment->digests), true)
                                .empty()
             ? &record
             : nullptr;
}

bool EnvironmentChecker::AcceptsChanges(const EnvironmentRecord& record) const {
  return state_.steering.acceptance_id != 0 && record.launch_epoch != state_.launch_epoch;
}

EnvironmentChecker::Decision EnvironmentChecker::CompareSites(const std::string& site_name,
                                                              const VariableDigests& digests) {
  if (std::isinf(job_.result_tolerance)) return {};
  for (const auto& [other_name, other] : state_.environments) {
    if (other_name == site_name || !IsInUse(other)) continue;
    // That site's first worker of this launch will replace its values.
    if (!restores_values_ && other.launch_epoch != state_.launch_epoch) continue;
    Names names = ListDifferences(other.digests, digests);
    // A path selects files, which are compared by their contents.
    std::erase_if(names, [&, &other = other](const std::string& name) {
      return std::ranges::all_of(std::array{&digests, &other.digests}, [&](const VariableDigests* variables) {
        return !variables->contains(name) || variables->at(name).ends_with('/');
      });
    });
    std::erase_if(names, IsSearchOrLocaleVariable);
    Names added_names = added_variables_.SelectNames(names);
    names = named_variables_.SelectNames(std::move(names));
    names.merge(added_names);
    if (names.empty()) continue;
    if (AcceptsChanges(other)) return {Decision::Kind::kBeginRevision};
    return {
        Decision::Kind::kRefuse,
        fmt::format("the sites {} and {} differ in {}, which the program names. Give both the same value, "
                    "and use `metacomm retry DIR --site NAME` if the corrected site has saved results. {}",
                    other_name, site_name, FormatVariableNames(names),
                    FormatLiveVariableRemedy(names, job_.live_variables))};
  }
  return {};
}

EnvironmentChecker::Decision EnvironmentChecker::CheckWorker(SiteIndex site,
                                                             const AdmissionRequest& request) {
  const std::string& site_name = job_.sites.at(site).name;
  const LaunchEnvironment& worker = request.launch_environment.value();
  if (!state_.environments.contains(site_name)) {
    if (Decision decision = CompareWithContexts(site_name, request); decision.kind != Decision::Kind::kAdmit)
      return decision;
  }
  const EnvironmentRecord* record = FindBindingRecord(site_name, request);
  const uint64_t id = record != nullptr ? ComputeEnvironmentId(record->digests) : 0;
  const Names names = record != nullptr ? ListDifferences(record->digests, worker.digests) : Names();
  if (!names.empty()) {
    const Names named_variables = SelectNamedVariables(names, record->launch_epoch != state_.launch_epoch);
    // A repeated --recompute must not discard its results for a variable of a batch system's prolog.
    if (AcceptsChanges(*record) &&
        (!named_variables.empty() || (restores_values_ && !state_.steering.recomputes)))
      return {Decision::Kind::kBeginRevision};
    if (!named_variables.empty()) return RefuseNamedVariables(site_name, request, named_variables);
  }
  if (!restores_values_) return CompareSites(site_name, worker.digests);
  if (Decision decision = CompareSites(site_name, record != nullptr ? record->digests : worker.digests);
      decision.kind != Decision::Kind::kAdmit)
    return decision;
  if (worker.selected_id == id || (names.empty() && !worker.is_restored)) return {};
  return {Decision::Kind::kRestart,
          names.empty() ? "the site's recorded environment no longer applies"
                        : fmt::format("the site has recorded other values of {}", FormatVariableNames(names)),
          id};
}

EnvironmentChecker::Decision EnvironmentChecker::CheckUnrestoredWorker(SiteIndex site,
                                                                       const AdmissionRequest& request) {
  const std::string& site_name = job_.sites.at(site).name;
  const LaunchEnvironment& worker = request.launch_environment.value();
  const EnvironmentRecord* record = FindBindingRecord(site_name, request);
  if (!restores_values_ || worker.is_restored || record == nullptr || !IsInUse(*record) ||
      record->launch_epoch == state_.launch_epoch || std::isinf(job_.result_tolerance))
    return {};
  const Names names = ListDifferences(record->digests, worker.digests);
  if (names.empty()) return {};
  return {
      Decision::Kind::kRefuse,
      fmt::format("site {} (host {}) differs from revision {} in {}. Its recorded values are lost, and units "
                  "with side effects cannot be repeated to compare. Restore the values, or start the job "
                  "with --accept-changes or --recompute. {}",
                  site_name, request.host, record->revision, FormatVariableNames(names),
                  FormatLiveVariableRemedy(names, job_.live_variables))};
}

EnvironmentChecker::Decision EnvironmentChecker::CheckNewCode(const CodeScanner& scan_new_code,
                                                              CodeScanner scan_all_code) {
  added_variables_.AddCode(scan_new_code, std::move(scan_all_code));
  for (const auto& [site_name, record] : state_.environments) {
    if (record.launch_epoch != state_.launch_epoch || !IsInUse(record)) continue;
    if (Decision decision = CompareSites(site_name, record.digests); decision.kind != Decision::Kind::kAdmit)
      return decision;
  }
  return {};
}

std::optional<EnvironmentRecord> EnvironmentChecker::AdmitWorker(SiteIndex site,
                                                                 const AdmissionRequest& request,
                                                                 uint64_t epoch) {
  const std::string& site_name = job_.sites.at(site).name;
  const LaunchEnvironment& worker = request.launch_environment.value();
  // The worker's code may have begun a revision since CheckWorker.
  EnvironmentRecord record{site_name,
                           state_.generations.GetRevision(),
                           worker.is_restored ? state_.environments.at(site_name).digests : worker.digests,
                           ComputeContextId(site_name, request.environment),
                           epoch,
                           state_.launch_epoch};
  if (const Names names = ListDifferences(record.digests, worker.digests); !names.empty()) {
    kept_values_ = fmt::format("workers of site {} keep the values of {} with which the revision began there",
                               site_name, FormatVariableNames(names));
  }
  const EnvironmentRecord* binding_record = FindBindingRecord(site_name, request);
  if (binding_record == nullptr) return record;
  record = *binding_record;
  if (std::exchange(record.launch_epoch, state_.launch_epoch) == state_.launch_epoch) return std::nullopt;
  // No logged function names the differing variables. One that this launch adds gets their current values.
  if (!restores_values_) record.digests = worker.digests;
  return record;
}

std::string EnvironmentChecker::FormatWarning(std::string_view option) const {
  if (kept_values_.empty()) return {};
  return fmt::format("{}; to use the current ones, add {} or list them in live_variables", kept_values_,
                     option);
}

}  // namespace metacomm
