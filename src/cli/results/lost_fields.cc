#include "cli/results/lost_fields.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "ensemble/master/requested_steering.h"
#include "launcher/stores/blob_transfer.h"
#include "launcher/supervisor/status_reader.h"
#include "wire/directory_layout.h"

namespace metacomm {
namespace {

struct CleanedFields {
  uint64_t position = 0;  // The log's end at that time.
  RangeSet units;
  METACOMM_FIELDS(position, units)
};

std::string GetCleanedFieldsPath(const std::string& output_directory, const LogState& state) {
  return fmt::format("{}/{}/cleaned-{:016x}", output_directory, kStoresDirectory, state.run_id);
}

RangeSet ListCleanedUnits(const std::string& output_directory, const LogState& state) {
  const std::optional<std::string> text = ReadFileIfExists(GetCleanedFieldsPath(output_directory, state));
  if (!text) return {};
  const auto cleaned = Deserialize<CleanedFields>(SharedBytes::Copy(AsBytes(*text)));
  return cleaned.units.Subtract(state.generations.SelectDiscardedAfter(cleaned.units, cleaned.position - 1));
}

}  // namespace

FieldSurvey SurveyStoredFields(RunResults& results, const RangeSet& units, FetchRequest::Mode mode,
                               const std::set<SiteIndex>& silent_sites) {
  FieldSurvey survey;
  FetchRequest request{.mode = mode};
  const SteeringState steering = ReadRequestedSteering(results.output_directory());
  std::map<SiteIndex, std::string> causes;
  // A study deletes the fields of the units that it has replaced.
  results.VisitStoredFields(
      units.Subtract(results.state().withdrawn_units), [&](uint64_t unit_id, const StoredField& field) {
        if (field.policy != StorePolicy::kSite) return;
        const SiteIndex site = field.reference.site;
        // No worker reads it, even if this host still can.
        if (steering.IsSiteAbandoned(site)) return survey.abandoned_units.Insert(unit_id);
        if (!silent_sites.contains(site)) return request.references.push_back(field.reference);
        survey.unavailable_units.Insert(unit_id);
        if (!causes.contains(site))
          causes[site] = fmt::format("site {} is out of reach", results.GetSiteName(site));
      });
  if (!request.references.empty()) {
    RunStores stores(results.output_directory());
    for (const FetchFailure& failure : AnswerFetchRequest(stores, request)) {
      (failure.is_lost ? survey.lost_units : survey.unavailable_units).Insert(failure.reference.id.unit_id);
      if (!failure.is_lost) causes.emplace(failure.reference.site, failure.message);
    }
  }
  for (const auto& [site, cause] : causes) survey.causes.insert(cause);
  return survey;
}

RangeSet ListUnitsWithLostFields(RunResults& results, const RangeSet& units,
                                 bool includes_unavailable_fields) {
  FieldSurvey survey = SurveyStoredFields(results, units, FetchRequest::kVerify);
  if (!survey.unavailable_units.empty() && !includes_unavailable_fields) {
    throw Error(
        ErrorCode::kSystem,
        fmt::format("{}. If that will not change, `metacomm retry {} --unavailable-fields` discards the {} "
                    "members whose fields cannot be read",
                    fmt::join(survey.causes, "; "), results.output_directory(),
                    survey.unavailable_units.size()));
  }
  survey.lost_units.Insert(survey.abandoned_units);
  survey.lost_units.Insert(survey.unavailable_units);
  return survey.lost_units;
}

bool CheckStoredFieldsExist(const std::string& output_directory) {
  if (!HasSiteFields(ReadStoreState(output_directory))) return true;
  RunResults results(output_directory, UnitScope::kAll);
  const LogState& state = results.state();
  const JobStatus status = ReadJobStatus(output_directory);
  std::set<SiteIndex> silent_sites;
  for (const SiteStatus& site : status.sites) {
    const auto name = std::ranges::find(results.site_names(), site.name);
    if (site.state == SiteState::kUnreachable) silent_sites.insert(name - results.site_names().begin());
  }
  const FieldSurvey survey =
      SurveyStoredFields(results, state.saved_units.Subtract(ListCleanedUnits(output_directory, state)),
                         FetchRequest::kFind, silent_sites);
  for (const std::string& cause : survey.causes)
    fmt::print(stderr, "metacomm: warning: stored fields are unconfirmed: {}\n", cause);
  const std::string remedy = fmt::format(
      "`metacomm retry {} --lost-fields`, and then this command, computes them again", output_directory);
  if (!survey.abandoned_units.empty()) {
    fmt::print(stderr, "metacomm: warning: {} members have their stored fields at an abandoned site; {}\n",
               survey.abandoned_units.size(), remedy);
  }
  if (survey.lost_units.empty()) return true;
  fmt::print(stderr, "metacomm: {} members have lost a field with store=site; {}\n", survey.lost_units.size(),
             remedy);
  return false;
}

void RecordCleanedFields(const std::string& output_directory) {
  const LogState state = ReadStoreState(output_directory);
  if (!HasSiteFields(state)) return;
  const std::string path = GetCleanedFieldsPath(output_directory, state);
  GetPosixFileSystem().CreateDirectories(GetParentDirectory(path));
  ReplaceFile(path, AsText(Serialize(CleanedFields{state.end_position, state.saved_units})));
}

}  // namespace metacomm
