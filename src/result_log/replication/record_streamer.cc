#include "result_log/replication/record_streamer.h"

#include <algorithm>
#include <utility>

namespace metacomm {

void RecordStreamer::StartStream(HolderIndex index) {
  const uint64_t position = store_.GetHistory().FindDivergence(followers_.FindSummary(index)->history);
  streams_[index] = {position, position, followers_.GetTime()};
  followers_.Send(index, {.kind = ReplicationMessage::Kind::kStart, .position = position});
}

bool RecordStreamer::HandleAcknowledgement(HolderIndex index, uint64_t position) {
  if (!IsStarted(index) || position > streams_.at(index).sent_position) return false;
  Stream& stream = streams_.at(index);
  if (std::exchange(stream.acknowledged_position, position) < position)
    stream.progress_time = followers_.GetTime();
  return true;
}

void RecordStreamer::HandleTimer() {
  for (auto& [index, stream] : streams_) {
    if (stream.acknowledged_position == stream.sent_position) stream.progress_time = followers_.GetTime();
  }
}

void RecordStreamer::SendRecords(HolderIndex index) {
  Stream& stream = streams_.at(index);
  const auto& chunks = store_.chunks();
  const uint64_t commit_position =
      store_.commit_point().epoch == followers_.epoch() ? store_.commit_point().position : 0;
  const auto send_records = [&](ByteView head, const SharedBytes& body) {
    followers_.Send(index,
                    {.kind = ReplicationMessage::Kind::kAppend,
                     .position = stream.sent_position,
                     .value = commit_position},
                    head, body);
    stream.sent_position += head.size() + body.size();
    stream.sent_commit_position = commit_position;
  };
  const auto has_window = [&] {
    return stream.read_number == 0 &&
           stream.sent_position - stream.acknowledged_position < options_.window_size;
  };
  auto chunk = std::partition_point(chunks.begin(), chunks.end(), [&](const LogChunk& other) {
    return other.position < stream.sent_position;
  });
  for (; chunk != chunks.end() && chunk->position == stream.sent_position && has_window(); ++chunk) {
    send_records(chunk->head, chunk->body);
  }
  if (!has_window()) return;
  if (stream.sent_position < store_.synced_position()) return StartRead(index);
  if (stream.sent_commit_position < commit_position) send_records({}, {});
}

// A follower that has fallen behind the chunks in memory is served from the disk.
void RecordStreamer::StartRead(HolderIndex index) {
  Stream& stream = streams_.at(index);
  // Unlike chunks, these bytes are not shared with the other followers, so at most two reads are in flight.
  if (stream.sent_position - stream.acknowledged_position > store_.options().read_size) return;
  if (stream.damage_position && scrubber_.IsPending(*stream.damage_position)) return;
  stream.damage_position.reset();
  stream.read_number = ++read_number_;
  const auto records = std::make_shared<SharedBytes>();
  executor_.Submit(
      Executor::Queue::kRead,
      [this, records, position = stream.sent_position, end_position = store_.synced_position()] {
        SegmentedStorage segments = store_.directory().OpenSegments();
        *records = ReadIntactRecords(segments, position, end_position, store_.options().read_size);
      },
      [this, records, index, read_number = read_number_](const std::optional<Error>&) {
        if (IsStarted(index) && streams_.at(index).read_number == read_number) FinishRead(index, *records);
      });
}

void RecordStreamer::FinishRead(HolderIndex index, const SharedBytes& records) {
  Stream& stream = streams_.at(index);
  stream.read_number = 0;
  if (records.empty()) {
    stream.damage_position = stream.sent_position;
    scrubber_.CheckRange(stream.sent_position, stream.sent_position + 1);
  } else {
    stream.sent_commit_position = std::min(store_.commit_point().position, stream.sent_position);
    followers_.Send(index,
                    {ReplicationMessage::Kind::kAppend, 0, stream.sent_position, stream.sent_commit_position},
                    {}, records);
    stream.sent_position += records.size();
  }
  on_progress_();
}

std::vector<HolderIndex> RecordStreamer::ListStartedFollowers() const {
  std::vector<HolderIndex> indices;
  indices.reserve(streams_.size());
  for (const auto& [index, stream] : streams_) indices.push_back(index);
  return indices;
}

bool RecordStreamer::IsLost(HolderIndex index) const {
  return followers_.IsSilent(index) ||
         (IsStarted(index) && followers_.HasTimedOut(streams_.at(index).progress_time));
}

}  // namespace metacomm
