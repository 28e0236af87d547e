#include "codec/array/sibling_arrays.h"

#include <algorithm>
#include <cmath>

namespace metacomm {
namespace {

constexpr size_t kMaxSiblingValueCount = size_t{1} << 16;

}  // namespace

size_t CountUnpadded(std::span<const double> numbers) {
  size_t count = numbers.size();
  while (count > 0 && numbers[count - 1] == numbers.back() && std::abs(numbers.back()) > 1e30) --count;
  return count;
}

void SiblingArrays::AddArray(size_t count, const double* numbers, const double* residuals,
                             const double* errors) {
  count = CountUnpadded({numbers, count});
  if (count == 0) return;
  arrays_.push_front({{numbers, numbers + count}, {residuals, residuals + count}, {errors, errors + count}});
  for (value_count_ += count; value_count_ > kMaxSiblingValueCount || arrays_.size() > 2 * kMaxCount;
       arrays_.pop_back())
    value_count_ -= arrays_.back().numbers.size();
}

std::vector<SiblingArray> SiblingArrays::SelectArrays(size_t count, size_t padded_count) const {
  std::vector<SiblingArray> selection;
  for (const SiblingArray& array : arrays_) {
    const size_t common_count = std::min(count, array.numbers.size());
    const size_t difference = count + array.numbers.size() - 2 * common_count;
    if (difference > count / 4 || selection.size() == kMaxCount) continue;
    const auto copy_values = [&](const std::vector<double>& values) {
      // A column may lack its first values, or they may be the same in every member.
      std::vector<double> copy(padded_count);
      std::copy_n(&values[values.size() - common_count], common_count, &copy[count - common_count]);
      return copy;
    };
    selection.push_back(
        {copy_values(array.numbers), copy_values(array.residuals), copy_values(array.errors)});
  }
  return selection;
}

}  // namespace metacomm
