#include "result_log/replication/command_replicator.h"

#include <utility>

namespace metacomm {
namespace {

constexpr int kHeartbeatsPerTimeout = 8;

}  // namespace

CommandReplicator::CommandReplicator(LogStore& store, Executor& executor, const ReplicationOptions& options,
                                     const FollowerSet& followers, std::function<void()> on_progress)
    : store_(store),
      options_(options),
      followers_(followers),
      on_progress_(std::move(on_progress)),
      poller_(store.directory(), executor, [this] {
        has_new_commands_ = true;
        on_progress_();
      }) {}

void CommandReplicator::HandleQueue(HolderIndex index, std::vector<SteeringCommand> commands) {
  follower_queues_[index] = std::move(commands);
  has_new_commands_ = true;
}

void CommandReplicator::HandleDisconnect(HolderIndex index) {
  follower_queues_.erase(index);
  informed_followers_.erase(index);
}

void CommandReplicator::HandleTimer() {
  poller_.StartPoll();
  if (!is_ready_) return;
  PublishSteering();
  if (options_.has_takeover) AppendHeartbeat();
}

void CommandReplicator::AppendCommands() {
  if (!std::exchange(has_new_commands_, false)) return;
  std::map<uint64_t, const SteeringCommand*> commands;
  for (const SteeringCommand& command : poller_.commands()) commands[command.id] = &command;
  for (const auto& [index, queue] : follower_queues_) {
    for (const SteeringCommand& command : queue) commands[command.id] = &command;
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
void CommandReplicator::PublishSteering() {
  if (!next_steering_ && (!has_published_steering_ || store_.state().steering != committed_steering_)) {
    next_steering_ = store_.state().steering;
    next_steering_position_ = store_.state().end_position;
  }
  if (next_steering_ && next_steering_position_ <= store_.synced_commit_point().position) {
    committed_steering_ = *std::exchange(next_steering_, std::nullopt);
    has_published_steering_ = true;
    poller_.SetCommitted(committed_steering_);
    informed_followers_.clear();
  }
  for (const auto& [index, follower] : followers_.entries()) {
    if (has_published_steering_ && follower.summary && informed_followers_.insert(index).second)
      followers_.Send(index, {.kind = ReplicationMessage::Kind::kSteering}, Serialize(committed_steering_));
  }
}

// A log that cannot commit gets one, and does not grow further.
void CommandReplicator::AppendHeartbeat() {
  const uint64_t end_position = store_.state().end_position;
  if (std::exchange(idle_position_, end_position) != end_position) idle_time_ = followers_.GetTime();
  if (end_position == store_.commit_point().position && !store_.state().steering.end &&
      followers_.GetTime() - idle_time_ >= options_.holder_timeout / kHeartbeatsPerTimeout) {
    store_.Append(RecordType::kHeartbeat, {});
  }
}

}  // namespace metacomm
