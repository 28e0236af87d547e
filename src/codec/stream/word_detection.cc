#include "codec/stream/word_detection.h"

#include <algorithm>

#include "codec/array/value_mapping.h"

namespace metacomm {
namespace {

constexpr size_t kSampleCount = 512;

// Calls function(value) at evenly spaced values.
template <typename Function>
void ForEachSample(ByteView bytes, size_t value_size, const Function& function) {
  // An odd step does not lock onto one field of a record.
  const size_t step = (bytes.size() / value_size / kSampleCount | 1) * value_size;
  for (size_t offset = 0; offset + value_size <= bytes.size(); offset += step) function(&bytes[offset]);
}

// Of random words, under a third have a magnitude between 2^-40 and 2^40.
bool HasPlausibleFloats(ByteView bytes, ScalarFormat format) {
  size_t nonzero_count = 0, plausible_count = 0, text_count = 0;
  ForEachSample(bytes, format.size, [&](const uint8_t* value) {
    const uint64_t word = LoadWord(value, format.size, format.byte_order);
    const int exponent = format.size == 4 ? static_cast<int>(word >> 23 & 0xff) - 127
                                          : static_cast<int>(word >> 52 & 0x7ff) - 1023;
    nonzero_count += word != 0;
    plausible_count += std::abs(exponent) < 40;
    text_count +=
        std::all_of(value, value + format.size, [](uint8_t byte) { return byte >= '\t' && byte <= '~'; });
  });
  return 8 * plausible_count > 7 * nonzero_count && 2 * text_count < nonzero_count;
}

// Counts the pairs of values whose top 16 bits differ equally from those of the value before. In the wrong
// byte order, the top byte is followed by another value's lowest byte, so there are fewer.
size_t CountEqualSteps(ByteView bytes, ScalarFormat format) {
  const auto load_prefix = [&](const uint8_t* value) {
    return static_cast<int>(LoadWord(value, format.size, format.byte_order) >> (8 * format.size - 16));
  };
  std::array<uint16_t, 1024> histogram{};
  size_t count = 0;
  ForEachSample(bytes.subspan(format.size), format.size, [&](const uint8_t* value) {
    if (load_prefix(value) != 0)
      count += histogram[(load_prefix(value) - load_prefix(value - format.size)) & 1023]++;
  });
  return count;
}

}  // namespace

std::optional<size_t> DetectFloatFormat(ByteView bytes) {
  // Both byte orders look plausible, each at the phase that puts the exponent on top. Little-endian wins a
  // near tie.
  std::optional<size_t> best_index;
  size_t required_count = 0;
  for (size_t index = 0; index < kDetectedFormats.size(); ++index) {
    const ScalarFormat format = kDetectedFormats[index];
    if (best_index && format.size != kDetectedFormats[*best_index].size) break;
    const ByteView values = bytes.subspan(DetectPhase(bytes, format));
    if (!HasPlausibleFloats(values, format)) continue;
    const size_t count = CountEqualSteps(values, format);
    if (count >= required_count) best_index = index;
    required_count = count + count / 4 + 16;
  }
  return best_index;
}

size_t DetectPhase(ByteView bytes, ScalarFormat format) {
  // For each byte position, the pairs of samples that are equal and nonzero there. Integers are mostly small,
  // so their zeros count too.
  const size_t size = format.size;
  std::vector<std::array<uint16_t, 256>> histograms(size);
  std::vector<size_t> pair_counts(size);
  ForEachSample(bytes, size, [&](const uint8_t* value) {
    for (size_t position = 0; position < size; ++position) {
      if (value[position] != 0 || !format.is_float())
        pair_counts[position] += histograms[position][value[position]]++;
    }
  });
  // The top byte is the most concentrated relative to the bottom byte of the value beside it.
  const bool is_big = format.byte_order == ByteOrder::kBig;
  const auto get_score = [&](size_t phase) {
    const auto first = static_cast<int64_t>(pair_counts[phase]);
    const auto last = static_cast<int64_t>(pair_counts[(phase + size - 1) % size]);
    return is_big ? first - last : last - first;
  };
  size_t best_phase = 0;
  for (size_t phase = 1; phase < size; ++phase) {
    if (get_score(phase) > get_score(best_phase)) best_phase = phase;
  }
  return best_phase;
}

}  // namespace metacomm
