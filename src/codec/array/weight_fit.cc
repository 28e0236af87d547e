#include "codec/array/weight_fit.h"

#include <algorithm>
#include <cmath>
#include <memory>

namespace metacomm {
namespace {

// The shares of a row's own error, and of its run's errors, in the estimate of its scale.
constexpr double kOwnErrorShare = 0.3;
constexpr float kRunErrorShare = 0.6F;
// The step of a weight, in standard errors of its fit to all rows.
constexpr double kWeightStep = 3;

constexpr size_t kTileSize = 4;

size_t RoundUp(size_t value, size_t multiple) { return (value + multiple - 1) / multiple * multiple; }

// Column-major; column 0 is the target.
struct Sample {
  double* values;
  size_t stride;
  size_t row_count;
  size_t column_count;

  double* GetColumn(size_t index) const { return values + index * stride; }
};

// Divides each row by an estimate of its error under `weights`, which makes least squares minimize the code
// length.
METACOMM_VECTORIZED void ScaleRows(const FitProblem& problem, std::span<const uint32_t> runs,
                                   std::span<const Weight> weights, const Sample& sample) {
  std::vector<double> errors(sample.values, sample.values + sample.row_count);
  for (size_t column = 0; column < weights.size(); ++column) {
    if (weights[column].mantissa == 0) continue;
    const double weight = weights[column].GetValue();
    const double* const values = sample.GetColumn(column + 1);
    for (size_t row = 0; row < sample.row_count; ++row) errors[row] -= weight * values[row];
  }
  // The error's excess over the expected scale is averaged within each run, and over all runs.
  std::vector<float> run_excesses(runs.size());
  float mean_excess = 0;
  for (size_t run = 0; run < runs.size(); ++run) {
    float sum = 0;
    float count = 0;
    for (size_t lane = 0, index = runs[run]; lane < kRunLength; ++lane, ++index) {
      const float log_error =
          std::max(ApproximateLog2(errors[run * kRunLength + lane]), problem.log_floors[index]);
      sum += static_cast<float>(problem.is_active[index]) * (log_error - problem.log_scales[index]);
      count += static_cast<float>(problem.is_active[index]);
    }
    mean_excess += run_excesses[run] = sum / count;
  }
  mean_excess /= static_cast<float>(runs.size());
  for (size_t run = 0; run < runs.size(); ++run) {
    const float excess = kRunErrorShare * run_excesses[run] + (1 - kRunErrorShare) * mean_excess;
    for (size_t lane = 0, index = runs[run]; lane < kRunLength; ++lane, ++index) {
      double& error = errors[run * kRunLength + lane];
      const float log_scale =
          ClampNumber(problem.log_scales[index] + excess, problem.log_floors[index], 900.0F);
      error = problem.is_active[index] /
              (kOwnErrorShare * std::abs(error) + (1 - kOwnErrorShare) * ApproximateExp2(log_scale));
    }
  }
  for (size_t column = 0; column < sample.column_count; ++column) {
    double* const values = sample.GetColumn(column);
    for (size_t row = 0; row < sample.row_count; ++row) values[row] *= errors[row];
  }
}

// Writes the products of all pairs of columns, as a square matrix. The column count is a multiple of
// kTileSize.
template <typename Vector, size_t kTileWidth>
[[gnu::always_inline]] inline void ComputeGramTiles(const Sample& sample, double* gram) {
  constexpr size_t kWidth = sizeof(Vector) / sizeof(double);
  const size_t size = sample.column_count;
  for (size_t first = 0; first < size; first += kTileSize) {
    for (size_t second = 0; second < first + kTileSize; second += kTileWidth) {
      Vector sums[kTileSize * kTileWidth] = {};
      const double* const left = sample.GetColumn(first);
      const double* const right = sample.GetColumn(second);
      for (size_t row = 0; row < sample.row_count; row += kWidth) {
#pragma GCC unroll 16
        for (size_t entry = 0; entry < kTileSize * kTileWidth; ++entry) {
          Vector left_values, right_values;
          std::memcpy(&left_values, left + entry / kTileWidth * sample.stride + row, sizeof(Vector));
          std::memcpy(&right_values, right + entry % kTileWidth * sample.stride + row, sizeof(Vector));
          sums[entry] += left_values * right_values;
        }
      }
#pragma GCC unroll 16
      for (size_t entry = 0; entry < kTileSize * kTileWidth; ++entry) {
        double sum = 0;
        for (size_t lane = 0; lane < kWidth; ++lane) sum += sums[entry][lane];
        const size_t left_index = first + entry / kTileWidth;
        const size_t right_index = second + entry % kTileWidth;
        gram[left_index * size + right_index] = gram[right_index * size + left_index] = sum;
      }
    }
  }
}

#ifdef __x86_64__
[[gnu::target("avx512f")]] void ComputeGramWithAvx512(const Sample& sample, double* gram) {
  using WideDoubles = double __attribute__((vector_size(64)));
  ComputeGramTiles<WideDoubles, 4>(sample, gram);
}
#endif

METACOMM_VECTORIZED void ComputeGram(const Sample& sample, double* gram) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx512f")) return ComputeGramWithAvx512(sample, gram);
#endif
  using NarrowDoubles = double __attribute__((vector_size(32)));
  ComputeGramTiles<NarrowDoubles, 2>(sample, gram);
}

// A Cholesky factorization that always takes the column that reduces the error most.
struct ForwardSelection {
  std::vector<size_t> columns;
  std::vector<double> factors;  // For each selected column, its orthonormalized products with all columns.
  std::vector<double> squared_errors;  // With 0, 1, 2, ... columns.
};

METACOMM_VECTORIZED ForwardSelection SelectColumns(const double* gram, size_t size) {
  ForwardSelection selection{{}, std::vector<double>(size * size), {gram[0]}};
  std::vector<double> norms(size), thresholds(size), gains(size), products(gram, gram + size);
  for (size_t column = 0; column < size; ++column) {
    norms[column] = gram[column * size + column];
    thresholds[column] = 1e-13 * norms[column] + 1e-200;
  }
  thresholds[0] = HUGE_VAL;
  for (size_t count = 0; count + 1 < size; ++count) {
    for (size_t column = 0; column < size; column += kLaneCount) {
      const Doubles norm = LoadDoubles(&norms[column]);
      const Doubles product = LoadDoubles(&products[column]);
      StoreDoubles(&gains[column],
                   norm > LoadDoubles(&thresholds[column]) ? product * product / norm : Doubles{});
    }
    const size_t best = std::ranges::max_element(gains) - gains.begin();
    if (!(gains[best] > 0)) break;
    double* const factor = &selection.factors[count * size];
    const double inverse = 1 / std::sqrt(norms[best]);
    for (size_t column = 0; column < size; column += kLaneCount) {
      // Two sums halve the chain of dependent additions.
      Doubles sums[2] = {LoadDoubles(gram + best * size + column), {}};
      const double* earlier = selection.factors.data();
      for (; earlier + size < factor; earlier += 2 * size) {
        sums[0] -= earlier[best] * LoadDoubles(earlier + column);
        sums[1] -= earlier[size + best] * LoadDoubles(earlier + size + column);
      }
      if (earlier < factor) sums[0] -= earlier[best] * LoadDoubles(earlier + column);
      StoreDoubles(factor + column, (sums[0] + sums[1]) * inverse);
    }
    for (size_t column = 0; column < size; ++column) {
      norms[column] -= factor[column] * factor[column];
      products[column] -= factor[column] * factor[0];
    }
    thresholds[best] = HUGE_VAL;
    selection.columns.push_back(best);
    selection.squared_errors.push_back(norms[0]);
  }
  return selection;
}

// `sample_count` of `total_count` active rows were fitted.
void QuantizeWeights(const ForwardSelection& selection, size_t size, double sample_count, double total_count,
                     double column_cost, std::span<Weight> weights) {
  // Rows are scaled to errors near 1, or to the floor; much smaller errors save nothing more.
  const double minimum_error = std::max(1e-13 * selection.squared_errors[0], 1e-4 * sample_count);
  const auto get_variance = [&](size_t count) {
    // The divisor turns the error on the sample into the expected error on other rows.
    const double remaining = sample_count - static_cast<double>(count);
    return std::max(selection.squared_errors[count], minimum_error) *
           (total_count > 1.5 * sample_count ? sample_count / remaining : 1) / remaining;
  };
  const auto get_cost = [&](size_t count) {
    return total_count / 2 * std::log2(get_variance(count)) + column_cost * static_cast<double>(count);
  };
  size_t best_count = 0;
  double best_cost = get_cost(0);
  for (size_t count = 1; count <= selection.columns.size() && static_cast<double>(2 * count) < sample_count;
       ++count) {
    if (const double cost = get_cost(count); cost < best_cost)
      std::tie(best_count, best_cost) = std::pair(count, cost);
  }
  // Each weight is rounded during back substitution, so that the remaining weights compensate for it.
  std::ranges::fill(weights, Weight{});
  std::vector<double> values(best_count);
  const double tolerance = kWeightStep * std::sqrt(get_variance(best_count) * sample_count / total_count);
  for (size_t position = best_count; position-- > 0;) {
    const double* const factor = &selection.factors[position * size];
    double sum = factor[0];
    for (size_t later = position + 1; later < best_count; ++later)
      sum -= factor[selection.columns[later]] * values[later];
    const double diagonal = factor[selection.columns[position]];
    const double value = sum / diagonal;
    const float log_step = std::max(ApproximateLog2(tolerance / diagonal), ApproximateLog2(value) - 50);
    if (!(std::abs(log_step) < Weight::kMaxExponent) || !std::isfinite(value)) continue;
    Weight& weight = weights[selection.columns[position] - 1];
    weight.exponent = static_cast<int>(std::lround(log_step));
    weight.mantissa = std::llround(value * ApproximateExp2(static_cast<float>(-weight.exponent)));
    values[position] = weight.GetValue();
  }
}

}  // namespace

