// A plane has one number for each cell of a tile. Its length is a multiple of kCellGranularity.
#pragma once

#include <cmath>
#include <cstring>
#include <span>
#include <vector>

#include "summary/fold/plane_coding.h"

namespace metacomm {

using Plane = std::vector<double>;

// The compiler does not vectorize comparisons of doubles by itself, since they may raise exceptions.
using Lanes = double __attribute__((vector_size(16)));
constexpr size_t kLaneCount = sizeof(Lanes) / sizeof(double);

constexpr size_t kCellGranularity = 4;  // The lanes of the widest vector.

template <typename Vector = Lanes>
Vector LoadLanes(const double* source) {
  Vector lanes;
  std::memcpy(&lanes, source, sizeof lanes);
  return lanes;
}
template <typename Vector>
void StoreLanes(double* destination, Vector lanes) {
  std::memcpy(destination, &lanes, sizeof lanes);
}
template <typename Vector = Lanes>
Vector FillLanes(double value) {
  return value - Vector{};
}
// The mask of the lanes that are not NaN.
template <typename Vector>
auto SelectPresent(Vector lanes) {
  return lanes >= -HUGE_VAL;
}

// Replaces each of `outputs` by function(output, input). The spans may be the same.
template <typename Function>
void TransformPlane(std::span<double> outputs, std::span<const double> inputs, Function function) {
  double* const output = outputs.data();
  const double* const input = inputs.data();
  const size_t width = outputs.size();
#pragma GCC unroll 4
  for (size_t index = 0; index < width; index += kLaneCount)
    StoreLanes(output + index, function(LoadLanes(output + index), LoadLanes(input + index)));
}

// Which cell of another tile is merged into each cell. A partial's last cell stands for all that follow.
struct CellMapping {
  size_t first_index = 0, last_index = 0;

  size_t GetSourceIndex(size_t index) const { return std::min(first_index + index, last_index); }
};

}  // namespace metacomm
