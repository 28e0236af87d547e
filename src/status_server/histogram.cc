#include "status_server/histogram.h"

#include <algorithm>
#include <cmath>

namespace metacomm {
namespace {

constexpr size_t kBinCount = 40;
// An outlier is further than this many times the 5-95% range from that range.
constexpr double kOutlierDistance = 5;

// `values` is ascending, and not empty.
std::pair<double, double> FindRangeWithoutOutliers(const std::vector<double>& values) {
  const size_t tail_count = values.size() / 20;
  const double low = values[tail_count], high = values[values.size() - 1 - tail_count];
  if (low == high) return {values.front(), values.back()};
  const double margin = kOutlierDistance * (high - low);
  return {*std::ranges::lower_bound(values, low - margin),
          std::ranges::upper_bound(values, high + margin)[-1]};
}

}  // namespace

Histogram BuildHistogram(std::vector<double> values, std::optional<double> begin, std::optional<double> end) {
  std::erase_if(values, [](double value) { return !std::isfinite(value); });
  std::ranges::sort(values);
  const auto range = values.empty() ? std::pair(0.0, 0.0) : FindRangeWithoutOutliers(values);
  const double low = begin.value_or(range.first), high = end.value_or(range.second);
  // Beyond this, the edges between whole numbers are not exact.
  constexpr double kMaxWholeNumber = 1e15;
  const auto is_whole = [](double value) { return value == std::floor(value); };
  Histogram histogram{.has_whole_numbers = std::ranges::all_of(values, is_whole) &&
                                           std::fmax(std::abs(low), std::abs(high)) < kMaxWholeNumber};
  double width = high > low ? (high - low) / (kBinCount - 1) : std::fmax(std::abs(low), 1) / 1000;
  double first_edge = low - width / 2;
  size_t bin_count = kBinCount;
  if (histogram.has_whole_numbers) {
    const double number_count = std::fmax(std::floor(high) - std::ceil(low) + 1, 1);
    width = std::ceil(number_count / kBinCount);
    first_edge = std::ceil(low) - 0.5;
    bin_count = static_cast<size_t>(std::ceil(number_count / width));
  }
  for (size_t index = 0; index <= bin_count; ++index) {
    const double edge = histogram.edges.emplace_back(first_edge + static_cast<double>(index) * width);
    if (index > 0)
      histogram.counts.push_back(std::ranges::upper_bound(values, edge) -
                                 std::ranges::upper_bound(values, histogram.edges[index - 1]));
  }
  return histogram;
}

}  // namespace metacomm
