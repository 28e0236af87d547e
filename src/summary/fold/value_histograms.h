#pragma once

#include "summary/fold/planes.h"
#include "summary/summary_definition.h"
#include "summary/weighted_distribution.h"

namespace metacomm {

// For each cell of a tile, the exact weight of the values that round to each multiple of the resolution. It
// is empty unless the definition has order statistics. Holds up to 2^32 members.
class ValueHistograms {
 public:
  ValueHistograms(const SummaryDefinition& definition, size_t width);

  // NaN, and a member with the weight 0, are left out.
  void AddValues(std::span<const double> values, double weight);
  void Merge(const ValueHistograms& other, CellMapping mapping);
  // Must precede RemoveLowValues, Write and ListValues. Without quantiles, removes the bins below every
  // return level, which more members can only raise.
  void Normalize();
  void RemoveLowValues(const ValueHistograms& floor);
  void Write(PlaneWriter& writer) const;
  void Read(PlaneReader& reader);

  // In ascending order.
  std::vector<WeightedValue> ListValues(size_t index) const;

 private:
  // Has the members whose weights have one exponent, in units of 32 bits. Nothing carries between digits.
  struct Bin {
    double multiple = 0;  // Of the resolution.
    int32_t exponent = 0;
    std::array<uint64_t, 3> digits{};  // The least significant first.

    std::pair<double, int32_t> GetKey() const { return {multiple, exponent}; }
    void AddWeight(const Bin& other);
    double GetWeight() const;
  };

  void AddBin(size_t index, const Bin& bin);
  void SortBins(size_t index);
  void RemoveLowBins(size_t index);

  double resolution_;
  double weight_limit_;  // The bins below those that have more weight are not needed.
  // By cell. The first sorted_counts_ are distinct, and ordered by multiple, then by exponent.
  std::vector<std::vector<Bin>> bins_;
  std::vector<size_t> sorted_counts_ = std::vector<size_t>(bins_.size());
  Plane floors_;  // The least multiple that is still needed.
};

}  // namespace metacomm
