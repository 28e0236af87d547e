#include "result_log/replication/log_replicator.h"

#include <fmt/format.h>

#include <algorithm>

namespace metacomm {

LogReplicator::LogReplicator(LogStore& store, Executor& executor, const ReplicationOptions& options,
                             SendFunction send, const std::function<void()>& on_progress, TimePoint now)
    : store_(store),
      options_(options),
      followers_(store, options_, std::move(send), now),
      scrubber_(store, executor, on_progress),
      commands_(store, executor, options_, followers_, on_progress),
      fetcher_(store, followers_),
      streamer_(store, executor, options_, followers_, scrubber_, on_progress),
      voters_(store, options_, followers_, streamer_, on_progress),
      adopter_(store, options_, followers_, fetcher_, voters_, on_progress),
      repairer_(store, options_, followers_, scrubber_, fetcher_, streamer_, voters_) {
  TakeEpoch(std::max(store.promise().epoch + 1, options.minimum_epoch));
}

void LogReplicator::TakeEpoch(uint64_t epoch) {
  followers_.SetEpoch(epoch);
  store_.SetPromise(epoch, options_.incarnation);
  for (const auto& [index, follower] : followers_.entries()) {
    if (follower.is_connected) HandleConnect(index);
  }
}

void LogReplicator::HandleConnect(HolderIndex index) {
  HandleDisconnect(index);
  followers_.HandleConnect(index);
}

void LogReplicator::HandleDisconnect(HolderIndex index) {
  followers_.HandleDisconnect(index);
  commands_.HandleDisconnect(index);
  fetcher_.HandleDisconnect(index);
  streamer_.HandleDisconnect(index);
  repairer_.HandleDisconnect(index);
}

void LogReplicator::HandleTimer(TimePoint now) {
  followers_.HandleTimer(now);
  streamer_.HandleTimer();
  commands_.HandleTimer();
  if (is_ready_) repairer_.ScrubOldRecords();
}

void LogReplicator::HandleFrame(HolderIndex index, const SharedBytes& frame) {
  const auto message = ReplicationMessage::Parse(frame);
  if (message.epoch != epoch()) return;  // It answers a request from before TakeEpoch.
  // It is no sign of life, so that a spare replaces a voter that cannot open its log.
  if (message.kind == ReplicationMessage::Kind::kDiskState)
    return followers_.SetDiskFull(index, message.value != 0);
  followers_.RecordSignOfLife(index);
  if (HandleMessage(index, message)) return;
  throw Error(ErrorCode::kProtocol, fmt::format("unexpected message of kind {} from holder {}",
                                                static_cast<int>(message.kind), index));
}

bool LogReplicator::HandleMessage(HolderIndex index, const ReplicationMessage& message) {
  using Kind = ReplicationMessage::Kind;
  const bool has_promised = followers_.FindSummary(index) != nullptr;
  if (message.kind == Kind::kRejection) {
    HandleRejection(message.value);
  } else if (message.kind == Kind::kPromise && message.summary && !has_promised) {
    HandlePromise(index, *message.summary);
  } else if (message.kind == Kind::kCommands) {
    commands_.HandleQueue(index, Deserialize<std::vector<SteeringCommand>>(message.records));
  } else if (message.kind == Kind::kProbeReply && has_promised) {
    followers_.HandleProbeReply(index, message.value);
  } else if (message.kind == Kind::kRecords && fetcher_.HandleReply(index, message)) {
    HandleRecords(index, message);
  } else if (message.kind == Kind::kFetch && streamer_.IsStarted(index)) {
    repairer_.HandleFetch(index, message.position);
  } else if (message.kind == Kind::kScrubReply) {
    return repairer_.HandleScrubReply(index, message.position);
  } else {
    return message.kind == Kind::kAcknowledgement && streamer_.HandleAcknowledgement(index, message.position);
  }
  return true;
}

void LogReplicator::HandlePromise(HolderIndex index, const LogSummary& summary) {
  const uint64_t takeover_count = store_.state().takeover_count;
  if (is_recovered_ && summary.lineage.takeover_count > takeover_count)
    throw Error(ErrorCode::kFenced, "another site has taken over the result log with `metacomm takeover`");
  // Even an accepted loss does not shorten the longer of two logs.
  if (is_recovered_ && summary.lineage.takeover_count == takeover_count &&
      !store_.GetHistory().Contains(summary.commit) &&
      (!options_.accept_loss || summary.GetSavedSize() > store_.state().end_position)) {
    throw Error(ErrorCode::kCorruption,
                fmt::format("the result log in {} is older than that of holder {}, which has saved records "
                            "up to position {} of epoch {}; start the master again to catch up",
                            store_.directory().path(), index, summary.commit.position, summary.commit.epoch));
  }
  followers_.HandlePromise(index, summary);
}

void LogReplicator::HandleRejection(uint64_t promised_epoch) {
  if (is_recovered_) {
    throw Error(ErrorCode::kFenced,
                fmt::format("another master has taken over the result log: its epoch is {}, this one's is {}",
                            promised_epoch, epoch()));
  }
  TakeEpoch(std::max(promised_epoch, epoch()) + 1);
}

void LogReplicator::HandleRecords(HolderIndex index, const ReplicationMessage& message) {
  if (message.records.empty()) return;
  if (is_recovered_) return repairer_.HandleRecords(index, message);
  if (message.position == store_.state().end_position) adopter_.AdoptRecords(index, message.records);
}

void LogReplicator::Advance() {
  if (!is_recovered_ && adopter_.Recover()) BeginEpoch();
  if (!is_recovered_) return commands_.AppendCommands();
  Commit();
  voters_.UpdateVoters();
  for (const auto& [index, follower] : followers_.entries()) {
    if (follower.summary && !streamer_.IsStarted(index) && voters_.NeedsCopy(index))
      streamer_.StartStream(index);
    if (streamer_.IsStarted(index) && !voters_.IsRedundant(index)) streamer_.SendRecords(index);
  }
  repairer_.RepairDamage(options_.accept_loss && !is_ready_);
  if (!is_ready_ && store_.commit_point().epoch == epoch() && (IsVerified() || !options_.accept_loss)) {
    store_.directory().RemoveLatestMarker();
    if (options_.takes_over) store_.directory().RemoveTakeoverRequest();
    is_ready_ = true;
    voters_.HandleReady();
    commands_.HandleReady();
  }
  commands_.AppendCommands();
}

void LogReplicator::BeginEpoch() {
  store_.Truncate(store_.state().end_position);
  store_.Append(RecordType::kEpoch, EncodeEpochRecord(store_.options().run_id, epoch()));
  if (adopter_.begins_lineage()) voters_.BeginLineage();
  store_.Flush();
  is_recovered_ = true;
  fetcher_.ForgetDenials();
  if (options_.accept_loss) return scrubber_.CheckRange(0, store_.unchecked_end_position());
  scrubber_.CheckPrefix(store_.unchecked_end_position());
}

// Every chunk belongs to this epoch, so earlier records are committed only together with its epoch record.
void LogReplicator::Commit() {
  // A commit frees the chunks, which a follower would then have to read from the disk.
  for (const auto& [index, follower] : followers_.entries()) {
    if (streamer_.IsStarted(index) && !voters_.IsRedundant(index)) streamer_.SendRecords(index);
  }
  store_.Commit(store_.state().holder_set.GetQuorumValue([this](HolderIndex index, uint64_t token) {
    if (index == followers_.own_index()) return token == store_.token() ? store_.synced_position() : 0;
    const LogSummary* summary = followers_.FindSummary(index);
    const bool has_token = summary != nullptr && summary->token == token;
    return has_token ? streamer_.GetAcknowledgedPosition(index) : 0;
  }));
}

HolderSet LogReplicator::GetHolderSet() const {
  return is_recovered_ ? store_.state().holder_set : adopter_.GetLatestHolderSet();
}

bool LogReplicator::IsCurrentOrSilent(HolderIndex index, uint64_t position) const {
  return index == followers_.own_index() || streamer_.IsLost(index) || voters_.IsRedundant(index) ||
         streamer_.GetAcknowledgedPosition(index) >= std::min(position, store_.commit_point().position);
}

FollowingSiteProgress LogReplicator::GetFollowingSiteProgress() const {
  if (!options_.sites.HasFollowingSite()) return {};
  FollowingSiteProgress progress{0, true};
  for (const HolderIndex index : streamer_.ListStartedFollowers()) {
    if (options_.sites.AreAtSameSite(index, followers_.own_index())) continue;
    progress.position = std::max(progress.position, streamer_.GetAcknowledgedPosition(index));
    progress.is_lost = progress.is_lost && streamer_.IsLost(index);
  }
  return progress;
}

bool LogReplicator::NeedsRecovery() const {
  const HolderSet holder_set = GetHolderSet();
  return !holder_set.voters.empty() && !holder_set.IsQuorum(followers_.GetPresentHolders()) &&
         voters_.MayBeOutvotedByEmptyDisks(holder_set);
}

std::set<HolderIndex> LogReplicator::GetAwaitedHolders() const {
  const HolderSet holder_set = GetHolderSet();
  HolderTokens holders = followers_.GetPresentHolders();
  std::set<HolderIndex> awaited_voters = voters_.GetAbsentVoters(holder_set);
  for (const auto& [index, token] : followers_.GetPresentHolders()) {
    if (!followers_.IsSilent(index) && !followers_.IsDiskFull(index)) continue;
    holders.erase(index);
    if (holder_set.HasVoter(index, token)) awaited_voters.insert(index);
  }
  if (is_recovered_ && holder_set.IsQuorum(holders) && !scrubber_.GetDamagePosition()) return {};
  if (!awaited_voters.empty() || holder_set.IsQuorum(holders)) return awaited_voters;
  for (const auto& [index, follower] : followers_.entries()) {
    if (!follower.summary) awaited_voters.insert(index);
  }
  return awaited_voters;
}

}  // namespace metacomm
