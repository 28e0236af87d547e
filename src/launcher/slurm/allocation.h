// Workers inside a Slurm allocation. The agent on the submit host runs one `srun`, which requests the nodes
// and starts `metacomm allocation-task` on each. Directives go to the tasks over srun's standard input; their
// process states and output come back over its standard output. Nothing connects to a compute node.
#pragma once

#include "launcher/agent/agent_protocol.h"

namespace metacomm {

// The command that requests the allocation of `site` and runs `rank_command` on its nodes.
CommandLine MakeAllocationCommand(const SiteConfig& site, const CommandLine& rank_command);
// The inverse of MakeAllocationCommand.
CommandLine GetAllocationRankCommand(const CommandLine& allocation_command);
// Restores `rank_command` from the arguments that a task receives.
CommandLine UnescapeRankCommand(CommandLine command);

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
  FileDescriptor Begin(const Directive& directive);
  void HandleOutput(std::string_view text);
  void SendDirective(const Directive& directive);
  // Call when srun has exited. Reports the workers that were still running as killed.
  void End();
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
