#include "gateway/compression/stream_encoder.h"

namespace metacomm {
namespace {

// Three parts of the maximum size, so that a lane does not wait for the scheduler's thread.
constexpr size_t kLaneQueueSize = size_t{3} << 20;
// A record of results is closed at this size, so a result of the usual size waits for no other.
constexpr size_t kMaxGroupSize = size_t{16} << 10;

Bytes EncodeVarint(uint64_t value, ByteView suffix = {}) {
  ByteWriter writer;
  writer.WriteVarint(value);
  writer.WriteRaw(suffix);
  return writer.TakeBytes();
}

}  // namespace

StreamEncoder::StreamEncoder(EventScheduler& scheduler, size_t history_size, Link link)
    : history_size_(history_size),
      link_(std::move(link)),
      group_timer_(scheduler),
      level_(control_.level()),
      tasks_(scheduler) {}

void StreamEncoder::Send(const Message& message) {
  const EncodedMessage& encoded = unconfirmed_messages_.emplace_back(EncodeMessage(message));
  if (const auto* results = std::get_if<Results>(&message)) return AddResults(*results);
  CloseGroup();
  if (encoded.tail.size() < kMinCodedPartSize) {
    waiting_parts_.push_back({RecordKind::kPlainMessage, encoded.header, {encoded.tail}});
  } else {
    waiting_parts_.push_back({RecordKind::kMessageStart, EncodeVarint(encoded.tail.size(), encoded.header)});
    for (MessagePart& part : SplitMessageTail(message, encoded.tail)) {
      const bool is_coded = part.bytes.size() >= kMinCodedPartSize;
      waiting_parts_.push_back(
          {is_coded ? RecordKind::kCodedPart : RecordKind::kPlainPart, {}, std::move(part)});
    }
  }
  EncodeWaitingMessages();
}

void StreamEncoder::AddResults(const Results& results) {
  if (std::exchange(next_batch_id_, results.batch_id + 1) != results.batch_id) CloseGroup();
  if (group_.batches.empty()) group_ = {RecordKind::kResults, EncodeVarint(results.batch_id)};
  group_.batches.push_back(results.tail);
  group_size_ += results.tail.size();
  if (group_size_ >= kMaxGroupSize) return CloseGroup();
  if (!group_timer_.is_pending()) group_timer_.Start(0s, [this] { CloseGroup(); });
}

void StreamEncoder::CloseGroup() {
  if (group_.batches.empty()) return;
  waiting_parts_.push_back(std::exchange(group_, {}));
  group_size_ = 0;
  EncodeWaitingMessages();
}

size_t StreamEncoder::WaitingPart::GetSize() const {
  size_t size = part.bytes.size();
  for (const SharedBytes& batch : batches) size += batch.size();
  return size;
}

bool StreamEncoder::HasRoom() const {
  return tasks_.pending_size() < control_.lane_count() * kLaneQueueSize && link_.has_room();
}

void StreamEncoder::EncodeWaitingMessages() {
  for (; !waiting_parts_.empty() && HasRoom(); waiting_parts_.pop_front())
    Encode(std::move(waiting_parts_.front()));
}

size_t StreamEncoder::SelectLane() const {
  size_t best_index = 0;
  for (size_t index = 1; index < control_.lane_count(); ++index) {
    if (tasks_.GetLaneLoad(index) < tasks_.GetLaneLoad(best_index)) best_index = index;
  }
  return best_index;
}

Bytes StreamEncoder::Lane::EncodePart(const WaitingPart& waiting, const StreamTypes& types,
                                      CompressionLevel level) {
  const MessagePart& part = waiting.part;
  // Context mixing of small inputs takes more processor time than the rest of their path.
  if (waiting.kind != RecordKind::kResults && part.series_id == kOtherSeries)
    level = std::min(level, CompressionLevel::kArrayPrediction);
  try {
    types.AddTo(results);
    if (!has_failed)
      return waiting.kind == RecordKind::kResults
                 ? results.EncodeGroup(waiting.batches, level)
                 : files.Encode(part.bytes, level, part.series_id, part.offset);
  } catch (const std::exception& error) {
    LogMessage("a part of " + std::to_string(waiting.GetSize()) +
               " bytes cannot be compressed: " + error.what());
    has_failed = true;
  }
  // The decoder refuses this frame, which restarts the stream.
  return {0xff};
}

void StreamEncoder::Encode(WaitingPart waiting) {
  const size_t size = waiting.GetSize();
  if (waiting.kind == RecordKind::kCodedPart && level_ == CompressionLevel::kNone)
    waiting.kind = RecordKind::kPlainPart;
  // A type applies from its position in the stream, so the ends agree on the types of every batch.
  if (waiting.kind == RecordKind::kPlainMessage)
    types_.AddDefinition(DecodeMessage(EncodedMessage{waiting.header, waiting.part.bytes}.Join()));
  if (waiting.kind != RecordKind::kResults && waiting.kind != RecordKind::kCodedPart) {
    return tasks_.Append(size, [this, waiting = std::move(waiting)] {
      input_size_ += waiting.part.bytes.size();
      SendRecord(waiting.kind, 0, waiting.header, waiting.part.bytes);
    });
  }
  const size_t lane_index = SelectLane();
  while (lanes_.size() <= lane_index) {
    const size_t history_size = lanes_.empty() ? history_size_ : kExtraLaneHistorySize;
    lanes_.push_back(std::make_shared<Lane>(BatchEncoder(history_size), FileEncoder(history_size)));
  }
  tasks_.Submit(
      lane_index, size,
      [this, lane_index, size, lane = lanes_[lane_index], types = types_, waiting = std::move(waiting)] {
        const bool is_results = waiting.kind == RecordKind::kResults;
        SharedBytes frame = lane->EncodePart(waiting, types, level_);
        return [this, lane_index, size, is_results, kind = waiting.kind, header = waiting.header,
                frame = std::move(frame)] {
          if (is_results) {
            result_sizes_.first += size;
            result_sizes_.second += frame.size();
          }
          input_size_ += size;
          SendRecord(kind, lane_index, header, frame);
        };
      });
}

void StreamEncoder::SendRecord(RecordKind kind, size_t lane_index, Bytes header, SharedBytes body) {
  header.insert(header.begin(), static_cast<uint8_t>(static_cast<size_t>(kind) * kMaxLaneCount + lane_index));
  output_size_ += header.size() + body.size();
  link_.send_record(header, std::move(body));
}

void StreamEncoder::HandleFeedback(const StreamFeedback& feedback) {
  if (feedback.message_count - confirmed_count_ > unconfirmed_messages_.size()) {
    throw Error(ErrorCode::kProtocol, "a decoder confirms message " + std::to_string(feedback.message_count) +
                                          ", which is not in transit");
  }
  for (; confirmed_count_ < feedback.message_count; ++confirmed_count_) unconfirmed_messages_.pop_front();
  granted_lane_count_ = feedback.max_lane_count;
  if (!feedback.has_failed) return;
  lanes_.clear();
  group_ = {};
  group_size_ = 0;
  waiting_parts_ = {{RecordKind::kRestart}};
  for (const EncodedMessage& message : unconfirmed_messages_)
    waiting_parts_.push_back({RecordKind::kPlainMessage, message.header, {message.tail}});
  EncodeWaitingMessages();
}

void StreamEncoder::AdjustEffort(size_t link_queue_size, double link_capacity, size_t max_lane_count,
                                 TimePoint now) {
  max_lane_count = std::clamp<size_t>(std::min(max_lane_count, granted_lane_count_), 1, kMaxLaneCount);
  size_t busy_lane_count = 0;
  for (size_t index = 0; index < control_.lane_count(); ++index)
    busy_lane_count += tasks_.GetLaneLoad(index) > 0;
  control_.AddSample({busy_lane_count, link_queue_size, output_size_, link_capacity, max_lane_count,
                      tasks_.pending_size(), input_size_},
                     now);
  level_ = control_.level();
  if (lanes_.size() <= max_lane_count) return;
  lanes_.resize(max_lane_count);
  tasks_.Append(0, [this, max_lane_count] { SendRecord(RecordKind::kLastLane, max_lane_count - 1, {}, {}); });
}

}  // namespace metacomm
