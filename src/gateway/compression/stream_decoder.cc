#include "gateway/compression/stream_decoder.h"

#include <bit>

#include "base/system/large_buffer.h"
#include "wire/frame.h"

namespace metacomm {
namespace {

// Feedback only frees the encoder's memory, so that for small messages is combined.
constexpr size_t kPromptFeedbackSize = size_t{1} << 20;
constexpr Duration kFeedbackDelay = 500ms;

}  // namespace

void StreamDecoder::HandleRecord(const SharedBytes& record) {
  if (is_awaiting_restart_) {
    if (record.size() != 1 || record.data()[0] != static_cast<size_t>(RecordKind::kRestart) * kMaxLaneCount)
      return;
    is_awaiting_restart_ = false;
    return tasks_.Append(0, [this] { feedback_.has_failed = false; });
  }
  try {
    StartRecord(record);
  } catch (const Error& error) {
    tasks_.Append(0, GuardStep([error] { throw Error(error); }));
  }
}

void StreamDecoder::DeliverInOrder(Message message) {
  tasks_.Append(0, [this, message = std::move(message)] { callbacks_.deliver(message); });
}

void StreamDecoder::StartRecord(const SharedBytes& record) {
  ByteReader reader(record);
  const auto code = reader.ReadFixed<uint8_t>();
  const auto kind = static_cast<RecordKind>(code / kMaxLaneCount);
  const size_t lane_index = code % kMaxLaneCount;
  const uint64_t number = kind == RecordKind::kResults        ? reader.ReadVarint()
                          : kind == RecordKind::kMessageStart ? reader.ReadVarint(kMaxFrameSize)
                                                              : 0;
  const SharedBytes body = record.Slice(reader.remaining());
  if (kind == RecordKind::kPlainMessage) {
    const Message message = DecodeMessage(body);
    types_.AddDefinition(message);
    tasks_.Append(0, GuardStep([this, message, size = body.size()] { DeliverMessage(message, size); }));
  } else if (kind == RecordKind::kResults) {
    DecodeOnLane(
        lane_index,
        [types = types_, body](Lane& lane) {
          types.AddTo(lane.results);
          return lane.results.DecodeGroup(body);
        },
        [this, number](const std::vector<SharedBytes>& batches) {
          for (size_t index = 0; index < batches.size(); ++index)
            DeliverMessage(Results{number + index, batches[index]}, batches[index].size());
        });
  } else if (kind == RecordKind::kMessageStart) {
    tasks_.Append(0, GuardStep([this, body, number] { StartMessage(body, number); }));
  } else if (kind == RecordKind::kPlainPart) {
    tasks_.Append(0, GuardStep([this, body] { AppendPart(body); }));
  } else if (kind == RecordKind::kCodedPart) {
    DecodeOnLane(
        lane_index, [body](Lane& lane) { return SharedBytes(lane.files.Decode(body)); },
        [this](const SharedBytes& part) { AppendPart(part); });
  } else if (kind == RecordKind::kLastLane) {
    lanes_.resize(std::min(lanes_.size(), lane_index + 1));
  } else {
    throw Error(ErrorCode::kProtocol, "a compressed stream has the unknown record " + std::to_string(code));
  }
}

template <typename Decode, typename Consume>
void StreamDecoder::DecodeOnLane(size_t lane_index, Decode decode, Consume consume) {
  while (lanes_.size() <= lane_index) lanes_.push_back(std::make_shared<Lane>());
  tasks_.Submit(lane_index, 0,
                [this, lane = lanes_[lane_index], decode = std::move(decode), consume = std::move(consume)] {
                  if (lane->has_failed) return GuardStep([] {});
                  try {
                    return GuardStep([consume, decoded = decode(*lane)] { consume(decoded); });
                  } catch (const Error& error) {
                    lane->has_failed = true;
                    return GuardStep([error] { throw Error(error); });
                  }
                });
}

OrderedTasks::Completion StreamDecoder::GuardStep(std::function<void()> step) {
  return [this, step = std::move(step)] {
    if (feedback_.has_failed) return;
    try {
      step();
    } catch (const Error& error) {
      if (error.code() != ErrorCode::kProtocol) throw;
      if (std::has_single_bit(++failure_count_)) {
        LogMessage("messages are sent again without compression (failure " + std::to_string(failure_count_) +
                   "): " + error.what());
      }
      feedback_.has_failed = is_awaiting_restart_ = true;
      lanes_.clear();
      partial_message_ = {};
      SendFeedback();
    }
  };
}

void StreamDecoder::StartMessage(ByteView header, size_t tail_size) {
  const size_t size = header.size() + tail_size;
  const std::shared_ptr<uint8_t[]> buffer = AllocateBuffer(size);
  partial_message_ = {buffer, {buffer.get(), size}};
  missing_bytes_ = {buffer.get(), size};
  AppendPart(header);
}

void StreamDecoder::AppendPart(ByteView part) {
  if (part.size() > missing_bytes_.size()) {
    throw Error(ErrorCode::kProtocol, "a part has " + std::to_string(part.size()) +
                                          " bytes, but its message lacks " +
                                          std::to_string(missing_bytes_.size()));
  }
  std::copy_n(part.data(), part.size(), missing_bytes_.data());
  missing_bytes_ = missing_bytes_.subspan(part.size());
  if (!missing_bytes_.empty()) return;
  const SharedBytes message = std::exchange(partial_message_, {});
  DeliverMessage(DecodeMessage(message), message.size());
}

void StreamDecoder::DeliverMessage(Message message, size_t size) {
  unconfirmed_size_ += size;
  // The first feedback grants the lanes.
  if (++feedback_.message_count == 1 || unconfirmed_size_ >= kPromptFeedbackSize) {
    SendFeedback();
  } else if (!feedback_timer_.is_pending()) {
    feedback_timer_.Start(kFeedbackDelay, [this] { SendFeedback(); });
  }
  callbacks_.deliver(std::move(message));
}

void StreamDecoder::SendFeedback() {
  feedback_timer_.Cancel();
  unconfirmed_size_ = 0;
  callbacks_.send_feedback(feedback_);
}

}  // namespace metacomm
