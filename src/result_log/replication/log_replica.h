#pragma once

#include "result_log/replication/command_poller.h"
#include "result_log/replication/replication_message.h"
#include "result_log/storage/log_scrubber.h"

namespace metacomm {

// The replica's side of the replication protocol, without threads, sockets or a clock.
class LogReplica {
 public:
  // `send` names a connection by the id given to HandleFrame; it drops frames for a closed one. `on_error`
  // reports a failed background write, after which the replica answers nothing and its process should exit.
  LogReplica(FileSystem& file_system, Executor& executor, LogOptions options, SendFunction send,
             std::function<void(const Error&)> on_error);

  // `connection_id` is unique for each connection. After kProtocol the caller closes the connection; after
  // any other exception it destroys this object.
  void HandleFrame(uint64_t connection_id, const SharedBytes& frame);
  // Starts to sync the appended records. Call it after each round of frames.
  void Flush() { store_.Flush(); }
  // Call it about once a second.
  void HandleTimer();
  // Call it about every 100 ms.
  void PollCommands() { poller_.StartPoll(); }
  // Blocks to write a final snapshot.
  void Close() { store_.Close(); }

  const LogStore& store() const { return store_; }

 private:
  using Kind = ReplicationMessage::Kind;

  void HandlePromiseRequest(uint64_t connection_id, const ReplicationMessage& message);
  void HandleSteering(const ReplicationMessage& message);
  void HandleStart(uint64_t position);
  void HandleRepair(const ReplicationMessage& message);
  void HandleSync();
  void HandleScrubStop();
  void SendScrubProgress();
  void RequestRepair();
  void SendCommands();
  void SendToMaster(ReplicationMessage message, const SharedBytes& records = {});

  SendFunction send_;
  std::function<void(const Error&)> on_error_;
  LogStore store_;
  LogScrubber scrubber_;
  CommandPoller poller_;
  std::optional<uint64_t> master_connection_;
  std::optional<uint64_t> requested_scrub_position_;
  bool is_started_ = false;  // The master of master_connection_ has sent kStart.
  bool has_started_scrubber_ = false;
  bool has_failed_ = false;
  bool has_reported_full_disk_ = false;      // On master_connection_.
  std::optional<uint64_t> denied_position_;  // The master had no intact copy; it may repair its own first.
  uint64_t master_commit_position_ = 0;
};

}  // namespace metacomm
