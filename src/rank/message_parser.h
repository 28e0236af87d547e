// Messages in the byte stream between two ranks: the sizes of header and payload as varints, then both.
#pragma once

#include "channel/resumable_stream.h"
#include "rank/message_receiver.h"

namespace metacomm {

constexpr size_t kMaxMessageHeaderSize = size_t{16} << 20;

// Appends what precedes the payload. Throws kInvalidArgument if `header` exceeds kMaxMessageHeaderSize.
void AppendMessagePrefix(ByteQueue& queue, ByteView header, size_t payload_size);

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
