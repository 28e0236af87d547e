#pragma once

#include "ensemble/master/contexts/reference_units.h"
#include "ensemble/master/contexts/site_file_comparator.h"
#include "ensemble/master/master_node.h"
#include "ensemble/observer/input_file_monitor.h"
#include "ensemble/protocol/messages.h"
#include "result_log/replication/result_log.h"

namespace metacomm {

// Has each new context reproduce a saved result, and records the verdicts (docs/internals/contexts.md). No
// I/O. `now` is the process's running time.
class ContextChecker {
 public:
  struct SiteView {
    std::optional<SessionId> session;  // Of its dispatcher, if it is connected.
    uint32_t worker_count = 0;
    Duration unit_time{};
    bool has_side_effects = false;  // They were seen, or neither this site nor the master's is observed.
    bool is_unobserved = false;
    TimePoint contact_time = TimePoint::max();  // Of its latest report.
  };
  struct Reference {
    uint64_t unit_id = 0;
    SharedBytes input;
    ValueSample sample;
  };
  using PathChange = InputFileMonitor::PathChange;
  class Environment {
   public:
    virtual ~Environment() = default;
    virtual SiteView GetSiteView(SiteIndex site) const = 0;
    // As in InputFileMonitor.
    virtual bool HaveDifferentFiles(const std::string& trusted_site, const std::string& site,
                                    bool shares_files) const = 0;
    // Selects one of the saved `units`. Ends in HandleReference.
    virtual void LoadReference(const RangeSet& units) = 0;
    // Ends in HandleReference, without a sample.
    virtual void LoadInput(uint64_t unit_id) = 0;
    virtual void SendTask(SiteIndex site, const ContextTask& task) = 0;
    // Begins a generation, so that workers ask for admission again.
    virtual void RevokeAdmissions() = 0;
    // Begins a generation in which the results of the unit's earlier executions are stale. It has no outcome.
    virtual void DiscardExecutions(uint64_t unit_id) = 0;
    // Ends this master, once the log is durable: with status 2 or, if `is_restart`, to start again.
    virtual void EndMaster(bool is_restart, const std::string& message) = 0;
  };

  ContextChecker(const JobDescription& job, ResultLog& log, Environment& environment,
                 const SiteFileComparator& site_files, uint32_t master_environment_id,
                 ResultFileDecoder decode_file = {});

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
  // `reference` is nullopt if no unit's result and input can be read.
  void HandleReference(std::optional<Reference> reference);
  void HandleResult(const ContextResult& result);

  // Advances the checks. If `has_round_ended`, each unit below `open_unit_count` has an outcome, and the
  // result says whether the master must wait for a check.
  bool Update(uint64_t open_unit_count, bool has_round_ended, TimePoint now);
  // Why the saved results may not be those of this launch's environment, or an empty string.
  std::string GetResumeWarning() const;

 private:
  struct Check {
    std::vector<std::string> differences;  // From the trusted contexts.
    RangeSet failed_units;                 // They have failed in the context or in its peer.
    std::optional<Reference> peer_input;
    std::vector<ObservedFile> peer_files;  // As ContextResult::data_files.
    std::string file_difference;           // From SiteFileComparator::DescribeUnpairedFiles.
    // An attempt compares one unit. Until it has a `reproduction`, the task is that of a peer, or follows its
    // failure.
    std::optional<ContextTask> task;
    std::optional<Reproduction> reproduction;
    bool uses_held_unit = false;
    bool is_reversed = false;  // A peer reproduces a result that the context's site has saved.
    bool has_peer_failed = false;
    bool has_erased_file = false;    // By a failed execution of this attempt.
    bool tests_replacement = false;  // The task only shows whether the held unit can replace its output.
    std::optional<TimePoint> absence_time;  // Since which the task's context has had no worker.
    std::optional<SessionId> session;       // To which the task was sent.
    TimePoint stage_start_time, resend_time;
    Duration resend_interval{};
    std::optional<TimePoint> deadline;  // Until which a held unit or the end of a round waits for this stage.

    bool HasTriedEnoughUnits() const { return failed_units.size() >= 3; }
  };
  struct HeldUnit {
    RangeSet units;  // Of its batch. The first is compared.
    std::optional<TimePoint> start_time;
    bool is_released = false;
    bool is_recomputed =
        false;  // The batch is another context's. A peer reproduces the entry of held_results_.
  };
  struct HeldResult {
    uint64_t unit_id = 0;
    ResultBatch batch;
  };
  struct Progress {
    RangeSet open_units;  // The current round, whose inputs the program can make.
    bool has_round_ended = false;
    TimePoint now;
  };

