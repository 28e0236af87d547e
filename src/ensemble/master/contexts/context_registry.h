#pragma once

#include "ensemble/master/contexts/check_environment.h"
#include "result_log/replication/result_log.h"

namespace metacomm {

// For a worker to start, and for the messages.
constexpr Duration kContextResponseTimeout = 10s;
// At the end of a round, a site that has shown no difference and has no workers is awaited this long.
constexpr Duration kAbsentSiteTimeout = 15s;
// In stage timeouts.
constexpr int kHangTimeoutFactor = 16;

// What a pending context has reproduced of one CheckScope.
struct StageAgreement {
  std::string remark;                // For the user, or empty.
  std::set<std::string> dry_fields;  // They were dry in every unit that was compared.
  bool is_informative = true;        // Another field was not.
};

// The contexts that the log has, which of them are running, and which unit is being repeated for each. It is
// the only writer of their records while a master runs.
class ContextRegistry {
 public:
  using Context = ContextHistory::Context;
  struct Progress {
    RangeSet open_units;  // The current round, whose inputs the program can make.
    bool has_round_ended = false;
    TimePoint now;
  };

  ContextRegistry(const JobDescription& job, ResultLog& log, CheckEnvironment& environment,
                  uint32_t master_environment_id);

  const JobDescription& job() const { return job_; }
  const LogState& state() const { return log_.state(); }
  uint64_t epoch() const { return log_.epoch(); }
  CheckEnvironment& environment() const { return environment_; }
  uint32_t master_environment_id() const { return master_environment_id_; }
  const std::map<uint32_t, Context>& contexts() const { return state().contexts.contexts(); }
  const Context* FindContext(uint32_t id) const { return state().contexts.FindContext(id); }
  std::optional<SiteIndex> FindSite(const ContextRecord& record) const;
  // Returns the site of a logged context if its dispatcher is connected.
  std::optional<SiteIndex> FindConnectedSite(uint32_t context_id) const;

  const Progress& progress() const { return progress_; }
  void SetProgress(Progress progress);

  // Logs `record` with its repeated unit.
  void AppendRecord(ContextRecord record);
  // By the id of the checked context. No result of these units is saved, whichever context has computed it.
  const std::map<uint32_t, uint64_t>& repeated_units() const { return repeated_units_; }
  void RecordRepetition(uint32_t context_id, std::optional<uint64_t> unit_id);
  // Makes the unit one of the context's results in the log, so that the context's failure disputes it.
  void AttributeSavedUnit(uint32_t context_id, uint64_t unit_id);

  // The agreements of a pending context in this revision, by CheckScope::GetName.
  std::optional<StageAgreement> FindAgreement(uint32_t context_id, const std::string& scope_name) const;
  bool HasAgreements(uint32_t context_id) const { return !GetAgreementEntries(context_id).empty(); }
  void RecordAgreement(uint32_t context_id, const std::string& scope_name, const StageAgreement& agreement);
  void ForgetAgreements(uint32_t context_id) { RecordAgreementEntries(context_id, {}); }
  void RecordReplaceableRows(const RangeSet& units);

  // A context is running if it has had workers in this launch, and has missed no task since.
  void SetRunning(uint32_t context_id);
  void RecordMissedTask(uint32_t context_id);
  // A probe may find those contexts running again.
  void ForgetMissedTasks() { missed_context_ids_.clear(); }
  // A new master learns of idle workers only in this way.
  void ProbePeers();
  void HandleActivity(uint32_t context_id, const ContextActivity& activity);
  // Returns the running context that computes the expected result for `record`, or null.
  const ContextRecord* FindPeer(const ContextRecord& record, const std::string& scope_name = "") const;
  // Whether no context is trusted yet, or the workers of a trusted one's site have yet to start.
  bool MayGetPeer() const;
  // Likewise, and this master has begun so recently that a check waits for them.
  bool IsPeerStarting() const;

  // Asks the context's relay for a ContextActivity, at most once a second.
  void SendProbe(uint32_t context_id);
  void CancelTask(uint32_t context_id);
  uint64_t TakeTaskId() { return epoch() << 32 | ++task_count_; }

  bool CanCompareResults() const;
  bool IsPreflightResume() const { return job_.measures_links && state().epochs.size() > 1; }
  Duration GetStageTimeout(SiteIndex site) const;

  void EndMaster(bool is_restart, const std::string& message);
  bool is_master_ending() const { return is_master_ending_; }

 private:
  const Fingerprint& GetAgreementEntries(uint32_t context_id) const;
  void RecordAgreementEntries(uint32_t context_id, Fingerprint entries);

  const JobDescription& job_;
  ResultLog& log_;
  CheckEnvironment& environment_;
  const uint32_t master_environment_id_;
  Progress progress_;
  std::map<uint32_t, uint64_t> repeated_units_;
  std::set<uint32_t> running_context_ids_, missed_context_ids_;
  std::optional<TimePoint> start_time_;        // Of the first SetProgress.
  std::map<uint32_t, TimePoint> probe_times_;  // When the next one is due.
  uint32_t task_count_ = 0;
  bool is_master_ending_ = false;
};

}  // namespace metacomm
