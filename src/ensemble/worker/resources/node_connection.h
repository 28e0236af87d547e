// The connections between the nodes of one attempt (docs/internals/resources.md). Each begins with the
// attempt's token, and then carries the messages of message_socket.h.
#pragma once

#include <algorithm>
#include <set>

#include "base/system/file_descriptor.h"
#include "base/system/variables.h"
#include "ensemble/observer/fence_status.h"
#include "ensemble/observer/observed_files.h"
#include "wire/job_description.h"

namespace metacomm {

constexpr size_t kNodeTokenSize = 32;
constexpr Duration kNodeHeartbeatInterval = 250ms;
// A member's directory of host files and commands.
constexpr const char* kNodeDirectoryVariable = "METACOMM_NODE_DIRECTORY";

// The first message from the first node to a further one.
struct NodeAssignment {
  uint64_t unit_id = 0;
  std::vector<std::string> private_directories;  // They have the scratch directory and the staged files.
  std::set<std::string> host_names;              // Of the nodes that have joined.
  FenceExecution execution;
  METACOMM_FIELDS(unit_id, private_directories, host_names, execution)
};

// The answer.
struct NodeAddress {
  std::string host, slurm_name;
  SocketAddress address;    // Of its server of commands. Empty for the first node.
  uint16_t query_port = 0;  // There, its worker answers each NodeQuery with a NodeState.
  METACOMM_FIELDS(host, slurm_name, address, query_port)
};

// After that, both send single bytes.
enum class NodeSignal : uint8_t {
  kHeartbeat,
  kOutOfMemory,  // The member's processes on the sender have exceeded their memory.
  // From the first node, it ends the attempt. The answer means that no process is left, and a NodeReport
  // follows. Unless its epoch is 0, the node then awaits a NodeFenceEnding, and answers with the value of
  // Observer::EndFence.
  kEnded,
  kFence,  // A message follows: the granted epoch from the first node, or the FenceStatus from another.
};

struct NodeReport {
  AttemptReport observation;
  uint32_t fence_epoch = 0;    // As in FenceStatus.
  int outside_signal = 0;      // See Observer::GetOutsideSignal.
  bool is_terminated = false;  // Its worker has got SIGTERM from outside.
  METACOMM_FIELDS(observation, fence_epoch, outside_signal, is_terminated)
};

struct NodeFenceEnding {
  FenceEnding ending = FenceEnding::kFailure;
  uint32_t epoch = 0;  // The highest of all nodes.
  METACOMM_FIELDS(ending, epoch)
};

// The file `nodes` in the node directory.
struct NodeTable {
  std::string token;
  std::vector<NodeAddress> nodes;
  METACOMM_FIELDS(token, nodes)
};

// The first message of metacomm-rsh.
struct RemoteCommand {
  std::string script, directory;
  Variables variables;
  METACOMM_FIELDS(script, directory, variables)
};
// Each later message is this byte and the data. Empty kInput ends the input, and kStatus has one byte.
enum class RemoteStream : uint8_t { kInput, kOutput, kError, kStatus };
void SendStreamData(int socket, RemoteStream stream, ByteView data);

void SendNodeSignal(int socket, NodeSignal signal);
void SendNodeSignal(int socket, NodeSignal signal, ByteView message);
// The sockets block. Throws kSystem.
FileDescriptor ConnectToNode(const SocketAddress& address, const std::string& token, Duration timeout);
// Returns whether the peer of an accepted socket has sent `token` within `timeout`.
bool AuthenticateNode(int socket, const std::string& token, Duration timeout);
// A `timeout` of zero is unlimited.
void SetReceiveTimeout(int socket, Duration timeout);
// Returns whether the descriptor has the poll `events`, or an error, within `timeout`.
bool WaitForDescriptor(int descriptor, int16_t events, Duration timeout);

}  // namespace metacomm
