#include "gateway/server/compression_stage.h"

namespace metacomm {
namespace {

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
  thread_->Submit([this, message = std::move(message), size, transform = std::move(transform),
                   output = std::weak_ptr(output_)]() mutable {
    if (is_stopped_) return;
    const bool is_delivered = transform(message);
    scheduler_.Post([this, message = std::move(message), size, is_delivered, output]() mutable {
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

void EncoderStage::AdjustLevel(size_t link_queue_size, double link_capacity, TimePoint now) {
  control_.AddSample({GetPendingSize() > 0, link_queue_size, output_size_, link_capacity}, now);
  level_ = control_.level();
}

void EncoderStage::Encode(Message message) {
  const auto* results = std::get_if<Results>(&message);
  const size_t size = results != nullptr ? results->tail.size() : 0;
  Submit(std::move(message), size, [this](Message& pending) {
    AddType(encoder_, pending);
    if (const auto* batch = std::get_if<Results>(&pending)) {
      Bytes frame = encoder_.Encode(batch->tail, level_);
      output_size_ += frame.size();
      const std::lock_guard lock(sizes_mutex_);
      untaken_sizes_.first += batch->tail.size();
      untaken_sizes_.second += frame.size();
      pending = CompressedResults{batch->batch_id, std::move(frame)};
    }
    return true;
  });
}

std::pair<uint64_t, uint64_t> EncoderStage::TakeSizes() {
  const std::lock_guard lock(sizes_mutex_);
  return std::exchange(untaken_sizes_, {});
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
