#include "base/range_set.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <set>

namespace metacomm {
namespace {

using Values = std::set<uint64_t>;

Values GetValues(const RangeSet& set) {
  Values values;
  set.ForEach([&](uint64_t value) { values.insert(value); });
  EXPECT_EQ(set.size(), values.size());
  for (const auto& [begin, end] : set.ranges())
    EXPECT_FALSE(values.contains(end)) << "adjacent ranges at " << end;
  return values;
}

TEST(RangeSetTest, MatchesASetOfValuesUnderRandomOperations) {
  std::mt19937_64 random(1);
  RangeSet sets[2];
  Values models[2];
  for (int step = 0; step < 20000; ++step) {
    const size_t index = random() % 2;
    const uint64_t begin = random() % 200, end = begin + random() % 12;
    const bool is_insertion = random() % 2 == 0;
    is_insertion ? sets[index].Insert(begin, end) : sets[index].Erase(begin, end);
    for (uint64_t value = begin; value < end; ++value) {
      is_insertion ? static_cast<void>(models[index].insert(value))
                   : static_cast<void>(models[index].erase(value));
    }
    ASSERT_EQ(GetValues(sets[index]), models[index]);
    ASSERT_EQ(sets[index].Contains(end), models[index].contains(end));

    Values common, difference;
    std::ranges::set_intersection(models[0], models[1], std::inserter(common, common.end()));
    std::ranges::set_difference(models[index], models[1 - index],
                                std::inserter(difference, difference.end()));
    ASSERT_EQ(GetValues(sets[0].Intersect(sets[1])), common);
    ASSERT_EQ(GetValues(sets[index].Subtract(sets[1 - index])), difference);
  }
}

// Thousands of ranges, so that chunks are split and removed.
TEST(RangeSetTest, MatchesASetOfValuesWhenFragmented) {
  std::mt19937_64 random(2);
  RangeSet sets[2];
  Values models[2];
  for (int round = 0; round < 300; ++round) {
    const size_t index = random() % 2;
    RangeSet& set = sets[index];
    Values& model = models[index];
    const uint64_t max_size = random() % 8 == 0 ? 5000 : 3;
    for (uint64_t count = random() % (max_size == 3 ? 3000 : 3); count > 0; --count) {
      const uint64_t begin = random() % 12000, end = begin + 1 + random() % max_size;
      const bool is_insertion = random() % 2 == 0;
      is_insertion ? set.Insert(begin, end) : set.Erase(begin, end);
      model.erase(model.lower_bound(begin), model.lower_bound(end));
      for (uint64_t value = begin; is_insertion && value < end; ++value) model.insert(value);
    }
    ASSERT_EQ(GetValues(set), model);
    ASSERT_EQ(set.ranges().size(), set.ranges().ToMap().size());

    const RangeSet& other = sets[1 - index];
    Values common, difference, all = models[1 - index];
    std::ranges::set_intersection(model, all, std::inserter(common, common.end()));
    std::ranges::set_difference(model, all, std::inserter(difference, difference.end()));
    all.insert(model.begin(), model.end());
    ASSERT_EQ(GetValues(set.Intersect(other)), common);
    RangeSet changed = set;
    changed.Erase(other);
    ASSERT_EQ(GetValues(changed), difference);
    changed.Insert(other);
    ASSERT_EQ(GetValues(changed), all);

    changed = set;
    const uint64_t count = random() % (model.size() + 1);
    const RangeSet last = changed.TakeLast(count);
    ASSERT_EQ(GetValues(last), Values(std::prev(model.end(), count), model.end()));
    ASSERT_EQ(changed, RangeSet(set).TakeFirst(model.size() - count));
    changed.Erase(changed);
    ASSERT_TRUE(changed.empty());
  }
}

TEST(RangeSetTest, TakesValuesFromEitherEnd) {
  RangeSet set(0, 3);
  set.Insert(10, 13);
  EXPECT_EQ(GetValues(set.TakeLast(1)), Values({12}));
  EXPECT_EQ(GetValues(set.TakeFirst(4)), Values({0, 1, 2, 10}));
  EXPECT_EQ(GetValues(set.TakeLast(5)), Values({11}));
  EXPECT_TRUE(set.empty());
}

TEST(RangeSetTest, EncodingRoundTripsAndRefusesOverflow) {
  RangeSet set(5, uint64_t{1} << 40);
  set.Erase(77);
  ByteWriter writer;
  set.Write(writer);
  ByteReader reader(writer.bytes());
  EXPECT_EQ(RangeSet::Read(reader), set);

  ByteWriter overflowing;
  for (const uint64_t value : {uint64_t{1}, uint64_t{1} << 63, uint64_t{1} << 63})
    overflowing.WriteVarint(value);
  ByteReader overflowing_reader(overflowing.bytes());
  EXPECT_THROW(RangeSet::Read(overflowing_reader), Error);
}

}  // namespace
}  // namespace metacomm
