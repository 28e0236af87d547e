#include "codec/bytes/grid_shape.h"

#include <algorithm>
#include <array>
#include <tuple>
#include <vector>

#include "codec/transform/content_alignment.h"

namespace metacomm {
namespace {

constexpr size_t kSampleCount = 512;
constexpr size_t kMinRowSize = GridShape::kMaxCellSize + 1;

// Rare bytes, such as those of a header, do not count.
size_t CountDistinctBytes(ByteView bytes) {
  std::array<size_t, 256> counts{};
  for (const uint8_t byte : bytes) ++counts[byte];
  return std::ranges::count_if(counts, [&](size_t count) { return count > bytes.size() / 2048; });
}

// The remainder of a text has a control byte and an index for each number.
bool HasWords(ByteView bytes) {
  const size_t printable_count =
      std::ranges::count_if(bytes, [](uint8_t byte) { return byte >= ' ' && byte <= '~'; });
  return printable_count > bytes.size() / 2 && std::ranges::count(bytes, 0) < std::ssize(bytes) / 8;
}

size_t DetectCellSize(ByteView bytes) {
  size_t cell_size = 1, best_count = SIZE_MAX;
  for (size_t size = 1; size <= GridShape::kMaxCellSize; ++size) {
    const size_t count = CountChanges(bytes.subspan(size), bytes);
    if (count + count / 16 < best_count) std::tie(cell_size, best_count) = std::pair(size, count);
  }
  return cell_size;
}

}  // namespace

GridShape DetectGridShape(ByteView bytes) {
  const size_t max_size = std::min(GridShape::kMaxRowSize, bytes.size() / 4);
  const size_t distinct_count = CountDistinctBytes(bytes);
  // Digits and delimiters alone are a printed grid.
  if (max_size < kMinRowSize || (distinct_count > 12 && HasWords(bytes))) return {};
  const size_t cell_size = DetectCellSize(bytes);
  // Inside a uniform area, all distances would match.
  std::vector<uint32_t> offsets;
  for (size_t offset = max_size + cell_size; offset < bytes.size(); ++offset) {
    if (bytes[offset] != bytes[offset - cell_size]) offsets.push_back(offset);
  }
  std::vector<uint32_t> votes(max_size + 1);
  for (size_t index = 0; index < offsets.size(); index += offsets.size() / kSampleCount + 1) {
    const uint8_t* const byte = &bytes[offsets[index]];
    const uint8_t* const left = byte - cell_size;
    for (size_t size = kMinRowSize; size <= max_size; ++size)
      votes[size] += (*(byte - size) == *byte) + (*(left - size) == *left);
  }
  return {static_cast<size_t>(std::max_element(votes.begin() + kMinRowSize, votes.end()) - votes.begin()),
          cell_size, distinct_count <= 64};
}

}  // namespace metacomm
