// Reads blocks of members, and transposes each so that an element's values are contiguous. The elements are
// divided into parts, each of which one thread handles at a time.
#include "summary/element_statistics.h"

#include <unistd.h>

#include <atomic>
#include <cmath>
#include <future>

#include "base/error.h"
#include "base/system/file_descriptor.h"
#include "base/system/large_buffer.h"
#include "summary/rank_selection.h"
#include "summary/weighted_distribution.h"

namespace metacomm {
namespace {

constexpr uint64_t kReadTaskSize = 4 << 20;
constexpr uint64_t kTileSize = 1 << 20;
constexpr uint64_t kTransposeRowCount = 64;
constexpr unsigned kPartsPerThread = 4;
constexpr uint64_t kMaxPartCount = 256;
// Independent sums, which the compiler keeps in vector registers.
constexpr size_t kLaneCount = 8;

uint64_t DivideRoundingUp(uint64_t dividend, uint64_t divisor) { return (dividend + divisor - 1) / divisor; }

void RunInParallel(uint64_t task_count, uint64_t thread_count,
                   const std::function<void(uint64_t)>& run_task) {
  std::atomic<uint64_t> next_task = 0;
  std::vector<std::future<void>> threads;
  while (threads.size() < std::min(task_count, thread_count)) {
    threads.push_back(std::async(std::launch::async, [&] {
      for (uint64_t task = 0; (task = next_task++) < task_count;) run_task(task);
    }));
  }
  for (std::future<void>& thread : threads) thread.get();
}

// A file without a name, which disappears with the process.
class TemporaryFile {
 public:
  explicit TemporaryFile(const std::string& directory) : path_(directory + "/.metacomm-summary-XXXXXX") {
    descriptor_ = FileDescriptor(mkstemp(path_.data()));
    if (descriptor_.get() < 0 || unlink(path_.c_str()) != 0) ThrowSystemError("create " + path_);
  }

  void Append(std::span<const std::byte> bytes) {
    while (!bytes.empty()) {
      const ssize_t size = write(descriptor_.get(), bytes.data(), bytes.size());
      if (size < 0) ThrowSystemError("write the temporary copy of the field to " + path_);
      bytes = bytes.subspan(size);
    }
  }

  void Read(uint64_t offset, std::span<std::byte> bytes) const {
    if (pread(descriptor_.get(), bytes.data(), bytes.size(), offset) != static_cast<ssize_t>(bytes.size()))
      ThrowSystemError("read " + path_);
  }

 private:
  std::string path_;
  FileDescriptor descriptor_;
};

// Returns the sum of term(value) over `values`.
template <typename Real, typename Term>
double SumTerms(std::span<const Real> values, Term term) {
  std::array<double, kLaneCount> sums{};
  size_t index = 0;
  for (; index + kLaneCount <= values.size(); index += kLaneCount) {
    for (size_t lane = 0; lane < kLaneCount; ++lane) sums[lane] += term(values[index + lane]);
  }
  double sum = 0;
  for (; index < values.size(); ++index) sum += term(values[index]);
  for (const double lane_sum : sums) sum += lane_sum;
  return sum;
}

// A counter as wide as the values lets the compiler vectorize. A block has fewer than 2^32 members.
template <typename Real, typename Predicate>
uint64_t CountValues(std::span<const Real> values, Predicate predicate) {
  SortKey<Real> count = 0;
  for (const Real value : values) count += predicate(value) ? 1 : 0;
  return count;
}

template <typename Real>
class StatisticsBuilder {
 public:
  StatisticsBuilder(const MemberSource<Real>& source, const StatisticsOptions& options)
      : source_(source),
        options_(options),
        element_count_(source.element_count),
        block_capacity_(std::clamp<uint64_t>(options.memory_limit / sizeof(Real) / element_count_, 1,
                                             std::max<uint64_t>(source.member_count, 1))),
        thread_capacity_(
            std::max<uint64_t>(options.memory_limit / sizeof(Real) / options.thread_count / 3, 1)),
        part_size_(DivideRoundingUp(
            element_count_, std::min<uint64_t>(kPartsPerThread * options.thread_count, kMaxPartCount))),
        part_count_(DivideRoundingUp(element_count_, part_size_)) {
    statistics_.count.resize(element_count_);
    statistics_.mean.resize(element_count_);
    statistics_.standard_deviation.resize(element_count_);
    statistics_.minimum.resize(element_count_, INFINITY);
    statistics_.maximum.resize(element_count_, -INFINITY);
    statistics_.quantiles.resize(element_count_ * options.probabilities.size(), NAN);
    statistics_.exceedance_counts.resize(element_count_ * options.thresholds.size());
    if (IsWeighted()) statistics_.exceedance_weights.resize(statistics_.exceedance_counts.size());
    statistics_.return_levels.resize(element_count_ * options.return_periods.size(), NAN);
    weight_sums_.resize(element_count_);
    if (NeedsOrder() && source.member_count > block_capacity_) {
      while (files_.size() < part_count_) files_.emplace_back(options.temporary_directory);
    }
  }

