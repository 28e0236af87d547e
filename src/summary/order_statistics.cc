#include "summary/order_statistics.h"

#include <cmath>

#include "summary/fold/fold.h"
#include "summary/weighted_distribution.h"

namespace metacomm {
namespace {

constexpr uint64_t kTransposedTileSize = 1 << 20;
constexpr uint64_t kTransposeRowCount = 64;
constexpr unsigned kPartsPerThread = 4;
constexpr uint64_t kMaxPartCount = 256;

uint64_t DivideRoundingUp(uint64_t dividend, uint64_t divisor) { return (dividend + divisor - 1) / divisor; }

}  // namespace

template <typename Real>
OrderStatisticsBuilder<Real>::OrderStatisticsBuilder(const SummaryDefinition& definition,
                                                     uint64_t member_count, uint64_t block_capacity,
                                                     std::span<const double> weights,
                                                     const SummaryResources& resources, SummaryMaps& maps)
    : definition_(definition),
      weights_(weights),
      maps_(maps),
      thread_count_(resources.thread_count),
      member_count_(member_count),
      element_count_(maps.element_count()),
      block_capacity_(block_capacity),
      thread_capacity_(std::max<uint64_t>(resources.memory_limit / sizeof(Real) / thread_count_ / 3, 1)),
      part_size_(DivideRoundingUp(element_count_,
                                  std::min<uint64_t>(kPartsPerThread * thread_count_, kMaxPartCount))),
      part_count_(DivideRoundingUp(element_count_, part_size_)) {
  while (member_count > block_capacity && files_.size() < part_count_)
    files_.emplace_back(resources.temporary_directory);
}

template <typename Real>
void OrderStatisticsBuilder<Real>::AddBlock(const Real* rows, uint64_t row_count) {
  RunInParallel(part_count_, thread_count_, [&](uint64_t part) { TransposePart(part, rows, row_count); });
}

template <typename Real>
void OrderStatisticsBuilder<Real>::Finish() {
  RunInParallel(files_.size(), thread_count_, [&](uint64_t part) { SelectFromFile(part); });
  for (uint64_t element = 0; member_count_ == 0 && element < element_count_; ++element)
    SelectValues(element, [](const typename Selector::ChunkVisitor&) {});
}

template <typename Real>
void OrderStatisticsBuilder<Real>::TransposePart(uint64_t part, const Real* rows, uint64_t row_count) {
  // A tile is at least a cache line wide, if that stays within the memory limit.
  const uint64_t line_width = std::clamp<uint64_t>(thread_capacity_ / row_count, 1, 64 / sizeof(Real));
  const uint64_t tile_width =
      std::min(part_size_, std::max(kTransposedTileSize / sizeof(Real) / row_count, line_width));
  const auto tile = std::make_unique_for_overwrite<Real[]>(tile_width * row_count);
  for (uint64_t first = part * part_size_; first < GetPartEnd(part); first += tile_width) {
    const uint64_t width = std::min(tile_width, GetPartEnd(part) - first);
    for (uint64_t first_row = 0; first_row < row_count; first_row += kTransposeRowCount) {
      const uint64_t end_row = std::min(first_row + kTransposeRowCount, row_count);
      for (uint64_t column = 0; column < width; ++column) {
        for (uint64_t row = first_row; row < end_row; ++row)
          tile[column * row_count + row] = rows[row * element_count_ + first + column];
      }
    }
    if (!files_.empty()) {
      files_[part].Append({reinterpret_cast<const uint8_t*>(tile.get()),
                           static_cast<size_t>(width * row_count * sizeof(Real))});
      continue;
    }
    for (uint64_t column = 0; column < width; ++column) {
      const std::span<const Real> values(&tile[column * row_count], row_count);
      SelectValues(first + column, [&](const auto& visit) { visit(values); });
    }
  }
}

template <typename Real>
void OrderStatisticsBuilder<Real>::SelectWeightedValues(uint64_t element,
                                                        const typename Selector::Scan& scan) {
  std::vector<WeightedValue> values;
  scan([&](std::span<const Real> chunk) {
    for (const Real value : chunk) values.push_back({value + 0.0, weights_[values.size()]});
  });
  WeightedDistribution(std::move(values)).StoreVariables(definition_, element, maps_);
}

template <typename Real>
void OrderStatisticsBuilder<Real>::SelectValues(uint64_t element, const typename Selector::Scan& scan) {
  if (definition_.IsWeighted()) return SelectWeightedValues(element, scan);
  // Integer keys and counters as wide as the values, so that the compiler vectorizes.
  using Key = SortKey<Real>;
  constexpr Key kLastKey = std::numeric_limits<Key>::max();
  Key low = kLastKey, high = 0;
  uint64_t count = 0;
  scan([&](std::span<const Real> chunk) {
    Key chunk_low = low, chunk_high = high, missing_count = 0;
    for (const Real value : chunk) {
      const Key mask = std::isnan(value) ? kLastKey : 0;
      chunk_low = std::min(chunk_low, MakeSortKey(value) | mask);
      chunk_high = std::max(chunk_high, MakeSortKey(value) & ~mask);
      missing_count -= mask;
    }
    low = chunk_low;
    high = chunk_high;
    count += chunk.size() - missing_count;
  });
  std::vector<uint64_t> ranks;
  for (const double probability : definition_.probabilities)
    InterpolateQuantile(probability, count, [&](uint64_t rank) { return ranks.push_back(rank), 0.0; });
  std::ranges::sort(ranks);
  std::vector<Real> values(ranks.size());
  if (count > 0)
    Selector(thread_capacity_)
        .SelectRanks(scan, GetKeyValue<Real>(low), GetKeyValue<Real>(high), count, ranks, values);
  for (size_t index = 0; index < definition_.probabilities.size(); ++index) {
    maps_.GetMap(VariableKind::kQuantile, index)[element] = InterpolateQuantile(
        definition_.probabilities[index], count,
        [&](uint64_t rank) { return values[std::ranges::lower_bound(ranks, rank) - ranks.begin()] + 0.0; });
  }
}

// The file of a part has each block in turn, and within a block, the values of each element in turn.
template <typename Real>
void OrderStatisticsBuilder<Real>::SelectFromFile(uint64_t part) {
  const TemporaryFile file = std::move(files_[part]);  // Freeing its pages takes time too.
  const uint64_t part_begin = part * part_size_, part_width = GetPartEnd(part) - part_begin;
  const uint64_t tile_width = std::min(thread_capacity_ / member_count_, part_width);
  const uint64_t buffer_size = tile_width > 0 ? tile_width * member_count_ : thread_capacity_;
  const auto buffer = std::make_unique_for_overwrite<Real[]>(buffer_size);
  // Calls function(first_member, row_count, index in the file of the block's values of `column`).
  const auto for_each_block = [&](uint64_t column, const auto& function) {
    for (uint64_t first = 0; first < member_count_; first += block_capacity_) {
      const uint64_t row_count = std::min(block_capacity_, member_count_ - first);
      function(first, row_count, first * part_width + column * row_count);
    }
  };
  const auto read_values = [&](uint64_t index, Real* values, uint64_t count) {
    file.Read(index * sizeof(Real),
              {reinterpret_cast<uint8_t*>(values), static_cast<size_t>(count * sizeof(Real))});
    return std::span<const Real>(values, count);
  };
  for (uint64_t column = 0; column < part_width; ++column) {
    const uint64_t width =
        tile_width > 0 ? std::min(tile_width, part_width - column / tile_width * tile_width) : 0;
    if (width > 0 && column % tile_width == 0) {
      for_each_block(column, [&](uint64_t first, uint64_t row_count, uint64_t index) {
        read_values(index, &buffer[first * width], row_count * width);
      });
    }
    SelectValues(part_begin + column, [&](const typename Selector::ChunkVisitor& visit) {
      for_each_block(column, [&](uint64_t first, uint64_t row_count, uint64_t index) {
        if (width > 0)
          return visit(
              {&buffer[first * width + column % tile_width * row_count], static_cast<size_t>(row_count)});
        for (uint64_t row = 0; row < row_count; row += buffer_size)
          visit(read_values(index + row, buffer.get(), std::min(buffer_size, row_count - row)));
      });
    });
  }
}

template class OrderStatisticsBuilder<float>;
template class OrderStatisticsBuilder<double>;

}  // namespace metacomm
