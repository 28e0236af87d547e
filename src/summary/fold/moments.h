// The sums from which a tile's sum, mean, standard deviation and weights of exceedance follow.
#pragma once

#include "summary/fold/exact_sums.h"
#include "summary/summary_definition.h"

namespace metacomm {

class Moments {
 public:
  Moments(const SummaryDefinition& definition, size_t width);

  // `values` has NaN for a missing one. `thresholds` are rounded for this member.
  void AddValues(std::span<const double> values, double weight, std::span<const double> thresholds);
  void Merge(const Moments& other, CellMapping mapping);
  // The const methods need this, as does the argument of Merge.
  void Normalize();
  void Write(ByteWriter& writer) const;
  void Read(ByteReader& reader);

  // `count` is the number of the cell's values. Without any weight, all but the first give NaN.
  double GetSum(size_t index) const;
  double GetMean(size_t index, double count) const;
  double GetStandardDeviation(size_t index, double count) const;
  // Only with weights.
  double GetExceedanceWeight(size_t threshold_index, size_t index) const;
  double GetExceedanceShare(size_t threshold_index, size_t index) const;

 private:
  // Indices into sums_. The weights above each threshold follow.
  enum SumIndex : uint8_t { kValues, kWeightedValues, kWeightedSquares, kWeights, kFirstExceedance };

  // value = mantissa * 2^(ExactSums::kDigitBits * digit_offset)
  struct ScaledWeight {
    double mantissa = 1;
    int digit_offset = 0;
  };

  void AddWeights(std::span<const double> values, ScaledWeight weight, std::span<const double> thresholds);
  void AddExtremeValues(std::span<const double> values, ScaledWeight weight);
  void AddScaledValues(double bound, int digit_offset, ScaledWeight weight);
  void AddProducts(SumIndex sum_index, Plane& terms, double bound, int digit_offset, ScaledWeight weight);
  WideFloat GetWeight(size_t index, double count) const;
  WideFloat GetWeightedSum(size_t index) const;

  bool is_weighted_, has_values_, has_weighted_values_, has_squares_, has_weights_;
  std::vector<ExactSums> sums_;
  // The sums of the infinite values: of all, and of those with a weight above 0.
  Plane infinities_, weighted_infinities_;
  Plane finite_values_, terms_, errors_, square_errors_;  // Only during AddValues.
};

}  // namespace metacomm
