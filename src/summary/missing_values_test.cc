#include "summary/missing_values.h"

#include <gtest/gtest.h>

#include <random>

namespace metacomm {
namespace {

TEST(MissingValueFilterTest, RefusesExactlyTheElementsThatOnlySomeMembersMiss) {
  constexpr size_t kLength = 4, kMemberCount = 5;
  std::mt19937 random(1);
  for (int iteration = 0; iteration < 2000; ++iteration) {
    std::vector<float> rows(kMemberCount * kLength, NAN);
    std::vector<uint64_t> lengths(kMemberCount);
    std::vector<int> missing_counts(kLength), value_counts(kLength);
    for (size_t member = 0; member < kMemberCount; ++member) {
      lengths[member] = random() % (kLength + 1);
      for (size_t index = 0; index < lengths[member]; ++index) {
        const bool is_missing = (random() % 12 == 0) != (index == 1);
        ++(is_missing ? missing_counts : value_counts)[index];
        if (!is_missing) rows[member * kLength + index] = 1;
      }
    }
    std::optional<uint64_t> expected_index;
    for (size_t index = kLength; index-- > 0;) {
      if (missing_counts[index] > 0 && value_counts[index] > 0) expected_index = index;
    }
    MissingValueFilter filter({}, kLength);
    const size_t split = random() % kMemberCount;
    filter.FilterRows(&rows[split * kLength], std::span(lengths).subspan(split));
    ASSERT_EQ(filter.FilterRows(rows.data(), std::span(lengths).first(split)), expected_index);
  }
}

}  // namespace
}  // namespace metacomm
