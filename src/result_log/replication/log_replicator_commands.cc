// The records that the log appends by itself: the holders' queued commands, and heartbeats.
#include <utility>

#include "result_log/replication/log_replicator.h"

namespace metacomm {
namespace {

constexpr int kHeartbeatsPerTimeout = 8;

}  // namespace

void LogReplicator::AppendCommands() {
  if (!std::exchange(has_new_commands_, false)) return;
  std::map<uint64_t, const SteeringCommand*> commands;
  for (const SteeringCommand& command : poller_.commands()) commands[command.id] = &command;
  for (const auto& [index, follower] : followers_) {
    for (const SteeringCommand& command : follower.commands) commands[command.id] = &command;
  }
  SteeringState requested;
  for (const auto& [id, command] : commands) {
    if (store_.state().steering.Contains(*command)) continue;
    if (is_ready_) {
      store_.Append(RecordType::kSteering, Serialize(*command));
      on_progress_();
    } else {
      requested.Apply(*command);
    }
  }
  is_cancel_requested_ = (is_ready_ ? store_.state().steering : requested).is_cancelled;
}

// Spares and holders that are catching up get it too, so that a command returns on any of them.
void LogReplicator::PublishSteering() {
  if (!next_steering_ && (!has_published_steering_ || store_.state().steering != committed_steering_)) {
    next_steering_ = store_.state().steering;
    next_steering_position_ = store_.state().end_position;
  }
  if (next_steering_ && next_steering_position_ <= store_.synced_commit_point().position) {
    committed_steering_ = *std::exchange(next_steering_, std::nullopt);
    has_published_steering_ = true;
    poller_.SetCommitted(committed_steering_);
    for (auto& [index, follower] : followers_) follower.has_steering = false;
  }
  for (auto& [index, follower] : followers_) {
    if (has_published_steering_ && follower.summary && !std::exchange(follower.has_steering, true))
      Send(index, {.kind = Kind::kSteering}, Serialize(committed_steering_));
  }
}

// A log that cannot commit gets one, and does not grow further.
void LogReplicator::AppendHeartbeat() {
  const uint64_t end_position = store_.state().end_position;
  if (std::exchange(idle_position_, end_position) != end_position) idle_time_ = clock_.GetTime();
  if (end_position == store_.commit_point().position && !store_.state().steering.end &&
      clock_.GetTime() - idle_time_ >= options_.holder_timeout / kHeartbeatsPerTimeout) {
    store_.Append(RecordType::kHeartbeat, {});
  }
}

}  // namespace metacomm
