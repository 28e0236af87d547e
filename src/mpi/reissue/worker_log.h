// What rank 0 keeps of one worker so that a new process can continue it: its events in their order, and the
// inputs that it has yet to receive.
//
// Only under stateless_workers is anything omitted: an answered task, which leaves a gap, and persistent
// messages that later ones have superseded. Events stay in memory while that may happen to them.
#pragma once

#include <set>

#include "mpi/reissue/event_store.h"

namespace metacomm::mpi {

class WorkerLog {
 public:
  // With `compares_answers`, a replay has the last omitted task, whose results the process must reproduce.
  WorkerLog(const MpiReissueRules& rules, bool compares_answers, LogStorage& storage)
      : rules_(rules), compares_answers_(compares_answers), store_(storage) {}

  // `block` must own its bytes. The result is valid until the input is received.
  Event& AddInput(const Envelope& envelope, Block block);
  // Returns null if the input has been received.
  const Event* FindPendingInput(uint64_t id) const;
  // Of a kReceive or kProbe, only the id is needed; throws kProtocol unless that input is pending. An
  // output's block must own its bytes.
  void RecordEvent(Event event);

  // No event may be recorded from here until ReadNextEvent has returned nullopt, or until the next call.
  void StartReplay();
  // Throws as LogFile::Read does.
  std::optional<Event> ReadNextEvent();

  // The first message of the oldest task that lacks results, or null.
  const Event* FindUnansweredTask() const;
  // The same, or else of a task whose answer may be incomplete.
  const Event* FindCurrentTask() const;

  const std::map<uint64_t, Event>& pending_inputs() const { return pending_inputs_; }  // By id.
  bool is_empty() const { return store_.is_empty() && tail_.empty(); }
  bool has_omitted_tasks() const { return gap_count_ > 0; }
  uint64_t answer_count() const { return answer_count_; }
  uint64_t stored_count() const { return stored_count_; }

 private:
  // The tasks that the worker has taken since it last had none.
  struct OpenTasks {
    Event first_input;
    std::optional<size_t> tail_index;  // Of their first event, while they may be omitted.
    uint64_t input_count = 0;
    uint64_t result_count = 0;
    bool ends_with_result = false;  // Otherwise a task of several messages may be incomplete.
  };

  MessageRole ClassifyInput(const Envelope& envelope);
  void CompleteInputEvent(Event& event);
  bool HasSeveralOpenTasks() const;
  bool AreOpenTasksAnswered() const;
  void HandleTaskInput(const Event& event);
  void HandleResult(Event& event);
  void HandleOtherEvent(const Event& event);
  void CloseOpenTasks();
  void DropSupersededEvents();
  void StoreTail();

  const MpiReissueRules& rules_;
  const bool compares_answers_;
  EventStore store_;
  std::vector<Event> tail_;  // The events after those in store_.
  std::map<uint64_t, Event> pending_inputs_;
  std::optional<OpenTasks> open_tasks_;
  std::set<uint64_t> probed_task_ids_;    // Of the pending inputs.
  std::optional<Event> held_selection_;   // It belongs with the receive that follows.
  uint32_t joint_receive_count_ = 0;      // The rest of those that one call has completed together.
  std::vector<Event> last_omitted_task_;  // At the end of the gap with the id gap_count_.
  std::deque<Event> next_replayed_events_;
  size_t next_tail_index_ = 0;
  uint64_t input_count_ = 0;
  uint64_t gap_count_ = 0;
  uint64_t answer_count_ = 0;
  uint64_t stored_count_ = 0;
  uint32_t prologue_message_count_ = 0;
};

}  // namespace metacomm::mpi