  const ContextHistory& history() const { return log_.state().contexts; }
  bool IsPreflightResume() const { return job_.measures_links && log_.state().epochs.size() > 1; }
  std::optional<SiteIndex> FindSite(const ContextRecord& record) const;
  // Logs `record` with its entry of repeated_units_.
  void AppendRecord(ContextRecord record);
  // Whether the site has too many new contexts to record one that differs only in a variable of each worker.
  bool ExceedsContextLimit(const std::string& site_name, const Fingerprint& environment);
  bool IsUnobserved(const ContextRecord& record) const;
  // Makes the site's trusted contexts pending, if their verdict is of an epoch below `end_epoch`.
  void RevokeTrust(SiteIndex site, uint64_t end_epoch, const PathChange& change);
  void RevokeContext(const ContextHistory::Context& context, const PathChange& change);
  void RevokeUnobservedContext(const ContextHistory::Context& context, SiteIndex site);
  std::vector<std::string> ListCodeDifferences(const ContextRecord& trusted, const ContextRecord& record,
                                               bool shares_files) const;
  std::vector<std::string> ListDifferences(const ContextRecord& trusted, const ContextRecord& record) const;
  std::vector<std::string> CompareWithTrusted(const ContextHistory::Context& context) const;
  void SelectReferenceContext(bool has_round_ended);
  Duration GetUnitTime(SiteIndex site) const;
  Duration GetStageTimeout(SiteIndex site) const;
  bool CanCompareResults() const;
  bool IsNewEnvironment() const;
  bool IsAwaitingWorker();
  // Returns why no attempt can begin now, or an empty string if one has begun or is about to.
  std::string BeginAttempt(const ContextHistory::Context& context, Check& check);
  // A context has one task at a time.
  bool IsBusy(uint32_t context_id) const;
  std::string BeginPeerAttempt(const ContextRecord& record, Check& check, const RangeSet& units);
  void BeginReproduction(Check& check, ValueSample reference);
  void PairFiles(const ContextRecord& record, Check& check, const ContextResult& result) const;
  void FailAttempt(uint32_t context_id, Check& check, bool can_replace_output = false);
  void EndAttempt(uint32_t context_id, Check& check);
  // These return whether a verdict is still expected.
  bool AdvanceCheck(const ContextHistory::Context& context);
  bool ContinueAttempt(const ContextHistory::Context& context, Check& check);
  bool CanReverseCheck(const ContextHistory::Context& context, const Check& check) const;
  void SendProbe(SiteIndex site, uint32_t context_id);
  void HandleActivity(uint32_t context_id, const ContextActivity& activity);
  void CancelTask(uint32_t context_id);
  void RecordAgreement(ContextRecord record);
  void RecordOutcome(ContextRecord record, const Check& check);
  // `saved_unit_id` is a result of its site that a peer has not reproduced.
  void RecordFailure(ContextRecord record, std::optional<uint64_t> saved_unit_id = std::nullopt);
  void RecordUnchecked(ContextRecord record, const Check& check, const std::string& reason);

  // context_checker_peers.cc
  bool NeedsUnsavedUnit(const ContextRecord& record) const;
  // Returns the running context that computes the expected result for `record`, or null.
  const ContextRecord* FindPeer(const ContextRecord& record) const;
  bool NeedsHeldUnit(const ContextHistory::Context& context) const;
  ValueSample SampleHeldResult(uint32_t context_id) const;
  void KeepHeldResult(const ResultBatch& batch, uint64_t unit_id);
  // Returns whether `batch` is held for the check of another context, which has lost its held unit.
  bool HoldRecomputedUnit(const ResultBatch& batch);
  void HoldUnits(uint32_t context_id, const RangeSet& units);
  HeldUnit* FindHeldUnit(uint32_t context_id);
  void RecordRepetition(uint32_t context_id, std::optional<uint64_t> unit_id);
  // Discards the executions of a repeated unit, so that its files will be those of the one whose result is
  // saved.
  void ReleaseHeldUnit(uint32_t context_id);
  void UpdateHeldUnits();
  void ProbeInheritedTasks();

  const JobDescription& job_;
  ResultLog& log_;
  Environment& environment_;
  const SiteFileComparator& site_files_;
  const uint32_t master_environment_id_;
  const ResultFileDecoder decode_file_;
  const bool was_finished_;
  Progress progress_;                            // Of the latest Update.
  std::map<uint32_t, Check> checks_;             // By context id, in checked_revision_.
  std::map<uint32_t, PathChange> path_changes_;  // From RevokeTrust, by context id.
  // By context id: the generation that followed the latest check of a PathChange.
  std::map<uint32_t, uint64_t> file_check_generations_;
  std::set<uint32_t> held_context_ids_;     // CheckBatch has held a batch of each since its latest verdict.
  std::set<uint32_t> running_context_ids_;  // They have had workers in this launch, and missed no task since.
  std::map<uint32_t, HeldUnit> held_units_;  // By context id.
  // By the id of the checked context. No result of these units is saved, whichever context has computed it.
  std::map<uint32_t, uint64_t> repeated_units_;
  std::map<uint32_t, HeldResult> held_results_;  // By context id: of its latest held unit.
  std::string limit_warning_;                    // From ExceedsContextLimit.
  RangeSet formerly_held_units_;
  std::map<uint32_t, TimePoint> probe_times_;  // By context id: when the next one is due.
  std::set<uint32_t>
      inherited_context_ids_;  // They may still be running a held unit for the previous master.
  std::optional<TimePoint> first_update_time_;
  uint32_t checked_revision_;
  std::optional<Reference> reference_;
  uint64_t reference_generation_ = 0;  // In which it was requested.
  RangeSet requested_units_;           // Of the latest LoadReference.
  bool is_loading_reference_ = false;
  // Set while that is a LoadInput: the ids of the checked context and of the unit.
  std::optional<std::pair<uint32_t, uint64_t>> input_request_;
  bool is_ending_ = false;
  uint32_t task_count_ = 0;
  TimePoint next_update_time_;
  std::optional<TimePoint> worker_deadline_;
};

}  // namespace metacomm
