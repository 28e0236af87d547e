// The kinds of frame on a Connection (docs/internals/wire-format.md). Values are part of the wire protocol.
#pragma once

#include <cstdint>

namespace metacomm {

// Checked in every handshake. Increase it with any incompatible change to a frame or packet.
constexpr uint16_t kProtocolVersion = 6;

enum class FrameType : uint8_t {
  kHandshake = 1,            // wire/handshake.h; never passed to a frame handler.
  kHeartbeat = 2,            // Empty.
  kPacket = 3,               // wire/packet.h.
  kExitNotice = 4,           // Agent to gateway: ExitNotice.
  kExitAcknowledgement = 5,  // Gateway to agent: ProcessId.
  kMembership = 6,           // Between an MPI rank and a gateway: Membership.
  kEnsemble = 7,             // Ensemble protocol.
  kReplication = 8,          // Between the master and a log replica.
  kStreamOffer = 9,          // Between two ranks: the description of a StreamOffer, or empty.
  kStoredRuns = 11,          // From a replica that serves no run yet: a list of StoredRun.
  kAgentRanks = 12,          // Agent to gateway: wire/rank_restart.h.
  kRestartRank = 13,         // Gateway to agent: wire/rank_restart.h.
  kRunState = 14,            // Gateway to agent: wire/run_state.h.
  kSiteSurvey = 15,          // Between an agent and a gateway: wire/run_state.h.
  // Between the agents of the log's holders.
  kHolderReport = 16,  // HolderReport.
  kMirroredFile = 17,  // A part of a file.
  kMasterOutput = 18,  // To the origin: output of the master.
  kInputRequest = 19,  // To the master's holder: for a piece of the input files.
  kInputReply = 20,
  kCommands = 21,  // From a command in an output directory that has no agent: a list of SteeringCommand.
  kCommandsStored = 22,  // The reply. Empty.
  kHolderRelay = 23,     // Between a holder and a gateway: wire/holder_relay.h.
  // Between an agent and a worker or gateway: transport/tunnel.h. The other four travel only inside it.
  kTunnel = 24,
  kTunnelOpen = 25,     // From the agent: the ClientIdentity of the other end.
  kTunnelClose = 26,    // Empty.
  kWorkerSilence = 27,  // Agent to gateway; empty. It closes the tunnel, whose worker is dead.
  // Empty. The last frame of a tunnel in each direction, and the gateway's first on the direct connection
  // that continues it.
  kTunnelMove = 28,
  kCheckpoint = 32,   // Between a worker and a gateway or agent: ensemble/protocol/checkpoint_messages.h.
  kSharedChunk = 33,  // To an agent: a SharedChunkRequest. From it: a SharedChunk.
  kPilot = 60,        // Between a pilot and the agent on its submit host: launcher/agent/pilot_protocol.h.
};

}  // namespace metacomm
