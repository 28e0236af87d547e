#pragma once

#include "ensemble/protocol/resource_messages.h"
#include "ensemble/worker/resources/node_connection.h"

namespace metacomm {

struct NodeServerOptions {
  NodeInvitation invitation;
  std::string host;
  Variables variables;  // They replace those that a command brings from its node.
  Duration silence_timeout{};
};

// A child process on a further node of an attempt, which runs the commands of metacomm-rsh. It kills them
// and their descendants when the attempt ends, when the first node is silent, and when this process dies.
class NodeServer {
 public:
  // Throws kSystem.
  explicit NodeServer(const NodeServerOptions& options);

  // Any thread may call it. It ends the attempt.
  void ReportExcessMemory() const { SendNodeSignal(socket_.get(), NodeSignal::kOutOfMemory); }
  // Blocks until no process of the attempt is left.
  void WaitForEnd() const;

 private:
  pid_t pid_ = 0;
  FileDescriptor socket_;
};

}  // namespace metacomm
