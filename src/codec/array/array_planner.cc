#include "codec/array/array_planner.h"

#include <algorithm>
#include <utility>

namespace metacomm {
namespace {

// The bits that a weight must save to be sent.
constexpr double kNeighborCost = 16;
constexpr double kLagCorrectionCost = 40;

// The rows of the array that is being planned.
struct Rows {
  std::vector<uint32_t> runs;
  std::vector<uint8_t> is_active;
  std::vector<float> log_scales, log_floors;

  FitProblem MakeProblem(double column_cost) const {
    return {runs, is_active.data(), log_scales.data(), log_floors.data(), column_cost};
  }
};

Rows& GetRows() {
  thread_local Rows rows;
  return rows;
}

// Early iterations find the outliers with few columns and rows, which is cheap.
std::vector<FitIteration> GetIterations(PlanningEffort effort) {
  if (effort == PlanningEffort::kLow) return {{7, 192}, {11, 256}};
  if (effort == PlanningEffort::kMedium) return {{15, 192}, {31, 256}, {63, 384}, {63, 640}};
  return {{15, 256}, {31, 384}, {63, 512}, {kMaxNeighborCount, 768}, {kMaxNeighborCount, 1536}};
}

// Writes the lag filter's output for `numbers` at each run, minus `subtrahend`.
template <typename Number>
METACOMM_VECTORIZED void FilterRuns(const Number* numbers, const Number* next_numbers,
                                    std::span<const uint32_t> runs,
                                    const std::array<size_t, kLagCount>& lag_array,
                                    const double* coefficients, const double* subtrahend, double* output) {
  const std::array<size_t, kLagCount> lags = lag_array;
  for (const uint32_t run : runs) {
    for (const Number* row :
         {next_numbers + run, next_numbers + run - lags[1], next_numbers + run - lags.back() + 2}) {
      __builtin_prefetch(row - 2);
      __builtin_prefetch(row + kRunLength);
    }
    for (size_t index = run; index < run + kRunLength; index += kLaneCount) {
      Doubles sum = LoadDoubles(numbers + index) - LoadDoubles(subtrahend);
#pragma GCC unroll 8
      for (size_t lag = 0; lag < kLagCount; ++lag)
        sum -= LoadDoubles(coefficients + lag * kLaneCount) * LoadDoubles(numbers + index - lags[lag]);
      StoreDoubles(output, sum);
      coefficients += kLagCount * kLaneCount;
      subtrahend += kLaneCount;
      output += kLaneCount;
    }
  }
}

// A residual is 0 wherever the number is, so those lags get the coefficient 0.
METACOMM_VECTORIZED std::vector<double> GatherCoefficients(const LagFilter& filter, const double* numbers,
                                                           std::span<const uint32_t> runs) {
  std::vector<double> coefficients(runs.size() * kRunLength * kLagCount);
  double* output = coefficients.data();
  for (const uint32_t run : runs) {
    for (size_t index = run; index < run + kRunLength; index += kLaneCount) {
      for (size_t lag = 0; lag < kLagCount; ++lag, output += kLaneCount) {
        StoreDoubles(output, LoadDoubles(numbers + index - filter.lags()[lag]) != 0
                                 ? filter.GetCoefficients(index, lag)
                                 : Doubles{});
      }
    }
  }
  return coefficients;
}

// Returns the indices of the `count` nearest signatures, nearest first.
METACOMM_VECTORIZED std::vector<size_t> FindNearestMembers(std::span<const Signature> signatures,
                                                           const Signature& signature, size_t count) {
  // A max-heap of distance and age, so that of equally distant members the newest comes first.
  std::vector<uint64_t> keys;
  uint64_t age = signatures.size();
  for (const Signature& other : signatures) {
    int32_t distance = 0;
    for (size_t index = 0; index < kSignatureSize; ++index) {
      const auto difference = static_cast<int16_t>(signature[index] - other[index]);
      distance += difference * difference;
    }
    const uint64_t key = static_cast<uint64_t>(distance) << 32 | --age;
    if (keys.size() == count) {
      if (key > keys.front()) continue;
      std::ranges::pop_heap(keys);
      keys.pop_back();
    }
    keys.push_back(key);
    std::ranges::push_heap(keys);
  }
  std::ranges::sort(keys);
  std::vector<size_t> indices(keys.size());
  std::ranges::transform(keys, indices.begin(),
                         [&](uint64_t key) { return signatures.size() - 1 - (key & UINT32_MAX); });
  return indices;
}

template <typename Number>
METACOMM_VECTORIZED void PrepareRows(const IndexStatistics& statistics, const ValueMapping mapping,
                                     const ArrayWorkspace& workspace,
                                     std::span<const Member<Number>* const> members) {
  Rows& rows = GetRows();
  const size_t count = workspace.padded_count;
  rows.is_active.resize(count);
  rows.log_scales.resize(count);
  rows.log_floors.resize(count);
  uint8_t* const __restrict is_active = rows.is_active.data();
  float* const __restrict log_scales = rows.log_scales.data();
  float* const __restrict log_floors = rows.log_floors.data();
  const double* const numbers = workspace.numbers.data();
  const Number* const reference = members.empty() ? nullptr : members[0]->numbers.data();
  const float* const mean_log_errors = statistics.mean_log_errors.data();
  const float* const error_counts = statistics.error_counts.data();
  const std::vector<int16_t> excess_sums =
      SumExcesses(members.first(std::min<size_t>(members.size(), 8)), count);
  for (size_t index = 0; index < count; ++index) is_active[index] = numbers[index] != 0;
  for (size_t index = 0; index < count && reference != nullptr; ++index)
    is_active[index] &= numbers[index] != reference[index];
  for (size_t index = 0; index < count; ++index)
    log_floors[index] = mapping.GetLogStep(numbers[index]) - 1.5F;
  for (size_t index = 0; index < count; ++index) {
    const auto is_known = static_cast<float>(error_counts[index] != 0);
    log_scales[index] = is_known * mean_log_errors[index] + (1 - is_known) * (log_floors[index] + 12) +
                        kExcessUnit / 12 * static_cast<float>(excess_sums[index]);
  }
  rows.runs.clear();
  for (size_t run = (statistics.filter.max_lag() + kRunLength - 1) / kRunLength * kRunLength; run < count;
       run += kRunLength) {
    if (LoadWord(is_active + run, kRunLength, kNativeByteOrder) != 0) rows.runs.push_back(run);
  }
}

}  // namespace

size_t DetectRowLength(std::span<const double> numbers) {
  constexpr size_t kMaxRowLength = 16384;
  constexpr size_t kSampleCount = 512;
  const size_t max_lag = std::min(kMaxRowLength, numbers.size() / 4);
  std::vector<size_t> indices;
  for (size_t index = max_lag; index < numbers.size(); ++index) {
    if (numbers[index] != 0) indices.push_back(index);
  }
  if (max_lag < 6 || indices.empty()) return 0;
  // The mean number of bits in the relative difference at each lag.
  std::vector<float> costs(max_lag + 1);
  const size_t sample_count = std::min(kSampleCount, indices.size());
  for (size_t sample = 0; sample < sample_count; ++sample) {
    const double* const number = &numbers[indices[sample * indices.size() / sample_count]];
    const float floor = ApproximateLog2(*number) - 12;
    for (size_t lag = 1; lag <= max_lag; ++lag)
      costs[lag] += std::max(ApproximateLog2(*number - *(number - lag)), floor);
  }
  // The cost of a series grows with the lag, whereas that of a grid falls again at its row length.
  const float margin = 0.3F * static_cast<float>(sample_count);
  size_t best_lag = 0;
  float highest_cost = costs[1];
  for (size_t lag = 2; lag <= max_lag; highest_cost = std::max(highest_cost, costs[lag++])) {
    if (costs[lag] < highest_cost - margin &&
        (best_lag == 0 || costs[lag] < costs[best_lag] - (lag > best_lag + 4 ? margin / 2 : 0)))
      best_lag = lag;
  }
  const float best_cost = costs[best_lag];
  if (best_lag == 0 || best_cost > costs[4] + margin) return 0;
  // A series with a short memory has small dips by chance.
  const auto median = costs.begin() + std::ssize(costs) / 2;
  std::ranges::nth_element(costs, median);
  return best_cost < *median - 2 * margin ? best_lag : 0;
}

template <typename Number>
void ArrayPlanner<Number>::ComputeSignature(std::span<const double> numbers, bool is_grid) {
  // Until an array has data, there is no basis for choosing the indices and the floor.
  if (signature_floor_ == 0) {
    float log_sum = 0;
    std::vector<uint32_t> nonzero_indices;
    for (size_t index = 1; index < numbers.size(); ++index) {
      if (numbers[index] == 0) continue;
      nonzero_indices.push_back(index);
      log_sum += ApproximateLog2(numbers[index]);
    }
    if (!nonzero_indices.empty())
      signature_floor_ = ApproximateExp2(log_sum / static_cast<float>(nonzero_indices.size()) - 3);
    signature_indices_.resize(kSignatureSize);
    for (size_t sample = 0; sample < kSignatureSize; ++sample) {
      signature_indices_[sample] = sample % 4 != 0 && !nonzero_indices.empty()
                                       ? nonzero_indices[sample * nonzero_indices.size() / kSignatureSize]
                                       : 1 + sample * (numbers.size() - 1) / kSignatureSize;
    }
  }
  const auto get_level = [&](size_t index) {
    if (index >= numbers.size() || numbers[index] == 0) return 0.0;
    return std::copysign(std::log2(1 + std::abs(numbers[index]) / signature_floor_), numbers[index]);
  };
  for (size_t sample = 0; sample < kSignatureSize; ++sample) {
    const size_t index = signature_indices_[sample];
    // For a series, slopes count too: members with similar timing predict each other best.
    const double feature =
        is_grid || sample % 4 == 0 ? get_level(index) : 4 * (get_level(index) - get_level(index - 1));
    // The limit keeps a distance within 31 bits.
    signature_[sample] = static_cast<int16_t>(ClampNumber(feature * 160, -2040.0, 2040.0));
  }
}

template <typename Number>
ArrayPlan ArrayPlanner<Number>::PlanNeighbors(const MemberList<Number>& history,
                                              const IndexStatistics& statistics, const ValueMapping& mapping,
                                              const ArrayWorkspace& workspace, PlanningEffort effort) {
  const LagFilter& filter = statistics.filter;
  const double* const numbers = workspace.numbers.data();
  ComputeSignature({numbers, workspace.count}, filter.max_lag() > kLagCount);
  std::vector<FitIteration> iterations = GetIterations(effort);
  // A short array gets fewer candidates and a shorter search, which bounds the time per value.
  const size_t candidate_count = std::min({iterations.back().column_count,
                                           workspace.count / (effort == PlanningEffort::kHigh ? 16 : 32) + 3,
                                           static_cast<size_t>(2 * mean_neighbor_count_ + 8) | 3});
  const size_t searched_count = std::min(history.size(), 4 * workspace.count);
  std::vector<size_t> indices =
      FindNearestMembers(std::span(signatures_).last(searched_count), signature_, candidate_count);
  for (size_t& index : indices) index += history.size() - searched_count;
  PaddedMembers<Number> padded_members(history, workspace.padded_count);
  std::vector<const Member<Number>*> members;
  members.reserve(indices.size());
  for (const size_t index : indices) members.push_back(&padded_members.GetMember(index));
  PrepareRows<Number>(statistics, mapping, workspace, members);
  ArrayPlan plan;
  if (members.empty()) return plan;
  plan.reference_index = indices[0];

  const Rows& rows = GetRows();
  FitProblem problem = rows.MakeProblem(kNeighborCost);
  // The siblings' columns precede those of the members.
  const size_t sibling_column_count = 2 * workspace.siblings.size();
  bool has_chosen_target = false;
  plan.is_relative = true;
  problem.fill_rows = [&](std::span<const uint32_t> runs, size_t column_count, double* matrix,
                          size_t stride) {
    const std::vector<double> coefficients = GatherCoefficients(filter, numbers, runs);
    const std::vector<double> zeros(runs.size() * kRunLength);
    for (size_t column = 0; column < sibling_column_count; ++column) {
      const SiblingArray& sibling = workspace.siblings[column / 2];
      const double* const values = (column % 2 == 0 ? sibling.numbers : sibling.residuals).data();
      FilterRuns(values, values, runs, filter.lags(), coefficients.data(), zeros.data(),
                 matrix + (column + 1) * stride);
    }
    column_count -= sibling_column_count;
    double* const reference = matrix + (sibling_column_count + 1) * stride;
    for (size_t column = 0; column < column_count; ++column) {
      FilterRuns(members[column]->numbers.data(),
                 members[std::min(column + 1, column_count - 1)]->numbers.data(), runs, filter.lags(),
                 coefficients.data(), column == 0 ? zeros.data() : reference, reference + column * stride);
    }
    FilterRuns(numbers, numbers, runs, filter.lags(), coefficients.data(), zeros.data(), matrix);
    // Members with unrelated forcing are better predicted from nothing than from the reference.
    if (!std::exchange(has_chosen_target, true)) {
      float gain = 0;
      for (size_t row = 0; row < zeros.size(); ++row) {
        const float floor = rows.log_floors[runs[row / kRunLength] + row % kRunLength];
        gain += std::max(ApproximateLog2(matrix[row]), floor) -
                std::max(ApproximateLog2(matrix[row] - reference[row]), floor);
      }
      plan.is_relative = gain > 0;
    }
    for (size_t row = 0; row < zeros.size() && plan.is_relative; ++row) matrix[row] -= reference[row];
  };
  for (FitIteration& iteration : iterations)
    iteration.column_count = std::min(iteration.column_count, members.size()) + sibling_column_count;
  std::vector<Weight> weights = FitWeights(problem, iterations);
  weights.resize(std::max(weights.size(), sibling_column_count));
  plan.sibling_weights.assign(weights.begin(), weights.begin() + std::ssize(workspace.siblings) * 2);
  weights.erase(weights.begin(), weights.begin() + std::ssize(plan.sibling_weights));
  if (!weights.empty()) plan.reference_weight = weights[0];
  for (size_t column = 1; column < weights.size(); ++column) {
    if (weights[column].mantissa != 0) plan.neighbors.push_back({indices[column], weights[column]});
  }
  if (members.size() == candidate_count && effort != PlanningEffort::kLow) {
    mean_neighbor_count_ += (static_cast<float>(plan.neighbors.size()) - mean_neighbor_count_) / 16;
  }
  return plan;
}

template <typename Number>
void ArrayPlanner<Number>::PlanLags(const LagFilter& filter, const ArrayWorkspace& workspace,
                                    ArrayPlan& plan) {
  plan.sibling_error_weights.resize(workspace.siblings.size());
  if (workspace.siblings.empty() && lag_backoff_.TrySkip()) return;
  const FitIteration iteration{kLagCount + workspace.siblings.size(), 512};
  const std::array iterations{iteration, iteration, iteration, iteration};
  std::vector<double> residuals(workspace.padded_count);
  for (size_t index = 0; index < residuals.size(); ++index) {
    residuals[index] = workspace.numbers[index] != 0 ? workspace.numbers[index] - workspace.bases[index] : 0;
  }

  FitProblem problem = GetRows().MakeProblem(kLagCorrectionCost);
  problem.fill_rows = [&](std::span<const uint32_t> runs, size_t, double* matrix, size_t stride) {
    const std::vector<double> zeros(runs.size() * kRunLength);
    FilterRuns(residuals.data(), residuals.data(), runs, filter.lags(),
               GatherCoefficients(filter, workspace.numbers.data(), runs).data(), zeros.data(), matrix);
    for (size_t column = 0; column < iteration.column_count; ++column) {
      for (size_t run = 0; run < runs.size(); ++run) {
        std::copy_n(column < kLagCount ? &residuals[runs[run] - filter.lags()[column]]
                                       : &workspace.siblings[column - kLagCount].errors[runs[run]],
                    kRunLength, matrix + (column + 1) * stride + run * kRunLength);
      }
    }
  };
  std::vector<Weight> weights = FitWeights(problem, iterations);
  weights.resize(iteration.column_count);
  std::copy_n(weights.begin(), kLagCount, plan.lag_corrections.begin());
  std::copy(weights.begin() + kLagCount, weights.end(), plan.sibling_error_weights.begin());
  lag_backoff_.RecordOutcome(plan.GetLagCorrections() != LagWeights{});
  const auto is_used = [](Weight weight) { return weight.mantissa != 0; };
  if (!workspace.siblings.empty())
    sibling_backoff_.RecordOutcome(std::ranges::any_of(plan.sibling_weights, is_used) ||
                                   std::ranges::any_of(plan.sibling_error_weights, is_used));
}

template class ArrayPlanner<float>;
template class ArrayPlanner<double>;

}  // namespace metacomm
