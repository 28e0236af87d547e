#include "ensemble/protocol/messages.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <utility>

#include "base/system/large_buffer.h"

namespace metacomm {
namespace {

// An input block of this size is written with an empty payload. The sizes of such blocks follow the message's
// fields, and their payloads form its tail, so that a single one is sent without a copy.
constexpr size_t kMinDetachedPayloadSize = 256 << 10;
using DetachedSizes = std::map<uint64_t, uint64_t>;  // By block index.

bool IsDetached(const InputBlock& block) { return block.payload.size() >= kMinDetachedPayloadSize; }

SharedBytes ConcatenateParts(std::span<const SharedBytes> parts) {
  if (parts.size() == 1) return parts.front();
  size_t size = 0;
  for (const SharedBytes& part : parts) size += part.size();
  const std::shared_ptr<uint8_t[]> buffer = AllocateBuffer(size);
  uint8_t* end = buffer.get();
  for (const SharedBytes& part : parts) end = std::copy_n(part.data(), part.size(), end);
  return {buffer, {buffer.get(), size}};
}

// Returns the tail.
template <typename MessageWithInputs>
SharedBytes WriteWithDetachedPayloads(ByteWriter& writer, MessageWithInputs message) {
  DetachedSizes sizes;
  std::vector<SharedBytes> payloads;
  for (size_t index = 0; index < message.inputs.size(); ++index) {
    if (IsDetached(message.inputs[index]))
      sizes[index] = payloads.emplace_back(std::exchange(message.inputs[index].payload, {})).size();
  }
  WriteValue(writer, message);
  WriteValue(writer, sizes);
  return ConcatenateParts(payloads);
}

void ReadDetachedPayloads(ByteReader& reader, const SharedBytes& bytes, std::vector<InputBlock>& inputs) {
  if (reader.remaining().empty()) return;
  DetachedSizes sizes;
  ReadValue(reader, bytes, sizes);
  for (const auto& [index, size] : sizes) {
    if (index >= inputs.size() || size > reader.remaining().size())
      throw Error(ErrorCode::kProtocol, "malformed ensemble message: a detached input does not exist");
    inputs[index].payload = bytes.Slice(reader.ReadRaw(size));
  }
}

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
      ReadDetachedPayloads(reader, bytes, message.inputs);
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
  }
  failure_count = std::max(failure_count, other.failure_count);
  const auto order = std::pair(other.recovery_count, other.checkpoint_progress) <=>
                     std::pair(recovery_count, checkpoint_progress);
  if (order > 0) {
    loss_count = preemption_count = 0;
    recovery_count = other.recovery_count;
    checkpoint_progress = other.checkpoint_progress;
  }
  if (order >= 0) {
    if (other.loaded_progress > 0s) loaded_progress = other.loaded_progress;
    loss_count = std::max(loss_count, other.loss_count);
    preemption_count = std::max(preemption_count, other.preemption_count);
  }
  discarded_checkpoint_count = std::max(discarded_checkpoint_count, other.discarded_checkpoint_count);
  failed_ranks.Insert(other.failed_ranks);
  failed_hosts.insert(other.failed_hosts.begin(), other.failed_hosts.end());
  has_silent_copy = has_silent_copy || other.has_silent_copy;
}

std::string EnsembleDescription::GetSharedInputDigest() const {
  return fmt::format("{:0{}x}", GetContentHash(), kSharedInputDigestSize);
}

EnsembleDescription EnsembleDescription::DetachLargeSharedInput() const {
  EnsembleDescription detached = *this;
  if (HasLargeSharedInput())
    detached.shared_files[GetSharedInputDigest()] = std::exchange(detached.tail, {}).size();
  return detached;
}

// With other contents, the difference of the hashes is no known generation.
RangeSet EnsembleDescription::SelectOutdatedInputs(const RangeSet& units, uint64_t earlier_hash) const {
  const uint64_t difference = earlier_hash - GetContentHash();
  return earlier_hash == 0 || difference % 2 != 0 ? units : SelectDiscardedUnits(units, difference / 2);
}

uint64_t Lease::GetSize() const {
  uint64_t size = 0;
  for (const InputBlock& block : inputs) size += 8 + block.payload.size() + 3 * block.end_offsets.size();
  return size;
}

SharedBytes EncodedMessage::Join() && {
  if (tail.empty()) return std::move(header);
  return ConcatenateParts(std::array<SharedBytes, 2>{std::move(header), tail});
}

EncodedMessage EncodeMessage(const Message& message) {
  ByteWriter writer;
  writer.bytes().reserve(64);
  writer.WriteVarint(message.index());
  SharedBytes tail;
  std::visit(
      [&](const auto& alternative) {
        if constexpr (requires { alternative.inputs; }) {
          if (std::ranges::any_of(alternative.inputs, IsDetached)) {
            tail = WriteWithDetachedPayloads(writer, alternative);
            return;
          }
        }
        WriteValue(writer, alternative);
        if constexpr (requires { alternative.tail_prefix; }) writer.WriteRaw(alternative.tail_prefix);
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
