#include "codec/array/array_model.h"

#include <gtest/gtest.h>

#include <functional>
#include <limits>

#include "testing/codec_support.h"

namespace metacomm {
namespace {

// Both ends of one array's model.
class ArrayStream {
 public:
  explicit ArrayStream(CType c_type, double precision = 0)
      : encoder_(ArrayModel::Create(GetScalarFormat(c_type, GetNativeAbi()), 0, precision)),
        decoder_(ArrayModel::Create(GetScalarFormat(c_type, GetNativeAbi()), 0)) {}

  // Checks the round trip, and returns the bits per value.
  template <typename Value>
  double Transfer(const std::vector<Value>& values) {
    const ByteView packed(reinterpret_cast<const uint8_t*>(values.data()), values.size() * sizeof(Value));
    RangeEncoder range_encoder;
    SiblingArrays encoder_siblings, decoder_siblings;
    encoder_->Encode(range_encoder, packed, encoder_siblings, true, PlanningEffort::kHigh);
    ByteWriter writer;
    range_encoder.Finish(writer);
    RangeDecoder range_decoder(writer.bytes());
    Bytes decoded(packed.size());
    decoder_->Decode(range_decoder, decoded, decoder_siblings, true);
    EXPECT_TRUE(AsText(decoded) == AsText(packed));
    EXPECT_EQ(encoder_->GetStateSize(), decoder_->GetStateSize());
    return 8 * static_cast<double>(writer.bytes().size()) / static_cast<double>(values.size());
  }

