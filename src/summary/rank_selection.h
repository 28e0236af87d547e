// Exact order statistics of a sequence that need not fit in memory (journal/ensemble-summaries.md).
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <functional>
#include <limits>
#include <span>
#include <utility>
#include <vector>

namespace metacomm {

// An unsigned integer that is ordered like a float of the same size.
template <typename Real>
using SortKey = std::conditional_t<sizeof(Real) == 4, uint32_t, uint64_t>;

template <typename Real>
constexpr SortKey<Real> kSignBit = SortKey<Real>{1} << (sizeof(Real) * 8 - 1);

// A NaN gets a key outside the range from -infinity to infinity.
template <typename Real>
SortKey<Real> MakeSortKey(Real value) {
  const auto bits = std::bit_cast<SortKey<Real>>(value);
  return (bits & kSignBit<Real>) != 0 ? ~bits : bits | kSignBit<Real>;
}

template <typename Real>
Real GetKeyValue(SortKey<Real> key) {
  return std::bit_cast<Real>((key & kSignBit<Real>) != 0 ? key ^ kSignBit<Real> : ~key);
}

// Finds values by their rank with histograms of ever narrower ranges of keys.
template <typename Real>
class RankSelector {
 public:
  using Key = SortKey<Real>;
  using ChunkVisitor = std::function<void(std::span<const Real>)>;
  // Passes the whole sequence to the visitor, in any number of chunks.
  using Scan = std::function<void(const ChunkVisitor&)>;

  // At most about twice `buffer_capacity` values are held in memory.
  explicit RankSelector(size_t buffer_capacity) : buffer_capacity_(buffer_capacity) {}

  // Sets values[i] to the value that ranks[i] others precede, among the `count` values of the sequence that
  // lie within [minimum, maximum]. `ranks` is ascending and below `count`.
  void SelectRanks(const Scan& scan, Real minimum, Real maximum, uint64_t count,
                   std::span<const uint64_t> ranks, std::span<Real> values) const {
    // The two zeros compare equal, and have different keys.
    const Key low = MakeSortKey(minimum == 0 ? Real{-0.0} : minimum);
    const Key high = MakeSortKey(maximum == 0 ? Real{0.0} : maximum);
    SelectInRange(scan, {low, minimum == maximum ? MakeSortKey(maximum) : high, count, 0}, ranks, values,
                  minimum == maximum);
  }

 private:
  static constexpr size_t kMaxSortedCount = 48;
  static constexpr int kMaxBinBits = 12;

  struct KeyRange {
    Key low, high;
    uint64_t count;       // Of the values in the range.
    uint64_t first_rank;  // Of the lowest of them.
  };
  struct Target {
    KeyRange range;
    size_t first_index, rank_count;
    std::vector<Real> values;
  };

  void SelectInRange(const Scan& scan, const KeyRange& range, std::span<const uint64_t> ranks,
                     std::span<Real> values, bool is_constant) const {
    if (is_constant) {
      std::ranges::fill(values, GetKeyValue<Real>(range.high));
      return;
    }
    const Key low = range.low, width = range.high - low;
    const int bin_bits = std::clamp<int>(std::bit_width(range.count) - 1, 4, kMaxBinBits);
    const int shift = std::max<int>(0, std::bit_width(width) - bin_bits);
    // The last bin counts the values outside the range.
    const size_t outside_bin = static_cast<size_t>(width >> shift) + 1;
    const auto get_bin = [=](Real value) {
      const Key offset = MakeSortKey(value) - low;
      return offset <= width ? static_cast<size_t>(offset >> shift) : outside_bin;
    };
    std::vector<uint64_t> bins(outside_bin + 1);
    scan([&](std::span<const Real> chunk) {
      for (const Real value : chunk) ++bins[get_bin(value)];
    });

    // From here on, a bin holds 1 + the index of the target that gathers its values, or 0.
    std::vector<Target> targets;
    uint64_t first_rank = range.first_rank, gathered_count = 0;
    for (size_t bin = 0, index = 0; bin <= outside_bin; ++bin) {
      const uint64_t count = std::exchange(bins[bin], 0);
      const size_t first_index = index;
      while (index < ranks.size() && ranks[index] < first_rank + count) ++index;
      if (index > first_index) {
        const Key bin_low = low + (static_cast<Key>(bin) << shift);
        const Key bin_high = bin_low + std::min<Key>(range.high - bin_low, (Key{1} << shift) - 1);
        targets.push_back({{bin_low, bin_high, count, first_rank}, first_index, index - first_index});
        if (shift > 0 && gathered_count + count <= buffer_capacity_) {
          gathered_count += count;
          targets.back().values.reserve(count);
          bins[bin] = targets.size();
        }
      }
      first_rank += count;
    }
    if (gathered_count > 0) {
      scan([&](std::span<const Real> chunk) {
        for (const Real value : chunk) {
          if (const uint64_t target = bins[get_bin(value)]) targets[target - 1].values.push_back(value);
        }
      });
    }
    for (Target& target : targets) {
      SelectInTarget(scan, target, ranks.subspan(target.first_index, target.rank_count),
                     values.subspan(target.first_index, target.rank_count));
    }
  }

  void SelectInTarget(const Scan& scan, Target& target, std::span<const uint64_t> ranks,
                      std::span<Real> values) const {
    KeyRange& range = target.range;
    std::vector<Real> gathered = std::move(target.values);
    if (gathered.empty()) return SelectInRange(scan, range, ranks, values, range.low == range.high);
    if (gathered.size() <= kMaxSortedCount) {
      std::ranges::sort(gathered);
      std::ranges::transform(ranks, values.begin(),
                             [&](uint64_t rank) { return gathered[rank - range.first_rank]; });
      return;
    }
    std::swap(range.low, range.high);
    for (const Real value : gathered) {
      range.low = std::min(range.low, MakeSortKey(value));
      range.high = std::max(range.high, MakeSortKey(value));
    }
    SelectInRange([&](const ChunkVisitor& visit) { visit(gathered); }, range, ranks, values,
                  range.low == range.high);
  }

  size_t buffer_capacity_;
};

}  // namespace metacomm
