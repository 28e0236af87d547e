#include "codec/stream/word_detection.h"

#include <array>
#include <vector>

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

}  // namespace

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
