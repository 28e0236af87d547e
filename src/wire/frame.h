// Framing of a byte stream, without I/O: a 4-byte size, a FrameType, then that many bytes.
#pragma once

#include <array>
#include <optional>

#include "base/bytes.h"
#include "wire/frame_type.h"

namespace metacomm {

constexpr size_t kMaxFrameSize = size_t{512} << 20;

using FrameHeader = std::array<uint8_t, 5>;
// Throws kInvalidArgument if `size` exceeds kMaxFrameSize.
FrameHeader EncodeFrameHeader(FrameType type, uint64_t size);

struct Frame {
  FrameType type;
  SharedBytes content;  // Has storage of its own.
};

// Holds no memory between frames.
class FrameParser {
 public:
  // Consumes `input` up to the end of the next frame, and returns that frame if it is complete. Throws
  // kProtocol if its size exceeds `max_size`.
  std::optional<Frame> Parse(ByteView& input, size_t max_size);

  // The missing part of the current header or content. The caller may fill a prefix of it directly, report
  // its size to CommitDirectInput, and then call Parse.
  std::span<uint8_t> GetMissingPart();
  void CommitDirectInput(size_t size) { filled_size_ += size; }

 private:
  bool Fill(ByteView& input);

  FrameHeader header_{};
  std::shared_ptr<uint8_t[]> content_;  // Set once the header is complete.
  size_t content_size_ = 0;
  size_t filled_size_ = 0;
};

}  // namespace metacomm
