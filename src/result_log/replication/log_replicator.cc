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
      poller_(store.directory(), executor,
              [this] {
                has_new_commands_ = true;
                on_progress_();
              }),
      clock_(options.holder_timeout / 4, now) {
  for (HolderIndex index = 0; index <= options.replica_count; ++index) {
    if (index != own_index_ && !options.retired_holders.contains(index))
      followers_[index] = {.heard_time = now};
  }
  TakeEpoch(std::max(store.promise().epoch + 1, options.minimum_epoch));
}

void LogReplicator::Send(HolderIndex index, ReplicationMessage message, ByteView head,
                         const SharedBytes& body) {
  message.epoch = epoch_;
  ByteWriter writer;
  WriteValue(writer, message);
  writer.WriteRaw(head);
  send_(index, writer.bytes(), body);
}

void LogReplicator::TakeEpoch(uint64_t epoch) {
  epoch_ = epoch;
  store_.SetPromise(epoch, options_.incarnation);
  for (const auto& [index, follower] : followers_) {
    if (follower.is_connected) HandleConnect(index);
  }
}

void LogReplicator::HandleConnect(HolderIndex index) {
  HandleDisconnect(index);
  followers_.at(index).is_connected = true;
  Send(index, {.kind = Kind::kPromiseRequest, .value = options_.incarnation});
}

void LogReplicator::HandleDisconnect(HolderIndex index) {
  Follower& follower = followers_.at(index);
  follower = {.heard_time = follower.heard_time};
}

void LogReplicator::HandleTimer(TimePoint now) {
  clock_.Update(now);
  for (auto& [index, follower] : followers_) {
    if (follower.acknowledged_position == follower.sent_position) follower.progress_time = clock_.GetTime();
  }
  SendProbes();
  poller_.StartPoll();
  if (!is_ready_) return;
  PublishSteering();
  ScrubOldRecords();
  if (options_.has_takeover) AppendHeartbeat();
}

void LogReplicator::SendProbes() {
  ++probe_number_;
  for (const auto& [index, follower] : followers_) {
    if (follower.summary) Send(index, {.kind = Kind::kProbe, .value = probe_number_});
  }
}

void LogReplicator::HandleFrame(HolderIndex index, const SharedBytes& frame) {
  const auto message = ReplicationMessage::Parse(frame);
  if (message.epoch != epoch_) return;  // It answers a request from before TakeEpoch.
  Follower& follower = followers_.at(index);
  // It is no sign of life, so that a spare replaces a voter that cannot open its log.
  if (message.kind == Kind::kDiskState) {
    follower.is_disk_full = message.value != 0;
    return;
  }
  follower.heard_time = clock_.GetTime();
  if (message.kind == Kind::kRejection) {
    HandleRejection(message.value);
  } else if (message.kind == Kind::kPromise && message.summary && !follower.summary) {
    HandlePromise(index, *message.summary);
  } else if (message.kind == Kind::kCommands) {
    follower.commands = Deserialize<std::vector<SteeringCommand>>(message.records);
    has_new_commands_ = true;
  } else if (message.kind == Kind::kProbeReply && follower.summary) {
    follower.answered_probe = message.value;
  } else if (message.kind == Kind::kRecords && message.position == follower.fetch_position) {
    HandleRecords(index, message);
  } else if (message.kind == Kind::kFetch && follower.is_started) {
    const SharedBytes records = store_.ReadRecords(message.position);
    // The end of the run waits for that follower's repair, which then needs this disk's.
    if (records.empty() && message.position < follower.requested_scrub_position)
      scrubber_.CheckRange(message.position, message.position + 1);
    Send(index, {.kind = Kind::kRecords, .position = message.position}, {}, records);
  } else if (message.kind == Kind::kScrubReply && message.position <= follower.requested_scrub_position) {
    follower.scrubbed_position = message.position;
  } else if (message.kind == Kind::kAcknowledgement && follower.is_started &&
             message.position <= follower.sent_position) {
    if (std::exchange(follower.acknowledged_position, message.position) < message.position)
      follower.progress_time = clock_.GetTime();
  } else {
    throw Error(ErrorCode::kProtocol, fmt::format("unexpected message of kind {} from holder {}",
                                                  static_cast<int>(message.kind), index));
  }
}

