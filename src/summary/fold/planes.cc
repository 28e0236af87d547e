#include "summary/fold/planes.h"

#include <algorithm>
#include <bit>

namespace metacomm {

void WriteWords(std::span<const uint64_t> words, ByteWriter& writer) {
  if (words.empty()) return;
  uint64_t varying_bits = 0;
  for (const uint64_t word : words) varying_bits |= word ^ words[0];
  for (int shift = 0; shift < 64; shift += 8) {
    const bool varies = static_cast<uint8_t>(varying_bits >> shift) != 0;
    const size_t count = varies ? words.size() : 1;
    writer.WriteVarint(varies);
    writer.bytes().resize(writer.bytes().size() + count);
    uint8_t* const output = &writer.bytes().back() + 1 - count;
    for (size_t index = 0; index < count; ++index) output[index] = static_cast<uint8_t>(words[index] >> shift);
  }
}

void ReadWords(ByteReader& reader, std::span<uint64_t> words) {
  if (words.empty()) return;
  std::ranges::fill(words, 0);
  uint64_t constant_bits = 0;
  for (int shift = 0; shift < 64; shift += 8) {
    if (reader.ReadVarint(1) == 0) {
      constant_bits |= uint64_t{reader.ReadRaw(1)[0]} << shift;
      continue;
    }
    const ByteView bytes = reader.ReadRaw(words.size());
    for (size_t index = 0; index < words.size(); ++index) words[index] |= uint64_t{bytes[index]} << shift;
  }
  for (uint64_t& word : words) word |= constant_bits;
}

void WritePlane(std::span<const double> plane, PlaneContents contents, ByteWriter& writer) {
  std::vector<uint64_t> words(plane.size());
  std::ranges::transform(plane, words.begin(), [=](double value) {
    return contents == PlaneContents::kCounts ? static_cast<int64_t>(value) : std::bit_cast<int64_t>(value);
  });
  WriteWords(words, writer);
}

void ReadPlane(ByteReader& reader, PlaneContents contents, std::span<double> plane) {
  std::vector<uint64_t> words(plane.size());
  ReadWords(reader, words);
  std::ranges::transform(words, plane.begin(), [=](uint64_t word) {
    return contents == PlaneContents::kCounts ? static_cast<double>(static_cast<int64_t>(word))
                                              : std::bit_cast<double>(word);
  });
}

}  // namespace metacomm
