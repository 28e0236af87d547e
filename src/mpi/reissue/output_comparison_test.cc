#include "mpi/reissue/output_comparison.h"

#include <gtest/gtest.h>

#include <cmath>
#include <random>

namespace metacomm::mpi {
namespace {

constexpr double kTolerance = 1e-3;

Block MakeDoubleBlock(const std::vector<double>& values) {
  return {
      Type::MakeScalar(CType::kDouble, GetNativeAbi()),
      SharedBytes::Copy({reinterpret_cast<const uint8_t*>(values.data()), values.size() * sizeof(double)})};
}

bool IsReproduced(const std::vector<double>& logged_values, const std::vector<double>& values,
                  const std::vector<int>& varying_indices = {}) {
  Event logged{.block = MakeDoubleBlock(logged_values)};
  if (logged.block.bytes.size() > kMaxUnsketchedSize)
    logged.sketch = SketchOutput(std::exchange(logged.block, {}), varying_indices);
  return DescribeOutputDifference(logged, MakeDoubleBlock(values), kTolerance, varying_indices).empty();
}

TEST(OutputComparisonTest, IdIsNotHiddenByALargeValue) {
  EXPECT_FALSE(IsReproduced({1, 1e9 + 0.5}, {2, 1e9 + 0.5}));
}

TEST(OutputComparisonTest, AcceptsOnlyRoundingAndDeclaredValuesAtAnySize) {
  std::mt19937_64 generator(1);
  std::uniform_real_distribution<double> distribution(0.5, 1.5);
  for (const size_t count : {3, 512, 513, 100'000}) {
    std::vector<double> logged(count);
    for (double& value : logged) value = distribution(generator);
    logged[0] = NAN;
    std::vector<double> values = logged;
    for (double& value : values) value *= 1 + 1e-12 * distribution(generator);
    EXPECT_TRUE(IsReproduced(logged, values)) << count;
    const auto index = static_cast<int>(1 + generator() % (count - 1));
    values[index] += 1000;
    EXPECT_FALSE(IsReproduced(logged, values)) << count;
    EXPECT_TRUE(IsReproduced(logged, values, {index})) << count;
    EXPECT_TRUE(IsReproduced(logged, values, {MPI_ANY_TAG})) << count;
    values = logged;
    values.resize(2 * count, 1.5);
    EXPECT_FALSE(IsReproduced(logged, values)) << count;
  }
}

}  // namespace
}  // namespace metacomm::mpi
