#include "summary/element_statistics.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <random>

namespace metacomm {
namespace {

constexpr size_t kElementCount = 37;

// The elements differ in kind: mostly dry, all missing, constant, tied, of either sign, with a large offset.
template <typename Real>
Real DrawValue(size_t element, std::mt19937_64& random) {
  const double uniform = std::uniform_real_distribution()(random);
  switch (element % 8) {
    case 0:
      return uniform < 0.8 ? (uniform < 0.4 ? -0.0 : 0.0) : uniform - 0.8;
    case 1:
      return NAN;
    case 2:
      return 0.1;
    case 3:
      return std::floor(uniform * 3) / 10;
    case 4:
      return uniform < 0.3 ? -NAN : std::normal_distribution()(random);
    case 5:
      return 1e6 + uniform;
    case 6:
      return uniform < 0.5 ? -0.0 : -uniform;
    default:
      return std::exp(40 * (uniform - 0.5));
  }
}

constexpr MissingAs kOmitMissing{MissingAs::Kind::kOmit};

// The variables of a summary, by position and then by element.
struct ElementStatistics {
  explicit ElementStatistics(SummaryMaps summary_maps) : maps(std::move(summary_maps)) {}
  std::span<const double> GetValues(VariableKind kind) const {
    const auto variable = std::ranges::find(maps.variables(), kind, &SummaryVariable::kind);
    return variable == maps.variables().end() ? std::span<double>() : variable->values;
  }

