#include "ensemble/context/reproduction.h"

#include <gmock/gmock.h>

#include <cfloat>
#include <cmath>
#include <numeric>

#include "datatype/scalar.h"
#include "ensemble/context/environment.h"

namespace metacomm {
namespace {

using Fields = std::map<std::string, std::vector<double>>;
constexpr ScalarFormat kNativeDouble{Encoding::kBinary64, 8, kNativeByteOrder};

ValueSample SampleFields(const Fields& values, CType c_type = CType::kDouble, const Abi& abi = {}) {
  const TypePtr scalar = Type::MakeScalar(c_type, abi);
  std::vector<Field> fields;
  Bytes packed;
  for (const auto& [name, elements] : values) {
    fields.push_back({name, Type::MakeArray(scalar, {elements.size()})});
    for (const double& element : elements) {
      packed.resize(packed.size() + scalar->size());
      const Encoding encoding = scalar->format().encoding;
      const bool is_integer = encoding == Encoding::kSigned || encoding == Encoding::kUnsigned;
      const uint64_t bits = !is_integer   ? std::bit_cast<uint64_t>(element)
                            : element < 0 ? static_cast<uint64_t>(static_cast<int64_t>(element))
                                          : static_cast<uint64_t>(element);
      EXPECT_TRUE(ConvertScalar(is_integer ? ScalarFormat{encoding, 8, kNativeByteOrder} : kNativeDouble,
                                reinterpret_cast<const uint8_t*>(&bits), scalar->format(),
                                &packed[packed.size() - scalar->size()]));
    }
  }
  return SampleValues(*Type::MakeRecord(fields), packed);
}

double MeasureTextDifference(std::string_view reference, std::string_view text, CType c_type = CType::kChar) {
  const TypePtr type = Type::MakeScalar(c_type, Abi());
  const auto sample_text = [&](std::string_view value) {
    return SampleValues(*Type::MakeArray(type, {value.size()}), AsBytes(value));
  };
  ValueSample sample = sample_text(text);
  MaskName(sample, "legacy osage.example.org");
  return MeasureDifferences(sample_text(reference), sample)["result"];
}

// `execute` gets the index of the execution and the factor of its inputs.
Reproduction::Outcome Reproduce(const Fields& reference,
                                const std::function<std::optional<Fields>(int, double)>& execute) {
  Reproduction reproduction(SampleFields(reference), 1e-3);
  for (int index = 0; index < 40 && reproduction.stage() != ReproductionStage::kEnded; ++index) {
    const std::optional<Fields> fields = execute(
        index, reproduction.stage() == ReproductionStage::kScaled ? reproduction.GetScaleFactor() : 1);
    reproduction.AddExecution(fields ? std::optional(SampleFields(*fields)) : std::nullopt, 10ms);
  }
  EXPECT_EQ(reproduction.stage(), ReproductionStage::kEnded);
  return reproduction.outcome();
}

// Without `scaled`, the input has nothing to scale. Otherwise the results are linear in the factor.
Reproduction::Outcome Reproduce(const Fields& reference, const Fields& first, const Fields& repeated,
                                const std::optional<Fields>& scaled) {
  return Reproduce(reference, [&](int index, double factor) -> std::optional<Fields> {
    if (factor == 1) return index == 0 ? first : repeated;
    if (!scaled) return std::nullopt;
    Fields fields = first;
    for (auto& [name, values] : fields) values[0] += (scaled->at(name)[0] - values[0]) * (factor - 1) * 1e6;
    return fields;
  });
}

TEST(ValueSampleTest, FormatAndByteOrderAreNoDifference) {
  const Fields fields = {{"depth", {0.5, 3, NAN}}};
  EXPECT_EQ(
      MeasureDifferences(SampleFields(fields), SampleFields(fields, CType::kLongDouble, ParseAbi("ppc32")))
          .at("depth"),
      0);
}

TEST(ValueSampleTest, FewMissingValuesAreLeftOutAndManyAreADifference) {
  std::vector<double> depths(100, 2);
  const ValueSample reference = SampleFields({{"depth", depths}});
  depths[7] = NAN;
  EXPECT_EQ(MeasureDifferences(reference, SampleFields({{"depth", depths}})).at("depth"), 0);
  depths.assign(100, NAN);
  EXPECT_EQ(MeasureDifferences(reference, SampleFields({{"depth", depths}})).at("depth"), 1);
}

template <typename T>
std::vector<double> ListLimits() {
  const std::vector<double> limits = {std::numeric_limits<T>::max(), std::numeric_limits<T>::lowest()};
  return {limits.begin(), limits.begin() + (std::is_signed_v<T> ? 2 : 1)};
}

TEST(ValueSampleTest, LimitOfEachTypeAsNoDataValueHidesNoDifference) {
  const std::vector<std::pair<CType, std::vector<double>>> limits = {
      {CType::kShort, ListLimits<int16_t>()}, {CType::kUnsignedShort, ListLimits<uint16_t>()},
      {CType::kInt, ListLimits<int32_t>()},   {CType::kUnsignedInt, ListLimits<uint32_t>()},
      {CType::kLongLong, {-0x1p63}},          {CType::kUnsignedLongLong, {0x1p64 - 2048}},
      {CType::kFloat, ListLimits<float>()},   {CType::kDouble, ListLimits<float>()},
      {CType::kDouble, ListLimits<double>()}, {CType::kLongDouble, ListLimits<double>()}};
  for (const auto& [c_type, no_data_values] : limits) {
    for (const double no_data_value : no_data_values) {
      for (const size_t cell_count : {size_t{100}, 4 * kMaxSampledElementCount}) {
        SCOPED_TRACE(testing::Message() << no_data_value << " in " << cell_count << " cells");
        const auto sample_depths = [&, c_type = c_type](double depth) {
          std::vector<double> depths(cell_count, no_data_value);
          std::fill_n(depths.begin(), cell_count / 2, depth);
          return SampleFields({{"depth", depths}}, c_type);
        };
        EXPECT_EQ(MeasureDifferences(sample_depths(10), sample_depths(10)).at("depth"), 0);
        EXPECT_NEAR(MeasureDifferences(sample_depths(10), sample_depths(11)).at("depth"), 0.1, 1e-9);
      }
    }
  }
}

TEST(ValueSampleTest, DifferenceOfAnyTwoNumbersIsFiniteAndZeroOnlyIfTheyAreEqual) {
  std::vector<double> values = {0};
  for (const double magnitude : {DBL_TRUE_MIN, DBL_MIN, 0.5, 0x1p63, double{FLT_MAX}, DBL_MAX / 2, DBL_MAX})
    values.insert(values.end(), {magnitude, -magnitude});
  const auto sample_value = [](double value) { return SampleFields({{"depth", std::vector(9, value)}}); };
  for (const double reference : values) {
    for (const double value : values) {
      const double difference = MeasureDifferences(sample_value(reference), sample_value(value)).at("depth");
      EXPECT_TRUE(std::isfinite(difference)) << reference << " and " << value;
      EXPECT_TRUE(reference == value ? difference == 0 : difference >= 0.5) << reference << " and " << value;
    }
  }
  EXPECT_DOUBLE_EQ(MeasureDifferences(sample_value(DBL_MAX), sample_value(-DBL_MAX)).at("depth"), 2);
}

TEST(ValueSampleTest, NoDataValuesHideNoDifferenceOutsideTheSampledElements) {
  std::vector<double> depths(16 * kMaxSampledElementCount, -DBL_MAX);
  for (size_t index = 0; index < depths.size(); index += 2) depths[index] = 0.5;
  const ValueSample reference = SampleFields({{"depth", depths}});
  ASSERT_FALSE(reference.at("depth").values.contains(6));
  depths[6] = 50.5;
  EXPECT_GT(MeasureDifferences(reference, SampleFields({{"depth", depths}})).at("depth"), 0.1);
}

TEST(ReproductionTest, NoDataValueMakesNoSmallFieldLookLikeNoise) {
  const Fields reference = {{"depth", {-DBL_MAX, 0.5}}, {"seepage", {2e-4}}};
  const Fields other = {{"depth", {-DBL_MAX, 0.5}}, {"seepage", {3e-4}}};
  EXPECT_NEAR(Reproduce(reference, other, other, std::nullopt).difference, 0.5, 1e-9);
}

TEST(ValueSampleTest, LargeFieldIsSampledInEveryColumn) {
  constexpr size_t kWidth = 512;
  std::vector<double> depths(kWidth * kWidth, 1);
  const ValueSample reference = SampleFields({{"depth", depths}});
  EXPECT_LE(reference.at("depth").values.size(), kMaxSampledElementCount);
  for (size_t row = 0; row < kWidth; ++row) depths[row * kWidth + 5] = 2;
  EXPECT_NEAR(MeasureDifferences(reference, SampleFields({{"depth", depths}})).at("depth"),
              std::sqrt(1.0 / kWidth), 0.01);
}

TEST(ValueSampleTest, EveryElementOfALargeFieldCounts) {
  std::vector<double> depths(250'000, 0.5);
  const ValueSample reference = SampleFields({{"depth", depths}});
  ASSERT_FALSE(reference.at("depth").values.contains(1001));
  depths[2002] = NAN;
  EXPECT_EQ(MeasureDifferences(reference, SampleFields({{"depth", depths}})).at("depth"), 0);
  depths[1001] = 3;
  EXPECT_NEAR(MeasureDifferences(reference, SampleFields({{"depth", depths}})).at("depth"), 0.01, 0.001);
}

TEST(ValueSampleTest, DryEdgeOfALargeGridNeitherIsNorHidesADifference) {
  // Depths, and water levels.
  for (const double offset : {0.0, 300.0}) {
    const auto sample_grid = [&](size_t even_width, size_t odd_width, double error) {
      std::vector<double> values(1'000'000, NAN);
      for (size_t index = 0; index < values.size(); ++index) {
        if (index % 1000 < (index / 1000 % 2 == 0 ? even_width : odd_width))
          values[index] = offset + 1.2501 - static_cast<double>(index % 1000) / 400;
      }
      for (size_t index = 0; index < 20; ++index) values[712'000 + index] += error * (1 + offset);
      return SampleFields({{"depth", values}});
    };
    const ValueSample reference = sample_grid(500, 490, 0);
    EXPECT_EQ(MeasureDifferences(reference, sample_grid(490, 500, 0)).at("depth"), 0) << offset;
    EXPECT_GT(MeasureDifferences(reference, sample_grid(490, 500, 100)).at("depth"), 0.3) << offset;
  }
}

TEST(ValueSampleTest, FieldOfZerosAndNoDataValuesIsDry) {
  const FieldCoverage coverage = MeasureCoverage(SampleFields(
      {{"depth", {0, -9999, NAN, -DBL_MAX}}, {"elapsed", {1.5}}, {"peak", {0}}, {"rain", {0, 2}}}));
  EXPECT_THAT(coverage.dry_fields, testing::ElementsAre("depth", "peak"));
  EXPECT_THAT(coverage.informative_fields, testing::ElementsAre("rain"));
}

TEST(ValueSampleTest, TextHasTheNumbersThatAreWholeWords) {
  EXPECT_EQ(MeasureTextDifference("node017 /tmp/12 2027-01-08 13:41:33 peak=1.50\n",
                                  "node244 /tmp/98 2027-01-09 09:02:11 peak=+0.15D+01\n"),
            0);
  EXPECT_NEAR(MeasureTextDifference("peak:10", "peak:11"), 0.1, 1e-12);
  EXPECT_EQ(MeasureTextDifference("peak 10", "peak NaN"), 1);
}

TEST(ValueSampleTest, IntegersDoNotHideTheOtherNumbers) {
  const ValueSample grid = SampleFields({{"depth", {-9999, 1.5}}});
  EXPECT_NEAR(MeasureDifferences(grid, SampleFields({{"depth", {-9999, 1.8}}}))["depth"], 0.2, 1e-12);
  EXPECT_NEAR(MeasureTextDifference("date 20240601 peak 1.5", "date 20240601 peak 1.8"), 0.2, 1e-12);
  EXPECT_LT(MeasureTextDifference("date 20240601 seconds 3", "date 20240601 seconds 4"), 1e-6);
}

TEST(ValueSampleTest, BytesAreComparedIfTheyAreText) {
  EXPECT_NEAR(MeasureTextDifference("10.0\n", "11.0\n", CType::kByte), 0.1, 1e-12);
  EXPECT_EQ(MeasureTextDifference("\1 10.0\n", "\1 11.0\n", CType::kByte), 0);
}

TEST(ValueSampleTest, BuildsHostsAndTimesAreNoDifference) {
  const std::vector<std::pair<std::string, std::string>> texts = {
      {"built with GNU C 12.2 (64 bit)", "built with XL 9.1 (32 bit)"},
      {"model gcc", "model portable"},
      {"build=optimized", "build=debug"},
      {"host: cimarron", "host: salina"},
      {"cimarron", "osage"},
      {"hello from home", "hello from legacy"},
      {"version 5.2", "version 5.1 beta"},
      {"Sat Jan  9 06:09:31 UTC 2027", "Mon Feb 15 11:00:02 CST 2027"},
      {"EPA SWMM completed in 0.00 seconds.", "EPA SWMM completed in 1.00 seconds."},
      {"elapsed 4 s", "elapsed 11 s"},
      {"Total computation time: 0.35 mins", "Total computation time: 1.20 mins"},
      {"stage,cpu_seconds\n1.5,4", "stage,cpu_seconds\n1.5,9"}};
  for (const auto& [reference, text] : texts) {
    EXPECT_EQ(MeasureTextDifference(reference, text), 0) << text;
    EXPECT_EQ(MeasureTextDifference(reference + "\n10", text + "\n10"), 0) << text;
    EXPECT_GT(MeasureTextDifference(reference + "\npeak 10", text + "\npeak 12"), 0.1) << text;
  }
  EXPECT_GT(MeasureTextDifference("host=a elapsed=3 arrival time=10", "host=b elapsed=9 arrival time=12"),
            0.1);
}

TEST(ValueSampleTest, TextWithoutNumbersIsComparedByItsWords) {
  EXPECT_EQ(MeasureTextDifference("safe", "flooded"), 1);
  EXPECT_EQ(MeasureTextDifference("not flooded.", "flooded."), 1);
  EXPECT_EQ(MeasureTextDifference("host n001 levee safe", "host n017 levee breached"), 1);
}

TEST(ValueSampleTest, ScalingChangesOnlyFloats) {
  constexpr double kInputScaleFactor = 1 + 1e-6;
  struct {
    double roughness = 2;
    float gain = 4;
    int32_t count = 1000;
  } input;
  const auto make_field = [](CType c_type) { return Field{"", Type::MakeScalar(c_type, GetNativeAbi())}; };
  const TypePtr type =
      Type::MakeRecord({make_field(CType::kDouble), make_field(CType::kFloat), make_field(CType::kInt32)});
  ScaleFloats(*type, {reinterpret_cast<uint8_t*>(&input), sizeof input}, kInputScaleFactor);
  EXPECT_EQ(input.roughness, 2 * kInputScaleFactor);
  EXPECT_EQ(input.gain, static_cast<float>(4 * kInputScaleFactor));
  EXPECT_EQ(input.count, 1000);
}

TEST(ReproductionTest, DifferenceWithinTheToleranceTakesOneExecution) {
  Reproduction reproduction(SampleFields({{"flow", {100}}}), 1e-3);
  reproduction.AddExecution(SampleFields({{"flow", {100.05}}}), 1s);
  EXPECT_EQ(reproduction.stage(), ReproductionStage::kEnded);
  EXPECT_EQ(reproduction.outcome().difference, 0);
}

TEST(ReproductionTest, OneFieldBeyondItsSensitivityFails) {
  const Fields reference = {{"area", {5}}, {"flow", {100}}}, first = {{"area", {5}}, {"flow", {101}}};
  const auto outcome = Reproduce(reference, first, first, Fields{{"area", {5}}, {"flow", {101.03}}});
  EXPECT_NEAR(outcome.difference, 0.01, 1e-9);
  EXPECT_EQ(outcome.description, "flow by 1%");
  const auto doubtful = Reproduce(reference, first, first, Fields{{"area", {5}}, {"flow", {101.3}}});
  EXPECT_EQ(doubtful.difference, 0);
  EXPECT_EQ(doubtful.description, "flow by 1%");
  EXPECT_EQ(Reproduce(reference, first, first, Fields{{"area", {5}}, {"flow", {101.4}}}).description, "");
}

TEST(ReproductionTest, FieldThatDoesNotRepeatIsIgnored) {
  const Fields first = {{"seconds", {3}}};
  EXPECT_EQ(Reproduce({{"seconds", {1}}}, first, {{"seconds", {3.01}}}, first).difference, 0);
}

TEST(ReproductionTest, RoundingNoiseIsIgnored) {
  const Fields reference = {{"balance", {0}}, {"volume", {1e3}}},
               first = {{"balance", {5e-15}}, {"volume", {1e3}}};
  EXPECT_EQ(
      Reproduce(reference, first, first, Fields{{"balance", {5e-15}}, {"volume", {1000.001}}}).difference, 0);
  // A small quantity that follows the inputs is no noise.
  EXPECT_EQ(
      Reproduce(reference, first, first, Fields{{"balance", {5.000005e-15}}, {"volume", {1e3}}}).difference,
      1);
}

TEST(ReproductionTest, WithoutSensitivityOneFieldMustBeFarOff) {
  const Fields reference = {{"area", {100}}, {"flow", {100}}, {"loss", {2e-5}}, {"mass_error", {0.1}}};
  Fields first = {{"area", {102}}, {"flow", {100}}, {"loss", {-3e-5}}, {"mass_error", {0.3}}};
  const auto outcome = Reproduce(reference, first, first, std::nullopt);
  EXPECT_EQ(outcome.difference, 0);
  EXPECT_EQ(outcome.description, "loss by 250%, mass_error by 200%, area by 2%");
  first["flow"] = {150};
  EXPECT_EQ(Reproduce(reference, first, first, std::nullopt).difference, 0.5);
  EXPECT_EQ(Reproduce(reference, first, first, first).difference, 0.5);
}

TEST(ReproductionTest, NoiseExplainsOnlyADifferenceOfItsSize) {
  const auto execute = [](int index, double) { return Fields{{"flow", {100.5 + 0.01 * std::sin(index)}}}; };
  EXPECT_EQ(Reproduce({{"flow", {100.3}}}, execute).difference, 0);
  EXPECT_NEAR(Reproduce({{"flow", {50.25}}}, execute).difference, 1, 1e-3);
}

TEST(ReproductionTest, UnnamedRunTimeNeitherFailsNorHidesAResult) {
  const auto execute = [](int index, double) {
    return Fields{{"result", {10.5, 3.1 + 0.01 * std::sin(index)}}};
  };
  const auto outcome = Reproduce({{"result", {10.5, 1.1}}}, execute);
  EXPECT_EQ(outcome.difference, 0);
  EXPECT_EQ(outcome.description, "result by 19%");
  EXPECT_GT(Reproduce({{"result", {9.5, 1.1}}}, execute).difference, 0.1);
}

TEST(ReproductionTest, ThresholdExplainsOnlyTheResultOnItsOtherSide) {
  const auto execute = [](int, double factor) {
    return Fields{{"volume", {1.5 * factor * std::ceil(3 * factor)}}};
  };
  EXPECT_EQ(Reproduce({{"volume", {6}}}, execute).difference, 0);
  EXPECT_NEAR(Reproduce({{"volume", {5}}}, execute).difference, 0.1, 1e-9);
}

TEST(ReproductionTest, RandomOutcomeThatRepeatsByChanceIsIgnored) {
  const auto execute = [](int index, double) { return Fields{{"has_failed", {index < 20 ? 1.0 : 0.0}}}; };
  EXPECT_EQ(Reproduce({{"has_failed", {0}}}, execute).difference, 0);
}

TEST(ReproductionTest, SmallDifferenceWithoutSensitivityDoesNotFail) {
  const Fields first = {{"peak", {10.6}}};
  EXPECT_EQ(Reproduce({{"peak", {10.5}}}, first, first, first).difference, 0);
}

TEST(ReproductionTest, DifferenceBeyondTheLastDigitFailsWithoutSensitivity) {
  const Fields first = {{"peak", {10.56}}};
  EXPECT_NEAR(Reproduce({{"peak", {10.5}}}, first, first, first).difference, 0.06 / 10.5, 1e-9);
  EXPECT_GT(Reproduce({{"peak", {10.5}}}, first, first, std::nullopt).difference, 0);
}

TEST(EnvironmentTest, VariablesOfTheSessionAreOmitted) {
  using std::string_view_literals::operator""sv;
  const Fingerprint environment =
      DescribeVariables("RAIN_SCALE=10\0SLURM_JOB_ID=7\0SSH_TTY=a\0METACOMM_RANK=3\0"sv, "n001");
  EXPECT_EQ(environment, DescribeVariables("TERM=xterm\0NODE=n001\0RAIN_SCALE=10\0"sv, "n001"));
  EXPECT_EQ(environment,
            DescribeVariables("LOCAL=/scratch/8123\0SLURM_JOB_ID=8123\0RAIN_SCALE=10\0"sv, "n001"));
  EXPECT_EQ(environment,
            DescribeVariables("LOCAL=/scratch/8123\0LSB_JOBID=8123\0LS_JOBPID=9\0RAIN_SCALE=10\0"sv, "n001"));
  EXPECT_EQ(environment, DescribeVariables("SLINGSHOT_VNIS=41\0PALS_APID=7.0\0RAIN_SCALE=10\0"sv, "n001"));
  EXPECT_NE(environment, DescribeVariables("LS_FACTOR=2\0RAIN_SCALE=10\0"sv, "n001"));
  EXPECT_NE(environment, DescribeVariables("RAIN_SCALE=1\0"sv, "n001"));
}

}  // namespace
}  // namespace metacomm
