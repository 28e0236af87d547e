// Serialization for wire and stored formats: fixed-width integers are big-endian, varints are LEB128.
#pragma once

#include <string>

#include "base/bytes.h"
#include "base/error.h"

namespace metacomm {

template <typename Unsigned>
void StoreBigEndian(uint8_t* destination, Unsigned value) {
  for (size_t index = 0; index < sizeof value; ++index) {
    destination[index] = static_cast<uint8_t>(value >> (8 * (sizeof value - 1 - index)));
  }
}

template <typename Unsigned>
Unsigned LoadBigEndian(const uint8_t* source) {
  Unsigned value = 0;
  for (size_t index = 0; index < sizeof value; ++index)
    value = static_cast<Unsigned>(value << 8 | source[index]);
  return value;
}

class ByteWriter {
 public:
  template <typename Unsigned>
  void WriteFixed(Unsigned value) {
    bytes_.resize(bytes_.size() + sizeof value);
    StoreBigEndian(&bytes_[bytes_.size() - sizeof value], value);
  }
  void WriteVarint(uint64_t value) {
    for (; value >= 0x80; value >>= 7) bytes_.push_back(static_cast<uint8_t>(value | 0x80));
    bytes_.push_back(static_cast<uint8_t>(value));
  }
  void WriteRaw(ByteView bytes) { bytes_.insert(bytes_.end(), bytes.begin(), bytes.end()); }
  // Writes a varint length, then the bytes.
  void WriteBlob(ByteView bytes) {
    WriteVarint(bytes.size());
    WriteRaw(bytes);
  }
  void WriteString(std::string_view text) { WriteBlob(AsBytes(text)); }

  Bytes& bytes() { return bytes_; }
  Bytes TakeBytes() { return std::move(bytes_); }

 private:
  Bytes bytes_;
};

// Every method throws kProtocol if the input ends early. Returned views point into the input.
class ByteReader {
 public:
  explicit ByteReader(ByteView bytes) : remaining_(bytes) {}

  ByteView ReadRaw(uint64_t size) {
    if (size > remaining_.size()) {
      throw Error(ErrorCode::kProtocol, "malformed data: expected " + std::to_string(size) +
                                            " bytes, found " + std::to_string(remaining_.size()));
    }
    const ByteView result = remaining_.first(size);
    remaining_ = remaining_.subspan(size);
    return result;
  }
  template <typename Unsigned>
  Unsigned ReadFixed() {
    return LoadBigEndian<Unsigned>(ReadRaw(sizeof(Unsigned)).data());
  }
  // Also throws if the value exceeds `maximum`.
  uint64_t ReadVarint(uint64_t maximum = UINT64_MAX) {
    // The one-byte case is short enough to be inlined.
    if (remaining_.empty() || remaining_[0] >= 0x80 || remaining_[0] > maximum)
      return ReadLongVarint(maximum);
    const uint8_t value = remaining_[0];
    remaining_ = remaining_.subspan(1);
    return value;
  }
  ByteView ReadBlob() { return ReadRaw(ReadVarint()); }
  std::string ReadString() { return std::string(AsText(ReadBlob())); }

  ByteView remaining() const { return remaining_; }

 private:
  uint64_t ReadLongVarint(uint64_t maximum) {
    uint64_t value = 0;
    for (int shift = 0; shift < 64; shift += 7) {
      const uint8_t byte = ReadRaw(1)[0];
      value |= static_cast<uint64_t>(byte & 0x7f) << shift;
      if (byte >= 0x80) continue;
      if (value > maximum || (shift == 63 && byte > 1)) break;
      return value;
    }
    throw Error(ErrorCode::kProtocol, "malformed data: varint exceeds " + std::to_string(maximum));
  }

  ByteView remaining_;
};

}  // namespace metacomm
