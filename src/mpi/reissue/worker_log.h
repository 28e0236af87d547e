// What rank 0 keeps of one worker so that a new process can continue it. No I/O.
//
// The trace has the inputs that the worker's program has consumed and the outputs that it has sent, in
// program order. Answered tasks are cut from it, and leave a gap. Nothing else is, unless it is declared
// persistent and has been superseded, so a table that declares too little costs memory and time, but no
// answer.
#pragma once

#include <map>
#include <set>

#include "mpi/reissue/last_answer.h"
#include "mpi/reissue/step.h"

namespace metacomm::mpi {

class WorkerLog {
 public:
  // After `max_cut_count` cuts, answered tasks are kept.
  explicit WorkerLog(const MpiReissueRules& rules, uint64_t max_cut_count = UINT64_MAX)
      : rules_(rules), max_cut_count_(max_cut_count) {}

  // `block` must own its bytes. The result is valid until the input is consumed.
  const Step& AddInput(const Envelope& envelope, Block block);
  // Gives the latest input other storage with the same bytes.
  void ReplaceLatestBytes(SharedBytes bytes) {
    unconsumed_inputs_.at(input_count_).block.bytes = std::move(bytes);
  }
  // Returns null if the input has been consumed.
  const Step* FindUnconsumedInput(uint64_t id) const;
  // Throws kProtocol if no such input is unconsumed.
  void RecordConsumption(uint64_t id);
  // `block` must own its bytes. It is kept while it is a part of the latest answer.
  void RecordOutput(MessageRole role, const Envelope& envelope, Block block, uint64_t checksum);

  // The steps for a new process, unconsumed inputs included. With `repeats_answered_task`, the latest gap
  // ends before its last task and Entry::nonzero_task, so that the process must reproduce those answers.
  std::vector<Step> MakeReplay(bool repeats_answered_task) const;
  // The same without gaps, from the worker's steps in the StepArchive.
  std::vector<Step> MakeCompleteReplay(std::vector<Step> archived_steps) const;
  // The first message of the oldest task that lacks results, or null.
  const Step* FindUnansweredTask() const;
  // The same, or else of a task whose answer may be incomplete.
  const Step* FindCurrentTask() const;
  // The latest answer, if the worker has taken no task since.
  std::optional<LastAnswer> FindLastAnswer() const { return answers_.current(); }
  // Whether the worker has sent results while it held several tasks, and has yet to answer them all.
  bool HasAmbiguousResults() const {
    return open_tasks_ && open_tasks_->result_count > 0 && rules_.task_message_count != 0 &&
           open_tasks_->input_count > rules_.task_message_count;
  }
  // Whether a gap has tasks of several communicators, which no one filler can replace.
  bool has_mixed_gap() const { return has_mixed_gap_; }
  bool has_omitted_tasks() const { return has_omitted_tasks_; }

  bool has_started_tasks() const { return has_started_tasks_; }
  bool has_dropped_persistent_messages() const { return has_dropped_persistent_messages_; }
  uint64_t answer_count() const { return answer_count_; }
  size_t size() const { return trace_.size(); }

 private:
  struct Entry {
    Step step;
    std::vector<Step> last_task;  // Of a gap: the inputs, which are its fillers, and the results.
    // If those results are all zero, as they may be whatever the worker's state: the last task with others.
    std::vector<Step> nonzero_task;
    bool follows_dropped_step = false;  // So its tasks may have other results in a replay.
  };
  // The tasks that the worker has taken since it last had none.
  struct OpenTasks {
    size_t first_index = 0;  // In the trace.
    uint64_t input_count = 0;
    uint64_t result_count = 0;
    uint64_t unconfirmed_input_count = 0;
    bool ends_with_result = false;  // Otherwise a task of several messages may be incomplete.
    bool has_other_steps = false;
    bool has_answer = false;  // A result that is no request for work.
  };

  MessageRole ClassifyInput(const Envelope& envelope);
  bool AreOpenTasksAnswered() const;
  void CutTasksIfAnswered();
  bool MayBeSentinel(const Step& input);
  void CutOpenTasks();
  bool MayPrecedeReply(size_t gap_index) const;
  bool MayPrecedeOtherMessage(std::span<const Entry> following) const;
  std::vector<Entry> RestoreCutTasks(bool repeats_answered_task) const;
  std::vector<Step> OrderSteps(const std::vector<Entry>& trace) const;
  void AppendOtherStep(Step step);
  void DropSupersededSteps();

  const MpiReissueRules& rules_;
  const uint64_t max_cut_count_;
  std::vector<Entry> trace_;
  std::map<uint64_t, Step> unconsumed_inputs_;  // By id.
  std::optional<OpenTasks> open_tasks_;
  uint64_t input_count_ = 0;
  uint32_t prologue_message_count_ = 0;
  uint64_t answer_count_ = 0;
  AnswerTracker answers_;
  std::set<uint64_t> request_checksums_;  // Of the results that precede the first task.
  std::optional<uint64_t> sentinel_checksum_;
  bool has_had_answer_ = false;
  bool has_started_tasks_ = false;
  bool has_omitted_tasks_ = false;
  bool has_mixed_gap_ = false;
  bool have_counts_agreed_ = false;  // For several tasks at once.
  bool has_dropped_persistent_messages_ = false;
};

}  // namespace metacomm::mpi
