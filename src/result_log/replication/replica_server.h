#pragma once

#include "result_log/replication/log_replica.h"
#include "result_log/storage/thread_executor.h"
#include "transport/listener.h"
#include "transport/timer.h"

namespace metacomm {

// Serves replica `context.rank` of the result log from context.data_directory, at its address in the job.
// A disk error propagates from EventLoop::Run. Destroy it while the loop is not running.
class ReplicaServer {
 public:
  ReplicaServer(EventLoop& loop, const ProcessContext& context);
  ~ReplicaServer();

  uint16_t GetPort() const { return listener_.GetPort(); }
  // Blocks to write a final checkpoint.
  void Close() { replica_.Close(); }

 private:
  void AcceptConnection(std::unique_ptr<Connection> connection);
  void HandleFrame(uint64_t connection_id, const SharedBytes& frame);
  void RunTimer();

  EventLoop& loop_;
  ThreadExecutor executor_;
  std::map<uint64_t, std::unique_ptr<Connection>> connections_;
  LogReplica replica_;
  Listener listener_;
  uint64_t next_connection_id_ = 0;
  Timer timer_{loop_};
  // Deferred callbacks may outlive this object, and hold it weakly.
  std::shared_ptr<bool> is_flush_deferred_ = std::make_shared<bool>(false);
};

// Runs a ReplicaServer until SIGTERM or SIGINT.
void RunReplica(const ProcessContext& context);

}  // namespace metacomm
