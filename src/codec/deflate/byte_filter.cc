#include "codec/deflate/byte_filter.h"

#include <algorithm>
#include <bit>
#include <map>
#include <numeric>

#include "codec/array/value_mapping.h"

namespace metacomm {
namespace {

constexpr uint32_t kMaxRowLength = 1 << 24;

// Copies between little-endian values and byte planes.
void TransposeBytes(const uint8_t* source, size_t value_count, size_t value_size, bool is_top_first,
                    bool to_planes, uint8_t* destination) {
  for (size_t plane = 0; plane < value_size; ++plane) {
    const size_t plane_offset = (is_top_first ? value_size - 1 - plane : plane) * value_count;
    if (to_planes) {
      for (size_t index = 0; index < value_count; ++index)
        destination[plane_offset + index] = source[index * value_size + plane];
    } else {
      for (size_t index = 0; index < value_count; ++index)
        destination[index * value_size + plane] = source[plane_offset + index];
    }
  }
}

void DifferenceWords(std::span<uint8_t> row, size_t word_size, size_t lag, bool is_inverse) {
  const size_t count = row.size() / word_size;
  for (size_t step = lag; step < count; ++step) {
    uint8_t* const word = &row[(is_inverse ? step : count - 1 + lag - step) * word_size];
    const uint64_t earlier = LoadWord(word - lag * word_size, word_size, ByteOrder::kLittle);
    StoreWord(LoadWord(word, word_size, ByteOrder::kLittle) + (is_inverse ? earlier : -earlier), word_size,
              ByteOrder::kLittle, word);
  }
}

// An incomplete last row or value stays as it is.
Bytes RunFilter(ByteFilter filter, ByteView input, bool is_inverse) {
  Bytes output(input.begin(), input.end());
  const size_t size = filter.value_size;
  if (filter.kind == ByteFilter::kShuffle)
    TransposeBytes(input.data(), input.size() / size, size, false, !is_inverse, output.data());
  const size_t row_size = size * filter.row_length;
  for (size_t offset = 0; filter.kind > ByteFilter::kShuffle && offset + row_size <= input.size();
       offset += row_size) {
    const std::span<uint8_t> row(&output[offset], row_size);
    if (filter.kind == ByteFilter::kTiffDifference) {
      DifferenceWords(row, size, filter.channel_count, is_inverse);
      continue;
    }
    if (is_inverse) DifferenceWords(row, 1, filter.channel_count, true);
    TransposeBytes(Bytes(row.begin(), row.end()).data(), filter.row_length, size, true, !is_inverse,
                   row.data());
    if (!is_inverse) DifferenceWords(row, 1, filter.channel_count, false);
  }
  return output;
}

// Returns the entropy per byte of a sample of the nonzero bytes, given get_class(offset), which is below 8.
template <typename Function>
double MeasureEntropy(ByteView bytes, const Function& get_class) {
  std::array<std::array<uint32_t, 256>, 8> histograms{};
  for (size_t offset = 0; offset < bytes.size(); offset += bytes.size() / 8192 | 1)
    ++histograms[get_class(offset)][bytes[offset]];
  const auto weigh = [](double count) { return count < 2 ? 0 : count * std::log2(count); };
  double entropy = 0, total_count = 1;
  for (const auto& histogram : histograms) {
    const double class_count = std::reduce(histogram.begin() + 1, histogram.end());
    entropy += weigh(class_count);
    total_count += class_count;
    for (const uint32_t count : std::span(histogram).subspan(1)) entropy -= weigh(count);
  }
  return entropy / total_count;
}

}  // namespace

Bytes ByteFilter::Apply(ByteView values) const { return RunFilter(*this, values, false); }

Bytes ByteFilter::Revert(ByteView filtered) const { return RunFilter(*this, filtered, true); }

void ByteFilter::Write(ByteWriter& writer) const {
  writer.WriteVarint(4 * kind + std::countr_zero(value_size));
  if (kind <= kShuffle) return;
  writer.WriteVarint(channel_count - 1);
  writer.WriteVarint(row_length - 1);
}

ByteFilter ByteFilter::Read(ByteReader& reader) {
  const uint64_t code = reader.ReadVarint(4 * kTiffFloatingPoint + 3);
  ByteFilter filter{static_cast<Kind>(code / 4), static_cast<uint8_t>(1 << code % 4)};
  if (filter.kind <= kShuffle) return filter;
  filter.channel_count += reader.ReadVarint(254);
  filter.row_length += reader.ReadVarint(kMaxRowLength - 1);
  return filter;
}

std::optional<ByteFilter> ReadTiffFilter(ByteView file) {
  enum Tag : uint64_t {
    kWidth = 256,
    kBits = 258,
    kChannels = 277,
    kPlanar = 284,
    kPredictor = 317,
    kTileWidth = 322
  };
  constexpr uint64_t kShortType = 3;
  if (!AsText(file).starts_with(std::string_view("II*\0", 4))) return std::nullopt;
  const auto load = [&](uint64_t offset, size_t size) {
    return offset + size <= file.size() ? LoadWord(&file[offset], size, ByteOrder::kLittle) : 0;
  };
  std::map<uint64_t, uint64_t> tags{{kChannels, 1}};
  const uint64_t directory = load(4, 4);
  for (uint64_t index = 0; index < load(directory, 2); ++index) {
    const uint64_t entry = directory + 2 + 12 * index;
    const size_t size = load(entry + 2, 2) == kShortType ? 2 : 4;
    // Values that do not fit in the entry are at an offset.
    tags[load(entry, 2)] = load(load(entry + 4, 4) * size > 4 ? load(entry + 8, 4) : entry + 8, size);
  }
  const uint64_t channel_count = tags[kPlanar] == 2 ? 1 : tags[kChannels];
  const uint64_t row_length = channel_count * tags[tags.contains(kTileWidth) ? kTileWidth : kWidth];
  const uint64_t value_size = tags[kBits] / 8;
  if ((tags[kPredictor] != 2 && tags[kPredictor] != 3) || !std::has_single_bit(value_size) ||
      value_size > 8 || channel_count > 255 || row_length == 0 || row_length > kMaxRowLength)
    return ByteFilter{};
  return ByteFilter{static_cast<ByteFilter::Kind>(tags[kPredictor]), static_cast<uint8_t>(value_size),
                    static_cast<uint8_t>(channel_count), static_cast<uint32_t>(row_length)};
}

ByteFilter DetectShuffle(ByteView filtered) {
  const ByteView start = filtered.first(std::min<size_t>(filtered.size(), 4096));
  if (std::ranges::count(start, '\n') > 0 &&
      std::ranges::none_of(start, [](uint8_t byte) { return byte < '\t' || byte > '~'; }))
    return {};
  // A byte's significance decides its distribution, and is given by its plane or by its offset in a word.
  if (MeasureEntropy(filtered, [&](size_t offset) { return 8 * offset / filtered.size(); }) >
      MeasureEntropy(filtered, [](size_t offset) { return offset % 8; }))
    return {};
  const auto get_entropy = [](ByteView bytes) { return MeasureEntropy(bytes, [](size_t) { return 0; }); };
  // With twice the value size, the halves of the top plane are planes of their own, of which the upper varies
  // less.
  const auto has_two_planes = [&](size_t size) {
    const ByteView plane = filtered.last(filtered.size() / size);
    const ByteView lower = plane.first(plane.size() / 2), upper = plane.last(plane.size() / 2);
    return filtered.size() % (2 * size) == 0 && get_entropy(lower) > get_entropy(upper) + 1 &&
           (get_entropy(plane) >
                MeasureEntropy(plane, [&](size_t offset) { return 2 * offset / plane.size(); }) + 0.3 ||
            std::ranges::count(upper, 0) == std::ssize(upper));
  };
  // Floats with few significant bits, and dry cells, may show no planes at all.
  const bool is_float =
      filtered.size() % 4 == 0 &&
      std::ranges::all_of(filtered.last(filtered.size() / 4),
                          [](uint8_t byte) { return byte == 0 || (byte & 0x7f) >= 0x30; }) &&
      get_entropy(filtered.last(filtered.size() / 4)) < 2;
  const uint8_t size = has_two_planes(4) ? 8 : has_two_planes(2) || is_float ? 4 : 2;
  return {ByteFilter::kShuffle, size};
}

}  // namespace metacomm
