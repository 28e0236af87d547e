// The records that the log appends by itself: the holders' queued commands, and heartbeats.
#pragma once

#include "result_log/replication/command_poller.h"
#include "result_log/replication/follower_set.h"

namespace metacomm {

class CommandReplicator {
 public:
  // `on_progress` asks for a call of AppendCommands, and for a flush.
  CommandReplicator(LogStore& store, Executor& executor, const ReplicationOptions& options,
                    const FollowerSet& followers, std::function<void()> on_progress);

  void HandleQueue(HolderIndex index, std::vector<SteeringCommand> commands);
  void HandleDisconnect(HolderIndex index);
  void HandleTimer();
  // The master has committed its epoch. Until then, nothing is appended.
  void HandleReady() { is_ready_ = has_new_commands_ = true; }
  void AppendCommands();
  // Tells the holders which commands are committed. HandleTimer calls it too.
  void PublishSteering();

  // Whether this launch has a kCancel command. It needs no commit, nor a log that is ready.
  bool is_cancel_requested() const { return is_cancel_requested_; }
  const SteeringState& committed_steering() const { return committed_steering_; }

 private:
  void AppendHeartbeat();

  LogStore& store_;
  const ReplicationOptions& options_;
  const FollowerSet& followers_;
  std::function<void()> on_progress_;
  CommandPoller poller_;
  std::map<HolderIndex, std::vector<SteeringCommand>> follower_queues_;
  SteeringState committed_steering_;
  std::set<HolderIndex> informed_followers_;    // They have been sent committed_steering_.
  std::optional<SteeringState> next_steering_;  // As of next_steering_position_.
  uint64_t next_steering_position_ = 0;
  uint64_t idle_position_ = 0;  // The log has ended here since idle_time_.
  TimePoint idle_time_;
  bool is_ready_ = false;
  bool has_new_commands_ = true;
  bool has_published_steering_ = false;
  bool is_cancel_requested_ = false;
};

}  // namespace metacomm
