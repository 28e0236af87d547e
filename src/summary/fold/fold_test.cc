#include "summary/fold/fold.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <random>

#include "base/checksum.h"
#include "summary/fold/fold_accumulator.h"
#include "summary/fold/wide_lanes.h"

namespace metacomm {
namespace {

using enum VariableKind;
using testing::ElementsAre;
using testing::IsNan;

constexpr MissingAs kOmit{MissingAs::Kind::kOmit};

template <typename Number>
FoldArray PackArray(const std::vector<Number>& values, ByteOrder byte_order = kNativeByteOrder) {
  Bytes bytes;
  for (const Number value : values) {
    auto element = std::bit_cast<std::array<uint8_t, sizeof(Number)>>(value);
    if (byte_order != kNativeByteOrder) std::ranges::reverse(element);
    bytes.insert(bytes.end(), element.begin(), element.end());
  }
  const Encoding encoding = std::is_integral_v<Number> ? Encoding::kSigned
                            : sizeof(Number) == 4      ? Encoding::kBinary32
                                                       : Encoding::kBinary64;
  return {{encoding, sizeof(Number), byte_order}, {}, ByteSource::FromBytes(std::move(bytes))};
}

Bytes MakePartial(const SummaryDefinition& definition, const FoldInputs& inputs,
                  FoldResources resources = {}) {
  Bytes partial;
  FoldToPartial(definition, inputs, resources,
                [&](ByteView bytes) { partial.insert(partial.end(), bytes.begin(), bytes.end()); });
  return partial;
}

SummaryMaps MakeMaps(const SummaryDefinition& definition, const FoldInputs& inputs, uint64_t element_count) {
  SummaryMaps maps(definition, element_count, testing::TempDir());
  FoldToMaps(definition, inputs, {}, maps);
  return maps;
}

SummaryMaps SummarizeScalars(const SummaryDefinition& definition, const std::vector<double>& values) {
  FoldInputs inputs;
  for (const double value : values) inputs.members.push_back({{PackArray<double>({value})}});
  return MakeMaps(definition, inputs, 1);
}

// It uses no distribution of the standard library, so that it draws the same on every ABI.
class RandomEnsemble {
 public:
  explicit RandomEnsemble(uint64_t seed) : random_(seed) {
    definition = {.thresholds = {0, 0.5}, .ranks = {1, 3}, .resolution = 0.25, .missing_as = kOmit};
    if (seed % 2 == 0) definition.missing_as = {MissingAs::Kind::kReplace, -0.25};
    if (seed % 3 != 0) definition.weight_column = "rate";
    if (seed % 3 != 0) definition.return_periods = {2, 10};
    if (seed % 3 != 1) definition.probabilities = {0, 0.3, 1};
    for (uint64_t count = 1 + random_() % 30; count > 0; --count) {
      const int exponent = -static_cast<int>(random_() % 36);
      const double fraction = random_() % 5 == 0 ? 0 : DrawFraction();
      const double weight =
          definition.IsWeighted() ? std::ldexp(fraction, exponent % 2 == 0 ? 0 : exponent) : 1;
      FoldMember& member = inputs.members.emplace_back(FoldMember{.weight = weight});
      std::vector<double>& maxima = rows.emplace_back();
      for (uint64_t array_count = random_() % 3; array_count > 0; --array_count) {
        std::vector<double> values(random_() % 2 == 0 ? 1024 * (random_() % 3) : random_() % 2100);
        maxima.resize(std::max(maxima.size(), values.size()), NAN);
        for (size_t index = 0; index < values.size(); ++index)
          maxima[index] = std::fmax(maxima[index], values[index] = DrawValue(index));
        member.arrays.push_back(PackArray(values, random_() % 2 == 0 ? ByteOrder::kBig : ByteOrder::kLittle));
        element_count = std::max(element_count, values.size());
      }
    }
  }

