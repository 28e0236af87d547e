#include "codec/transform/content_alignment.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>
#include <vector>

#include "codec/array/numerics.h"

namespace metacomm {

namespace {

constexpr size_t kBlockSize = 32;

// A sample of bytes votes for each shift, from -max_shift, at which the reference has the same byte.
METACOMM_VECTORIZED std::vector<uint16_t> CountVotes(ByteView content, ByteView reference, size_t max_shift) {
  constexpr size_t kSampleCount = 2048;
  const size_t size = std::min(content.size(), reference.size());
  std::vector<uint16_t> votes(2 * max_shift);
  for (size_t offset = max_shift; offset + max_shift < size; ++offset) {
    const uint8_t byte = content[offset];
    if (byte == 0 || byte == content[offset - 8]) continue;
    const uint8_t* const window = &reference[offset - max_shift];
    uint16_t* const counts = votes.data();
    for (size_t start = 0; start < 2 * max_shift; start += kBlockSize) {
#pragma GCC ivdep
      for (size_t index = 0; index < kBlockSize; ++index)
        counts[start + index] += window[start + index] == byte;
    }
    offset += size / kSampleCount / 2 * 2;
  }
  return votes;
}

}  // namespace

size_t CountChanges(ByteView left, ByteView right) {
  return std::inner_product(left.begin(), left.end(), right.begin(), size_t{0}, std::plus(),
                            std::not_equal_to());
}

ptrdiff_t FindShift(ByteView content, ByteView reference) {
  const size_t max_shift =
      std::min<size_t>(std::min(content.size(), reference.size()) / 8, 32 << 10) / kBlockSize * kBlockSize;
  if (max_shift == 0) return 0;
  const std::vector<uint16_t> votes = CountVotes(content, reference, max_shift);
  std::array<double, 8> phase_means{};
  for (size_t index = 0; index < votes.size(); ++index) phase_means[index % 8] += votes[index];
  for (double& mean : phase_means) mean *= 8.0 / static_cast<double>(votes.size());
  const size_t best = std::ranges::max_element(votes) - votes.begin();
  const double mean = phase_means[best % 8];
  if (votes[best] > 1.5 * votes[max_shift] && votes[best] > mean + 7 * std::sqrt(mean + 1))
    return static_cast<ptrdiff_t>(best - max_shift);
  // Without a peak, the values can at least be aligned.
  const auto phase = std::ranges::max_element(phase_means);
  return *phase > 1.25 * phase_means[0] + 1 && votes[max_shift] < *phase ? phase - phase_means.begin() : 0;
}

}  // namespace metacomm
