#include "study/preflight/study_preflight.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/quantity.h"
#include "launcher/config/job_outcome.h"
#include "launcher/preflight/preflight.h"
#include "store/blob_disk_size.h"
#include "store/stored_field.h"
#include "study/preflight/study_projection.h"
#include "study/reader/stage_rerun.h"

namespace metacomm {
namespace {

// Reads the trials of a study, site by site.
class TrialEvaluator {
 public:
  TrialEvaluator(const Config& config, Duration timeout) : config_(config), timeout_(timeout) {}

  // Adds the stages' problems to `trial`, and returns a line for each of the others.
  std::string EvaluateTrial(SiteTrial& trial) {
    const SiteConfig& site = config_.sites[trial.site];
    sites_.push_back({site.name, trial.site != config_.master_site,
                      site.worker_count * (site.has_automatic_workers ? trial.workers_per_host : 1),
                      GetLinkBandwidth(trial), trial.status.sites.at(trial.site).store_capacity_bytes});
    std::unique_ptr<StudySnapshot> snapshot;
    try {
      snapshot = StudySnapshot::Open(trial.directory->path(), "");
    } catch (const Error& error) {
      if (trial.problems.empty()) trial.problems.emplace_back(error.what());
    }
    std::string text;
    for (uint32_t index = 0; snapshot && index < snapshot->study().stages.size(); ++index) {
      if (const std::string line = EvaluateStage(*snapshot, index, trial); !line.empty())
        text += fmt::format("  stage {}: {}\n", snapshot->study().stages[index].name, line);
    }
    return text;
  }

  const std::vector<MeasuredSite>& sites() const { return sites_; }

 private:
  struct FirstResult {
    std::string site_name;
    ValueSample values;
  };

  std::string EvaluateStage(StudySnapshot& snapshot, uint32_t stage_index, SiteTrial& trial) {
    const StageDefinition& stage = snapshot.study().stages[stage_index];
    MemberId member{stage_index, 0};
    while (member.index < stage.unit_count() && snapshot.state().GetRowState(member) == RowState::kSkipped)
      ++member.index;
    if (member.index == stage.unit_count()) return "no row passes its conditions";
    const RowState state = snapshot.state().GetRowState(member);
    if (state == RowState::kBlocked || state == RowState::kWaiting) return "not reached";
    if (state == RowState::kReady) {
      trial.problems.push_back(fmt::format("unit {} of the stage {} has no result after {}; see --wait",
                                           member.index, stage.name, FormatDuration(timeout_)));
      return "";
    }
    const std::optional<uint64_t> unit_id = snapshot.state().FindUnit(member);
    if (!unit_id) return "no row passes its conditions";
    if (state == RowState::kFailed) {
      RecordTrialFailure(trial, fmt::format("unit {} of the stage {}", member.index, stage.name),
                         snapshot.reader().ReadFailure(*unit_id).message);
      return "";
    }
    const StoredResult result = snapshot.reader().ReadResult(*unit_id);
    const TypePtr type = ParseType(snapshot.reader().state().types.at(result.type_id));
    MemberMeasurement& measurement = sites_.back().stages[stage_index];
    measurement = {std::max(ToSeconds(result.cost.duration), 1e-3),
                   CountOccupiedWorkers(snapshot, member, trial.site),
                   static_cast<double>(result.bytes.size())};
    double stored_size = 0;
    for (const StoredField& field : ListStoredFields(*type, result.bytes))
      stored_size += measurement.stored_sizes[field.name] =
          static_cast<double>(GetDiskSize(field.reference.id));
    return fmt::format("unit {} took {}, with {} for the master and {} for the store{}", member.index,
                       FormatDuration(result.cost.duration), FormatSize(measurement.logged_size),
                       FormatSize(stored_size),
                       CompareWithFirstSite(stage_index, SampleValues(*type, result.bytes)));
  }

  double CountOccupiedWorkers(StudySnapshot& snapshot, MemberId member, SiteIndex site) const {
    const ResourceNeeds needs = ResolveStageNeeds(snapshot, member);
    const double cores_per_worker = std::max<uint32_t>(config_.sites[site].cores_per_worker, 1);
    return needs.GetHostCount() * (needs.core_count > 0 ? needs.core_count / cores_per_worker : 1);
  }

  std::string CompareWithFirstSite(uint32_t stage_index, const ValueSample& values) {
    const auto [first, is_first] =
        first_results_.try_emplace(stage_index, FirstResult{sites_.back().name, values});
    const auto differences =
        MeasureDifferences(first->second.values, values, config_.settings.result_tolerance);
    if (is_first || differences.empty()) return "";
    return fmt::format("\n  warning: it differs from site {} in {}", first->second.site_name,
                       FormatDifferences(differences));
  }

  const Config& config_;
  const Duration timeout_;
  std::vector<MeasuredSite> sites_;
  std::map<uint32_t, FirstResult> first_results_;  // By stage.
};

}  // namespace

int RunStudyPreflight(const StudyDefinition& study, const RunOptions& options, Duration timeout) {
  TrialEvaluator evaluator(options.config, timeout);
  bool has_problem = false;
  std::vector<SiteTrial> trials;
  for (const SiteIndex site : SelectTrialSites(options.config)) {
    std::optional<SiteTrial> trial = RunWholeTrial(options, site, timeout);
    if (!trial) return kExitInterrupted;
    const std::string stage_lines = evaluator.EvaluateTrial(*trial);
    has_problem |= !trial->problems.empty();
    fmt::print("{}{}", FormatTrial(options.config, *trial), stage_lines);
    std::fflush(stdout);
    trials.emplace_back(std::move(*trial)).directory.reset();
  }
  has_problem |= ReportOversizedUnits(trials);
  fmt::print("{}{}", FormatStudyProjection(study, evaluator.sites()), FormatFreeSpace(options));
  return has_problem ? kExitFailure : kExitSuccess;
}

}  // namespace metacomm