 private:
  std::unique_ptr<ArrayModel> encoder_, decoder_;
};

std::vector<double> MakeHydrograph(ResultGenerator& generator, size_t length = 1000) {
  const Bytes packed =
      generator.MakeResult(*Type::MakeArray(Type::MakeScalar(CType::kDouble, GetNativeAbi()), {length}));
  std::vector<double> values(length);
  std::memcpy(values.data(), packed.data(), packed.size());
  return values;
}

// Returns the bits per value of the last 20 of 100 members.
template <typename Value>
double MeasureEnsemble(CType c_type, const std::function<Value(size_t index, double flow)>& make_value,
                       double precision = 0) {
  ArrayStream stream(c_type, precision);
  ResultGenerator generator(1);
  double bit_count = 0;
  for (int member = 0; member < 100; ++member) {
    std::vector<Value> values;
    for (const double flow : MakeHydrograph(generator)) values.push_back(make_value(values.size(), flow));
    const double bits = stream.Transfer(values);
    if (member >= 80) bit_count += bits / 20;
  }
  return bit_count;
}

TEST(ArrayModelTest, SmoothEnsemblesCostFewBitsInEveryRepresentation) {
  const double float_bits = MeasureEnsemble<float>(CType::kFloat, [](size_t, double flow) { return flow; });
  EXPECT_LT(float_bits, 8);
  EXPECT_LT(MeasureEnsemble<double>(CType::kDouble, [](size_t, double flow) { return flow; }), 32);
  EXPECT_LT(MeasureEnsemble<float>(CType::kFloat, [](size_t, double flow) { return -1e-20 * flow; }),
            float_bits + 1);
  EXPECT_LT(
      MeasureEnsemble<double>(CType::kDouble, [](size_t, double flow) { return static_cast<float>(flow); }),
      float_bits + 1);
  EXPECT_LT(MeasureEnsemble<double>(CType::kDouble,
                                    [](size_t, double flow) { return std::round(1000 * (flow - 1)) / 1000; }),
            4);
  EXPECT_LT(MeasureEnsemble<int16_t>(CType::kInt16, [](size_t, double flow) { return 1000 * (flow - 1); }),
            4);
  EXPECT_LT(MeasureEnsemble<float>(CType::kFloat,
                                   [](size_t index, double flow) { return index % 100 < 50 ? NAN : flow; }),
            0.7 * float_bits);
  EXPECT_LT(MeasureEnsemble<float>(CType::kFloat, [](size_t index, double) { return std::sqrt(index); }),
            0.1);
}

TEST(ArrayModelTest, RoundedValuesCostAsMuchAsTheirIntegers) {
  const double integer_bits =
      MeasureEnsemble<int32_t>(CType::kInt32, [](size_t, double flow) { return std::round(512 * flow); });
  EXPECT_LT(
      MeasureEnsemble<float>(CType::kFloat, [](size_t, double flow) { return std::round(512 * flow) / 512; }),
      integer_bits + 0.1);
  for (const double step : {0.001, 0.003}) {
    const auto round_flow = [&](size_t index, double flow) {
      return index == 7 ? NAN : std::round(512 * flow) * step;
    };
    EXPECT_LT(MeasureEnsemble<double>(CType::kDouble, round_flow, step), integer_bits + 0.1);
  }
  // Floats with 10 bits of significand are also multiples of a power of ten.
  const auto keep_bits = [](size_t, double flow) {
    return std::bit_cast<float>(std::bit_cast<uint32_t>(static_cast<float>(100 * flow + 100)) & ~0x1fffU);
  };
  EXPECT_LT(MeasureEnsemble<float>(CType::kFloat, keep_bits), integer_bits + 0.1);
}

// Draws arrays of changing length that mix a smooth ensemble, extreme values and random bits.
template <typename Value>
void TransferExtremeValues(CType c_type) {
  using Limits = std::numeric_limits<Value>;
  const std::vector<Value> extremes{0,
                                    static_cast<Value>(-0.0),
                                    1,
                                    Limits::min(),
                                    Limits::max(),
                                    Limits::lowest(),
                                    Limits::denorm_min(),
                                    Limits::infinity(),
                                    Limits::quiet_NaN(),
                                    Limits::signaling_NaN()};
  for (uint64_t seed = 0; seed < 12; ++seed) {
    ArrayStream stream(c_type);
    ResultGenerator generator(seed);
    std::mt19937_64 random(seed);
    for (int member = 0; member < 40; ++member) {
      const int max_exponent = Limits::is_integer ? Limits::digits - 5 : Limits::max_exponent - 5;
      const int exponent = seed % 3 == 0 ? 0
                                         : static_cast<int>(random() % max_exponent) *
                                               (Limits::is_integer || seed % 3 == 1 ? 1 : -1);
      const uint64_t interval = uint64_t{1} << random() % 10;
      std::vector<Value> values;
      for (const double flow : MakeHydrograph(generator, ArrayModel::kMinValueCount + random() % 300)) {
        values.push_back(static_cast<Value>(std::ldexp(flow, exponent)));
        if (random() % interval != 0) continue;
        values.back() = extremes[random() % (seed < 4 ? 2 : extremes.size())];
        if (const uint64_t bits = random(); seed >= 8 && bits % 3 == 0)
          std::memcpy(&values.back(), &bits, sizeof(Value));
      }
      stream.Transfer(values);
    }
  }
}

TEST(ArrayModelTest, ExtremeValuesRoundTrip) {
  TransferExtremeValues<float>(CType::kFloat);
  TransferExtremeValues<double>(CType::kDouble);
  TransferExtremeValues<int16_t>(CType::kInt16);
  TransferExtremeValues<uint32_t>(CType::kUint32);
  TransferExtremeValues<int64_t>(CType::kInt64);
  TransferExtremeValues<uint64_t>(CType::kUint64);
}

TEST(ArrayModelTest, DetectsTheRowLengthOfGridsOnly) {
  std::vector<double> grid;
  for (int row = 0; row < 40; ++row) {
    for (int column = 0; column < 73; ++column) grid.push_back(5 + std::sin(0.3 * column) + 0.02 * row);
  }
  EXPECT_EQ(DetectRowLength(grid), 73U);
  ResultGenerator generator(1);
  EXPECT_EQ(DetectRowLength(MakeHydrograph(generator, 5000)), 0U);
}

}  // namespace
}  // namespace metacomm
