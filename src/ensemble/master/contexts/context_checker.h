#pragma once

#include "ensemble/master/contexts/context_check.h"

namespace metacomm {

// Admits contexts, selects the reference among them, and runs a ContextCheck for each other one
// (docs/internals/contexts.md). No I/O. `now` is the process's running time.
class ContextChecker {
 public:
  using PathChange = InputFileMonitor::PathChange;

  ContextChecker(const JobDescription& job, ResultLog& log, CheckEnvironment& environment,
                 const SiteFileComparator& site_files, uint32_t master_environment_id,
                 ResultFileDecoder decode_file = {});
  ContextChecker(const ContextChecker&) = delete;

  // Of a study, or null. They must outlive this object's use.
  void SetStages(const std::vector<CheckedStage>* stages, StageServices services) {
    services_.study = std::move(services);
    services_.study.stages = stages;
    if (stages == nullptr) services_.study.find_unit_stage = nullptr;
  }

  // Records the worker's context. Returns why it gets no units, if it has failed.
  std::optional<std::string> AdmitContext(SiteIndex site, const AdmissionRequest& request);
  // Holds the batches of a resumed, retried or revoked context until its verdict.
  BatchDecision CheckBatch(const ResultBatch& batch);
  // Holds one batch of a context that can be checked only with an unsaved unit. Call it once the batch's
  // files are known, and again until the decision is another one.
  BatchDecision CheckHeldUnit(const ResultBatch& batch);
  // Whether the batch's units may have begun before the latest check of their context's changed files, which
  // then says nothing about a file that has existed only briefly.
  bool PrecedesFileCheck(const ResultBatch& batch) const;
  // Whether a check of the site could run now.
  bool CanRepeatUnit(SiteIndex site) const;
  // The units of the site list a directory whose entries have changed since an earlier launch.
  void HandleChangedListing(SiteIndex site);
  // An input of the site's units has appeared or disappeared since its saved results.
  void HandleChangedPath(SiteIndex site, const PathChange& change);
  // `unit` is nullopt if no unit's result and input can be read.
  void HandleReference(std::optional<CheckedUnit> unit);
  void HandleResult(const ContextResult& result);

  // Advances the checks. If `has_round_ended`, each unit below `open_unit_count` has an outcome, and the
  // result says whether the master must wait for a check.
  bool Update(uint64_t open_unit_count, bool has_round_ended, TimePoint now);
  // Why the saved results may not be those of this launch's environment, or an empty string.
  std::string GetResumeWarning() const;

 private:
  const LogState& state() const { return registry_.state(); }
  ContextCheck& GetCheck(uint32_t context_id);
  const ContextCheck* FindCheck(uint32_t context_id) const;
  // Makes the site's trusted contexts pending, if their verdict is of an epoch below `end_epoch`.
  void RevokeTrust(SiteIndex site, uint64_t end_epoch, const PathChange& change);
  bool NeedsHeldUnit(const ContextHistory::Context& context, const ResultBatch& batch);
  void RecordReplaceableRows();
  void SelectReferenceContext(bool has_round_ended);
  void RecordUnitTime(ContextRecord record);
  bool IsNewEnvironment() const;
  bool IsAwaitingWorker();

  ContextRegistry registry_;
  HeldUnitTracker held_units_;
  ReferenceLoader loader_{registry_};
  ContextCheck::Services services_;
  std::map<uint32_t, ContextCheck> checks_;  // By context id.
  uint32_t checked_revision_;
  TimePoint next_update_time_;
  std::optional<TimePoint> worker_deadline_;
};

}  // namespace metacomm
