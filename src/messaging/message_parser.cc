#include "messaging/message_parser.h"

#include <cstring>

namespace metacomm {

MessagePrefix::MessagePrefix(size_t header_size, size_t payload_size) {
  if (header_size > kMaxMessageHeaderSize) {
    throw Error(ErrorCode::kInvalidArgument, "message header size " + std::to_string(header_size) +
                                                 " exceeds " + std::to_string(kMaxMessageHeaderSize));
  }
  uint8_t* end = bytes_.data();
  for (size_t size : {header_size, payload_size}) {
    for (; size >= 0x80; size >>= 7) *end++ = static_cast<uint8_t>(size | 0x80);
    *end++ = static_cast<uint8_t>(size);
  }
  size_ = end - bytes_.data();
}

bool MessageParser::ReadSize(ByteView& bytes, uint64_t& size, uint64_t maximum) {
  while (!bytes.empty()) {
    const uint8_t byte = bytes.front();
    bytes = bytes.subspan(1);
    size = (size_shift_ == 0 ? 0 : size) | uint64_t{byte & 0x7fU} << size_shift_;
    size_shift_ = byte < 0x80 ? 0 : size_shift_ + 7;
    if (size > maximum || size_shift_ > 56) {
      throw Error(ErrorCode::kProtocol, "a message from rank " + std::to_string(source_) +
                                            " exceeds the limit of " + std::to_string(maximum) + " bytes");
    }
    if (byte < 0x80) return true;
  }
  return false;
}

bool MessageParser::ReadHeader(ByteView& bytes) {
  ByteView header = bytes.first(std::min<size_t>(header_size_ - partial_header_.size(), bytes.size()));
  bytes = bytes.subspan(header.size());
  if (header.size() < header_size_) {
    partial_header_.insert(partial_header_.end(), header.begin(), header.end());
    if (partial_header_.size() < header_size_) return false;
    header = partial_header_;
  }
  missing_payload_ = {receiver_.BeginMessage(source_, header, payload_size_),
                      static_cast<size_t>(payload_size_)};
  partial_header_.clear();
  return true;
}

bool MessageParser::ReadPayload(ByteView& bytes) {
  const size_t size = std::min(missing_payload_.size(), bytes.size());
  if (size > 0 && bytes.data() != missing_payload_.data())
    std::memcpy(missing_payload_.data(), bytes.data(), size);
  bytes = bytes.subspan(size);
  missing_payload_ = missing_payload_.subspan(size);
  return missing_payload_.empty();
}

void MessageParser::HandleInput(ByteView bytes) {
  while (!bytes.empty()) {
    // The common case of two one-byte sizes.
    if (state_ == State::kHeaderSize && size_shift_ == 0 && bytes.size() >= 2 &&
        (bytes[0] | bytes[1]) < 0x80) {
      header_size_ = bytes[0];
      payload_size_ = bytes[1];
      bytes = bytes.subspan(2);
      state_ = State::kHeader;
    }
    switch (state_) {
      case State::kHeaderSize:
        if (!ReadSize(bytes, header_size_, kMaxMessageHeaderSize)) return;
        state_ = State::kPayloadSize;
        [[fallthrough]];
      case State::kPayloadSize:
        if (!ReadSize(bytes, payload_size_, PTRDIFF_MAX)) return;
        state_ = State::kHeader;
        [[fallthrough]];
      case State::kHeader:
        if (!ReadHeader(bytes)) return;
        state_ = State::kPayload;
        [[fallthrough]];
      case State::kPayload:
        if (!ReadPayload(bytes)) return;
        state_ = State::kHeaderSize;
        receiver_.EndMessage(source_);
    }
  }
}

}  // namespace metacomm
