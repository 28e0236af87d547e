#include "ensemble/master/input_file_guard.h"

#include <fmt/format.h>

#include <cstring>

#include "ensemble/identity/legacy_files.h"
#include "ensemble/master/contexts/failed_contexts.h"
#include "ensemble/master/run_stopped.h"
#include "ensemble/observer/observer.h"

namespace metacomm {

InputFileGuard::InputFileGuard(const ProcessContext& context, const EnsembleDefinition& ensemble,
                               ResultLog& log, uint64_t acceptance_id)
    : context_(context),
      ensemble_(ensemble),
      log_(log),
      acceptance_id_(acceptance_id),
      logged_inputs_(std::in_place, LogDirectory(GetPosixFileSystem(), context.data_directory),
                     LoggedInputs::Host{context.host, Observer::GetInstance().working_directory(),
                                        GetFileTableDirectory(context.data_directory, true)}),
      monitor_({acceptance_id, ensemble.allows_file_changes_between_rounds,
                std::chrono::system_clock::now().time_since_epoch()}) {
  logged_inputs_->Refresh(log.state());
  logged_inputs_->ForEachRecord(std::bind_front(&InputFileMonitor::ApplyRecord, &monitor_));
}

std::optional<std::string> InputFileGuard::CompareStagedFile(const LoggedObservation& record,
                                                             const ObservedFile& file) const {
  if (file.kind != ObservedFile::Kind::kStaged || !ensemble_.find_staged_digest) return std::nullopt;
  const std::optional<uint64_t> digest = ensemble_.find_staged_digest(file.path, record.is_master_site);
  return digest && digest != file.digest ? std::optional(DescribeChangedFile(file, *digest, file.digest))
                                         : std::nullopt;
}

std::vector<std::string> InputFileGuard::ListChangedLegacyFiles() const {
  const LogState& state = log_.state();
  const auto master = state.fingerprints.find("");
  if (master == state.fingerprints.end() || master->second.revision != state.generations.GetRevision())
    return {};
  const Fingerprint& stored = master->second.components;
  if (!ensemble_.find_staged_digest) {
    return ListDifferences(stored, DigestLegacyArgumentFiles(context_.output_directory,
                                                             Observer::GetInstance().working_directory()));
  }
  Fingerprint current = ReadLegacyCode(context_.output_directory).digests;
  for (const auto& [component, value] : stored) {
    const std::string name =
        component.substr(component.starts_with(kModulePrefix) ? strlen(kModulePrefix) : 0);
    if (const std::optional<uint64_t> digest = ensemble_.find_staged_digest(name, true))
      current[component] = fmt::format("{:016x}", *digest);
  }
  return ListDifferences(stored, current);
}

std::vector<std::string> InputFileGuard::ListChangedFiles(std::filesystem::file_time_type start_time) {
  std::set<std::string> differences;
  LoggedInputs& inputs = logged_inputs_.value();
  if (!inputs.has_observed_result())
    std::ranges::move(ListChangedLegacyFiles(), std::inserter(differences, differences.end()));
  inputs.ForEachRecord([&](const LoggedObservation& record) {
    if (IsSiteRetried(log_.state().contexts, record.site)) return;
    for (const ObservedFile& file : record.files) {
      if (differences.size() == kMaxListedDifferenceCount) return;
      if (ensemble_.allows_file_changes_between_rounds && file.kind != ObservedFile::Kind::kModule) continue;
      if (const std::optional<std::string> difference = CompareStagedFile(record, file))
        differences.insert(*difference);
      if (removed_path_.empty() && !record.site.empty() && inputs.IsRemoved(record, file))
        removed_path_ = file.path;
      const std::optional<ObservedFile> current = inputs.FindChangedFile(record, file);
      if (!current) continue;
      differences.insert(DescribeChangedFile(file, current->digest, file.digest));
      std::error_code is_missing;
      const auto time = std::filesystem::last_write_time(file.path, is_missing);
      if (time > start_time && time <= std::filesystem::file_time_type::clock::now())
        RefuseRun(file.path +
                  " was modified after the command had started; repeat the command to accept that");
    }
  });
  return {differences.begin(), differences.end()};
}

InputFileGuard::Comparison InputFileGuard::AddRecord(LoggedObservation record) {
  logged_inputs_.reset();
  const LogState& state = log_.state();
  record.revision = state.generations.GetRevision();
  if (initial_files_ && std::exchange(initial_files_revision_, record.revision) != record.revision) {
    Comparison comparison =
        AddRecord({.host = context_.host, .is_master_site = true, .files = *initial_files_});
    if (!comparison.differences.empty()) return comparison;
  }
  record.acceptance_id = acceptance_id_;
  record.unit_count = state.job ? state.job->unit_count : 0;
  record.time = std::chrono::system_clock::now().time_since_epoch();
  // A result may have waited in a spool since before the edit.
  for (const ObservedFile& file : record.files) {
    if (const std::optional<std::string> difference = CompareStagedFile(record, file))
      return {{*difference}, acceptance_id_ != 0};
  }
  Comparison comparison = monitor_.AddRecord(record);
  if (comparison.differences.size() > kMaxListedDifferenceCount)
    comparison.differences.resize(kMaxListedDifferenceCount);
  if (comparison.differences.empty() && (!record.files.empty() || record.forgets_site))
    log_.AppendObservation(Serialize(record));
  return comparison;
}

InputFileGuard::Comparison InputFileGuard::AddMasterFiles(std::vector<ObservedFile> files) {
  if (!initial_files_) initial_files_ = std::exchange(files, {});
  return AddRecord({.host = context_.host, .is_master_site = true, .files = std::move(files)});
}

InputFileGuard::Comparison InputFileGuard::AddBatchFiles(const ResultBatch& batch) {
  return AddRecord({.site = context_.job.sites.at(batch.site).name,
                    .host = batch.host,
                    .is_master_site = batch.site == context_.job.master_site,
                    .first_unit = batch.units.front(),
                    .files = Deserialize<std::vector<ObservedFile>>(batch.observation)});
}

void InputFileGuard::ForgetSite(const std::string& site) { AddRecord({.site = site, .forgets_site = true}); }

std::vector<std::string> InputFileGuard::ListWarnings() const {
  std::vector<std::string> warnings;
  for (const auto& [site, reason] : monitor_.unobserved_sites()) {
    warnings.push_back(
        fmt::format("units of site {} are not observed, because {}; a changed input or a file that units "
                    "share is not noticed",
                    site, reason));
  }
  return warnings;
}

}  // namespace metacomm
