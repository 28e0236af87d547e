// Workers inside a Slurm allocation. For each, the agent on the submit host runs one `srun`, which requests
// the nodes and starts `metacomm allocation-task` on each. Directives go to the tasks over srun's standard
// input; their process states and output come back over its standard output. Nothing connects to a compute
// node.
#pragma once

#include "launcher/agent/agent_protocol.h"

namespace metacomm {

// The agent repeats its directive this often, which shows the tasks that srun is alive.
constexpr Duration kAllocationHeartbeatInterval = 1s;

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

// The agent's side of one allocation after another: the states of their workers, and srun's input.
class Allocation {
 public:
  explicit Allocation(AgentCallbacks callbacks) : callbacks_(std::move(callbacks)) {}

  // Call before starting srun. Returns its standard input.
  FileDescriptor PrepareStart(const Directive& directive);
  void HandleOutput(std::string_view text);
  void SendDirective(const Directive& directive);
  // Call every kAllocationHeartbeatInterval.
  void SendHeartbeat();
  // Call when srun has exited. Reports the workers that were still running as killed.
  void HandleExit();
  void ReportAllStates() const;

  // Whether the current or last allocation got as far as starting its tasks.
  bool HasStarted() const { return has_started_; }
  // Whether its workers have ended for good, so that it is not renewed.
  bool HasFinished() const;

 private:
  void UpdateState(ProcessState state);

  AgentCallbacks callbacks_;
  Directive directive_;
  FileDescriptor input_;
  TaskMessageParser parser_;
  std::map<Rank, ProcessState> states_;
  bool has_started_ = false;
};

}  // namespace metacomm
