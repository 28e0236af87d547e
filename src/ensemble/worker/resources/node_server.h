#pragma once

#include <functional>

#include "ensemble/observer/observed_files.h"
#include "ensemble/protocol/resource_messages.h"
#include "ensemble/worker/resources/node_connection.h"

namespace metacomm {

struct NodeServerOptions {
  NodeInvitation invitation;
  std::string host;
  Variables variables;  // They replace those that a command brings from its node.
  Duration silence_timeout{};
  std::function<void(uint64_t unit_id)> begin_observation;
  uint16_t query_port = 0;  // NodeServer sets it.
};

// A child process on a further node of an attempt, which runs the commands of metacomm-rsh. It kills them
// and their descendants when the attempt ends, when the first node is silent, and when this process dies.
// This process's observer follows and fences them, and the first node gets its report.
class NodeServer {
 public:
  // Connects to the first node. Throws kSystem.
  explicit NodeServer(NodeServerOptions options);

  // Any thread may call it. It ends the attempt.
  void ReportExcessMemory() const { SendNodeSignal(socket_.get(), NodeSignal::kOutOfMemory); }
  // Blocks until no process of the attempt is left. Call it once, on the thread that has created this object.
  AttemptReport WaitForEnd();

 private:
  // Returns when the child process has ended, or has sent a signal.
  void AnswerQueries();

  pid_t pid_ = 0;
  FileDescriptor socket_, first_node_, query_listener_;
  const std::string token_;
  const Duration silence_timeout_;
  std::vector<std::string> own_private_directories_;
};

}  // namespace metacomm
