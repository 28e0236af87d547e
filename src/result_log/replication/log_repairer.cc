#include "result_log/replication/log_repairer.h"

#include <fmt/format.h>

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
  // The end of the run waits for the origin's repair, which then needs this disk's.
  if (records.empty() && index == kOriginHolder && position < origin_requested_position_)
    scrubber_.CheckRange(position, position + 1);
  followers_.Send(index, {.kind = ReplicationMessage::Kind::kRecords, .position = position}, {}, records);
}

bool LogRepairer::HandleScrubReply(HolderIndex index, uint64_t position) {
  if (index != kOriginHolder || position > origin_requested_position_) return false;
  origin_scrubbed_position_ = position;
  return true;
}

void LogRepairer::HandleDisconnect(HolderIndex index) {
  if (index == kOriginHolder) origin_requested_position_ = origin_scrubbed_position_ = 0;
}

bool LogRepairer::ScrubRecords(uint64_t end_position) {
  scrubber_.CheckPrefix(end_position);
  const bool is_intact = scrubber_.IsFinished();
  if (followers_.own_index() == kOriginHolder || streamer_.IsLost(kOriginHolder)) return is_intact;
  if (origin_requested_position_ < end_position &&
      streamer_.GetAcknowledgedPosition(kOriginHolder) >= end_position) {
    origin_requested_position_ = end_position;
    followers_.Send(kOriginHolder,
                    {.kind = ReplicationMessage::Kind::kScrubRequest, .position = end_position});
  }
  return is_intact && origin_scrubbed_position_ >= end_position;
}

void LogRepairer::ScrubOldRecords() {
  const uint64_t size =
      options_.unscrubbed_size + options_.unscrubbed_rate * ((followers_.GetTime() - start_time_) / 1s);
  if (is_verified_ && store_.commit_point().position > size)
    ScrubRecords(store_.commit_point().position - size);
}

}  // namespace metacomm
