// Between a pilot and the agent on its submit host (docs/internals/batch-systems.md). The pilot dials, with
// the job's handshake, and sends kHello. The agent answers with kStart or kRefusal. Then they exchange the
// same messages as over srun.
#pragma once

#include "launcher/agent/agent_protocol.h"
#include "launcher/batch/allocation_manager.h"
#include "transport/connection.h"

namespace metacomm {

// The empty reply to a TaskReport with is_stopped. The agent has read all of the pilot's states and output.
constexpr AgentMessageType kPilotExitMessage = AgentMessageType::kOutputPosition;

// The content of a frame of type kPilot.
struct PilotMessage {
  AgentMessageType type = AgentMessageType::kHello;
  SharedBytes body;
  METACOMM_FIELDS(type, body)
};

inline void SendPilotMessage(Connection& connection, AgentMessageType type, ByteView body) {
  connection.Send(FrameType::kPilot, Serialize(PilotMessage{type, SharedBytes::Copy(body)}));
}

// What a pilot needs in order to connect. It has the job's secret, so it is only ever in a file of mode 0600.
struct PilotTicket {
  uint64_t job_id = 0;
  std::string secret;
  ClientIdentity identity;
  SocketAddress address;
  BatchSystemKind system = BatchSystemKind::kPbs;
  std::string name_prefix;  // Of JobNames.
  Duration connection_timeout{};
  METACOMM_FIELDS(job_id, secret, identity, address, system, name_prefix, connection_timeout)
};

// One node of a job. It has the slots from first_slot, of total_slot_count.
struct PilotTask {
  uint32_t index = 0, count = 1;
  uint32_t first_slot = 0, slot_count = 1, total_slot_count = 1;
  bool slots_are_cores = false;
  std::string host;
  uint64_t memory_size = 0;  // See JobPlacement.
  METACOMM_FIELDS(index, count, first_slot, slot_count, total_slot_count, slots_are_cores, host, memory_size)
};

struct PilotHello {
  uint64_t agent_id = 0;
  RequestId request_id = 0;
  PilotTask task;
  Variables settings;  // SelectSettings of its environment.
  METACOMM_FIELDS(agent_id, request_id, task, settings)
};

// The body of kStart. A pilot has no ranks before it, so one that the batch system starts again is harmless.
struct PilotGrant {
  AgentPlan plan;
  RunIdentity run;
  uint64_t session = 0;
  std::string job_text;
  std::string directory, code_directory;  // Empty if the node does not see the submit host's files.
  Variables variables;                    // They replace the pilot's settings.
  std::optional<Duration> remaining_time;
  Duration idle_timeout{};
  METACOMM_FIELDS(plan, run, session, job_text, directory, code_directory, variables, remaining_time,
                  idle_timeout)
};

// The body of kDirective.
struct PilotDirective {
  Directive directive;
  bool is_output_paused = false;
  METACOMM_FIELDS(directive, is_output_paused)
};

// Where a node without a shared file system has metacomm and its files, below the job's scratch directory.
constexpr const char* kPilotInstallationDirectory = ".metacomm";

}  // namespace metacomm