std::vector<Weight> FitWeights(const FitProblem& problem, std::span<const FitIteration> iterations) {
  std::vector<Weight> weights;
  std::vector<uint32_t> runs;
  thread_local std::vector<double> storage;
  for (size_t iteration = 0; iteration < iterations.size() && !problem.runs.empty(); ++iteration) {
    const size_t column_count = iterations[iteration].column_count;
    runs.resize(std::min(problem.runs.size(), iterations[iteration].row_count / kRunLength));
    const size_t phase = problem.runs.size() * (iteration * 5 % 13) / 13;
    double active_count = 0;
    for (size_t index = 0; index < runs.size(); ++index) {
      runs[index] = problem.runs[(index * problem.runs.size() + phase) / runs.size()];
      active_count += static_cast<double>(
          std::count(problem.is_active + runs[index], problem.is_active + runs[index] + kRunLength, 1));
    }
    // An odd number of cache lines per column keeps the columns of a tile in different cache sets.
    Sample sample{nullptr, (runs.size() | 1) * kRunLength, runs.size() * kRunLength,
                  RoundUp(column_count + 1, kTileSize)};
    storage.resize(std::max(storage.size(), sample.stride * sample.column_count + kRunLength));
    sample.values = reinterpret_cast<double*>(RoundUp(reinterpret_cast<uintptr_t>(storage.data()), 64));
    problem.fill_rows(runs, column_count, sample.values, sample.stride);
    std::fill(sample.GetColumn(column_count + 1), sample.GetColumn(sample.column_count), 0);
    weights.resize(column_count);
    ScaleRows(problem, runs, weights, sample);
    std::vector<double> gram(sample.column_count * sample.column_count);
    ComputeGram(sample, gram.data());
    const double total_count =
        active_count * static_cast<double>(problem.runs.size()) / static_cast<double>(runs.size());
    QuantizeWeights(SelectColumns(gram.data(), sample.column_count), sample.column_count, active_count,
                    total_count, problem.column_cost, weights);
  }
  return weights;
}

}  // namespace metacomm
