// The arrays of the current result that have been coded already. A variable is often almost a weighted sum of
// others: a total of its terms, or a time step of the one before.
#pragma once

#include <deque>
#include <span>
#include <vector>

namespace metacomm {

struct SiblingArray {
  std::vector<double> numbers;
  std::vector<double> residuals;  // The numbers minus their prediction from members and siblings.
  std::vector<double> errors;     // What the lag filter left of those.
};

// Returns the number of values before the fill values with which a file pads a variable.
size_t CountUnpadded(std::span<const double> numbers);

class SiblingArrays {
 public:
  static constexpr size_t kMaxCount = 16;

  // Copies the first `count` values. It forgets the oldest arrays beyond its limits.
  void AddArray(size_t count, const double* numbers, const double* residuals, const double* errors);
  // Returns copies of those with about `count` values, newest first, aligned with the end of such an array
  // and padded with zeros to `padded_count`.
  std::vector<SiblingArray> SelectArrays(size_t count, size_t padded_count) const;

 private:
  std::deque<SiblingArray> arrays_;  // Newest first.
  size_t value_count_ = 0;
};

}  // namespace metacomm
