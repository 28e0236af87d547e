// Workers inside a Slurm allocation. For each, the agent on the submit host runs one `srun`, which requests
// the nodes and starts `metacomm allocation-task` on each. Directives go to the tasks over srun's standard
// input; their process states and output come back over its standard output. Nothing connects to a compute
// node.
#pragma once

#include <map>

#include "launcher/agent/agent_protocol.h"

namespace metacomm {

// The agent repeats its directive this often, which shows the tasks that srun is alive.
constexpr Duration kAllocationHeartbeatInterval = 1s;

// A busy task repeats its report this often, so that the report of a failed node expires.
constexpr Duration kBusyReportInterval = 5s;

// From a task, on change.
struct TaskReport {
  uint32_t task_index = 0;
  bool is_busy = false;                    // One of its workers has run a unit within the past second.
  bool is_stopped = false;                 // It exits at the next directive.
  std::optional<Duration> remaining_time;  // Of the allocation.
  std::string job_id;
  METACOMM_FIELDS(task_index, is_busy, is_stopped, remaining_time, job_id)
};

// Encodes one message of a task as lines that are short enough for srun to keep whole.
std::string FormatTaskMessage(uint32_t task_index, AgentMessageType type, ByteView body);

// Reassembles the messages in srun's standard output. Other lines, such as those of a prolog, are skipped.
class TaskMessageParser {
 public:
  using Handler = std::function<void(AgentMessageType, const SharedBytes&)>;
  void Parse(std::string_view text, const Handler& handle_message);

 private:
  std::string partial_line_;
  std::map<uint32_t, Bytes> partial_messages_;  // By task.
};

// The agent's side of one allocation: the states of its tasks and workers, and srun's input.
class Allocation {
 public:
  // `worker_states` is shared with the allocations before and after this one, which have the same ranks.
  Allocation(AgentCallbacks callbacks, std::map<Rank, ProcessState>& worker_states)
      : callbacks_(std::move(callbacks)), states_(worker_states) {}

  // Call before starting srun. Returns its standard input.
  FileDescriptor PrepareStart(const Directive& directive);
  void HandleOutput(std::string_view text);
  void SendDirective(const Directive& directive);
  // Call every kAllocationHeartbeatInterval.
  void SendHeartbeat();
  // The workers finish their running units and deliver their results, and then the allocation ends.
  void BeginRelease();
  // Call when srun has exited. Reports the workers that were still running as killed.
  void HandleExit();

  // Whether it got as far as starting its tasks.
  bool HasStarted() const { return has_started_; }
  // Whether its workers have ended for good, so that it is not renewed.
  bool HasFinished() const;
  bool IsBusy(TimePoint now) const;
  // The host of each worker that it has started.
  const std::map<Rank, std::string>& worker_hosts() const { return worker_hosts_; }
  // Slurm's; empty until a task has reported.
  const std::string& job_id() const { return job_id_; }
  bool HasBeenBusy() const { return has_been_busy_; }
  // Whether a worker has exited because no unit fits the remaining time.
  bool HasReleasedWorker() const { return has_released_worker_; }
  // Whether it takes no more work from `time` on.
  bool IsEndingBefore(TimePoint time) const { return has_released_worker_ || deadline_ <= time; }
  bool is_releasing() const { return is_releasing_; }

 private:
  void HandleTaskReport(const TaskReport& report);
  void UpdateState(ProcessState state);

  AgentCallbacks callbacks_;
  std::map<Rank, ProcessState>& states_;
  std::map<Rank, Incarnation> incarnations_;  // The latest that this allocation has stored in states_.
  Directive directive_;
  FileDescriptor input_;
  TaskMessageParser parser_;
  std::map<Rank, std::string> worker_hosts_;
  std::map<uint32_t, TimePoint> busy_tasks_;  // The expiry time of the report, by task index.
  std::string job_id_;
  TimePoint deadline_ = TimePoint::max();
  bool has_started_ = false, has_been_busy_ = false, has_released_worker_ = false, is_releasing_ = false;
};

}  // namespace metacomm
