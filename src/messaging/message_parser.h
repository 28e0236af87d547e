// Messages in the byte stream between two ranks: the sizes of header and payload as varints, then both.
#pragma once

#include "channel/resumable_stream.h"
#include "messaging/message_receiver.h"

namespace metacomm {

constexpr size_t kMaxMessageHeaderSize = size_t{16} << 20;

// What precedes a message's header.
class MessagePrefix {
 public:
  // Throws kInvalidArgument if `header_size` exceeds kMaxMessageHeaderSize.
  MessagePrefix(size_t header_size, size_t payload_size);
  operator ByteView() const { return {bytes_.data(), size_}; }

 private:
  std::array<uint8_t, 20> bytes_;
  size_t size_ = 0;
};

class MessageParser final : public ByteSink {
 public:
  MessageParser(Rank source, MessageReceiver& receiver) : source_(source), receiver_(receiver) {}

  std::span<uint8_t> GetDirectBuffer() override { return missing_payload_; }
  // Throws kProtocol.
  void HandleInput(ByteView bytes) override;

 private:
  enum class State : uint8_t { kHeaderSize, kPayloadSize, kHeader, kPayload };

  // These consume input, and return false if it ends first.
  bool ReadSize(ByteView& bytes, uint64_t& size, uint64_t maximum);
  bool ReadHeader(ByteView& bytes);
  bool ReadPayload(ByteView& bytes);

  const Rank source_;
  MessageReceiver& receiver_;
  State state_ = State::kHeaderSize;
  int size_shift_ = 0;
  uint64_t header_size_ = 0;
  uint64_t payload_size_ = 0;
  Bytes partial_header_;
  std::span<uint8_t> missing_payload_;
};

}  // namespace metacomm
