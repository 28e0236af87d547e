// The sums from which a tile's sum, mean, standard deviation and weights of exceedance follow.
#pragma once

#include "summary/fold/exact_sums.h"
#include "summary/fold/member_block.h"
#include "summary/summary_definition.h"

namespace metacomm {

class Moments {
 public:
  Moments(const SummaryDefinition& definition, size_t width);

  // `survey` is that of the block's values.
  void AddMembers(const MemberBlock& block, const MagnitudeSurvey& survey);
  void Merge(const Moments& other, CellMapping mapping);
  // The const methods need this, as does the argument of Merge.
  void Normalize();
  void Write(PlaneWriter& writer) const;
  void Read(PlaneReader& reader);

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

  // A block's values or weights: those of one scale, divided by 2^(ExactSums::kDigitBits * digit_offset),
  // with 0 or NaN in place of the others.
  struct ScaledNumbers {
    const double* numbers = nullptr;
    TermRange range;
    int digit_offset = 0;
  };

  template <typename Function>
  static void VisitScales(std::span<const double> numbers, const Function& visit);
  void AddInfiniteValues(const MemberBlock& block);
  void AddWeights(const MemberBlock& block, const ScaledNumbers& weights);
  void AddValues(const MemberBlock& block, const ScaledNumbers& values, std::span<const double> weights);
  WideFloat GetWeight(size_t index, double count) const;
  WideFloat GetWeightedSum(size_t index) const;

  bool is_weighted_, has_values_, has_weighted_values_, has_squares_, has_weights_;
  std::vector<ExactSums> sums_;
  // The sums of the infinite values: of all, and of those with a weight above 0.
  Plane infinities_, weighted_infinities_;
};

}  // namespace metacomm
