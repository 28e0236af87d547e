#include "ensemble/master/generations/revision_checker.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "upgrade/missing_records.h"

namespace metacomm {
namespace {

// In place of a site's name, in the FingerprintRecord of the latest revision that --recompute has begun.
constexpr const char* kRecomputationName = "/recompute";
// Precedes a site's name, for a master that runs there and not at the origin's site.
constexpr const char* kMovedMasterPrefix = "/master/";
constexpr const char* kEnvironmentComponent = "environment";

}  // namespace

RevisionChecker::RevisionChecker(const JobDescription& job, ResultLog& log, uint64_t acceptance_id,
                                 GenerationFunction begin_generation)
    : job_(job), log_(log), acceptance_id_(acceptance_id), begin_generation_(std::move(begin_generation)) {
  if (acceptance_id == 0) return;
  for (const auto& [site, record] : log.state().fingerprints) {
    if (record.acceptance_id == acceptance_id) used_components_[site] = record.components;
  }
  accepts_master_changes_ = !used_components_.contains("") && job.master_site == job.origin_site;
}

const FingerprintRecord* RevisionChecker::FindRecord(const std::string& site) const {
  const auto& records = log_.state().fingerprints;
  const auto record = records.find(site);
  return record != records.end() && record->second.revision == GetRevision() ? &record->second : nullptr;
}

void RevisionChecker::AddComponents(const std::string& site, Fingerprint components) {
  std::erase_if(components, [](const auto& component) { return component.first.starts_with(kStagedPrefix); });
  used_components_[site].insert(components.begin(), components.end());
  if (const FingerprintRecord* record = FindRecord(site))
    components.insert(record->components.begin(), record->components.end());
  log_.AppendFingerprint({site, GetRevision(), acceptance_id_, std::move(components)});
}

std::vector<std::string> RevisionChecker::ListMasterDifferences(const Fingerprint& fingerprint) const {
  if (const FingerprintRecord* master = FindRecord(GetMasterRecordName()))
    return ListDifferences(master->components, fingerprint);
  if (job_.master_site == job_.origin_site) return {};
  // The first master of another site has the build of that site's workers, and the origin's definition.
  std::vector<std::string> differences = CompareWithMaster(job_.master_site, fingerprint);
  const auto compare_component = [&](const std::string& record_name, const std::string& name) {
    const FingerprintRecord* record = FindRecord(record_name);
    if (record == nullptr || !record->components.contains(name)) return;
    std::ranges::move(ListDifferences({{name, record->components.at(name)}}, fingerprint),
                      std::back_inserter(differences));
  };
  compare_component(job_.sites[job_.master_site].name, kExecutableComponent);
  compare_component("", "shared input");
  return differences;
}

std::string RevisionChecker::GetMasterRecordName() const {
  return job_.master_site == job_.origin_site ? "" : kMovedMasterPrefix + job_.sites[job_.master_site].name;
}

void RevisionChecker::RecordMaster(const Fingerprint& fingerprint) {
  AddComponents(GetMasterRecordName(), fingerprint);
}

void RevisionChecker::BeginRevision() {
  if (std::exchange(has_begun_revision_, true)) return;
  // Attempts with the earlier code do not count.
  RangeSet attempted_units;
  for (const auto& [unit_id, counts] : log_.state().attempts) {
    if (!log_.state().HasOutcome(unit_id)) attempted_units.Insert(unit_id);
  }
  begin_generation_({.revision = GetRevision() + 1, .discarded_units = std::move(attempted_units)});
  LogMessage(fmt::format("continuing as revision {}", GetRevision()));
  // Code that is already in use in this start belongs to the new revision too.
  for (const auto& [site, components] : used_components_)
    log_.AppendFingerprint({site, GetRevision(), acceptance_id_, components});
}

void RevisionChecker::BeginFurtherRevision() {
  has_begun_revision_ = false;
  BeginRevision();
}

bool RevisionChecker::IsRecomputedRevision(uint32_t environment_id) const {
  if (const FingerprintRecord* record = FindRecord(kRecomputationName))
    return record->components.at(kEnvironmentComponent) == std::to_string(environment_id);
  return upgrade::InferRecomputedRevision(log_.state());
}

void RevisionChecker::RecordRecomputation(uint32_t environment_id) {
  Fingerprint components = {{kEnvironmentComponent, std::to_string(environment_id)}};
  const auto& records = log_.state().fingerprints;
  if (const auto record = records.find(kRecomputationName);
      record != records.end() && !accepts_master_changes_)
    components = record->second.components;
  log_.AppendFingerprint({.site = kRecomputationName, .revision = GetRevision(), .components = components});
}

void RevisionChecker::ForgetSite(const std::string& site) {
  used_components_.erase(site);
  log_.AppendFingerprint({.site = site});
}

// Another site has its own build of the executable, and a login node may have other builds of the libraries
// than the compute nodes have.
std::vector<std::string> RevisionChecker::CompareWithMaster(SiteIndex site,
                                                            const Fingerprint& fingerprint) const {
  const FingerprintRecord* master = FindRecord("");
  if (master == nullptr) return {};
  const uint32_t master_word_count = job_.sites[job_.origin_site].program_word_count;
  const uint32_t site_word_count = job_.sites[site].program_word_count;
  const bool has_other_program = site != job_.origin_site && master_word_count + site_word_count > 0;
  Fingerprint common_components = master->components;
  std::erase_if(common_components, [&](const auto& component) {
    const auto& [name, value] = component;
    if (name == kArgumentsComponent) {
      return has_other_program && fingerprint.contains(name) &&
             HaveSameTrailingArguments(value, std::max(master_word_count, 1U) - 1, fingerprint.at(name),
                                       std::max(site_word_count, 1U) - 1);
    }
    if (name == kByteOriginComponent) return false;
    if (name == kScriptComponent || name.starts_with(kModulePrefix)) return has_other_program;
    return name != kExecutableComponent || site != job_.origin_site;
  });
  return ListDifferences(common_components, fingerprint);
}

AdmissionVerdict RevisionChecker::CheckWorker(SiteIndex site, const AdmissionRequest& request,
                                              const std::vector<std::string>& changed_files,
                                              const std::function<void()>& prepare_admission) {
  using Kind = AdmissionVerdict::Kind;
  const std::string& site_name = job_.sites.at(site).name;
  const FingerprintRecord* record = FindRecord(site_name);
  std::vector<std::string> differences = CompareWithMaster(site, request.fingerprint);
  differences.insert(differences.end(), changed_files.begin(), changed_files.end());
  const bool agrees_with_master = differences.empty();
  if (agrees_with_master && record != nullptr)
    differences = ListDifferences(record->components, request.fingerprint);
  // Code that outlived its revision must not define the next one.
  if (request.pinned_revision != 0 && request.pinned_revision != GetRevision() &&
      (record == nullptr || !differences.empty())) {
    return {request.ComputeId(), Kind::kOutdated, GetRevision(),
            fmt::format("the job has moved on to revision {}", GetRevision())};
  }
  const auto used = used_components_.find(site_name);
  const bool accepts_changes =
      agrees_with_master && acceptance_id_ != 0 &&
      (used == used_components_.end() || ListDifferences(used->second, request.fingerprint).empty());
  if (!differences.empty() && !accepts_changes) {
    const bool is_first = !rejections_.contains(site);
    rejections_[site] = fmt::format(
        "a worker of site {} on host {} was turned away, because it differs from revision {} in: {}",
        site_name, request.host, GetRevision(), fmt::join(differences, "; "));
    if (is_first) LogMessage(rejections_[site]);
    return {request.ComputeId(), Kind::kRejected, GetRevision(),
            rejections_[site] + ". Restore that, or stop the job and start it with --accept-changes"};
  }
  if (prepare_admission) prepare_admission();
  if (!differences.empty()) BeginRevision();
  AddComponents(site_name, request.fingerprint);
  return {request.ComputeId(), Kind::kAdmitted, GetRevision()};
}

}  // namespace metacomm
