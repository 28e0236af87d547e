// The data of the array predictor: what it keeps between results, what a frame says, and its working arrays.
#pragma once

#include <algorithm>
#include <deque>
#include <optional>

#include "codec/array/lag_filter.h"
#include "codec/array/sibling_arrays.h"
#include "codec/array/value_mapping.h"
#include "codec/array/weight_fit.h"

namespace metacomm {

// Excesses are stored in these fractions of a bit.
constexpr float kExcessUnit = 0.125F;

constexpr size_t kMaxNeighborCount = 127;

// An earlier array. `Number` is float or double. Both vectors are padded with zeros to a multiple of
// kRunLength.
template <typename Number>
struct Member {
  std::vector<Number> numbers;
  // How much larger each log2 error was than is usual at its index and in this member.
  std::vector<int8_t> excesses;
};

// Oldest first.
template <typename Number>
using MemberList = std::deque<Member<Number>>;

// What is learned about each index of the array.
struct IndexStatistics {
  LagFilter filter;
  std::vector<float> mean_log_errors;
  std::vector<float> error_counts;  // The number of errors in each mean.
};

// The encoder's choices. The base prediction is
//   (is_relative + reference_weight) * reference + sum(weight * (neighbor - reference))
// plus the weighted numbers and residuals of the siblings. Their weighted errors are added after the lag
// filter.
struct ArrayPlan {
  struct Neighbor {
    size_t member_index = 0;
    Weight weight;
  };

  std::optional<size_t> reference_index;  // The most similar member, if there is any member.
  bool is_relative = false;
  Weight reference_weight;
  std::vector<Neighbor> neighbors;                // The most similar first.
  std::array<Weight, kLagCount> lag_corrections;  // Added to the lag filter's coefficients at every index.
  std::vector<Weight> sibling_weights;            // Of each sibling's numbers, then its residuals.
  std::vector<Weight> sibling_error_weights;

  LagWeights GetLagCorrections() const {
    LagWeights corrections;
    std::ranges::transform(lag_corrections, corrections.begin(), &Weight::GetValue);
    return corrections;
  }
};

// Gives access to members as if they had at least `size` values.
template <typename Number>
class PaddedMembers {
 public:
  PaddedMembers(const MemberList<Number>& members, size_t size) : members_(members), size_(size) {}

  const Member<Number>& GetMember(size_t index) {
    if (members_[index].numbers.size() >= size_) return members_[index];
    Member<Number>& copy = copies_.emplace_back(members_[index]);
    copy.numbers.resize(size_);
    copy.excesses.resize(size_);
    return copy;
  }

 private:
  const MemberList<Number>& members_;
  size_t size_;
  std::deque<Member<Number>> copies_;
};

template <typename Number>
std::vector<int16_t> SumExcesses(std::span<const Member<Number>* const> members, size_t count) {
  std::vector<int16_t> sums(count);
  for (const Member<Number>* member : members) {
    std::transform(sums.begin(), sums.end(), member->excesses.begin(), sums.begin(), std::plus<int16_t>());
  }
  return sums;
}

// The arrays for coding one array, padded to `padded_count`.
struct ArrayWorkspace {
  size_t count = 0, padded_count = 0;
  std::vector<uint64_t> codes;
  std::vector<double> numbers;
  std::vector<SiblingArray> siblings;  // Empty unless the plan uses them.
  std::vector<double> sibling_errors;  // Their weighted sum.
  // From the plan's members.
  std::vector<double> references, bases;
  std::vector<double> spreads;                      // The sum of the neighbors' distances from the reference.
  std::array<std::vector<float>, 3> mean_excesses;  // Of the nearest, the near and the other members.
  // From coding the values. The first two have the filter's maximum lag in zeros before them.
  std::vector<double> padded_residuals;
  std::vector<float> padded_excesses;
  std::vector<double> errors, inverse_scales;
  std::vector<float> log_scales, log_errors, local_excesses;
};

}  // namespace metacomm
