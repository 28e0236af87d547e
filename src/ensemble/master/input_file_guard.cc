#include "ensemble/master/input_file_guard.h"

#include <fmt/format.h>

#include <cstring>

#include "ensemble/master/contexts/failed_contexts.h"
#include "ensemble/master/generations/stage_changes.h"
#include "ensemble/master/run_stopped.h"
#include "ensemble/observer/declared_files.h"
#include "ensemble/observer/observer.h"
#include "upgrade/unobserved_results.h"

namespace metacomm {

InputFileGuard::InputFileGuard(const ProcessContext& context, const EnsembleDefinition& ensemble,
                               ResultLog& log, const MasterHost& host)
    : context_(context),
      ensemble_(ensemble),
      log_(log),
      host_(host),
      acceptance_id_(log.state().steering.acceptance_id),
      logged_inputs_(std::in_place, LogDirectory(host.file_system, context.data_directory),
                     LoggedInputs::Host{context.host, Observer::GetInstance().working_directory(),
                                        GetFileTableDirectory(context.data_directory, true)}),
      monitor_({acceptance_id_, ensemble.allows_file_changes_between_rounds, host_.get_unix_time()}),
      ignored_paths_(context.job.ignored_paths, Observer::GetInstance().working_directory()),
      site_files_({Observer::GetInstance().working_directory(),
                   {context.job.site_files, Observer::GetInstance().working_directory()},
                   ensemble.staged_code,
                   ensemble.allows_file_changes_between_rounds}),
      master_files_(
          {Observer::GetInstance().working_directory(), GetFileTableDirectory(context.data_directory, true),
           log.state().run_id, ensemble.allows_file_changes_between_rounds,
           [&ensemble](const std::string& name) {
             return ensemble.find_staged_digest ? ensemble.find_staged_digest(name, true) : std::nullopt;
           }}),
      initial_files_(Observer::GetInstance().TakeLoggedFiles()) {
  ReadLoggedRecords();
  monitor_.SetRevision(log.state().generations.GetRevision());
  if (const std::string refusal = Observer::GetInstance().GetRefusal(); !refusal.empty()) RefuseRun(refusal);
  if (std::ranges::any_of(context.job.sites,
                          [](const auto& site) { return site.unobserved.has_side_effects; }))
    initial_files_.push_back({ObservedFile::Kind::kSideEffect});
}

// The master's own record ends those of KeepStageFiles. Without it, a crash has interrupted them.
void InputFileGuard::ReadLoggedRecords() {
  const LogState& state = log_.state();
  const uint32_t revision = state.generations.GetRevision();
  LoggedInputs& inputs = logged_inputs_.value();
  bool is_interrupted = !ensemble_.stages.empty() && revision > 1;
  inputs.Refresh(state, acceptance_id_ != 0 || is_interrupted ? 1 : 0);
  if (is_interrupted) {
    inputs.ForEachRecord([&](const LoggedObservation& record) {
      is_interrupted &= record.revision != revision || !record.site.empty();
    });
  }
  if (acceptance_id_ != 0 || is_interrupted) stage_files_.KeepRecords();
  inputs.ForEachRecord([&](const LoggedObservation& record) {
    if (!is_interrupted || record.revision != revision) ApplyLoggedRecord(record);
  });
  if (!is_interrupted) return;
  // The revision's own record has discarded the outcomes of the changed stages.
  for (uint32_t index = 0; index < ensemble_.stages.size(); ++index) {
    if (state.steering.recomputes || SelectStageOutcomes(ensemble_, state, {index}).empty())
      stage_files_.MarkStage(index);
  }
  recovered_records_ = KeepStageFiles(revision - 1);
}

void InputFileGuard::ScanUsedCode(VariableScan& scan) const {
  const std::filesystem::path directory = Observer::GetInstance().working_directory();
  for (const std::string& path : used_code_paths_) scan.ScanUsedFile(directory / path);
}

void InputFileGuard::IndexRecord(const LoggedObservation& record) {
  if (HasMasterLeftOrigin() && record.site.empty())
    moved_files_.ApplyRecord(record, std::bind_front(&InputFileGuard::IsCommonMasterFile, this));
  if (context_.job.sites.size() > 1) site_files_.ApplyRecord(record);
}

void InputFileGuard::ApplyLoggedRecord(LoggedObservation record) {
  std::vector<ObservedFile> uses = StageFileIndex::ExtractUses(record);
  monitor_.ApplyRecord(record);
  IndexRecord(record);
  for (const ObservedFile& file : record.files) {
    // Shared libraries and installed executables name the variables that each allocation sets.
    const bool is_scanned = file.kind == ObservedFile::Kind::kModule
                                ? file.path.ends_with(".py")
                                : file.kind == ObservedFile::Kind::kProgram && !file.path.starts_with('/');
    if (is_scanned && !record.site.empty()) used_code_paths_.insert(file.path);
  }
  stage_files_.AddRecord(record, std::move(uses));
}

std::vector<LoggedObservation> InputFileGuard::KeepStageFiles(uint32_t previous_revision) {
  std::vector<LoggedObservation> records = stage_files_.EndRevision(previous_revision);
  for (LoggedObservation& record : records) {
    record.revision = log_.state().generations.GetRevision();
    record.time = host_.get_unix_time();
    log_.AppendObservation(Serialize(record));
    ApplyLoggedRecord(record);
  }
  return records;
}

std::vector<ObservedFile> InputFileGuard::ListSiteInputs(SiteIndex site) const {
  std::vector<ObservedFile> files =
      stage_files_.ListSiteInputs(context_.job.sites.at(site).name, log_.state().generations.GetRevision());
  const bool is_master_site = site == context_.job.master_site;
  std::erase_if(files, [&](const ObservedFile& file) {
    const bool is_common_data = IsCommonMasterFile(file) && (is_master_site || !file.path.starts_with('/'));
    return is_common_data || ignored_paths_.Match(file.GetFilePath());
  });
  return files;
}

InputFileGuard::Comparison InputFileGuard::CompareSiteInputs(SiteIndex site,
                                                             const AdmissionRequest& request) {
  LoggedObservation record{.site = context_.job.sites.at(site).name,
                           .host = request.host,
                           .revision = log_.state().generations.GetRevision(),
                           .files = request.changed_files.value()};
  const auto listing = std::ranges::find(record.files, ObservedFile::Kind::kListing, &ObservedFile::kind);
  if (listing != record.files.end()) {
    for (const ObservedFile& file : record.files) {
      if (file.kind == ObservedFile::Kind::kListing) stage_files_.MarkChangedFile(file);
    }
    const std::string difference = fmt::format("the files in the directory {}", listing->path);
    LogMessage(difference + " have changed, so the stages that list it run again");
    return {.differences = {difference}, .is_accepted = true};
  }
  Comparison comparison = monitor_.CompareRecord(record, {.working_directory = request.working_directory});
  comparison.differences.resize(std::min(comparison.differences.size(), kMaxListedDifferenceCount));
  if (!comparison.differences.empty() && comparison.is_accepted) MarkChangedStages(record);
  return comparison;
}

std::set<std::string> InputFileGuard::SelectStageVariables(uint32_t stage_index,
                                                           const std::set<std::string>& names) const {
  // The master's progress thread reads these files. Larger data has no settings.
  constexpr uint64_t kMaxDataSize = uint64_t{16} << 20, kMaxTotalSize = uint64_t{256} << 20;
  constexpr size_t kMaxFileCount = 10'000;
  const std::vector<ObservedFile> files = stage_files_.ListStageInputs(stage_index);
  if (files.size() > kMaxFileCount) return names;
  const std::filesystem::path directory = Observer::GetInstance().working_directory();
  VariableScan scan(names);
  uint64_t total_size = 0;
  for (const ObservedFile& file : files) {
    if (file.kind == ObservedFile::Kind::kStaged) {
      ensemble_.stages[stage_index].scan_staged_file(file.path, scan);
      continue;
    }
    const FileState state = ReadFileState(directory / file.path, true);
    if (file.kind == ObservedFile::Kind::kData && state.size > kMaxDataSize) continue;
    total_size += state.size;
    if (state.type != FileState::Type::kRegular || total_size > kMaxTotalSize) return names;
    try {
      scan.ScanCode(ReadFile(directory / file.path));
    } catch (const Error&) {
      return names;
    }
  }
  return scan.found_names();
}

// A stage that needs the file could not replace the results that it would lose.
void InputFileGuard::CheckRemovedStageFile(const ObservedFile& file) const {
  const LogState& state = log_.state();
  for (const uint32_t index : stage_files_.ListUsingStages(file)) {
    const EnsembleStage& stage = ensemble_.stages.at(index);
    if (stage_files_.changed_stages().contains(index) ||
        stage.has_other_definition(state.job.value().attributes) ||
        SelectStageOutcomes(ensemble_, state, {index}).empty())
      continue;
    RefuseRun(
        fmt::format("the file {0}, which the stage {1} has read, is removed. To compute that stage without "
                    "it, run `metacomm "
                    "retry DIR --stage {1} --units 0-{2}`, and repeat this command. To keep its results, put "
                    "`{3}` at the top "
                    "of the configuration",
                    file.path, stage.name, stage.row_count - 1,
                    ignored_paths_.FormatExtendedLine("ignored_paths", {file.path})));
  }
}

void InputFileGuard::MarkChangedStages(const LoggedObservation& record) {
  bool has_changed_file = false;
  for (const ObservedFile& file : record.files) {
    if (!CompareStagedFile(record, file) && !monitor_.HasSeveralVersions(record.site, std::span(&file, 1)))
      continue;
    stage_files_.MarkChangedFile(file);
    has_changed_file = true;
  }
  if (!has_changed_file) stage_files_.MarkAllStages();
}

// A stage may have ended without a member at the master's site, so that no unit reads the file again.
bool InputFileGuard::IsChangedCommonFile(const LoggedObservation& record, const ObservedFile& file,
                                         const std::set<std::string>& large_paths) {
  return !ensemble_.stages.empty() && !record.is_origin_site && IsCommonMasterFile(file) &&
         !large_paths.contains(file.path) &&
         logged_inputs_.value().IsChanged({.host = context_.host, .is_origin_site = true}, file);
}

bool InputFileGuard::IsIgnored(const ObservedFile& file) const {
  return (file.is_input() || file.IsFullDigest() || file.kind == ObservedFile::Kind::kTestedPath) &&
         ignored_paths_.Match(file.GetFilePath());
}

bool InputFileGuard::IsCommonMasterFile(const ObservedFile& file) const {
  return file.kind == ObservedFile::Kind::kData && site_files_.MustBeEqual(file);
}

std::string InputFileGuard::DescribeIgnoredPathsRemedy(const std::vector<std::string>& paths) const {
  return fmt::format("; if no result depends on that, put `{}` at the top of the configuration",
                     ignored_paths_.FormatExtendedLine("ignored_paths", paths));
}

const Fingerprint& InputFileGuard::GetStoredFingerprint(const std::string& site) const {
  static const Fingerprint kNone;
  const LogState& state = log_.state();
  const auto record = state.fingerprints.find(site);
  const bool is_current =
      record != state.fingerprints.end() && record->second.revision == state.generations.GetRevision();
  return is_current ? record->second.components : kNone;
}

std::vector<std::string> InputFileGuard::CompareLegacyArgumentFiles(Fingerprint& fingerprint) const {
  if (monitor_.unobserved_sites().empty() && !upgrade::HasOnlyUnobservedResults(log_.state())) return {};
  const Fingerprint digests =
      upgrade::DigestArgumentFiles(context_.output_directory, GetStoredFingerprint(""), ComputeFileDigest);
  std::vector<std::string> differences = ListDifferences(GetStoredFingerprint(""), digests);
  if (differences.empty()) fingerprint.insert(digests.begin(), digests.end());
  return differences;
}

std::optional<std::string> InputFileGuard::CompareStagedFile(const LoggedObservation& record,
                                                             const ObservedFile& file) const {
  if (file.kind != ObservedFile::Kind::kStaged || !ensemble_.find_staged_digest) return std::nullopt;
  if (const std::optional<uint64_t> digest = ensemble_.find_staged_digest(file.path, record.is_origin_site)) {
    if (digest == file.digest) return std::nullopt;
    return DescribeChangedFile({file.kind, file.path, *digest}, "", "");
  }
  // Release 0.2.0 has stored the digests of another site's files in the fingerprint of its workers.
  const std::string digest = fmt::format("{:016x}", file.digest);
  const std::vector<std::string> differences = ListDifferences(
      GetStoredFingerprint(record.site), {{file.path, digest}, {kSiteProgramPrefix + file.path, digest}});
  return differences.empty() ? std::nullopt : std::optional(differences.front());
}

std::vector<std::string> InputFileGuard::ListChangedLegacyFiles() const {
  const Fingerprint& stored = GetStoredFingerprint("");
  Fingerprint current = upgrade::ReadInstalledCodeDigests(context_.output_directory);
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
  if (!inputs.has_observed_result() && ensemble_.find_staged_digest)
    std::ranges::move(ListChangedLegacyFiles(), std::inserter(differences, differences.end()));
  // Their digests cover a modification time, which differs between sites.
  std::set<std::string> large_paths;
  const auto visit_records = [&](const std::function<void(const LoggedObservation&)>& visit) {
    inputs.ForEachRecord(visit);
    std::ranges::for_each(recovered_records_, visit);
  };
  if (!ensemble_.stages.empty()) {
    visit_records([&](const LoggedObservation& record) {
      for (const ObservedFile& file : record.files) {
        if (file.IsFullDigest()) large_paths.insert(file.GetFilePath());
      }
    });
  }
  std::error_code ignored_error;
  const bool is_in_row_hashes =
      !ensemble_.stages.empty() &&
      std::filesystem::equivalent(ensemble_.stages.front().row_file_directory,
                                  Observer::GetInstance().working_directory(), ignored_error);
  const auto add_difference = [&](const ObservedFile& file, const std::string& difference) {
    if (differences.size() < kMaxListedDifferenceCount) differences.insert(difference);
    stage_files_.MarkChangedFile(file, is_in_row_hashes);
  };
  // For a study that accepts changes: one file for each set of stages that have read it.
  std::map<std::set<uint32_t>, ObservedFile> removed_files;
  visit_records([&](const LoggedObservation& record) {
    if (record.revision != log_.state().generations.GetRevision() ||
        IsSiteRetried(log_.state().contexts, record.site))
      return;
    for (const ObservedFile& file : record.files) {
      if (differences.size() >= kMaxListedDifferenceCount && ensemble_.stages.empty()) return;
      if (ensemble_.allows_file_changes_between_rounds && file.kind != ObservedFile::Kind::kModule) continue;
      if (IsIgnored(file)) continue;
      if (HasMasterLeftOrigin() && !(record.site.empty() && IsCommonMasterFile(file))) continue;
      if (inputs.HasAppeared(record, file)) {
        add_difference(file, DescribeChangedFile({file.kind, file.path, 1}, context_.host,
                                                 Observer::GetInstance().working_directory()) +
                                 DescribeIgnoredPathsRemedy({file.GetFilePath()}));
      }
      if (const std::optional<std::string> difference = CompareStagedFile(record, file))
        add_difference(file, *difference);
      if (!record.site.empty() && inputs.IsRemoved(record, file)) {
        if (removed_path_.empty()) removed_path_ = file.path;
        monitor_.RecordRemoval(record.site, file.path);
        if (acceptance_id_ != 0 && !log_.state().steering.recomputes &&
            file.kind == ObservedFile::Kind::kData)
          removed_files.try_emplace(stage_files_.ListUsingStages(file), file);
      }
      // Whichever host has had the file, the master's program might go on with its defaults.
      if (record.site.empty() && record.is_origin_site && file.kind == ObservedFile::Kind::kData &&
          inputs.IsRemoved({.host = context_.host, .is_origin_site = true}, file))
        differences.insert(
            fmt::format("{}, which a master has read, is missing on host {}", file.path, context_.host));
      if (!inputs.IsChanged(record, file) && !IsChangedCommonFile(record, file, large_paths)) continue;
      add_difference(file,
                     DescribeChangedFile(file, context_.host, Observer::GetInstance().working_directory()));
      std::error_code is_missing;
      const auto time = std::filesystem::last_write_time(file.path, is_missing);
      if (time > start_time && time <= std::filesystem::file_time_type::clock::now())
        RefuseRun(file.path +
                  " was modified after the command had started; repeat the command to accept that");
    }
  });
  removed_files.erase(std::set<uint32_t>());
  for (const auto& [stage_indices, file] : removed_files) CheckRemovedStageFile(file);
  for (const auto& [stage_indices, file] : removed_files)
    add_difference(file, "the removed file " + file.path);
  return {differences.begin(), differences.end()};
}

SiteFileComparator::Comparison InputFileGuard::CompareSites(const LoggedObservation& record) {
  if (context_.job.sites.size() == 1 || record.site.empty()) return {};
  return site_files_.CompareRecord(record, [&](const SiteFileComparator::Query& query) {
    return master_files_.FindFile(query, record.revision, log_.state().job.value().unit_count);
  });
}

LoggedObservation InputFileGuard::MakeRecord(const ResultBatch& batch) const {
  auto files = Deserialize<std::vector<ObservedFile>>(batch.observation);
  std::erase_if(files, [&](const ObservedFile& file) {
    return file.kind == ObservedFile::Kind::kPendingAdmission || IsIgnored(file);
  });
  return {.site = context_.job.sites.at(batch.site).name,
          .host = batch.host,
          .is_origin_site = batch.site == context_.job.origin_site,
          .revision = log_.state().generations.GetRevision(),
          .first_unit = batch.units.front(),
          .files = std::move(files)};
}

// This also requests the files of the batches that wait behind another one.
bool InputFileGuard::AwaitsMasterFile(const ResultBatch& batch) {
  return !batch.observation.empty() && master_files_.IsReading() &&
         !log_.state().SelectAcceptedUnits(batch).empty() && CompareSites(MakeRecord(batch)).is_pending;
}

InputFileGuard::Comparison InputFileGuard::AddRecord(LoggedObservation record,
                                                     const InputFileMonitor::BatchContext& context) {
  logged_inputs_.reset();
  recovered_records_.clear();
  const LogState& state = log_.state();
  record.revision = state.generations.GetRevision();
  if (std::exchange(initial_files_revision_, record.revision) != record.revision) {
    std::vector<ObservedFile> files = initial_files_;
    if (upgrade::NeedsUnobservedRecord(state))
      files.push_back({ObservedFile::Kind::kUnobserved, upgrade::kUnobservedReason});
    Comparison comparison = AddMasterFiles(std::move(files), true);
    if (!comparison.differences.empty()) return comparison;
  }
  std::vector<ObservedFile> uses = StageFileIndex::ExtractUses(record);
  record.acceptance_id = acceptance_id_;
  record.unit_count = state.job ? state.job->unit_count : 0;
  record.time = host_.get_unix_time();
  // A result may have waited in a spool since before the edit.
  for (const ObservedFile& file : record.files) {
    if (const std::optional<std::string> difference = CompareStagedFile(record, file)) {
      MarkChangedStages(record);
      return {.differences = {*difference}, .is_accepted = acceptance_id_ != 0};
    }
  }
  if (const auto paths = stage_files_.MarkReplacedLibraries(record, uses); !paths.empty()) {
    return {.differences = {fmt::format("library {} on host {}, which replaces one of that name",
                                        paths.front(), record.host)},
            .is_accepted = acceptance_id_ != 0};
  }
  // An edit is reported as such, although it also makes two sites differ.
  if (const auto [is_pending, refusal] = CompareSites(record);
      (is_pending || !refusal.empty()) && monitor_.CompareRecord(record, context).differences.empty()) {
    if (is_pending) return {.is_pending = true};
    return {.differences = {refusal}, .is_accepted = false, .is_between_sites = true};
  }
  Comparison comparison = monitor_.AddRecord(record, context);
  if (comparison.differences.size() > kMaxListedDifferenceCount)
    comparison.differences.resize(kMaxListedDifferenceCount);
  if (std::vector<std::string>& paths = comparison.tested_paths; !paths.empty()) {
    paths.resize(std::min(paths.size(), kMaxListedDifferenceCount));
    comparison.differences.back() += DescribeIgnoredPathsRemedy(paths);
  }
  if (!comparison.differences.empty() && comparison.is_accepted) MarkChangedStages(record);
  if (comparison.is_applied) {
    IndexRecord(record);
    std::ranges::move(stage_files_.AddRecord(record, std::move(uses)), std::back_inserter(record.files));
  }
  // The first record tells this log from one of release 0.2.0.
  if (comparison.is_applied &&
      (!record.files.empty() || record.forgets_site || state.observation_position == 0))
    log_.AppendObservation(Serialize(record));
  return comparison;
}

InputFileGuard::Comparison InputFileGuard::AddMasterFiles(std::vector<ObservedFile> files, bool are_initial) {
  std::erase_if(files, std::bind_front(&InputFileGuard::IsIgnored, this));
  if (HasMasterLeftOrigin()) {
    std::erase_if(files,
                  [this](const ObservedFile& file) { return file.is_input() && !IsCommonMasterFile(file); });
    moved_files_.RecordOwnFiles(files);
    const auto has_path = [](const std::string& path) {
      const std::filesystem::path directory = Observer::GetInstance().working_directory();
      return ReadFileState(directory / path, true).type != FileState::Type::kMissing;
    };
    if (const ObservedFile* file = moved_files_.FindUnpairedFile(files, are_initial, has_path)) {
      return {.differences = {fmt::format(
                  "file {} on host {}, whose contents no earlier master has read; if it may differ between "
                  "sites, list it in site_files",
                  file->path, context_.host)},
              .is_accepted = false};
    }
  }
  return AddRecord(
      {.host = context_.host, .is_origin_site = !HasMasterLeftOrigin(), .files = std::move(files)},
      {.working_directory = Observer::GetInstance().working_directory()});
}

void InputFileGuard::RefuseReplacedMasterFile() const {
  if (const auto replacement = moved_files_.FindReplacement()) {
    RefuseRun(fmt::format(
        "the master on host {} has read {}, and no file with the contents of {}, which an earlier master has "
        "read; give both the same contents or, if they may differ between sites, list them in site_files",
        context_.host, replacement->own_path, replacement->origin_path));
  }
}

InputFileGuard::Comparison InputFileGuard::AddBatchFiles(const ResultBatch& batch,
                                                         const InputFileMonitor::BatchContext& context) {
  LoggedObservation record = MakeRecord(batch);
  // A worker loses track if its units use more files than it can report.
  if (const auto file = std::ranges::find(record.files, ObservedFile::Kind::kUnobserved, &ObservedFile::kind);
      file != record.files.end() && !context_.job.sites.at(batch.site).unobserved.is_declared &&
      batch.generation >= log_.state().FindLaunchGeneration()->record.id)
    RefuseRun(DescribeMissingDeclaration(context_.job.sites[batch.site].name, file->path));
  return AddRecord(std::move(record), context);
}

std::vector<std::string> InputFileGuard::CompareStagedComponents(SiteIndex site,
                                                                 const Fingerprint& fingerprint) const {
  Fingerprint logged;
  for (const auto& [name, value] : fingerprint) {
    if (!name.starts_with(kStagedPrefix)) continue;
    if (const std::optional<uint64_t> digest =
            monitor_.FindRequiredDigest(context_.job.sites.at(site).name, name.substr(strlen(kStagedPrefix)),
                                        log_.state().generations.GetRevision()))
      logged[name] = fmt::format("{:016x}", *digest);
  }
  return ListDifferences(logged, fingerprint);
}

void InputFileGuard::ForgetSite(const std::string& site) { AddRecord({.site = site, .forgets_site = true}); }

std::vector<std::string> InputFileGuard::ListWarnings() const {
  std::vector<std::string> warnings;
  for (const auto& [site, reason] : monitor_.unobserved_sites()) {
    if (site.empty()) continue;
    warnings.push_back(
        fmt::format("units of site {} are not observed, because {}; only their declared inputs are compared",
                    site, reason));
  }
  return warnings;
}

}  // namespace metacomm
