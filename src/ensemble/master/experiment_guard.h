#pragma once

#include <deque>

#include "ensemble/ensemble.h"
#include "ensemble/master/contexts/context_service.h"
#include "ensemble/master/generations/environment_checker.h"
#include "ensemble/master/generations/input_audit.h"
#include "ensemble/master/generations/input_hasher.h"
#include "ensemble/master/generations/retry_request.h"
#include "ensemble/master/generations/revision_checker.h"
#include "ensemble/master/generations/worker_directories.h"
#include "ensemble/master/input_file_guard.h"
#include "ensemble/master/master_node.h"
#include "ensemble/master/run_stopped.h"
#include "ensemble/master/unaudited_inputs.h"

namespace metacomm {

// The program makes other inputs for `units`. If they end at INT64_MAX, it no longer adds them.
class InputsChanged : public Error {
 public:
  InputsChanged(RangeSet units, const std::string& difference)
      : Error(ErrorCode::kInvalidArgument, difference), units(std::move(units)) {}
  RangeSet units;
};

// The part of the master that keeps the results of one job to one experiment: it checks the master's program
// and inputs, admits workers, and applies retries (docs/revisions.md). Refusals throw RunStopped.
class ExperimentGuard {
 public:
  // Checks this program against the log, and stores the job. `start_time` precedes the wait for the log.
  ExperimentGuard(const ProcessContext& context, const EnsembleDefinition& ensemble,
                  const EnsembleDescription& description, ResultLog& log, const MasterHost& host,
                  std::filesystem::file_time_type start_time);

  // Applies the log's pending retries. After Start, it may throw RestartRequired instead.
  void ApplyRetries();
  // Discards the results that the user's options replace, and refuses disputed ones. Call it after the first
  // ApplyRetries.
  void ResolveSavedResults();
  // From now on, the program may have handled outcomes.
  void Start(MasterNode& node, MasterEnvironment& environment);
  ContextService& contexts() { return contexts_.value(); }

  // ---- On the progress thread. ----
  // Returns false unless `message` is an admission request or a ContextResult.
  bool HandleMessage(uint16_t gateway_index, const Message& message);
  void HandleCommit(uint64_t sequence);
  // Refuses the run if code that a UnitSource has added names a variable that differs between sites.
  void CheckNewCode(const CodeScanner& scan_new_code, CodeScanner scan_all_code);
  // These log the files that a batch's units, or the master's callbacks, have used, unless one has changed.
  BatchDecision CheckBatchFiles(const ResultBatch& batch);
  void CheckMasterFiles(const std::vector<ObservedFile>& files);
  InputFileGuard& files() { return files_; }
  // The inputs may be leased only by RunWhenDurable. Otherwise a crash could lose their hashes, and the next
  // master would accept their results although it makes other inputs.
  void RecordInputs(const std::vector<InputBlock>& inputs);
  // Calls `action` once everything that has been appended to the log is durable.
  void RunWhenDurable(std::function<void()> action);
  // The audit has found no change, so later masters of this input version may skip withheld inputs.
  void RecordAuditEnd();
  // Whether leases or results wait for that.
  bool is_audit_pending() const { return is_audit_pending_; }
  std::vector<std::string> ListRejections() const;
  // Why the saved results may not be those that this launch would compute, or an empty string.
  std::string GetResumeWarning();
  // Whether a study that accepts changes may not end before it has admitted a worker of the site.
  bool AwaitsSite(SiteIndex site) const;
  // Names the first such site, or returns an empty string.
  std::string DescribeAwaitedSite() const;
  // Stores the units that the log lacks. May throw RestartRequired.
  void RecordAddition(const AdditionRecord& addition);
  void RecordExtendedTable(const ExtendedTable& table);

  // ---- For the callback thread. ----
  // The audit of the inputs that earlier masters made.
  InputAudit MakeInputAudit() const;
  AuditOrder audit_order() const { return audit_order_; }

  // ---- After the progress thread has ended. ----
  // Appends what follows from `change`. Throws RestartRequired if it is accepted, and refuses otherwise.
  [[noreturn]] void HandleChangedInputs(const InputsChanged& change);

 private:
  struct PendingAction {
    uint64_t sequence = 0;
    std::function<void()> action;
  };

  ResumePlan PlanResume() const;
  bool IsNewRecomputation() const;
  void BeginLaunchGeneration();
  void DiscardUnauditedUnits();
  void RecordInputVersion();
  void BeginGeneration(GenerationRecord generation);
  bool IsStudy() const { return !ensemble_.stages.empty(); }
  AdmissionVerdict CheckWorkerCode(SiteIndex site, const AdmissionRequest& request);
  bool MustCompareSite(SiteIndex site) const;
  std::optional<AdmissionVerdict> RequestSiteFiles(SiteIndex site, const AdmissionRequest& request) const;
  bool RecordsEnvironment(const AdmissionRequest& request) const;
  // Returns the verdict for a worker whose variables do not let it go on.
  std::optional<AdmissionVerdict> CheckEnvironment(SiteIndex site, const AdmissionRequest& request);
  void HandleChangedFiles(const InputFileGuard::Comparison& comparison);
  [[noreturn]] void RefuseRunningUnits(const std::string& message);
  bool HashesInputs() const;
  AuditOrder ChooseAuditOrder() const;
  bool AddsDependentUnits() const;
  bool MakeAuditedInput(uint64_t unit_id, Bytes& output) const;

  const ProcessContext& context_;
  const EnsembleDefinition& ensemble_;
  ResultLog& log_;
  const LogDirectory log_directory_;
  EventScheduler& scheduler_;
  const uint32_t environment_id_;
  const Abi hash_abi_ = FindHashAbi(log_.state(), context_.job, *ensemble_.input_type);
  InputHasher hasher_{ensemble_.input_type, hash_abi_, ensemble_.select_hashed_input};
  const uint64_t description_hash_;  // Without the generation.
  // A program without a version is assumed to make the same inputs throughout one launch.
  uint64_t input_version_ =
      ensemble_.input_version != 0 ? ensemble_.input_version : log_.state().launch_epoch;
  RevisionChecker revisions_;
  // A Pool's later calls may name any variable, so a restored value could be the wrong one.
  EnvironmentChecker environments_{
      context_.job, log_.state(), ensemble_.scan_code ? ensemble_.scan_code : &VariableScan::ScanProcess,
      !ensemble_.runs_python_calls, [this](VariableScan& scan) { files_.ScanUsedCode(scan); }};
  InputFileGuard files_;
  WorkingDirectoryIndex worker_directories_;
  MasterNode* node_ = nullptr;
  MasterEnvironment* environment_ = nullptr;
  std::deque<PendingAction> pending_actions_;
  std::optional<ContextService> contexts_;
  bool repeats_recomputation_ = false;                // --recompute resumes the revision that it has begun.
  InputLedger earlier_inputs_;                        // As of Start; constant afterwards.
  AuditOrder audit_order_ = AuditOrder::kConcurrent;  // Likewise.
  bool is_audit_pending_ = false;
  UnauditedInputs unaudited_inputs_{log_};
};

}  // namespace metacomm