  // Folds the members in a random order and tree.
  Bytes FoldRandomly(bool may_list_members = false) {
    FoldInputs remaining = inputs;
    std::ranges::shuffle(remaining.members, random_);
    while (true) {
      FoldInputs step;
      const auto move_some = [&](auto& source, auto& target) {
        for (uint64_t count = random_() % 4; count > 0 && !source.empty(); --count, source.pop_back())
          target.push_back(source.back());
      };
      std::ranges::shuffle(remaining.partials, random_);
      move_some(remaining.members, step.members);
      move_some(remaining.partials, step.partials);
      Bytes partial = MakePartial(definition, step, {2, random_() % 50'000, may_list_members});
      if (remaining.members.empty() && remaining.partials.empty()) return partial;
      remaining.partials.push_back(ByteSource::FromBytes(std::move(partial)));
    }
  }

  SummaryDefinition definition;
  FoldInputs inputs;
  std::vector<std::vector<double>> rows;
  size_t element_count = 0;

 private:
  double DrawFraction() { return static_cast<double>(random_() >> 11) * 0x1p-53; }
  double DrawValue(size_t index) {
    if (random_() % 4 == 0) return std::array<double, 3>{0, -0.0, NAN}[random_() % 3];
    const double value = DrawFraction() * 8 - 3;
    if (index % 3 == 0) return static_cast<float>(value);
    return index % 3 == 1 ? 1e6 + value : std::ldexp(value, static_cast<int>(random_() % 800) - 400);
  }

  std::mt19937_64 random_;
};

TEST(FoldTest, PartialDependsOnlyOnTheSetOfMembers) {
  for (uint64_t seed = 0; seed < 18; ++seed) {
    RandomEnsemble ensemble(seed);
    EXPECT_TRUE(ensemble.FoldRandomly() == MakePartial(ensemble.definition, ensemble.inputs))
        << "seed " << seed;
  }
}

TEST(FoldTest, NeitherListedMembersNorTheVectorWidthChangeTheAggregate) {
  for (uint64_t seed = 0; seed < 12; ++seed) {
    RandomEnsemble ensemble(seed);
    uses_wide_lanes = false;
    const Bytes partial = ensemble.FoldRandomly(true);
    uses_wide_lanes = true;
    EXPECT_TRUE(MakePartial(ensemble.definition, {{}, {ByteSource::FromBytes(Bytes(partial))}}) ==
                MakePartial(ensemble.definition, ensemble.inputs))
        << "seed " << seed;
  }
}

TEST(FoldTest, FloorChangesNoMap) {
  const auto encode_maps = [](const RandomEnsemble& ensemble, const FoldInputs& inputs) {
    ByteWriter writer;
    const SummaryMaps maps = MakeMaps(ensemble.definition, inputs, ensemble.element_count);
    for (const SummaryVariable& variable : maps.variables()) WriteValue(writer, variable.values);
    return writer.TakeBytes();
  };
  for (uint64_t seed = 40; seed < 52; ++seed) {
    const RandomEnsemble ensemble(seed);
    const std::vector<FoldMember>& members = ensemble.inputs.members;
    const auto split = members.begin() + std::ssize(members) * 2 / 3;
    const ByteSource floor = ByteSource::FromBytes(
        MakePartial(ensemble.definition, {{members.begin(), split}}, {.may_list_members = seed % 4 == 0}));
    const ByteSource rest =
        ByteSource::FromBytes(MakePartial(ensemble.definition, {{split, members.end()}, {}, floor}));
    EXPECT_TRUE(encode_maps(ensemble, {{}, {rest, floor}}) == encode_maps(ensemble, ensemble.inputs)) << seed;
  }
}

TEST(FoldTest, PartialIsNoLargerThanItsMembers) {
  constexpr size_t kCellCount = 5000;
  const SummaryDefinition definition{.thresholds = {0.5}, .weight_column = "rate"};
  std::mt19937 random(1);
  FoldInputs all_inputs;
  Bytes partial;
  for (size_t count = 1; count <= 70; ++count) {
    std::vector<float> depths(kCellCount);
    for (float& depth : depths) depth = static_cast<float>(random() % 1'000'000) / 300'000;
    all_inputs.members.push_back({{PackArray(depths)}, 1 / static_cast<double>(count + 2), true});
    FoldInputs inputs{{all_inputs.members.back()}};
    if (count > 1) inputs.partials.push_back(ByteSource::FromBytes(std::move(partial)));
    partial = MakePartial(definition, inputs, {.may_list_members = true});
    EXPECT_LE(partial.size(), count * kCellCount * sizeof(float));
  }
  EXPECT_TRUE(partial == MakePartial(definition, all_inputs));
}

// Each set of significant bits and exponents needs other digits.
TEST(FoldTest, BlockOfMembersEqualsSingleMembers) {
  std::mt19937_64 random(1);
  for (int iteration = 0; iteration < 300; ++iteration) {
    const auto make_generator = [&] {
      return [&, shift = 11 + random() % 53, base = static_cast<int>(random() % 400) - 250,
              span = 1 + random() % 60] {
        return std::ldexp(static_cast<double>(random() >> shift), base + static_cast<int>(random() % span));
      };
    };
    const auto draw_value = make_generator();
    const auto draw_weight = make_generator();
    const SummaryDefinition definition{.thresholds = {0, -1, 1, 1e9, 1e-9},
                                       .weight_column = iteration % 2 == 0 ? "rate" : ""};
    FoldInputs members, partials;
    for (uint64_t count = 1 + random() % 80; count > 0; --count) {
      members.members.push_back({{PackArray<double>({draw_value(), -draw_value(), 0, draw_value()})},
                                 definition.IsWeighted() ? draw_weight() : 1});
      partials.partials.push_back(ByteSource::FromBytes(MakePartial(definition, {{members.members.back()}})));
    }
    ASSERT_TRUE(MakePartial(definition, members) == MakePartial(definition, partials)) << iteration;
  }
}

// Compares one cell with the definitions, computed from its sorted values and their weights.
void CheckCell(const SummaryDefinition& definition, const SummaryMaps& maps, size_t cell,
               const std::vector<std::pair<double, double>>& samples) {
  const auto get = [&](VariableKind kind, size_t position = 0) { return maps.GetMap(kind, position)[cell]; };
  ASSERT_EQ(get(kCount), samples.size());
  const auto add_up = [&](const auto& get_term) {
    long double sum = 0;
    for (const auto& [value, weight] : samples) sum += get_term(static_cast<long double>(value), weight);
    return static_cast<double>(sum);
  };
  const auto sum_weights_above = [&](double limit) {
    return add_up([&](long double value, double weight) { return value > limit ? weight : 0; });
  };
  EXPECT_NEAR(get(kSum), add_up([](auto value, double) { return value; }),
              1e-14 * add_up([](auto value, double) { return std::abs(value); }));
  EXPECT_THAT(get(kLargest, 1),
              testing::NanSensitiveDoubleEq(samples.size() < 3 ? NAN : samples.end()[-3].first));
  const double total = sum_weights_above(-INFINITY);
  ASSERT_EQ(std::isnan(get(kMean)), total == 0);
  if (total == 0) return;
  EXPECT_EQ(get(kMinimum), samples.front().first);
  EXPECT_EQ(get(kMaximum), samples.back().first);
  const double tolerance = 1e-14 * std::max(-samples.front().first, samples.back().first);
  const double mean = add_up([](auto value, double weight) { return value * weight; }) / total;
  EXPECT_NEAR(get(kMean), mean, tolerance);
  EXPECT_NEAR(
      get(kStandardDeviation),
      std::sqrt(add_up([&](auto value, double weight) { return (value - mean) * (value - mean) * weight; }) /
                total),
      tolerance);
  EXPECT_NEAR(get(kExceedance, 1), sum_weights_above(0.5) / total, 1e-14);
  // The least value with a weight, above which the weights sum to at most `limit`.
  const auto find_level = [&](double limit) {
    return std::ranges::find_if(samples,
                                [&](const auto& sample) {
                                  return sample.second > 0 && sum_weights_above(sample.first) <= limit;
                                })
        ->first;
  };
  for (size_t index = 0; index < definition.return_periods.size(); ++index) {
    const double rate = 1 / definition.return_periods[index];
    if (total >= rate) {
      EXPECT_NEAR(get(kReturnLevel, index), find_level(rate), 0.125 + tolerance);
    } else if (definition.missing_as.kind == MissingAs::Kind::kReplace) {
      EXPECT_EQ(get(kReturnLevel, index), definition.missing_as.replacement);
    } else {
      EXPECT_THAT(get(kReturnLevel, index), IsNan());
    }
  }
  for (size_t index = 0; index < definition.probabilities.size(); ++index) {
    const double probability = definition.probabilities[index],
                 position = probability * static_cast<double>(samples.size() - 1);
    const double expected = definition.IsWeighted() ? find_level(total * (1 - probability))
                                                    : std::lerp(samples[std::floor(position)].first,
                                                                samples[std::ceil(position)].first,
                                                                position - std::floor(position));
    EXPECT_NEAR(get(kQuantile, index), expected, 0.125 + tolerance);
  }
}

TEST(FoldTest, MapsEqualTheDefinitions) {
  for (uint64_t seed = 20; seed < 32; ++seed) {
    RandomEnsemble ensemble(seed);
    const SummaryDefinition& definition = ensemble.definition;
    const SummaryMaps maps =
        MakeMaps(definition, {{}, {ByteSource::FromBytes(ensemble.FoldRandomly())}}, ensemble.element_count);
    for (size_t cell = 0; cell < ensemble.element_count && !HasFailure(); ++cell) {
      SCOPED_TRACE(testing::Message() << "seed " << seed << ", cell " << cell);
      std::vector<std::pair<double, double>> samples;
      for (size_t member = 0; member < ensemble.rows.size(); ++member) {
        double value = cell < ensemble.rows[member].size() ? ensemble.rows[member][cell] : NAN;
        if (std::isnan(value) && definition.missing_as.kind == MissingAs::Kind::kReplace) value = -0.25;
        if (!std::isnan(value)) samples.emplace_back(value, ensemble.inputs.members[member].weight);
      }
      std::ranges::sort(samples);
      CheckCell(definition, maps, cell, samples);
    }
  }
}

TEST(FoldTest, SumsAreExact) {
  const auto get_sum = [](const std::vector<double>& values) {
    return SummarizeScalars({}, values).GetMap(kSum)[0];
  };
  EXPECT_EQ(get_sum({1e308, 5e-324, 1e308, -1e308, -1e308}), 5e-324);
  EXPECT_EQ(get_sum({0x1p53 - 1, 0x1p53, 1, -0x1p53}), 0x1p53);
  EXPECT_EQ(get_sum(std::vector(5000, 0x1p40 - 1)), 5000 * (0x1p40 - 1));
  EXPECT_EQ(get_sum({1, INFINITY}), INFINITY);
  EXPECT_THAT(get_sum({-INFINITY, INFINITY}), IsNan());
  for (const double scale : {0x1p-1000, 1.0, 0x1p1000}) {
    const SummaryMaps maps = SummarizeScalars({}, {(1e6 - 1) * scale, (1e6 + 1) * scale});
    EXPECT_EQ(maps.GetMap(kMean)[0], 1e6 * scale);
    EXPECT_DOUBLE_EQ(maps.GetMap(kStandardDeviation)[0], scale);
  }
  EXPECT_EQ(SummarizeScalars({}, std::vector(777, 0.1)).GetMap(kStandardDeviation)[0], 0);
}

TEST(FoldTest, RoundsThresholdsAndMatchesMarkersInTheFieldsType) {
  const SummaryDefinition definition{.thresholds = {0.1}, .missing_as = {MissingAs::Kind::kReplace, 0.1}};
  const FoldMember single{{PackArray<float>({0.1F, NAN, 0.11F})}, 1, true};
  EXPECT_THAT(MakeMaps(definition, {{single}}, 3).GetMap(kExceedanceCount), ElementsAre(0, 0, 1));
  FoldArray integers = PackArray<int64_t>({INT64_MIN, INT64_MIN + 1024, 7}, ByteOrder::kBig);
  integers.missing_value = {0x80, 0, 0, 0, 0, 0, 0, 0};
  EXPECT_THAT(MakeMaps({}, {{{{integers}}}}, 3).GetMap(kMaximum), ElementsAre(IsNan(), -0x1p63 + 1024, 7));
  // Its nearest double is that of the marker.
  integers.elements = PackArray<int64_t>({INT64_MIN + 1}, ByteOrder::kBig).elements;
  EXPECT_THROW(MakeMaps({}, {{{{integers}}}}, 1), Error);
}

TEST(FoldTest, RoundsATieOfASumByItsLastDigit) {
  for (const int exponent : {-60, -200, -900}) {
    for (const double sign : {-1.0, 0.0, 1.0}) {
      FoldInputs inputs;
      for (const double term : {1.0, 0x1p-53, std::ldexp(sign, exponent)})
        inputs.members.push_back({{PackArray<double>({term, -term})}});
      const double expected = sign > 0 ? 1 + 0x1p-52 : 1;
      EXPECT_THAT(MakeMaps({}, inputs, 2).GetMap(kSum), ElementsAre(expected, -expected)) << exponent;
    }
  }
}

TEST(FoldTest, RefusesExactlyTheElementsThatOnlySomeMembersMiss) {
  constexpr size_t kLength = 4, kMemberCount = 5;
  std::mt19937 random(1);
  for (int iteration = 0; iteration < 2000; ++iteration) {
    std::array<FoldInputs, 2> halves;
    // By the count of halves that were added, minus 1, and then by element.
    std::array<std::array<int, kLength>, 2> missing_counts{}, value_counts{};
    for (size_t member = 0; member < kMemberCount; ++member) {
      std::vector<float> row(random() % (kLength + 1), 1);
      const size_t half = random() % 2;
      for (size_t index = 0; index < row.size(); ++index) {
        const bool is_missing = (random() % 12 == 0) != (index == 1);
        for (size_t step = half; step < 2; ++step)
          ++(is_missing ? missing_counts : value_counts)[step][index];
        if (is_missing) row[index] = NAN;
      }
      halves[half].members.push_back({{PackArray(row)}});
    }
    const SummaryDefinition definition;
    FoldAccumulator accumulator(definition, {}, testing::TempDir());
    std::optional<uint64_t> expected_index, refused_index;
    for (size_t step = 0; step < 2 && !refused_index; ++step) {
      for (size_t index = kLength; index-- > 0;) {
        if (missing_counts[step][index] > 0 && value_counts[step][index] > 0) expected_index = index;
      }
      try {
        accumulator.AddInputs(halves[step]);
      } catch (const RefusedElement& element) {
        refused_index = element.index;
      }
      ASSERT_EQ(refused_index, expected_index);
    }
  }
}

TEST(FoldTest, GrowingPartialIsWrittenAgainOnlyALogarithmicNumberOfTimes) {
  const SummaryDefinition definition{.probabilities = {0.5}, .resolution = 1};
  FoldAccumulator accumulator(definition, {}, testing::TempDir());
  std::mt19937 random(1);
  FoldInputs all_inputs;
  uint64_t written_size = 0;
  for (int batch = 0; batch < 200; ++batch) {
    FoldInputs inputs;
    for (int index = 0; index < 200; ++index)
      inputs.members.push_back({{PackArray<double>({static_cast<double>(random())})}});
    std::ranges::copy(inputs.members, std::back_inserter(all_inputs.members));
    accumulator.AddInputs(std::move(inputs));
    written_size += accumulator.partials().back().size;
  }
  const Bytes expected = MakePartial(definition, all_inputs);
  EXPECT_EQ(MakePartial(definition, {.partials = accumulator.partials()}), expected);
  EXPECT_LT(written_size, 20 * expected.size());
}

TEST(FoldTest, DamagedPartialIsNeverAnotherMap) {
  const SummaryDefinition definition{.ranks = {2}, .probabilities = {0.5}, .resolution = 0.1};
  const Bytes partial =
      MakePartial(definition, {{{{PackArray<float>({1, 2.5, 3})}}, {{PackArray<float>({7, 0.3F})}}}});
  const auto is_detected_or_harmless = [&](Bytes damaged, const SummaryDefinition& used_definition) {
    try {
      return MakePartial(used_definition, {{}, {ByteSource::FromBytes(std::move(damaged))}}) == partial;
    } catch (const Error& error) {
      return error.code() == ErrorCode::kCorruption;
    }
  };
  for (size_t bit = 0; bit < 8 * partial.size(); ++bit) {
    Bytes damaged = partial;
    damaged[bit / 8] ^= 1 << (bit % 8);
    ASSERT_TRUE(is_detected_or_harmless(damaged, definition)) << bit;
    ASSERT_TRUE(is_detected_or_harmless({partial.data(), &partial[bit / 8]}, definition)) << bit;
  }
  EXPECT_THROW(MakePartial({}, {{}, {ByteSource::FromBytes(Bytes(partial))}}), Error);
}

TEST(FoldTest, ReadsLargeMembersInBoundedRanges) {
  constexpr uint64_t kElementCount = 3'000'000, kBufferSize = 1 << 20;
  uint64_t read_size = 0;
  FoldArray array = PackArray<float>({});
  array.elements = {4 * kElementCount, [&](uint64_t, uint64_t size) {
                      EXPECT_LE(size, kBufferSize / 2 + 4096);
                      read_size += size;
                      return SharedBytes(Bytes(size));
                    }};
  EXPECT_LT(MakePartial({}, {{{{array}}, {{array}}}}, {1, kBufferSize}).size(), kElementCount / 10);
  EXPECT_EQ(read_size, 8 * kElementCount);
}

// Every ABI on which the unit tests run must give this checksum.
TEST(FoldTest, MapsHaveTheSameBitsOnEveryAbi) {
  ByteWriter writer;
  for (uint64_t seed = 1; seed < 4; ++seed) {
    const RandomEnsemble ensemble(seed);
    const SummaryMaps maps = MakeMaps(ensemble.definition, ensemble.inputs, ensemble.element_count);
    for (const SummaryVariable& variable : maps.variables()) WriteValue(writer, variable.values);
  }
  EXPECT_EQ(ComputeChecksum(writer.bytes()), 10391943788991505613U);
}

}  // namespace
}  // namespace metacomm
