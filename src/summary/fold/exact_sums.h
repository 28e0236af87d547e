// The exact sum of doubles for each cell of a tile, so that no order of additions and merges changes it
// (journal/exact-sums.md).
#pragma once

#include <array>
#include <deque>

#include "summary/fold/term_range.h"
#include "summary/fold/wide_float.h"
#include "summary/fold/wide_lanes.h"

namespace metacomm {

// A sum is a number in base 2^kDigitBits. Each digit that some cell of the tile needs has a plane.
class ExactSums {
 public:
  static constexpr int kDigitBits = 40;

  explicit ExactSums(size_t width) : width_(width) {}

  // Adds `term_count` terms to each cell, times 2^(kDigitBits * digit_offset). get_terms(zeros, term_index,
  // first_cell) returns those of consecutive cells, as a vector like `zeros`. There are at most 64, and
  // `range` lies within 2^-800 and 2^800.
  template <typename Function>
  void AddTerms(size_t term_count, TermRange range, int digit_offset, const Function& get_terms) {
    const std::vector<Level> levels = PrepareLevels(range, digit_offset);
    RunOnLanes([&](auto zeros) {
      const auto add_terms = [&]<size_t kCount>(std::span<const Level, kCount> used_levels) {
        AddToLevels(zeros, used_levels, term_count, get_terms);
      };
      const std::span<const Level> span = levels;
      if (levels.size() == 2) return add_terms(span.first<2>());
      if (levels.size() == 3) return add_terms(span.first<3>());
      if (levels.size() == 4) return add_terms(span.first<4>());
      add_terms(span);
    });
    CountAdditions(term_count);
  }
  void Merge(const ExactSums& other, CellMapping mapping);

  // Gives each sum its one form, with digits from -2^39 to 2^39 - 1. The const methods need that, as does
  // the argument of Merge.
  void Normalize();
  // Has at least the 106 leading bits.
  WideFloat GetSum(size_t index) const;
  // The nearest double, with ties to even.
  double GetRoundedSum(size_t index) const;
  void Write(PlaneWriter& writer) const;
  void Read(PlaneReader& reader);

 private:
  static constexpr size_t kMaxLevelCount = 2 * 800 / kDigitBits + 2;

  // A digit during AddTerms. The last bit of a double near `bias` is the digit's unit, so an addition to that
  // rounds a term to the digit, and leaves an exact remainder for the next.
  struct Level {
    double* digits = nullptr;
    double bias = 0, inverse_unit = 0;
  };

  // Returns at least two, the most significant first.
  std::vector<Level> PrepareLevels(TermRange range, int digit_offset);

  template <typename Vector, size_t kCount, typename Function>
  void AddToLevels(Vector zeros, std::span<const Level, kCount> levels, size_t term_count,
                   const Function& get_terms) const {
    const size_t level_count = kCount == std::dynamic_extent ? levels.size() : kCount;
    for (size_t cell = 0; cell < width_; cell += sizeof(Vector) / sizeof(double)) {
      std::array<Vector, std::min(kCount, kMaxLevelCount)> sums;
#pragma GCC unroll 4
      for (size_t level = 0; level < level_count; ++level) sums[level] = zeros + levels[level].bias;
      for (size_t index = 0; index < term_count; ++index) {
        Vector remainder = get_terms(zeros, index, cell);
#pragma GCC unroll 4
        for (size_t level = 0; level < level_count; ++level) {
          const Vector sum = sums[level] + remainder;
          remainder -= sum - sums[level];
          sums[level] = sum;
        }
      }
#pragma GCC unroll 4
      for (size_t level = 0; level < level_count; ++level) {
        const auto& [digits, bias, inverse_unit] = levels[level];
        StoreLanes(digits + cell, LoadLanes<Vector>(digits + cell) + (sums[level] - bias) * inverse_unit);
      }
    }
  }

  Plane& GetDigitPlane(int digit_index);
  void CountAdditions(size_t count);

  size_t width_;
  int first_digit_index_ = 0;
  std::deque<Plane> digits_;   // The least significant first.
  size_t addition_count_ = 0;  // Since Normalize.
};

}  // namespace metacomm
