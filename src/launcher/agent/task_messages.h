// The messages between an agent and the tasks of its srun. Directives go over srun's standard input; process
// states and output come back over its standard output. Nothing connects to a compute node.
#pragma once

#include <map>

#include "launcher/agent/agent_protocol.h"

namespace metacomm {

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

}  // namespace metacomm
