// Applies the observer's reports to the attempts of a worker.
#pragma once

#include <algorithm>
#include <utility>

#include "ensemble/checkpoint/checkpoint_inputs.h"
#include "ensemble/ensemble.h"
#include "ensemble/observer/observer.h"
#include "ensemble/worker/drain_signal.h"
#include "ensemble/worker/retained_inputs.h"
#include "ensemble/worker/worker_node.h"

namespace metacomm {

// Used on the thread that computes. Only the methods that take the node need its lock.
class AttemptObservation {
 public:
  explicit AttemptObservation(const EnsembleDefinition& ensemble) : ensemble_(ensemble) {}

  // Takes the files that the program has read outside its units. Every later result depends on them.
  void EndPreparation(CheckpointInputs& checkpoint_inputs);
  void SetRevision(uint32_t revision) { revision_ = revision; }
  // Of a study's following attempts.
  void SetStage(std::optional<uint32_t> stage_index) { stage_index_ = stage_index; }
  void BeginAttempt(uint64_t unit_id) {
    // The units with which a job begins run in any order, so none of them can depend on another.
    const bool is_added =
        (ensemble_.plan_next_round || ensemble_.handle_result) && unit_id >= ensemble_.unit_count;
    observer_.SetRevision(revision_, ensemble_.runs_python_calls || is_added);
    observer_.SetCodeScope(is_added               ? CodeScope::kNone
                           : ensemble_.make_input ? CodeScope::kUsed
                                                  : CodeScope::kAll);
    observer_.BeginAttempt(unit_id);
  }
  // Makes `outcome` an interruption if the attempt must be discarded.
  void EndAttempt(ExecutionOutcome& outcome) {
    has_report_ = outcome.observation || !retained_inputs_.empty() || !observer_.EndEmptyAttempt();
    if (has_report_) TakeReport(outcome);
    if (observer_.WasRankTerminated()) RecordObservedTermination();
    if (HasProgramHandledTermination())
      outcome = {ExecutionOutcome::Kind::kInterruption, "the program's handler got a signal from outside"};
  }
  // Adds what a further node of the attempt has observed, after EndAttempt and with the same effect.
  void AddNodeReport(AttemptReport report, ExecutionOutcome& outcome);
  // The process may keep what the attempt has read, although its result is not saved.
  void KeepAttemptFiles();
  // For a ContextResult: the outputs of an isolated attempt, and the inputs of any attempt and its
  // process.
  std::vector<ObservedFile> ListCheckedFiles() const;
  // Passes on what the previous call has found. For an attempt, it precedes WorkerNode::FinishUnit.
  void ReportToNode(WorkerNode& node);

  // Of the latest attempt. Null if it was not observed to do anything; ReportToNode must then not be called.
  const AttemptReport* report() const { return has_report_ ? &report_ : nullptr; }

 private:
  void TakeReport(ExecutionOutcome& outcome);

  const EnsembleDefinition& ensemble_;
  Observer& observer_ = Observer::GetInstance();
  const Duration start_time_ = std::chrono::system_clock::now().time_since_epoch();
  uint32_t revision_ = 0;
  bool has_report_ = false;
  std::optional<uint32_t> stage_index_;
  AttemptReport report_;
  std::vector<ObservedFile> process_files_, preparation_files_;
  RetainedInputs retained_inputs_;
};

}  // namespace metacomm
