#include "codec/transform/layout_search.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "codec/array/value_mapping.h"

namespace metacomm {
namespace {

// Costs estimate the coded size, in these fractions of a bit.
constexpr int64_t kBit = 16;
constexpr int64_t kRunCost = 128 * kBit;
constexpr size_t kMinRunLength = 8;
// A run includes this many equal values at each end, since cells that are dry now may be wet in other
// members.
constexpr size_t kMaxMarginLength = 4096;

template <typename Word, ByteOrder kByteOrder>
Word LoadOrdered(const uint8_t* source) {
  Word word = 0;
  std::memcpy(&word, source, sizeof word);
  return kByteOrder == kNativeByteOrder
             ? word
             : static_cast<Word>(__builtin_bswap64(word) >> (64 - 8 * sizeof word));
}

template <typename Word>
int64_t CountDifferenceBits(Word left, Word right) {
  const auto count_bits = [](Word first, Word second) {
    return static_cast<int64_t>(
        std::bit_width(static_cast<Word>(std::max(first, second) - std::min(first, second))));
  };
  // Floats of opposite signs may have similar magnitudes.
  if (sizeof(Word) == 2 || (left ^ right) >> (8 * sizeof(Word) - 1) == 0) return count_bits(left, right);
  return count_bits(static_cast<Word>(left << 1), static_cast<Word>(right << 1)) + 1;
}

bool IsPlausibleDouble(uint64_t word) { return std::abs(static_cast<int>(word >> 52 & 0x7ff) - 1023) < 330; }

// The cheapest way to code a prefix of the content, given how the prefix ends.
struct Path {
  int64_t cost = INT64_MAX / 2;
  uint32_t last_run = 0;  // 4 * its offset + the log2 of its value size, which is 0 for raw bytes.
};

// The Viterbi algorithm over the bytes. A state is a value size and an alignment, or raw bytes.
template <ByteOrder kByteOrder>
class LayoutSearch {
 public:
  LayoutSearch(ByteView content, ByteView reference) : content_(content), reference_(reference) {}

  // Returns the cost, and the runs.
  std::pair<int64_t, std::vector<ValueRun>> FindRuns() {
    std::vector<uint32_t> last_runs(content_.size() + 1);
    Path raw{0, 0}, best = raw;
    for (size_t end = 1; end <= content_.size(); ++end) {
      if (best.cost < raw.cost) raw = {best.cost, static_cast<uint32_t>(4 * (end - 1))};
      raw.cost += GetByteCost(end - 1);
      best = raw;
      ExtendPath<uint64_t>(end, best);
      ExtendPath<uint32_t>(end, best);
      ExtendPath<uint16_t>(end, best);
      best_costs_[end % best_costs_.size()] = best.cost;
      last_runs[end] = best.last_run;
    }
    std::vector<ValueRun> runs;
    for (size_t end = content_.size(); end > 0; end = last_runs[end] / 4) {
      const size_t offset = last_runs[end] / 4;
      const auto size = static_cast<uint8_t>(1 << last_runs[end] % 4);
      const Encoding encoding = size == 2   ? Encoding::kSigned
                                : size == 4 ? Encoding::kBinary32
                                            : Encoding::kBinary64;
      if (size > 1 && end - offset >= kMinRunLength * size)
        runs.push_back({offset, end - offset, {encoding, size, kByteOrder}});
    }
    std::ranges::reverse(runs);
    return {best.cost, std::move(runs)};
  }

 private:
  int64_t GetByteCost(size_t offset) const {
    const uint8_t byte = content_[offset];
    if (!reference_.empty() && byte == reference_[offset]) {
      // A single equal byte, such as an exponent, takes bits to find.
      return offset > 0 && content_[offset - 1] != reference_[offset - 1] ? 4 * kBit : 0;
    }
    if (offset >= 8 && byte == content_[offset - 8]) {
      const bool is_repetition =
          offset >= 12 && std::memcmp(&content_[offset - 4], &content_[offset - 12], 4) == 0;
      return is_repetition ? 0 : 5 * kBit;
    }
    return (byte == 0 ? 4 : 8) * kBit;
  }