  ElementStatistics Build() && {
    AccumulateBlocks();
    RunInParallel(files_.size(), options_.thread_count, [&](uint64_t part) { SelectFromFile(part); });
    for (uint64_t element = 0; element < element_count_; ++element) {
      double& deviation = statistics_.standard_deviation[element];
      const double weight = weight_sums_[element];
      statistics_.mean[element] = weight > 0 ? statistics_.mean[element] / weight : NAN;
      deviation = weight > 0 ? std::sqrt(deviation / weight) : NAN;
      if (statistics_.count[element] == 0) statistics_.minimum[element] = statistics_.maximum[element] = NAN;
    }
    for (size_t index = 0; index < statistics_.exceedance_counts.size(); ++index) {
      const double weight = weight_sums_[index % element_count_];
      const double weight_above = IsWeighted() ? statistics_.exceedance_weights[index]
                                               : static_cast<double>(statistics_.exceedance_counts[index]);
      statistics_.exceedance.push_back(weight > 0 ? weight_above / weight : NAN);
    }
    return std::move(statistics_);
  }

 private:
  using Selector = RankSelector<Real>;

  bool IsWeighted() const { return !source_.weights.empty(); }
  bool NeedsOrder() const { return !options_.probabilities.empty() || !options_.return_periods.empty(); }
  uint64_t GetPartEnd(uint64_t part) const { return std::min((part + 1) * part_size_, element_count_); }

  void AccumulateBlocks() {
    const auto buffer = AllocateLargeBuffer(block_capacity_ * element_count_ * sizeof(Real));
    Real* const rows = reinterpret_cast<Real*>(buffer.get());
    const uint64_t read_size = std::max<uint64_t>(source_.read_size, 1);
    const uint64_t task_size = DivideRoundingUp(kReadTaskSize, read_size);
    const uint64_t reader_count =
        std::clamp<uint64_t>(options_.memory_limit / read_size, 1, options_.thread_count);
    for (uint64_t first = 0; first < source_.member_count; first += block_capacity_) {
      const uint64_t row_count = std::min(block_capacity_, source_.member_count - first);
      RunInParallel(DivideRoundingUp(row_count, task_size), reader_count, [&](uint64_t task) {
        const uint64_t row = task * task_size;
        source_.read_members(first + row, std::min(task_size, row_count - row), rows + row * element_count_);
      });
      RunInParallel(part_count_, options_.thread_count,
                    [&](uint64_t part) { AccumulatePart(part, rows, first, row_count); });
    }
  }

  void AccumulatePart(uint64_t part, const Real* rows, uint64_t first_member, uint64_t row_count) {
    // A tile is at least a cache line wide, if that stays within the memory limit.
    const uint64_t line_width = std::clamp<uint64_t>(thread_capacity_ / row_count, 1, 64 / sizeof(Real));
    const uint64_t tile_width =
        std::min(part_size_, std::max(kTileSize / sizeof(Real) / row_count, line_width));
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
      for (uint64_t column = 0; column < width; ++column) {
        const std::span<const Real> values(&tile[column * row_count], row_count);
        AccumulateValues(first + column, first_member, values);
        if (files_.empty()) SelectQuantiles(first + column, [&](const auto& visit) { visit(values); });
      }
      if (!files_.empty()) files_[part].Append(std::as_bytes(std::span(tile.get(), width * row_count)));
    }
  }