void LogReplicator::HandlePromise(HolderIndex index, const LogSummary& summary) {
  // Even an accepted loss does not shorten the longer of two logs.
  if (is_recovered_ && !store_.GetHistory().Contains(summary.commit) &&
      (!options_.accept_loss || summary.GetSavedSize() > store_.state().end_position)) {
    throw Error(ErrorCode::kCorruption,
                fmt::format("the result log in {} is older than that of holder {}, which has saved records "
                            "up to position {} of epoch {}; start the master again to catch up",
                            store_.directory().path(), index, summary.commit.position, summary.commit.epoch));
  }
  followers_.at(index).summary = summary;
  SendProbes();
  confirming_probe_ = probe_number_;
}

void LogReplicator::HandleRejection(uint64_t promised_epoch) {
  if (is_recovered_) {
    throw Error(ErrorCode::kFenced,
                fmt::format("another master has taken over the result log: its epoch is {}, this one's is {}",
                            promised_epoch, epoch_));
  }
  TakeEpoch(std::max(promised_epoch, epoch_) + 1);
}

bool LogReplicator::FetchRecords(uint64_t position, const std::vector<HolderIndex>& sources) {
  const auto is_fetching = [](const auto& entry) { return entry.second.fetch_position.has_value(); };
  if (std::ranges::any_of(followers_, is_fetching)) return true;
  for (const HolderIndex index : sources) {
    if (followers_.at(index).denied_position == position) continue;
    followers_.at(index).fetch_position = position;
    Send(index, {.kind = Kind::kFetch, .position = position});
    return true;
  }
  return false;
}

