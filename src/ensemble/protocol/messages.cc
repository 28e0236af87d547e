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

void AttemptRecord::Merge(const AttemptRecord& other) {
  if (other.failure_count > failure_count || other.loss_count > loss_count || message.empty()) {
    host = other.host;
    message = other.message;
    awaits_evidence = other.awaits_evidence;
  } else if (other.failure_count == failure_count && other.loss_count == loss_count) {
    awaits_evidence = awaits_evidence && other.awaits_evidence;
  }
  failure_count = std::max(failure_count, other.failure_count);
  loss_count = std::max(loss_count, other.loss_count);
  failed_ranks.Insert(other.failed_ranks);
  failed_hosts.insert(other.failed_hosts.begin(), other.failed_hosts.end());
  has_silent_copy = has_silent_copy || other.has_silent_copy;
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
