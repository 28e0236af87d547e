#pragma once

#include "result_log/replication/log_replica.h"
#include "result_log/storage/thread_executor.h"
#include "transport/holder_dialer.h"
#include "transport/listener.h"
#include "transport/timer.h"

namespace metacomm {

// Follows masters with the copy of the result log in context.data_directory. A replica listens at its address
// in the job. The origin has none, and dials the master that its ProcessRecord names.
// A full disk makes it wait, and any other disk error propagates from EventLoop::Run. Destroy it while the
// loop is not running.
class ReplicaServer {
 public:
  ReplicaServer(EventLoop& loop, const ProcessContext& context);
  ~ReplicaServer();

  uint16_t GetPort() const { return listener_->GetPort(); }
  // Blocks to write a final snapshot.
  void Close();

 private:
  void OpenReplica();
  // Runs `operation`, and closes the replica if that finds the disk full. The timer opens it again.
  void RunGuarded(const std::function<void()>& operation);
  void ReportFullDisk();
  void Send(uint64_t connection_id, ByteView header, const SharedBytes& payload);
  void AddConnection(std::unique_ptr<Connection> connection);
  void HandleFrame(uint64_t connection_id, const SharedBytes& frame);
  void RunTimer();
  void PollCommands();
  void DialMaster();

  EventLoop& loop_;
  const ProcessContext context_;
  HolderDialer dialer_;
  std::optional<ThreadExecutor> executor_;
  std::map<uint64_t, std::unique_ptr<Connection>> connections_;
  std::optional<LogReplica> replica_;  // Empty while it waits for space.
  // By connection id, of the masters that have asked meanwhile.
  std::map<uint64_t, uint64_t> waiting_epochs_;
  bool is_wait_reported_ = false;
  std::optional<Listener> listener_;
  uint64_t next_connection_id_ = 0;
  Timer timer_{loop_};
  Timer poll_timer_{loop_};
  Timer dial_timer_{loop_};
  std::optional<HolderIndex> dialed_index_;
  // Deferred callbacks may outlive this object, and hold it weakly.
  std::shared_ptr<bool> is_flush_deferred_ = std::make_shared<bool>(false);
};

// Runs a ReplicaServer until SIGTERM or SIGINT.
void RunReplica(const ProcessContext& context);

}  // namespace metacomm
