// Takes one process of a worker through the steps that rank 0 sends it. No I/O.
//
// For a worker's first process these are only inputs, which pass at once. A later one also gets what its
// predecessors consumed and sent, without their answered tasks. It must not take a task before the messages
// that preceded it, such as the broadcast of that task's generation. If its loop counts tasks, it will not
// ask for those messages yet; it then repeats an answered task, the filler, for each omitted one.
#pragma once

#include <deque>
#include <functional>
#include <list>
#include <map>
#include <set>

#include "mpi/common/error.h"
#include "mpi/reissue/step.h"

namespace metacomm::mpi {

// Names an input for HandleMatch and HandleConsumption; never 0.
using Receipt = uint64_t;

// The program does not follow these steps, but may follow those of another replay of the same log.
class ReplayMismatch : public MpiError {
 public:
  using MpiError::MpiError;
};

// The errors of this class are fatal, and say how the program contradicts its [mpi_reissue] table.
class Replay {
 public:
  using Deliverer = std::function<void(const Step& input, Receipt receipt)>;
  struct History {
    bool has_started_tasks = false;
    bool has_dropped_persistent_messages = false;
    bool is_complete = false;      // The steps are from the StepArchive, and each result must be identical.
    bool has_alternative = false;  // After a ReplayMismatch, rank 0 can try another replay.
    bool has_mixed_gap = false;    // As in WorkerLog.
    // Rank 0 has received the last answer from a process that lacked tasks, and then left its loop.
    bool has_unverified_last_answer = false;
    METACOMM_FIELDS(has_started_tasks, has_dropped_persistent_messages, is_complete, has_alternative,
                    has_mixed_gap, has_unverified_last_answer)
  };
  struct Consumption {
    std::optional<uint64_t> new_input_id;  // None if rank 0 knows that it is consumed.
    bool is_task = false;
  };

  // `deliver` may call HandleMatch.
  Replay(const MpiReissueRules& rules, double result_tolerance, const History& history, Deliverer deliver)
      : rules_(rules), result_tolerance_(result_tolerance), history_(history), deliver_(std::move(deliver)) {}

  void AddStep(Step step);
  void HandleMatch(Receipt receipt);
  // The program has seen the completion of the receive.
  // `is_specific` says that the program has waited for this message's tag and for nothing else.
  Consumption HandleConsumption(Receipt receipt, bool is_specific = false);
  // A probe for `tag` has shown the program a message.
  void HandleProbe(Stall::Kind kind, int tag);
  // Throws if nothing can end the stall.
  void HandleStall(const Stall& stall);
  // The thread that takes the tasks is still in `stall`, even after HandleStall. Throws if that is a
  // deadlock.
  void CheckDeadlock(const Stall& stall);
  // Whether the program asks for a task while it ignores another one, or while rank 0 waits for it. If that
  // lasts, its loop depends on the omitted tasks.
  bool MayAwaitOmittedTask(const Stall& stall) const;

  MessageRole ClassifyOutput(const Envelope& envelope) const;
  // Returns false if the output is suppressed. Throws if it may depend on the omitted tasks.
  bool CheckOutput(MessageRole role, const Envelope& envelope, const Block& block, uint64_t checksum);

  // Whether an output is one of the results that preceded the first task.
  bool IsRequest(MessageRole role, uint64_t checksum) const {
    return role == MessageRole::kResult && opening_checksums_.contains(checksum);
  }
  bool has_alternative() const { return history_.has_alternative; }
  bool has_mixed_gap() const { return history_.has_mixed_gap; }
  bool has_omitted_inputs() const { return CountOmittedInputs() > 0 || has_taken_filler_; }
  bool has_repeated_all_outputs() const { return expected_outputs_.empty(); }
  bool has_open_task() const { return has_open_task_; }
  bool has_unanswered_task() const { return has_open_task_ && result_count_ == 0; }
  // The results since the latest task message.
  uint64_t result_count() const { return result_count_; }
  // Whether a repeated result differs beyond the tolerance, which is fatal except in a trial.
  bool has_failed_repetition() const { return has_failed_repetition_; }
  // Whether it has asked for no task since its latest result, although its loop has not counted them all.
  bool has_stopped_at_result() const {
    return !may_have_asked_for_task_ && !(has_taken_filler_ && CountOmittedInputs() == 0);
  }

 private:
  // The keys of prerequisites_ other than input ids.
  static constexpr uint64_t kFirstOutputKey = uint64_t{1} << 63;
  static constexpr uint64_t kWaitKey = UINT64_MAX;

