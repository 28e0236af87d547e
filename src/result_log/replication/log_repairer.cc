#include "result_log/replication/log_repairer.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace metacomm {

void LogRepairer::RepairDamage(bool may_drop_records) {
  if (scrubber_.IsFinished()) {
    is_verified_ = true;
    return store_.RebuildState();
  }
  const auto position = scrubber_.GetDamagePosition();
  // A voter that is away may have the only intact copy.
  if (!position || fetcher_.FetchRecords(*position, streamer_.ListStartedFollowers()) ||
      !voters_.HasHeardAllVoters(store_.state().holder_set))
    return;
  if (!may_drop_records) fetcher_.ThrowDamageError(*position);
  LogMessage("dropping damaged records from " +
             store_.directory().OpenSegments().DescribePosition(*position));
  if (!store_.DropDamage(*position)) fetcher_.ThrowDamageError(*position);
  scrubber_.Resume();
}

void LogRepairer::HandleRecords(HolderIndex index, const ReplicationMessage& message) {
  if (!streamer_.IsStarted(index) || message.position != scrubber_.GetDamagePosition()) return;
  store_.Repair(message.position, message.records);
  LogMessage(fmt::format("repaired damage in {} from holder {}",
                         store_.directory().OpenSegments().DescribePosition(message.position), index));
  scrubber_.Resume();
}

void LogRepairer::HandleFetch(HolderIndex index, uint64_t position) {
  const SharedBytes records = store_.ReadRecords(position);
  // The end of the run waits for the follower's repair, which then needs this disk's.
  if (records.empty() && position < scrubs_[index].requested_position)
    scrubber_.CheckRange(position, position + 1);
  followers_.Send(index, {.kind = ReplicationMessage::Kind::kRecords, .position = position}, {}, records);
}

bool LogRepairer::HandleScrubReply(HolderIndex index, uint64_t position) {
  FollowerScrub& scrub = scrubs_[index];
  if (position > scrub.requested_position) return false;
  if (std::exchange(scrub.scrubbed_position, position) != position)
    scrub.progress_time = followers_.GetTime();
  return true;
}

void LogRepairer::HandleDisconnect(HolderIndex index) { scrubs_.erase(index); }

bool LogRepairer::ScrubRecords(uint64_t end_position) {
  scrubber_.CheckPrefix(end_position);
  bool is_intact = scrubber_.IsFinished();
  for (const auto& [index, follower] : followers_.entries()) is_intact &= ScrubFollower(index, end_position);
  return is_intact;
}

bool LogRepairer::ScrubFollower(HolderIndex index, uint64_t end_position) {
  const bool is_origin = index == kOriginHolder;
  if (streamer_.IsLost(index) || (!is_origin && (!streamer_.IsStarted(index) || voters_.IsRedundant(index))))
    return true;
  // The output directory needs every record. A replica that is behind checks those that it has.
  const uint64_t position = std::min(end_position, streamer_.GetAcknowledgedPosition(index));
  if (is_origin && position < end_position) return false;
  FollowerScrub& scrub = scrubs_[index];
  if (scrub.end_position < end_position && scrub.requested_position < position) {
    if (scrub.scrubbed_position == scrub.requested_position) scrub.progress_time = followers_.GetTime();
    scrub.end_position = end_position;
    scrub.requested_position = position;
    followers_.Send(index, {.kind = ReplicationMessage::Kind::kScrubRequest, .position = position});
  }
  if (scrub.scrubbed_position >= std::min(scrub.requested_position, end_position)) return true;
  if (is_origin || !followers_.HasTimedOut(scrub.progress_time)) return false;
  if (!std::exchange(scrub.is_reported, true)) {
    LogMessage(fmt::format(
        "replica {} makes no progress in checking its copy of the result log at position {}; run `metacomm "
        "verify` on its directory before you rely on that copy",
        index - 1, scrub.scrubbed_position));
  }
  return true;
}

void LogRepairer::ScrubOldRecords() {
  const uint64_t size =
      options_.unscrubbed_size + options_.unscrubbed_rate * ((followers_.GetTime() - start_time_) / 1s);
  if (is_verified_ && store_.commit_point().position > size)
    ScrubRecords(store_.commit_point().position - size);
}

}  // namespace metacomm
