#include "gateway/compression_stage.h"

namespace metacomm {
namespace {

// A link with this much to send cannot run dry during the next batch, even at the highest level.
constexpr size_t kAmpleLinkQueueSize = size_t{96} << 10;
// How long the link must have waited for the encoder before the level falls by one.
constexpr Duration kStepDownDelay = 30ms;
constexpr Duration kStepUpInterval = 100ms;
// On a fast link a low level leaves the encoder idle at times, and a higher one would only be the limit.
constexpr Duration kIdleStepUpDelay = 2s;

template <typename Codec>
void AddType(Codec& codec, const Message& message) {
  try {
    if (const auto* type = std::get_if<TypeDefinition>(&message)) codec.AddType(ParseType(type->description));
  } catch (const Error& error) {
    LogMessage(std::string("results of an invalid type are compressed as bytes: ") + error.what());
  }
}

}  // namespace

void CompressionStage::Submit(Message message, size_t size, std::function<bool(Message&)> transform) {
  pending_size_ += size;
  ++waiting_count_;
  thread_->Submit([this, message = std::move(message), size, transform = std::move(transform),
                   output = std::weak_ptr(output_)]() mutable {
    --waiting_count_;
    if (is_stopped_) return;
    const bool is_delivered = transform(message);
    loop_.Post([this, message = std::move(message), size, is_delivered, output]() mutable {
      const std::shared_ptr<Output> deliver = output.lock();
      if (!deliver) return;
      pending_size_ -= size;
      if (is_delivered) (*deliver)(std::move(message));
    });
  });
}

void CompressionStage::Stop() {
  is_stopped_ = true;
  thread_.reset();
}

void EncoderStage::AdjustLevel() {
  const TimePoint now = GetMonotonicTime();
  const bool has_backlog = GetWaitingCount() > 1;
  if (link_queue_size_ > 0 || !has_backlog) link_busy_time_ = now;
  auto level = static_cast<uint8_t>(level_);
  if (level_ != CompressionLevel::kNone && now - link_busy_time_ > kStepDownDelay) {
    --level;
    level_time_ = link_busy_time_ = now;
  } else if (level_ != CompressionLevel::kPrediction && now - level_time_ > kStepUpInterval &&
             (link_queue_size_ >= kAmpleLinkQueueSize || now - idle_start_time_ > kIdleStepUpDelay)) {
    ++level;
    level_time_ = idle_start_time_ = now;
  }
  if (has_backlog) idle_start_time_ = now;
  level_ = static_cast<CompressionLevel>(level);
}

void EncoderStage::Encode(Message message) {
  const auto* results = std::get_if<Results>(&message);
  const size_t size = results != nullptr ? results->tail.size() : 0;
  Submit(std::move(message), size, [this](Message& pending) {
    AddType(encoder_, pending);
    if (const auto* batch = std::get_if<Results>(&pending)) {
      AdjustLevel();
      pending = CompressedResults{batch->batch_id, encoder_.Encode(batch->tail, level_)};
    }
    return true;
  });
}

void DecoderStage::Decode(Message message) {
  Submit(std::move(message), 0, [this](Message& pending) {
    AddType(decoder_, pending);
    const auto* frame = std::get_if<CompressedResults>(&pending);
    if (frame == nullptr) return true;
    if (has_failed_) return false;
    try {
      pending = Results{frame->batch_id, decoder_.Decode(frame->tail)};
    } catch (const Error& error) {
      LogMessage(std::string("results are sent again without compression: ") + error.what());
      has_failed_ = true;
      pending = CompressionFailure{};
    }
    return true;
  });
}

}  // namespace metacomm
