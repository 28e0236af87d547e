#include "result_log/replication/log_replica.h"

#include <utility>

namespace metacomm {

LogReplica::LogReplica(FileSystem& file_system, Executor& executor, LogOptions options, SendFunction send,
                       std::function<void(const Error&)> on_error)
    : send_(std::move(send)),
      on_error_(std::move(on_error)),
      store_(file_system, executor, std::move(options), "replica",
             {[this] { HandleSync(); },
              [this](const Error& error) {
                has_failed_ = true;
                on_error_(error);
              }}),
      scrubber_(store_, executor, [this] { HandleScrubStop(); }),
      poller_(store_.directory(), executor, [this] { SendCommands(); }) {}

void LogReplica::HandleFrame(uint64_t connection_id, const SharedBytes& frame) {
  if (has_failed_) return;
  const auto message = ReplicationMessage::Parse(frame);
  const Promise& promise = store_.promise();
  const bool is_request = message.kind == Kind::kPromiseRequest;
  if (message.epoch < promise.epoch ||
      (is_request && message.epoch == promise.epoch && message.value != promise.master_incarnation)) {
    return send_(connection_id,
                 Serialize(ReplicationMessage{Kind::kRejection, message.epoch, 0, promise.epoch}), {});
  }
  if (is_request) return HandlePromiseRequest(connection_id, message);
  if (connection_id != master_connection_ || message.epoch != promise.epoch) {
    throw Error(ErrorCode::kProtocol, "replication message on a connection that has no promise");
  }
  switch (message.kind) {
    case Kind::kProbe:
      if (std::exchange(has_reported_full_disk_, store_.is_disk_full()) != store_.is_disk_full())
        SendToMaster({.kind = Kind::kDiskState, .value = store_.is_disk_full()});
      SendScrubProgress();
      return SendToMaster({.kind = Kind::kProbeReply, .value = message.value});
    case Kind::kStart:
      return HandleStart(message.position);
    case Kind::kFetch: {
      const SharedBytes records = store_.ReadRecords(message.position);
      const uint64_t damage_end = records.empty() ? store_.FindDamageEnd(message.position) : 0;
      return SendToMaster({.kind = Kind::kRecords, .position = message.position, .value = damage_end},
                          records);
    }
    case Kind::kRecords:
      return HandleRepair(message);
    case Kind::kSteering:
      return HandleSteering(message);
    case Kind::kScrubRequest:
      if (!is_started_ || message.position > store_.synced_position()) break;
      requested_scrub_position_ = message.position;
      scrubber_.CheckPrefix(message.position);
      return HandleScrubStop();
    case Kind::kAppend:
      if (!is_started_ || message.position != store_.state().end_position) break;
      store_.AppendRecords(message.records);
      master_commit_position_ = message.value;
      store_.Commit(master_commit_position_);
      return;
    default:
      break;
  }
  throw Error(ErrorCode::kProtocol,
              "unexpected replication message of kind " + std::to_string(static_cast<int>(message.kind)));
}

void LogReplica::HandleTimer() {
  store_.HandleTimer();
  if (is_started_ && scrubber_.IsFinished()) store_.RebuildState();
  if (denied_position_ == scrubber_.GetDamagePosition()) RequestRepair();
}

void LogReplica::HandlePromiseRequest(uint64_t connection_id, const ReplicationMessage& message) {
  is_started_ = false;
  requested_scrub_position_.reset();
  store_.Drain();
  const LogSummary summary = store_.GetSummary();
  // A launch that finds a master only joins its run.
  store_.directory().RemoveCommands(
      [](const SteeringCommand& command) { return command.kind == SteeringCommand::Kind::kLaunch; });
  store_.directory().RemoveLatestMarker();
  store_.directory().RemoveTakeoverRequest();
  store_.SetPromise(message.epoch, message.value);
  master_connection_ = connection_id;
  master_commit_position_ = 0;
  has_reported_full_disk_ = false;
  // They precede the promise, so that a master has them before it can end the run.
  poller_.ReadQueue();
  if (!poller_.commands().empty()) SendCommands();
  SendToMaster({.kind = Kind::kPromise, .summary = summary});
}

void LogReplica::SendCommands() {
  if (master_connection_ && !has_failed_)
    SendToMaster({.kind = Kind::kCommands}, Serialize(poller_.commands()));
}

// A holder stores the end only with every result, and at once, because it is about to be stopped.
void LogReplica::HandleSteering(const ReplicationMessage& message) {
  auto steering = Deserialize<SteeringState>(message.records);
  if (!is_started_ || store_.state().steering.end != steering.end) steering.end.reset();
  if (steering.end) {
    store_.Drain();
    store_.directory().WriteCommittedSteering(steering);
  }
  poller_.SetCommitted(std::move(steering));
}

void LogReplica::HandleStart(uint64_t position) {
  if (is_started_ || position > store_.state().end_position) {
    throw Error(ErrorCode::kProtocol, "invalid replication start at position " + std::to_string(position));
  }
  if (position < std::max(store_.unchecked_end_position(), scrubber_.GetEndPosition())) {
    scrubber_.Cancel();
    has_started_scrubber_ = false;
  }
  store_.Truncate(position);
  is_started_ = true;
  if (!std::exchange(has_started_scrubber_, true)) scrubber_.CheckPrefix(store_.unchecked_end_position());
  RequestRepair();
  HandleSync();
}

void LogReplica::HandleSync() {
  if (!is_started_) return;
  SendToMaster({.kind = Kind::kAcknowledgement, .position = store_.synced_position()});
  store_.Commit(master_commit_position_);
}

void LogReplica::HandleScrubStop() {
  RequestRepair();
  SendScrubProgress();
}

void LogReplica::SendScrubProgress() {
  if (!requested_scrub_position_) return;
  const uint64_t position = std::min(scrubber_.checked_position(), *requested_scrub_position_);
  SendToMaster({.kind = Kind::kScrubReply, .position = position});
  if (position == *requested_scrub_position_) requested_scrub_position_.reset();
}

void LogReplica::RequestRepair() {
  const auto position = scrubber_.GetDamagePosition();
  if (position && is_started_) SendToMaster({.kind = Kind::kFetch, .position = *position});
}

void LogReplica::HandleRepair(const ReplicationMessage& message) {
  if (!is_started_ || message.position != scrubber_.GetDamagePosition()) return;
  const std::string location = store_.directory().OpenSegments().DescribePosition(message.position);
  if (message.records.empty()) {
    if (std::exchange(denied_position_, message.position) == message.position) return;
    return LogMessage("the master has no intact copy of the damaged record in " + location);
  }
  store_.Repair(message.position, message.records);
  LogMessage("repaired damage in " + location + " from the master");
  scrubber_.Resume();
}

void LogReplica::SendToMaster(ReplicationMessage message, const SharedBytes& records) {
  message.epoch = store_.promise().epoch;
  send_(*master_connection_, Serialize(message), records);
}

}  // namespace metacomm
