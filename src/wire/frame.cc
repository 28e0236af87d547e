#include "wire/frame.h"

#include <algorithm>
#include <utility>

#include "base/byte_stream.h"
#include "base/system/large_buffer.h"

namespace metacomm {
namespace {

std::string DescribeExcess(uint64_t size, size_t limit) {
  return "frame size " + std::to_string(size) + " exceeds the limit of " + std::to_string(limit) + " bytes";
}

}  // namespace

FrameHeader EncodeFrameHeader(FrameType type, uint64_t size) {
  if (size > kMaxFrameSize) throw Error(ErrorCode::kInvalidArgument, DescribeExcess(size, kMaxFrameSize));
  FrameHeader header;
  StoreBigEndian(header.data(), static_cast<uint32_t>(size));
  header.back() = static_cast<uint8_t>(type);
  return header;
}

std::span<uint8_t> FrameParser::GetMissingPart() {
  return (content_ ? std::span(content_.get(), content_size_) : std::span<uint8_t>(header_))
      .subspan(filled_size_);
}

bool FrameParser::Fill(ByteView& input) {
  const std::span<uint8_t> missing = GetMissingPart();
  const size_t size = std::min(missing.size(), input.size());
  std::copy_n(input.data(), size, missing.data());
  input = input.subspan(size);
  filled_size_ += size;
  return size == missing.size();
}

std::optional<Frame> FrameParser::Parse(ByteView& input, size_t max_size) {
  if (!content_) {
    if (!Fill(input)) return std::nullopt;
    content_size_ = LoadBigEndian<uint32_t>(header_.data());
    if (content_size_ > max_size) {
      throw Error(ErrorCode::kProtocol, "malformed frame: " + DescribeExcess(content_size_, max_size));
    }
    content_ = AllocateBuffer(content_size_);
    filled_size_ = 0;
  }
  if (!Fill(input)) return std::nullopt;
  filled_size_ = 0;
  const ByteView view(content_.get(), content_size_);
  return Frame{static_cast<FrameType>(header_.back()), SharedBytes(std::exchange(content_, nullptr), view)};
}

}  // namespace metacomm
