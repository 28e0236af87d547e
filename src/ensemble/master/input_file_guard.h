// Logs the files that the master and the units use, and finds those that have changed.
#pragma once

#include <filesystem>

#include "ensemble/ensemble.h"
#include "ensemble/master/contexts/master_file_reader.h"
#include "ensemble/master/contexts/moved_master_files.h"
#include "ensemble/master/generations/stage_file_index.h"
#include "ensemble/master/master_host.h"
#include "ensemble/observer/input_file_monitor.h"
#include "ensemble/protocol/admission.h"
#include "result_log/replication/result_log.h"

namespace metacomm {

class InputFileGuard {
 public:
  using Comparison = InputFileMonitor::Comparison;

  // Reads the files that `log` has, and takes those that the program has read so far.
  InputFileGuard(const ProcessContext& context, const EnsembleDefinition& ensemble, ResultLog& log,
                 const MasterHost& host);

  // If the revision has unobserved results of an earlier release, adds the files that stand for their inputs
  // to the master's `fingerprint`, and describes those that differ from the log.
  std::vector<std::string> CompareLegacyArgumentFiles(Fingerprint& fingerprint) const;

  // Reads the logged files as this host has them now, and describes the first few that differ.
  // Throws RunStopped if one was modified after `start_time`, since no option accepts that.
  std::vector<std::string> ListChangedFiles(std::filesystem::file_time_type start_time);
  // The first input of the units that ListChangedFiles has not found, or an empty string.
  const std::string& removed_path() const { return removed_path_; }
  // Unless they find differences, these append the files that the log lacks. The program has read
  // initial files before its ensemble.
  Comparison AddMasterFiles(std::vector<ObservedFile> files, bool are_initial = false);
  // See MovedMasterFiles::FindReplacement. Throws RunStopped.
  void RefuseReplacedMasterFile() const;
  Comparison AddBatchFiles(const ResultBatch& batch, const InputFileMonitor::BatchContext& context);
  // Whether the batch has a file whose version on the master's host is still being read.
  bool AwaitsMasterFile(const ResultBatch& batch);
  // Describes the files that an added worker would stage in another version than the site's members have
  // read.
  std::vector<std::string> CompareStagedComponents(SiteIndex site, const Fingerprint& fingerprint) const;
  // The site's files may change without a new revision, since none of its results is kept.
  void ForgetSite(const std::string& site);

  // For a study. The changed files that the methods above find are marked there.
  StageFileIndex& stage_files() { return stage_files_; }
  // Call it when a study has begun a revision. Logs again the files of the stages that keep their results.
  // Returns those records.
  std::vector<LoggedObservation> KeepStageFiles(uint32_t previous_revision);
  // For a study that accepts changes: the site's logged inputs for which the master's host cannot stand.
  std::vector<ObservedFile> ListSiteInputs(SiteIndex site) const;
  // Takes the answer to that.
  Comparison CompareSiteInputs(SiteIndex site, const AdmissionRequest& request);

  // Scans this host's version of the programs and Python modules that units of earlier masters have used.
  void ScanUsedCode(VariableScan& scan) const;

  // For a study that accepts changes: those of the variables that a file names which the stage has read. It
  // returns all of them if it cannot tell.
  std::set<std::string> SelectStageVariables(uint32_t stage_index, const std::set<std::string>& names) const;

  const InputFileMonitor& monitor() const { return monitor_; }
  const SiteFileComparator& site_files() const { return site_files_; }
  // Of the sites whose units are not all observed.
  std::vector<std::string> ListWarnings() const;

 private:
  // Compares the files whose digests release 0.2.0 has stored in the master's fingerprint.
  std::vector<std::string> ListChangedLegacyFiles() const;
  std::optional<std::string> CompareStagedFile(const LoggedObservation& record,
                                               const ObservedFile& file) const;
  LoggedObservation MakeRecord(const ResultBatch& batch) const;
  // Such a master has its own build, and must have the origin's version only of its common files.
  bool HasMasterLeftOrigin() const { return context_.job.master_site != context_.job.origin_site; }
  bool IsCommonMasterFile(const ObservedFile& file) const;
  bool IsIgnored(const ObservedFile& file) const;
  std::string DescribeIgnoredPathsRemedy(const std::vector<std::string>& paths) const;
  SiteFileComparator::Comparison CompareSites(const LoggedObservation& record);
  Comparison AddRecord(LoggedObservation record, const InputFileMonitor::BatchContext& context = {});
  // Returns an empty fingerprint if the current revision has none. The master's has the empty name.
  const Fingerprint& GetStoredFingerprint(const std::string& site) const;
  void IndexRecord(const LoggedObservation& record);
  void ReadLoggedRecords();
  void ApplyLoggedRecord(LoggedObservation record);
  void MarkChangedStages(const LoggedObservation& record);
  // Throws RunStopped unless each stage that has read the file runs again anyway.
  void CheckRemovedStageFile(const ObservedFile& file) const;
  // Whether this host has other contents for a data file that every site of a study must have.
  bool IsChangedCommonFile(const LoggedObservation& record, const ObservedFile& file,
                           const std::set<std::string>& large_paths);

  const ProcessContext& context_;
  const EnsembleDefinition& ensemble_;
  ResultLog& log_;
  const MasterHost& host_;
  const uint64_t acceptance_id_;
  std::optional<LoggedInputs> logged_inputs_;  // Until the first new record.
  InputFileMonitor monitor_;
  const PathPatterns ignored_paths_;
  SiteFileComparator site_files_;
  MasterFileReader master_files_;
  StageFileIndex stage_files_{ensemble_.stages.size()};
  std::vector<LoggedObservation> recovered_records_;  // logged_inputs_ lacks them.
  MovedMasterFiles moved_files_;
  std::string removed_path_;
  std::set<std::string> used_code_paths_;
  // What the program read before its ensemble. It belongs to every revision that this master begins.
  std::vector<ObservedFile> initial_files_;
  uint32_t initial_files_revision_ = 0;
};

}  // namespace metacomm
