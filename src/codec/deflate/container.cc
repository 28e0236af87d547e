#include "codec/deflate/container.h"

#include <algorithm>

namespace metacomm {
namespace {

// A shorter stream costs more to describe than it saves.
constexpr size_t kMinContentSize = 64;

struct StreamDescription {
  uint64_t gap_size = 0;  // The bytes of the remainder before it.
  uint64_t content_size = 0;
  bool has_checksum = false;  // The Adler-32 of the zlib format follows it.
  ByteFilter filter;

  void Write(ByteWriter& writer) const {
    writer.WriteVarint(gap_size);
    writer.WriteVarint(2 * content_size + has_checksum);
    filter.Write(writer);
  }
  static StreamDescription Read(ByteReader& reader) {
    const uint64_t gap_size = reader.ReadVarint();
    const uint64_t code = reader.ReadVarint();
    if (code / 2 < kMinContentSize)
      throw Error(ErrorCode::kProtocol, "malformed frame: a deflate stream is too short");
    return {gap_size, code / 2, code % 2 != 0, ByteFilter::Read(reader)};
  }
};

uint32_t ComputeAdler32(ByteView bytes) {
  constexpr uint64_t kModulus = 65521;
  uint64_t sum = 1, sum_of_sums = 0;  // No overflow up to 256 MiB.
  for (const uint8_t byte : bytes) sum_of_sums += sum += byte;
  return static_cast<uint32_t>(sum_of_sums % kModulus << 16 | sum % kModulus);
}

// Returns the size of the zlib, gzip or zip header that `bytes` starts with, or 0. `bytes` has 32 or more.
size_t MeasureHeader(ByteView bytes) {
  if (bytes[0] == 0x78) return (0x7800 + bytes[1]) % 31 == 0 && (bytes[1] & 0x20) == 0 ? 2 : 0;
  const auto load_size = [&](size_t offset) -> size_t { return bytes[offset] | bytes[offset + 1] << 8; };
  if (bytes[0] == 'P')
    return AsText(bytes).starts_with("PK\3\4") && bytes[8] == 8 ? 30 + load_size(26) + load_size(28) : 0;
  if (bytes[0] != 0x1f || bytes[1] != 0x8b || bytes[2] != 8) return 0;
  constexpr uint8_t kHasChecksum = 2, kHasExtra = 4, kHasName = 8, kHasComment = 16;
  size_t size = (bytes[3] & kHasExtra) != 0 ? 12 + load_size(10) : 10;
  for (const uint8_t flag : {kHasName, kHasComment}) {
    if ((bytes[3] & flag) != 0) size = AsText(bytes).substr(0, 1024).find('\0', size) + 1;
    if (size == 0) return 0;
  }
  return size + (bytes[3] & kHasChecksum);
}

}  // namespace

Container SplitContainer(ByteView content, size_t& budget) {
  Container container;
  ByteWriter description, remainder, inflated;
  const std::optional<ByteFilter> tiff_filter = ReadTiffFilter(content);
  size_t position = 0;
  for (size_t offset = 0; offset + 32 <= content.size() && budget > 0; ++offset) {
    const size_t header_size = MeasureHeader(content.subspan(offset));
    if (header_size == 0 || header_size >= content.size() - offset) continue;
    ByteView rest = content.subspan(offset + header_size);
    std::optional<DeflateStream> stream = ParseDeflate(rest, budget);
    if (!stream || stream->content.size() < kMinContentSize) continue;
    const bool has_checksum =
        rest.size() >= 4 && LoadBigEndian<uint32_t>(rest.data()) == ComputeAdler32(stream->content);
    if (header_size == 2 && !has_checksum) continue;
    const ByteFilter filter = tiff_filter    ? *tiff_filter
                              : has_checksum ? DetectShuffle(stream->content)
                                             : ByteFilter{};
    const ByteView gap = content.first(offset + header_size).subspan(position);
    StreamDescription{gap.size(), stream->content.size(), has_checksum, filter}.Write(description);
    remainder.WriteRaw(gap);
    inflated.WriteRaw(filter.Revert(stream->content));
    container.streams.push_back(std::move(*stream));
    position = content.size() - rest.size() + (has_checksum ? 4 : 0);
    offset = position - 1;
  }
  remainder.WriteRaw(content.subspan(position));
  container.description = description.TakeBytes();
  container.remainder = remainder.TakeBytes();
  container.inflated = inflated.TakeBytes();
  return container;
}

void RestoreStreamContents(Container& container) {
  ByteReader inflated(container.inflated);
  for (ByteReader reader(container.description); !reader.remaining().empty();) {
    const auto description = StreamDescription::Read(reader);
    container.streams.push_back(
        {.content = description.filter.Apply(inflated.ReadRaw(description.content_size))});
  }
}

Bytes JoinContainer(const Container& container) {
  ByteReader reader(container.description), remainder(container.remainder);
  ByteWriter content;
  for (const DeflateStream& stream : container.streams) {
    const auto description = StreamDescription::Read(reader);
    content.WriteRaw(remainder.ReadRaw(description.gap_size));
    WriteDeflate(stream, content.bytes());
    if (description.has_checksum) content.WriteFixed(ComputeAdler32(stream.content));
  }
  content.WriteRaw(remainder.remaining());
  return content.TakeBytes();
}

}  // namespace metacomm
