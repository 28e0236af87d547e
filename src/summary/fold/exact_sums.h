// The exact sum of doubles for each cell of a tile, so that no order of additions and merges changes it
// (journal/exact-sums.md).
#pragma once

#include <deque>

#include "summary/fold/planes.h"
#include "summary/fold/wide_float.h"

namespace metacomm {

// A sum is a number in base 2^kDigitBits. Each digit that some cell of the tile needs has a plane.
class ExactSums {
 public:
  static constexpr int kDigitBits = 40;

  explicit ExactSums(size_t width) : width_(width) {}

  // Adds terms[i] * 2^(kDigitBits * digit_offset) to cell i, and overwrites `terms`. No magnitude exceeds
  // `bound`, which is below 2^400, and each term is a multiple of 2^-600.
  void AddTerms(std::span<double> terms, double bound, int digit_offset);
  void Merge(const ExactSums& other, CellMapping mapping);

  // Gives each sum its one form, with digits from -2^39 to 2^39 - 1. The const methods need that, as does
  // the argument of Merge.
  void Normalize();
  // Has at least the 106 leading bits.
  WideFloat GetSum(size_t index) const;
  void Write(ByteWriter& writer) const;
  void Read(ByteReader& reader);

 private:
  Plane& GetDigitPlane(int digit_index);
  void CountAddition();

  size_t width_;
  int first_digit_index_ = 0;
  std::deque<Plane> digits_;  // The least significant first.
  int addition_count_ = 0;    // Since Normalize.
};

}  // namespace metacomm
