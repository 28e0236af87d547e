#pragma once

#include "summary/fold/planes.h"

namespace metacomm {

// The `capacity` largest values of each cell of a tile. Equal values count separately.
class LargestValues {
 public:
  LargestValues(size_t capacity, size_t width);

  // NaN is left out.
  void AddValues(std::span<const double> values);
  void Merge(const LargestValues& other, CellMapping mapping);
  // Write and GetValue need this.
  void Normalize();
  void RemoveLowValues(const LargestValues& floor);
  void Write(PlaneWriter& writer) const;
  void Read(PlaneReader& reader);

  // The rank 1 is the maximum. Returns NaN if the cell has fewer values.
  double GetValue(size_t index, size_t rank) const;

 private:
  void AddValue(size_t index, double value);

  size_t capacity_;
  std::vector<std::vector<double>> heaps_;  // The least value is first. An ascending array is such a heap.
  Plane floors_;                            // The first value of a full heap; otherwise NaN.
};

}  // namespace metacomm
