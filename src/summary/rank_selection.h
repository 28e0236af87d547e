// Exact order statistics of a sequence that need not fit in memory (journal/ensemble-summaries.md).
#pragma once

#include <algorithm>
#include <array>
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

// The two zeros get one key. A NaN gets a key outside the range from -infinity to infinity.
template <typename Real>
SortKey<Real> MakeSortKey(Real value) {
  const auto bits = std::bit_cast<SortKey<Real>>(value + Real{0});
  return bits ^ ((SortKey<Real>{0} - (bits >> (sizeof(Real) * 8 - 1))) | kSignBit<Real>);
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
    SelectInRange(scan, {MakeSortKey(minimum), MakeSortKey(maximum), count, 0}, ranks, values);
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

  // Bin 0 has only the lowest key, which is often that of most values: a cell is dry, or a flow is zero. The
  // last bin has the keys outside the range.
  struct Binning {
    Key low, width;
    int shift;
    uint32_t outside_bin;

    uint32_t GetBin(Real value) const {
      const Key offset = MakeSortKey(value) - low;
      const uint32_t bin = offset == 0 ? 0 : static_cast<uint32_t>((offset - 1) >> shift) + 1;
      return offset <= width ? bin : outside_bin;
    }
  };

  // Calls visit(index, value, bin). The bins are computed in groups, which the compiler vectorizes.
  template <typename Visit>
  static void ScanBins(const Scan& scan, Binning binning, Visit visit) {
    scan([=](std::span<const Real> chunk) {
      std::array<uint32_t, 256> bins;
      for (size_t first = 0; first < chunk.size(); first += bins.size()) {
        const size_t count = std::min(bins.size(), chunk.size() - first);
        const Binning local = binning;
        for (size_t index = 0; index < count; ++index) bins[index] = local.GetBin(chunk[first + index]);
        for (size_t index = 0; index < count; ++index) visit(index, chunk[first + index], bins[index]);
      }
    });
  }

  void SelectInRange(const Scan& scan, const KeyRange& range, std::span<const uint64_t> ranks,
                     std::span<Real> values) const {
    if (range.low == range.high) {
      std::ranges::fill(values, GetKeyValue<Real>(range.high));
      return;
    }
    const Key low = range.low, width = range.high - low;
    const int bin_bits = std::clamp<int>(std::bit_width(range.count) - 3, 4, kMaxBinBits);
    const int shift = std::max<int>(0, std::bit_width(width) - bin_bits);
    const Binning binning{low, width, shift, static_cast<uint32_t>((width - 1) >> shift) + 2};
    // Two counters for each bin, so that equal values do not wait for each other.
    std::vector<std::array<uint64_t, 2>> bins(binning.outside_bin + 1);
    ScanBins(scan, binning,
             [counts = bins.data()](size_t index, Real, uint32_t bin) { ++counts[bin][index % 2]; });

    // From here on, a bin's first counter holds 1 + the index of the target that gathers its values, or 0.
    std::vector<Target> targets;
    uint64_t first_rank = range.first_rank, gathered_count = 0;
    for (size_t bin = 0, index = 0; bin < bins.size(); ++bin) {
      const uint64_t count = std::exchange(bins[bin][0], 0) + bins[bin][1];
      const size_t first_index = index;
      while (index < ranks.size() && ranks[index] < first_rank + count) ++index;
      if (index > first_index) {
        const Key bin_low = bin == 0 ? low : low + 1 + (static_cast<Key>(bin - 1) << shift);
        const Key bin_high =
            bin == 0 ? low : bin_low + std::min<Key>(range.high - bin_low, (Key{1} << shift) - 1);
        targets.push_back({{bin_low, bin_high, count, first_rank}, first_index, index - first_index});
        if (bin_low < bin_high && gathered_count + count <= buffer_capacity_) {
          gathered_count += count;
          targets.back().values.reserve(count);
          bins[bin][0] = targets.size();
        }
      }
      first_rank += count;
    }
    if (gathered_count > 0) {
      ScanBins(scan, binning, [&targets, indices = bins.data()](size_t, Real value, uint32_t bin) {
        if (const uint64_t target = indices[bin][0]) targets[target - 1].values.push_back(value);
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
    if (gathered.empty()) return SelectInRange(scan, range, ranks, values);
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
    SelectInRange([&](const ChunkVisitor& visit) { visit(gathered); }, range, ranks, values);
  }

  size_t buffer_capacity_;
};

}  // namespace metacomm