  using enum VariableKind;
  SummaryMaps maps;
  std::span<const double> count = GetValues(kCount), mean = GetValues(kMean),
                          standard_deviation = GetValues(kStandardDeviation), minimum = GetValues(kMinimum),
                          maximum = GetValues(kMaximum), quantiles = GetValues(kQuantile),
                          exceedance = GetValues(kExceedance),
                          exceedance_counts = GetValues(kExceedanceCount),
                          exceedance_weights = GetValues(kExceedanceWeight),
                          return_levels = GetValues(kReturnLevel);
};

template <typename Real>
void CompareWithSorting(size_t member_count, size_t memory_limit) {
  SCOPED_TRACE(testing::Message() << member_count << " members, memory_limit " << memory_limit);
  std::mt19937_64 random(member_count);
  std::vector<Real> rows(member_count * kElementCount);
  for (size_t index = 0; index < rows.size(); ++index)
    rows[index] = DrawValue<Real>(index % kElementCount, random);
  const SummaryDefinition options{
      .thresholds = {0.1, 0}, .probabilities = {0.95, 0, 0.05, 0.5, 1}, .missing_as = kOmitMissing};
  const auto read_members = [&](uint64_t first, uint64_t count, Real* output, uint64_t* lengths) {
    std::fill_n(lengths, count, kElementCount);
    std::copy_n(&rows[first * kElementCount], count * kElementCount, output);
  };
  const ElementStatistics statistics(ComputeElementStatistics<Real>(
      {member_count, kElementCount, 1 << 18, read_members}, options, {testing::TempDir(), memory_limit, 3}));

  for (size_t element = 0; element < kElementCount; ++element) {
    SCOPED_TRACE(element);
    std::vector<Real> values;
    for (size_t index = element; index < rows.size(); index += kElementCount) {
      if (!std::isnan(rows[index])) values.push_back(rows[index]);
    }
    ASSERT_EQ(statistics.count[element], values.size());
    if (values.empty()) {
      EXPECT_TRUE(std::isnan(statistics.mean[element]) && std::isnan(statistics.minimum[element]) &&
                  std::isnan(statistics.quantiles[element]));
      continue;
    }
    std::ranges::sort(values);
    EXPECT_EQ(statistics.minimum[element], values.front());
    EXPECT_EQ(statistics.maximum[element], values.back());
    const long double mean = std::accumulate(values.begin(), values.end(), 0.0L) / values.size();
    long double squares = 0;
    for (const Real value : values) squares += (value - mean) * (value - mean);
    const double deviation = std::sqrt(squares / values.size());
    EXPECT_NEAR(statistics.mean[element], mean, 1e-12 * (std::abs(mean) + deviation));
    EXPECT_NEAR(statistics.standard_deviation[element], deviation, 1e-7 * deviation + 1e-13);
    for (size_t index = 0; index < options.probabilities.size(); ++index) {
      const double position = options.probabilities[index] * static_cast<double>(values.size() - 1);
      const double lower = values[std::floor(position)], upper = values[std::ceil(position)];
      EXPECT_EQ(statistics.quantiles[index * kElementCount + element],
                std::lerp(lower, upper, position - std::floor(position)));
    }
    for (size_t index = 0; index < options.thresholds.size(); ++index) {
      const auto first_above = std::ranges::upper_bound(values, static_cast<Real>(options.thresholds[index]));
      EXPECT_EQ(statistics.exceedance_counts[index * kElementCount + element], values.end() - first_above);
    }
  }
}

TEST(ElementStatisticsTest, EqualsSortingWhateverTheMemoryLimit) {
  for (const size_t member_count : {0, 1, 2, 50, 3001}) {
    // In memory; in files that are read by tiles; in files of which not even one element fits in memory.
    for (const size_t memory_limit : {1 << 26, 300'000, 8'000}) {
      CompareWithSorting<float>(member_count, memory_limit);
      CompareWithSorting<double>(member_count, memory_limit);
    }
  }
}

// A member with the weight n counts as n members, so sorting the repeated values gives the expected
// statistics.
TEST(ElementStatisticsTest, WeightsEqualRepetition) {
  constexpr size_t kMemberCount = 300;
  constexpr double kRate = 0.001;
  std::mt19937_64 random(1);
  std::vector<double> rows(kMemberCount * kElementCount), weights(kMemberCount);
  for (size_t index = 0; index < rows.size(); ++index)
    rows[index] = DrawValue<double>(index % kElementCount, random);
  for (double& weight : weights) weight = static_cast<double>(random() % 4) * kRate;
  const auto read_members = [&](uint64_t first, uint64_t count, double* output, uint64_t* lengths) {
    std::fill_n(lengths, count, kElementCount);
    std::copy_n(&rows[first * kElementCount], count * kElementCount, output);
  };
  for (const size_t memory_limit : {1 << 26, 30'000, 2'000}) {
    const SummaryDefinition options{.thresholds = {0.1},
                                    .probabilities = {0, 0.05, 0.5, 1},
                                    .return_periods = {100},
                                    .missing_as = kOmitMissing,
                                    .weight_column = "rate"};
    const ElementStatistics statistics(
        ComputeElementStatistics<double>({kMemberCount, kElementCount, 1 << 18, read_members, weights},
                                         options, {testing::TempDir(), memory_limit, 3}));
    for (size_t element = 0; element < kElementCount; ++element) {
      SCOPED_TRACE(testing::Message() << "element " << element << ", memory_limit " << memory_limit);
      std::vector<double> values;
      for (size_t member = 0; member < kMemberCount; ++member) {
        const double value = rows[member * kElementCount + element];
        if (!std::isnan(value)) values.insert(values.end(), std::lround(weights[member] / kRate), value);
      }
      if (values.empty()) continue;
      std::ranges::sort(values);
      const size_t count = values.size();
      const long double mean = std::accumulate(values.begin(), values.end(), 0.0L) / count;
      long double squares = 0;
      for (const double value : values) squares += (value - mean) * (value - mean);
      const double deviation = std::sqrt(squares / count);
      EXPECT_NEAR(statistics.mean[element], mean, 1e-12 * (std::abs(mean) + deviation));
      EXPECT_NEAR(statistics.standard_deviation[element], deviation, 1e-7 * deviation + 1e-13);
      const double count_above = static_cast<double>(values.end() - std::ranges::upper_bound(values, 0.1));
      EXPECT_NEAR(statistics.exceedance_weights[element], count_above * kRate, 1e-12);
      EXPECT_NEAR(statistics.exceedance[element], count_above / count, 1e-12);
      const std::vector<size_t> ranks = {0, (count + 19) / 20 - 1, (count + 1) / 2 - 1, count - 1};
      for (size_t index = 0; index < ranks.size(); ++index)
        EXPECT_EQ(statistics.quantiles[index * kElementCount + element], values[ranks[index]]);
      EXPECT_EQ(statistics.return_levels[element], values[count - 11]);
    }
  }
}

}  // namespace
}  // namespace metacomm