  uint64_t CountOmittedInputs() const { return omitted_input_count_ + earlier_omitted_input_count_; }
  bool IsAnswerDue() const {
    return has_open_task_ && (rules_.result_message_count == 0 || owed_result_count_ > 0);
  }
  bool IsWithheld(const Step& step) const;
  // Returns whether it has delivered an input that ends `stall`.
  bool ReleaseSteps(const std::optional<Stall>& stall = {});
  void ReleaseStep(Step step);
  void CompletePrerequisite(uint64_t key);
  void OpenTask(bool is_filler, bool is_replayed);
  void CheckAnswerLength() const;
  void RecordLookup(Stall::Kind kind, int tag);
  bool AwaitsWithheldTask(const Stall& stall) const;
  bool DeliverFiller(const Stall& stall);
  bool OvertakePrerequisites(const Stall& stall);
  bool DropPrerequisites(const Stall& stall);
  void EndWait();
  void CompareResults(const Block& expected, const Block& block);
  bool SuppressOutput(MessageRole role, const Envelope& envelope, const Block& block, uint64_t checksum);
  void CheckNewOutput(MessageRole role, const Envelope& envelope, uint64_t checksum) const;

  const MpiReissueRules& rules_;
  const double result_tolerance_;
  const History history_;
  const Deliverer deliver_;
  std::deque<Step> withheld_steps_;
  // What the program must consume or send before it gets another task; true for an input that has matched.
  std::map<uint64_t, bool> prerequisites_;
  std::list<Step> expected_outputs_;  // The id is the key of the prerequisite.
  uint64_t next_output_key_ = kFirstOutputKey;
  std::optional<Step> wait_;  // The kWait or kIdle that still holds.
  // The key of a result that the program has yet to repeat, and that may have caused the inputs that follow.
  std::optional<uint64_t> awaited_result_key_;

  // Only in a process that follows one with tasks.
  std::set<uint64_t> task_addresses_;
  std::map<uint64_t, uint64_t> unconsumed_task_addresses_;  // By input id.

  std::vector<Step> fillers_;
  std::vector<Step> next_fillers_;
  uint64_t omitted_input_count_ = 0;          // Since the program last completed a prerequisite.
  uint64_t earlier_omitted_input_count_ = 0;  // Before that.
  bool may_filler_await_reply_ = false;
  bool has_taken_filler_ = false;
  bool is_in_filler_ = false;  // The latest task is one, so its results are suppressed.

  std::set<uint64_t> opening_checksums_;  // Of the results that precede the first task.
  uint64_t sent_count_ = 0;               // The new outputs.
  uint64_t sent_other_count_ = 0;         // Those that are not results.
  uint64_t result_count_ = 0;
  uint64_t task_message_count_ = 0;    // Since the latest result.
  uint64_t owed_result_count_ = 0;     // According to result_messages.
  uint64_t missing_result_count_ = 0;  // The same, with one for each task if that is "any".
  // By address and tag, since the latest consumption. A program may poll several receives in turn.
  std::map<std::pair<uint64_t, int>, uint32_t> poll_counts_;
  // By result_count_: the scalars that changed when a single task was repeated, such as run times.
  std::map<uint64_t, std::set<size_t>> varying_offsets_;
  bool holds_several_tasks_ = false;  // When it took the latest.
  uint32_t stall_count_before_replayed_tasks_ = 0;
  uint64_t latest_task_id_ = 0;
  uint64_t replayed_task_count_ = 0;  // The messages of earlier processes' tasks that are yet to be consumed.
  bool has_matched_since_task_ = false;     // A prerequisite.
  bool may_have_asked_for_task_ = false;    // Since the latest result.
  bool has_polled_since_task_ = false;      // For another task.
  std::optional<bool> polls_during_tasks_;  // Unknown until it has answered one.
  bool has_requested_next_task_ = false;    // Its latest result is a request, and directly follows a task.
  bool has_surplus_request_ = false;        // It stands for the first request of the next generation.
  bool may_have_consumed_stop_ = false;     // Its latest point-to-point input is no task.
  bool has_taken_task_ = false;
  bool has_taken_new_task_ = false;  // One that no earlier process is known to have taken.
  bool has_open_task_ = false;
  bool has_diverged_ = false;           // A result of the current answer differs in any bit.
  bool has_unverified_result_ = false;  // It could not be compared, so it may be that of another task.
  bool has_failed_repetition_ = false;
};

}  // namespace metacomm::mpi