  // Adds a block's moments. Without weights, each value has the weight 1. Until Build ends, `mean` has the
  // weighted sums, and `standard_deviation` those of the squared deviations.
  void AccumulateMoments(uint64_t element, double weight, const auto& sum_terms) {
    if (weight == 0) return;
    const double sum = sum_terms([](Real value) { return double{value}; });
    const double mean = sum / weight;
    double squares = sum_terms([=](Real value) { return (value - mean) * (value - mean); });
    if (const double previous_weight = weight_sums_[element]; previous_weight > 0) {
      const double difference = mean - statistics_.mean[element] / previous_weight;
      squares += difference * difference * previous_weight * weight / (previous_weight + weight);
    }
    weight_sums_[element] += weight;
    statistics_.mean[element] += sum;
    statistics_.standard_deviation[element] += squares;
  }

  void AccumulateWeights(uint64_t element, std::span<const Real> values, std::span<const double> weights) {
    const auto sum_terms = [&](auto term) {
      long double sum = 0;
      for (size_t index = 0; index < values.size(); ++index) {
        if (weights[index] > 0 && !std::isnan(values[index])) sum += weights[index] * term(values[index]);
      }
      return static_cast<double>(sum);
    };
    AccumulateMoments(element, sum_terms([](Real) { return 1.0; }), sum_terms);
    for (size_t index = 0; index < options_.thresholds.size(); ++index) {
      const auto threshold = static_cast<Real>(options_.thresholds[index]);
      statistics_.exceedance_weights[index * element_count_ + element] +=
          sum_terms([=](Real value) { return value > threshold ? 1.0 : 0.0; });
    }
  }

  void AccumulateValues(uint64_t element, uint64_t first_member, std::span<const Real> values) {
    const uint64_t count = CountValues(values, [](Real value) { return !std::isnan(value); });
    if (count == 0) return;
    statistics_.count[element] += count;
    if (IsWeighted()) {
      AccumulateWeights(element, values, source_.weights.subspan(first_member));
    } else {
      AccumulateMoments(element, static_cast<double>(count), [&](auto term) {
        if (count == values.size()) return SumTerms(values, term);
        return SumTerms(values, [&](Real value) { return std::isnan(value) ? 0.0 : term(value); });
      });
    }

    // Integer keys, because the compiler does not vectorize the minimum of floats.
    constexpr SortKey<Real> kLastKey = std::numeric_limits<SortKey<Real>>::max();
    SortKey<Real> low = kLastKey, high = 0;
    for (const Real value : values) {
      const SortKey<Real> mask = std::isnan(value) ? kLastKey : 0;
      low = std::min(low, MakeSortKey(value) | mask);
      high = std::max(high, MakeSortKey(value) & ~mask);
    }
    statistics_.minimum[element] = std::min<double>(statistics_.minimum[element], GetKeyValue<Real>(low));
    statistics_.maximum[element] = std::max<double>(statistics_.maximum[element], GetKeyValue<Real>(high));
    for (size_t index = 0; index < options_.thresholds.size(); ++index) {
      const auto threshold = static_cast<Real>(options_.thresholds[index]);
      statistics_.exceedance_counts[index * element_count_ + element] +=
          CountValues(values, [=](Real value) { return value > threshold; });
    }
  }

