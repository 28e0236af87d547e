#include "mpi/reissue/event_store.h"

namespace metacomm::mpi {
namespace {

constexpr size_t kChunkSize = 16 << 10;
constexpr size_t kMaxInlinePayloadSize = 256;

}  // namespace

void EventStore::AppendEvent(const Event& event) {
  Record record{event};
  const auto& [type, bytes, is_borrowed] = event.block;
  if (type) record.type_id = storage_.types.try_emplace(type->id(), type).first->first;
  if (bytes.size() <= kMaxInlinePayloadSize) {
    record.small_payload = bytes;
  } else {
    std::optional<Extent>& extent = event.shared_extent ? *event.shared_extent : record.large_payload;
    if (!extent) extent = storage_.file.Append(bytes);
    record.large_payload = *extent;
  }
  const Bytes encoded = Serialize(record);
  buffer_.insert(buffer_.end(), encoded.begin(), encoded.end());
  if (buffer_.size() >= kChunkSize) WriteChunk();
}

void EventStore::WriteChunk() {
  chunks_.push_back(storage_.file.Append(buffer_));
  buffer_.clear();
}

void EventStore::StartReading() {
  if (!buffer_.empty()) WriteChunk();
  next_chunk_index_ = 0;
  read_records_.clear();
}

std::optional<Event> EventStore::ReadNextEvent() {
  if (read_records_.empty()) {
    if (next_chunk_index_ == chunks_.size()) return std::nullopt;
    const SharedBytes chunk = storage_.file.Read(chunks_[next_chunk_index_++]);
    for (ByteReader reader(chunk); !reader.remaining().empty();)
      ReadValue(reader, chunk, read_records_.emplace_back());
  }
  Record record = std::move(read_records_.front());
  read_records_.pop_front();
  record.event.block = {
      record.type_id ? storage_.types.at(*record.type_id) : nullptr,
      record.large_payload ? storage_.file.Read(*record.large_payload) : record.small_payload};
  return std::move(record.event);
}

}  // namespace metacomm::mpi