void LogReplicator::HandleRecords(HolderIndex index, const ReplicationMessage& message) {
  followers_.at(index).fetch_position.reset();
  if (message.records.empty()) {
    followers_.at(index).denied_position = message.position;
    followers_.at(index).denied_end_position = message.value;
  } else if (!is_recovered_) {
    if (message.position == store_.state().end_position) AdoptRecords(index, message.records);
  } else if (followers_.at(index).is_started && message.position == scrubber_.GetDamagePosition()) {
    store_.Repair(message.position, message.records);
    LogMessage(fmt::format("repaired damage in {} from holder {}",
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
                  followers_.empty() ? "the job has no log replica" : "no replica has an intact copy"));
}

void LogReplicator::Advance() {
  if (!is_recovered_) Recover();
  if (!is_recovered_) return AppendCommands();
  Commit();
  UpdateVoters();
  for (const auto& [index, follower] : followers_) {
    if (follower.summary && !follower.is_started && NeedsCopy(index)) StartFollower(index);
    if (follower.is_started) SendRecords(index);
  }
  RepairDamage();
  if (scrubber_.IsFinished()) {
    is_verified_ = true;
    store_.RebuildState();
  }
  if (!is_ready_ && store_.commit_point().epoch == epoch_ && (is_verified_ || !options_.accept_loss)) {
    store_.directory().RemoveLatestMarker();
    is_ready_ = has_new_commands_ = true;
    is_unproven_ = false;
  }
  AppendCommands();
}

// Every chunk belongs to this epoch, so earlier records are committed only together with its epoch record.
void LogReplicator::Commit() {
  // A commit frees the chunks, which a follower would then have to read from the disk.
  for (const auto& [index, follower] : followers_) {
    if (follower.is_started) SendRecords(index);
  }
  store_.Commit(store_.state().holder_set.GetQuorumValue([this](HolderIndex index, uint64_t token) {
    if (index == own_index_) return token == store_.token() ? store_.synced_position() : 0;
    const auto entry = followers_.find(index);
    const bool has_token =
        entry != followers_.end() && entry->second.summary && entry->second.summary->token == token;
    return has_token ? entry->second.acknowledged_position : 0;
  }));
}

void LogReplicator::StartFollower(HolderIndex index) {
  Follower& follower = followers_.at(index);
  follower.is_started = true;
  follower.progress_time = clock_.GetTime();
  follower.sent_position = store_.GetHistory().FindDivergence(follower.summary->history);
  follower.acknowledged_position = follower.sent_position;
  Send(index, {.kind = Kind::kStart, .position = follower.sent_position});
}

void LogReplicator::SendRecords(HolderIndex index) {
  Follower& follower = followers_.at(index);
  const auto& chunks = store_.chunks();
  const uint64_t commit_position = store_.commit_point().epoch == epoch_ ? store_.commit_point().position : 0;
  const auto send_records = [&](ByteView head, const SharedBytes& body) {
    Send(index, {.kind = Kind::kAppend, .position = follower.sent_position, .value = commit_position}, head,
         body);
    follower.sent_position += head.size() + body.size();
    follower.sent_commit_position = commit_position;
  };
  const auto has_window = [&] {
    return follower.read_number == 0 &&
           follower.sent_position - follower.acknowledged_position < options_.window_size;
  };
  auto chunk = std::partition_point(chunks.begin(), chunks.end(), [&](const LogChunk& other) {
    return other.position < follower.sent_position;
  });
  for (; chunk != chunks.end() && chunk->position == follower.sent_position && has_window(); ++chunk) {
    send_records(chunk->head, chunk->body);
  }
  if (!has_window()) return;
  if (follower.sent_position < store_.synced_position()) return StartRead(index);
  if (follower.sent_commit_position < commit_position) send_records({}, {});
}

// A follower that has fallen behind the chunks in memory is served from the disk.
void LogReplicator::StartRead(HolderIndex index) {
  Follower& follower = followers_.at(index);
  // Unlike chunks, these bytes are not shared with the other followers, so at most two reads are in flight.
  if (follower.sent_position - follower.acknowledged_position > store_.options().read_size) return;
  if (follower.damage_position && scrubber_.IsPending(*follower.damage_position)) return;
  follower.damage_position.reset();
  follower.read_number = ++read_number_;
  const auto records = std::make_shared<SharedBytes>();
  executor_.Submit(
      Executor::Queue::kRead,
      [this, records, position = follower.sent_position, end_position = store_.synced_position()] {
        SegmentedStorage segments = store_.directory().OpenSegments();
        *records = ReadIntactRecords(segments, position, end_position, store_.options().read_size);
      },
      [this, records, index, read_number = read_number_](const std::optional<Error>&) {
        Follower& follower = followers_.at(index);
        if (follower.read_number != read_number) return;
        follower.read_number = 0;
        if (records->empty()) {
          follower.damage_position = follower.sent_position;
          scrubber_.CheckRange(follower.sent_position, follower.sent_position + 1);
        } else {
          follower.sent_commit_position = std::min(store_.commit_point().position, follower.sent_position);
          Send(index, {Kind::kAppend, 0, follower.sent_position, follower.sent_commit_position}, {},
               *records);
          follower.sent_position += records->size();
        }
        on_progress_();
      });
}

bool LogReplicator::ScrubRecords(uint64_t end_position) {
  scrubber_.CheckPrefix(end_position);
  const bool is_intact = scrubber_.IsFinished();
  if (own_index_ == kOriginHolder || IsLost(kOriginHolder)) return is_intact;
  Follower& origin = followers_.at(kOriginHolder);
  if (origin.requested_scrub_position < end_position && origin.acknowledged_position >= end_position) {
    origin.requested_scrub_position = end_position;
    Send(kOriginHolder, {.kind = Kind::kScrubRequest, .position = end_position});
  }
  return is_intact && origin.scrubbed_position >= end_position;
}

void LogReplicator::ScrubOldRecords() {
  const uint64_t size =
      options_.unscrubbed_size + options_.unscrubbed_rate * ((clock_.GetTime() - start_time_) / 1s);
  if (is_verified_ && store_.commit_point().position > size)
    ScrubRecords(store_.commit_point().position - size);
}

void LogReplicator::RepairDamage() {
  const auto position = scrubber_.GetDamagePosition();
  if (!position) return;
  std::vector<HolderIndex> sources;
  for (const auto& [index, follower] : followers_) {
    if (follower.is_started) sources.push_back(index);
  }
  // A voter that is away may have the only intact copy.
  if (FetchRecords(*position, sources) || !HasHeardAllVoters(store_.state().holder_set)) return;
  if (is_ready_ || !options_.accept_loss) ThrowDamageError(*position);
  LogMessage("dropping damaged records from " +
             store_.directory().OpenSegments().DescribePosition(*position));
  if (!store_.DropDamage(*position)) ThrowDamageError(*position);
  scrubber_.Resume();
}

}  // namespace metacomm
