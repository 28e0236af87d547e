#include "codec/transform/text_regions.h"

#include <algorithm>

#include "codec/transform/numeric_text.h"

namespace metacomm {
namespace {

constexpr size_t kMinTextSize = 2048;

// A repeated float may consist of printable bytes too, as may a few floats around it.
bool IsText(ByteView bytes) {
  const ByteView middle = bytes.subspan(64, bytes.size() - 128);
  return !std::equal(middle.begin() + 8, middle.end(), middle.begin()) &&
         AsText(bytes).find('\n') != std::string_view::npos &&
         std::ranges::count_if(bytes, [](uint8_t byte) { return byte > '~'; }) < std::ssize(bytes) / 8;
}

}  // namespace

TextRegions SplitTextRegions(ByteView content) {
  if (std::ranges::all_of(content, IsTextByte)) return {.text = {content.begin(), content.end()}};
  ByteWriter description, binary, text;
  size_t position = 0;
  // Every region contains one of these probes.
  for (size_t probe = kMinTextSize - 1; probe < content.size(); probe += kMinTextSize) {
    size_t start = probe, end = probe;
    while (start > position && IsTextByte(content[start - 1])) --start;
    while (end < content.size() && IsTextByte(content[end])) ++end;
    probe = end;
    const ByteView region = content.first(end).subspan(start);
    if (region.size() < kMinTextSize || !IsText(region)) continue;
    description.WriteVarint(start - position);
    description.WriteVarint(region.size());
    binary.WriteRaw(content.first(start).subspan(position));
    text.WriteRaw(region);
    position = end;
  }
  binary.WriteRaw(content.subspan(position));
  return {description.TakeBytes(), binary.TakeBytes(), text.TakeBytes()};
}

Bytes JoinTextRegions(const TextRegions& regions) {
  ByteReader binary(regions.binary), text(regions.text);
  ByteWriter content;
  for (ByteReader description(regions.description); !description.remaining().empty();) {
    content.WriteRaw(binary.ReadRaw(description.ReadVarint()));
    content.WriteRaw(text.ReadRaw(description.ReadVarint()));
  }
  content.WriteRaw(binary.remaining());
  content.WriteRaw(text.remaining());
  return content.TakeBytes();
}

}  // namespace metacomm