  template <typename Word>
  int64_t GetWordCost(size_t offset) const {
    constexpr auto kLoad = LoadOrdered<Word, kByteOrder>;
    const Word word = kLoad(&content_[offset]);
    int64_t bit_count =
        CountDifferenceBits(word, offset < sizeof word ? Word{0} : kLoad(&content_[offset - sizeof word]));
    if (!reference_.empty()) {
      const int64_t reference_bit_count = CountDifferenceBits(word, kLoad(&reference_[offset]));
      // The predictor has no number for a binary64 of extreme magnitude, so it cannot repeat one.
      if (reference_bit_count == 0 && bit_count != 0)
        return sizeof word < 8 || word == 0 || IsPlausibleDouble(word) ? kBit * sizeof word / 8 : 64 * kBit;
      if (reference_bit_count != 0 && bit_count == 0) return kBit;
      bit_count = std::min(bit_count, reference_bit_count);
    }
    return bit_count == 0 ? (sizeof word == 2 ? 2 : 1) : (bit_count + (sizeof word == 2 ? 4 : 3)) * kBit;
  }

  template <typename Word>
  void ExtendPath(size_t end, Path& best) {
    if (end < sizeof(Word)) return;
    const size_t offset = end - sizeof(Word);
    Path& path = paths_[sizeof(Word) + end % sizeof(Word)];
    if (const int64_t cost = best_costs_[offset % best_costs_.size()] + kRunCost; cost < path.cost)
      path = {cost, static_cast<uint32_t>(4 * offset + std::countr_zero(sizeof(Word)))};
    path.cost += GetWordCost<Word>(offset);
    if (path.cost < best.cost) best = path;
  }

  ByteView content_, reference_;
  std::array<Path, 16> paths_;            // By value size plus alignment.
  std::array<int64_t, 16> best_costs_{};  // A ring, by the size of the prefix.
};

void ExtendMargins(ByteView content, std::vector<ValueRun>& runs) {
  for (size_t index = 0; index < runs.size(); ++index) {
    ValueRun& run = runs[index];
    const size_t size = run.format.size;
    const auto is_margin = [&](size_t offset, size_t adjacent_offset) {
      const uint64_t word = LoadWord(&content[offset], size, kNativeByteOrder);
      return word == 0 || word == LoadWord(&content[adjacent_offset], size, kNativeByteOrder);
    };
    const size_t lower = index == 0 ? 0 : runs[index - 1].offset + runs[index - 1].size;
    const size_t upper = index + 1 == runs.size() ? content.size() : runs[index + 1].offset;
    const size_t max_margin = std::min(kMaxMarginLength * size, 2 * run.size);
    size_t start = run.offset, end = run.offset + run.size;
    const size_t old_end = end;
    while (start >= lower + size && run.offset - start < max_margin &&
           is_margin(start - size, std::max(start, 2 * size + lower) - 2 * size))
      start -= size;
    while (end + size <= upper && end - old_end < max_margin &&
           is_margin(end, std::min(end + size, content.size() - size)))
      end += size;
    run.offset = start;
    run.size = end - start;
  }
}

void IdentifyIntegers(ByteView content, ValueRun& run) {
  const size_t size = run.format.size;
  if (size == 2) return;
  int64_t balance = 0;
  for (size_t offset = 0; offset < run.size; offset += (run.size / size / 256 | 1) * size) {
    const uint64_t word = LoadWord(&content[run.offset + offset], size, run.format.byte_order);
    const uint64_t top_bits = word >> (8 * size - 9);
    // NaN is left out, since it may fill most of a grid.
    if (word != 0 && word << 10 << (64 - 8 * size) != 0)
      balance += top_bits == 0 || top_bits == 0x1ff ? 1 : -1;
  }
  if (balance > 0) run.format.encoding = Encoding::kSigned;
}

}  // namespace

std::vector<ValueRun> FindValueRuns(ByteView content, ByteView reference, ByteOrder& byte_order) {
  auto [cost, runs] = LayoutSearch<ByteOrder::kLittle>(content, reference).FindRuns();
  auto [big_cost, big_runs] = LayoutSearch<ByteOrder::kBig>(content, reference).FindRuns();
  // Noisy values look alike in both byte orders, and a reference that is dissimilar even favors the wrong
  // one.
  const int64_t margin = cost / (reference.empty() ? 256 : 16);
  if (std::abs(big_cost - cost) > margin) byte_order = big_cost < cost ? ByteOrder::kBig : ByteOrder::kLittle;
  if (byte_order == ByteOrder::kBig) runs = std::move(big_runs);
  for (ValueRun& run : runs) IdentifyIntegers(content, run);
  ExtendMargins(content, runs);
  return runs;
}

}  // namespace metacomm
