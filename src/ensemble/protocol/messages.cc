#include "ensemble/protocol/messages.h"

#include <algorithm>

namespace metacomm {
namespace {

template <size_t kIndex = 0>
Message DecodeAlternative(size_t tag, ByteReader& reader, const SharedBytes& bytes) {
  if constexpr (kIndex == std::variant_size_v<Message>) {
    throw Error(ErrorCode::kProtocol, "malformed ensemble message: unknown tag " + std::to_string(tag));
  } else {
    if (tag != kIndex) return DecodeAlternative<kIndex + 1>(tag, reader, bytes);
    std::variant_alternative_t<kIndex, Message> message;
    ReadValue(reader, bytes, message);
    if constexpr (requires { message.tail; }) message.tail = bytes.Slice(reader.remaining());
    if constexpr (requires { message.inputs; }) {
      for (const InputBlock& block : message.inputs) block.Validate();
    }
    return message;
  }
}

}  // namespace

bool AttemptRecord::IsExhausted(uint32_t max_attempts) const {
  // Losses are rarely the unit's fault, but one that exhausts its host's memory must also end.
  const uint64_t max_losses = std::max<uint64_t>(12, uint64_t{4} * max_attempts);
  return failure_count >= max_attempts || loss_count >= max_losses;
}

void AttemptRecord::Merge(const AttemptRecord& other) {
  if (other.failure_count > failure_count || other.loss_count > loss_count || message.empty()) {
    host = other.host;
    message = other.message;
  }
  failure_count = std::max(failure_count, other.failure_count);
  loss_count = std::max(loss_count, other.loss_count);
  failed_hosts.insert(other.failed_hosts.begin(), other.failed_hosts.end());
}

uint64_t Lease::GetSize() const {
  uint64_t size = 0;
  for (const InputBlock& block : inputs) size += 8 + block.payload.size() + 3 * block.end_offsets.size();
  return size;
}

SharedBytes EncodedMessage::Join() && {
  header.insert(header.end(), tail.data(), tail.data() + tail.size());
  return std::move(header);
}

EncodedMessage EncodeMessage(const Message& message) {
  ByteWriter writer;
  writer.bytes().reserve(64);
  writer.WriteVarint(message.index());
  SharedBytes tail;
  std::visit(
      [&](const auto& alternative) {
        WriteValue(writer, alternative);
        if constexpr (requires { alternative.tail; }) tail = alternative.tail;
      },
      message);
  return {writer.TakeBytes(), std::move(tail)};
}

Message DecodeMessage(const SharedBytes& bytes) {
  ByteReader reader(bytes);
  const size_t tag = reader.ReadVarint(UINT8_MAX);
  return DecodeAlternative(tag, reader, bytes);
}

void ThrowUnexpectedMessage(const Message& message, const char* sender) {
  throw Error(ErrorCode::kProtocol,
              "unexpected ensemble message with tag " + std::to_string(message.index()) + " from " + sender);
}

}  // namespace metacomm