  // `scan` passes the values in the order of the members.
  void SelectWeightedQuantiles(uint64_t element, const typename Selector::Scan& scan) {
    std::vector<WeightedValue> values;
    uint64_t member = 0;
    scan([&](std::span<const Real> chunk) {
      for (const Real value : chunk) values.push_back({value, source_.weights[member++]});
    });
    const WeightedDistribution distribution(std::move(values));
    for (size_t index = 0; index < options_.probabilities.size(); ++index)
      statistics_.quantiles[index * element_count_ + element] =
          distribution.GetQuantile(options_.probabilities[index]);
    for (size_t index = 0; index < options_.return_periods.size(); ++index)
      statistics_.return_levels[index * element_count_ + element] =
          distribution.GetReturnLevel(options_.return_periods[index]);
  }

  void SelectQuantiles(uint64_t element, const typename Selector::Scan& scan) {
    const uint64_t count = statistics_.count[element];
    if (count == 0 || !NeedsOrder()) return;
    if (IsWeighted()) return SelectWeightedQuantiles(element, scan);
    std::vector<uint64_t> ranks;
    for (const double probability : options_.probabilities) {
      const double position = probability * static_cast<double>(count - 1);
      ranks.insert(ranks.end(),
                   {static_cast<uint64_t>(position), static_cast<uint64_t>(std::ceil(position))});
    }
    std::ranges::sort(ranks);
    std::vector<Real> values(ranks.size());
    Selector(thread_capacity_)
        .SelectRanks(scan, statistics_.minimum[element], statistics_.maximum[element], count, ranks, values);
    const auto get_value = [&](double rank) -> double {
      return values[std::ranges::lower_bound(ranks, static_cast<uint64_t>(rank)) - ranks.begin()];
    };
    for (size_t index = 0; index < options_.probabilities.size(); ++index) {
      const double position = options_.probabilities[index] * static_cast<double>(count - 1);
      const double lower = get_value(position), upper = get_value(std::ceil(position));
      statistics_.quantiles[index * element_count_ + element] =
          lower == upper ? lower : std::lerp(lower, upper, position - std::floor(position));
    }
  }

  // The file of a part has each block in turn, and within a block, the values of each element in turn.
  void SelectFromFile(uint64_t part) {
    const TemporaryFile file = std::move(files_[part]);  // Freeing its pages takes time too.
    const uint64_t member_count = source_.member_count;
    const uint64_t part_begin = part * part_size_, part_width = GetPartEnd(part) - part_begin;
    const uint64_t tile_width = std::min(thread_capacity_ / member_count, part_width);
    const uint64_t buffer_size = tile_width > 0 ? tile_width * member_count : thread_capacity_;
    const auto buffer = std::make_unique_for_overwrite<Real[]>(buffer_size);
    // Calls function(first_member, row_count, index in the file of the block's values of `column`).
    const auto for_each_block = [&](uint64_t column, const auto& function) {
      for (uint64_t first = 0; first < member_count; first += block_capacity_) {
        const uint64_t row_count = std::min(block_capacity_, member_count - first);
        function(first, row_count, first * part_width + column * row_count);
      }
    };
    const auto read_values = [&](uint64_t index, Real* values, uint64_t count) {
      file.Read(index * sizeof(Real), std::as_writable_bytes(std::span(values, count)));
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
      SelectQuantiles(part_begin + column, [&](const typename Selector::ChunkVisitor& visit) {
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

  const MemberSource<Real>& source_;
  const StatisticsOptions& options_;
  const uint64_t element_count_;
  const uint64_t block_capacity_;   // Members.
  const uint64_t thread_capacity_;  // Values in each of a thread's buffers.
  const uint64_t part_size_, part_count_;
  std::vector<TemporaryFile> files_;  // One for each part, unless one block has all members.
  ElementStatistics statistics_;
  std::vector<double> weight_sums_;  // By element.
};

}  // namespace

template <typename Real>
ElementStatistics ComputeElementStatistics(const MemberSource<Real>& source,
                                           const StatisticsOptions& options) {
  if (source.element_count == 0) return {};
  return StatisticsBuilder<Real>(source, options).Build();
}

template ElementStatistics ComputeElementStatistics(const MemberSource<float>&, const StatisticsOptions&);
template ElementStatistics ComputeElementStatistics(const MemberSource<double>&, const StatisticsOptions&);

}  // namespace metacomm
