#include "result_log/replication/log_replicator.h"

#include <fmt/format.h>

#include <algorithm>

#include "result_log/reader/verification.h"

namespace metacomm {

LogReplicator::LogReplicator(LogStore& store, Executor& executor, const ReplicationOptions& options,
                             SendFunction send, std::function<void()> on_progress, TimePoint now)
    : store_(store),
      executor_(executor),
      options_(options),
      send_(std::move(send)),
      on_progress_(std::move(on_progress)),
      scrubber_(store, executor, on_progress_),
      replicas_(options.replica_count),
      start_time_(now),
      now_(now),
      previous_epoch_(store.promise().epoch) {
  // Without its commit file, this disk cannot tell whether it has lost saved records.
  if (!store.had_commit_point()) store.SetTrusted(false);
  TakeEpoch(std::max(previous_epoch_ + 1, options.minimum_epoch));
}

void LogReplicator::Send(size_t index, ReplicationMessage message, ByteView head, const SharedBytes& body) {
  message.epoch = epoch_;
  ByteWriter writer;
  WriteValue(writer, message);
  writer.WriteRaw(head);
  send_(index, writer.bytes(), body);
}

void LogReplicator::TakeEpoch(uint64_t epoch) {
  epoch_ = epoch;
  store_.SetPromise(epoch, options_.incarnation, 0);
  for (size_t index = 0; index < replicas_.size(); ++index) {
    if (replicas_[index].is_connected) HandleConnect(index);
  }
}

void LogReplicator::HandleConnect(size_t index) {
  replicas_[index] = {.is_connected = true};
  Send(index, {.kind = Kind::kPromiseRequest, .position = store_.identity(), .value = options_.incarnation});
}

void LogReplicator::HandleDisconnect(size_t index) { replicas_[index] = {}; }

void LogReplicator::HandleTimer(TimePoint now) {
  now_ = now;
  SendProbes();
}

void LogReplicator::SendProbes() {
  ++probe_number_;
  for (size_t index = 0; index < replicas_.size(); ++index) {
    const Replica& replica = replicas_[index];
    if (replica.summary) Send(index, {.kind = Kind::kProbe, .value = probe_number_});
  }
}

void LogReplicator::HandleFrame(size_t index, const SharedBytes& frame) {
  const auto message = ReplicationMessage::Parse(frame);
  if (message.epoch != epoch_) return;  // It answers a request from before TakeEpoch.
  Replica& replica = replicas_[index];
  if (message.kind == Kind::kRejection) {
    HandleRejection(message.value);
  } else if (message.kind == Kind::kPromise && message.summary && !replica.summary) {
    HandlePromise(index, *message.summary);
  } else if (message.kind == Kind::kProbeReply && replica.summary) {
    replica.answered_probe = message.value;
  } else if (message.kind == Kind::kRecords && message.position == replica.fetch_position) {
    HandleRecords(index, message);
  } else if (message.kind == Kind::kFetch && replica.is_started) {
    Send(index, {.kind = Kind::kRecords, .position = message.position}, {},
         store_.ReadRecords(message.position));
  } else if (message.kind == Kind::kAcknowledgement && replica.is_started &&
             message.position <= replica.sent_position) {
    replica.acknowledged_position = message.position;
  } else {
    throw Error(ErrorCode::kProtocol, fmt::format("unexpected message of kind {} from replica {}",
                                                  static_cast<int>(message.kind), index));
  }
}

void LogReplicator::HandlePromise(size_t index, const LogSummary& summary) {
  // Another master has run since this disk was last used, or has saved more than this disk knows of.
  const bool has_other_master = summary.promised_epoch > previous_epoch_ && summary.promised_epoch != epoch_;
  const bool lacks_saved_records = !store_.GetHistory().Contains(summary.commit);
  if (!is_recovered_ &&
      (has_other_master || (lacks_saved_records && summary.commit > store_.commit_point()))) {
    store_.SetTrusted(false);
  }
  if (is_recovered_ && lacks_saved_records && !options_.accept_loss) {
    store_.SetTrusted(false);
    throw Error(ErrorCode::kCorruption,
                fmt::format("the result log in {} is older than that of replica {}, which has saved records "
                            "up to position {} of epoch {}; start the master again to catch up",
                            store_.directory().path(), index, summary.commit.position, summary.commit.epoch));
  }
  Replica& replica = replicas_[index];
  replica.summary = summary;
  replica.promise_time = now_;
  SendProbes();
  replica.required_probe = probe_number_;
}

void LogReplicator::HandleRejection(uint64_t promised_epoch) {
  store_.SetTrusted(false);
  if (is_recovered_) {
    throw Error(ErrorCode::kFenced,
                fmt::format("another master has taken over the result log: its epoch is {}, this one's is {}",
                            promised_epoch, epoch_));
  }
  TakeEpoch(std::max(promised_epoch, epoch_) + 1);
}

bool LogReplicator::FetchRecords(uint64_t position, const std::vector<size_t>& sources) {
  const auto is_fetching = [](const Replica& replica) { return replica.fetch_position.has_value(); };
  if (std::any_of(replicas_.begin(), replicas_.end(), is_fetching)) return true;
  for (const size_t index : sources) {
    if (replicas_[index].denied_position == position) continue;
    replicas_[index].fetch_position = position;
    Send(index, {.kind = Kind::kFetch, .position = position});
    return true;
  }
  return false;
}

void LogReplicator::HandleRecords(size_t index, const ReplicationMessage& message) {
  replicas_[index].fetch_position.reset();
  if (message.records.empty()) {
    replicas_[index].denied_position = message.position;
  } else if (!is_recovered_) {
    if (message.position == store_.state().end_position) store_.Repair(message.position, message.records);
  } else if (replicas_[index].is_started && message.position == scrubber_.GetDamagePosition()) {
    store_.Repair(message.position, message.records);
    LogMessage(fmt::format("repaired damage in {} from replica {}",
                           store_.directory().OpenSegments().DescribePosition(message.position), index));
    scrubber_.Resume();
  }
}

void LogReplicator::ThrowDamageError(uint64_t position) const {
  throw Error(
      ErrorCode::kCorruption,
      fmt::format("{}; {}. Restore the directory from a backup, or run `metacomm recover` to compute "
                  "the affected units again",
                  DescribeDamageAt(store_.directory(), position),
                  replicas_.empty() ? "the job has no log replica" : "no replica has an intact copy"));
}

void LogReplicator::Advance() {
  if (!is_recovered_) Recover();
  if (!is_recovered_) return;
  uint64_t replicated_position = replicas_.empty() ? UINT64_MAX : 0;
  for (size_t index = 0; index < replicas_.size(); ++index) {
    if (MayStart(index)) StartReplica(index);
    if (replicas_[index].is_started) SendRecords(index);
    replicated_position = std::max(replicated_position, replicas_[index].acknowledged_position);
  }
  // Every chunk belongs to this epoch, so earlier records are committed only together with its epoch record.
  if (store_.Commit(replicated_position)) {
    for (size_t index = 0; index < replicas_.size(); ++index) {
      if (replicas_[index].is_started) SendRecords(index);
    }
  }
  RepairDamage();
  if (!is_verified_ && scrubber_.IsFinished()) {
    is_verified_ = true;
    store_.RebuildState();
  }
  if (!is_ready_ && store_.commit_point().epoch == epoch_ && (is_verified_ || !options_.accept_loss)) {
    store_.SetTrusted(true);
    is_ready_ = true;
  }
}

// A replica with an empty or old disk may have forgotten a promise to a later master. That master has also
// fenced the other replicas, so their answers to a later probe show that there is none.
bool LogReplicator::MayStart(size_t index) const {
  const Replica& replica = replicas_[index];
  if (replica.is_started || !replica.summary) return false;
  if (replica.summary->is_trusted && now_ - replica.promise_time >= options_.quorum_timeout) return true;
  if (replica.summary->is_trusted && !is_ready_ && !HasAllPromises()) return true;  // Recovery has waited.
  return std::all_of(replicas_.begin(), replicas_.end(), [&](const Replica& other) {
    return &other == &replica || other.answered_probe >= replica.required_probe;
  });
}

void LogReplicator::StartReplica(size_t index) {
  Replica& replica = replicas_[index];
  replica.is_started = true;
  replica.sent_position = store_.GetHistory().FindDivergence(replica.summary->history);
  replica.acknowledged_position = replica.sent_position;
  Send(index, {.kind = Kind::kStart, .position = replica.sent_position});
}

void LogReplicator::SendRecords(size_t index) {
  Replica& replica = replicas_[index];
  const auto& chunks = store_.chunks();
  const uint64_t commit_position = store_.commit_point().epoch == epoch_ ? store_.commit_point().position : 0;
  const auto send_records = [&](ByteView head, const SharedBytes& body) {
    Send(index, {.kind = Kind::kAppend, .position = replica.sent_position, .value = commit_position}, head,
         body);
    replica.sent_position += head.size() + body.size();
    replica.sent_commit_position = commit_position;
  };
  const auto has_window = [&] {
    return replica.read_number == 0 &&
           replica.sent_position - replica.acknowledged_position < options_.window_size;
  };
  auto chunk = std::partition_point(chunks.begin(), chunks.end(), [&](const LogChunk& other) {
    return other.position < replica.sent_position;
  });
  for (; chunk != chunks.end() && chunk->position == replica.sent_position && has_window(); ++chunk) {
    send_records(chunk->head, chunk->body);
  }
  if (!has_window()) return;
  if (replica.sent_position < store_.synced_position()) return StartRead(index);
  if (replica.sent_commit_position < commit_position) send_records({}, {});
}

// A replica that has fallen behind the chunks in memory is served from the disk.
void LogReplicator::StartRead(size_t index) {
  Replica& replica = replicas_[index];
  if (replica.damage_position && scrubber_.IsPending(*replica.damage_position)) return;
  replica.damage_position.reset();
  replica.read_number = ++read_number_;
  const auto records = std::make_shared<SharedBytes>();
  executor_.Submit(
      Executor::Queue::kRead,
      [this, records, position = replica.sent_position, end_position = store_.synced_position()] {
        SegmentedStorage segments = store_.directory().OpenSegments();
        *records = ReadIntactRecords(segments, position, end_position, store_.options().read_size);
      },
      [this, records, index, read_number = read_number_](const std::optional<Error>&) {
        Replica& replica = replicas_[index];
        if (replica.read_number != read_number) return;
        replica.read_number = 0;
        if (records->empty()) {
          replica.damage_position = replica.sent_position;
          scrubber_.CheckRange(replica.sent_position, replica.sent_position + 1);
        } else {
          replica.sent_commit_position = std::min(store_.commit_point().position, replica.sent_position);
          Send(index, {Kind::kAppend, 0, replica.sent_position, replica.sent_commit_position}, {}, *records);
          replica.sent_position += records->size();
        }
        on_progress_();
      });
}

void LogReplicator::RepairDamage() {
  const auto position = scrubber_.GetDamagePosition();
  if (!position) return;
  std::vector<size_t> sources;
  for (size_t index = 0; index < replicas_.size(); ++index) {
    if (replicas_[index].is_started) sources.push_back(index);
  }
  // A replica that is away may have the only intact copy.
  if (FetchRecords(*position, sources) || sources.size() < replicas_.size()) return;
  if (is_ready_ || !options_.accept_loss) ThrowDamageError(*position);
  LogMessage("dropping damaged records from " +
             store_.directory().OpenSegments().DescribePosition(*position));
  if (!store_.DropDamage(*position)) ThrowDamageError(*position);
  scrubber_.Resume();
}

std::string LogReplicator::DescribeWait() const {
  std::vector<size_t> silent_replicas;
  for (size_t index = 0; index < replicas_.size(); ++index) {
    if (!replicas_[index].summary) silent_replicas.push_back(index);
  }
  const bool can_commit = std::any_of(replicas_.begin(), replicas_.end(),
                                      [](const Replica& replica) { return replica.is_started; });
  const bool is_damaged = scrubber_.GetDamagePosition().has_value();
  if (silent_replicas.empty() || (can_commit && !is_damaged)) return "";
  return fmt::format("the result log is waiting for replica {}{}", fmt::join(silent_replicas, " and "),
                     is_damaged                                  ? " to repair damage"
                     : silent_replicas.size() < replicas_.size() ? ", because a disk is new, copied or old"
                                                                 : "");
}

}  // namespace metacomm
