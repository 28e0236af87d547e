// Seeded result streams for the codec's tests and fuzz target. They are identical on every architecture.
#pragma once

#include <bit>
#include <random>

#include "codec/result_codec.h"
#include "datatype/scalar.h"
#include "wire/result_batch.h"

namespace metacomm {

inline SharedBytes MakeBatch(const Type& type, uint64_t first_unit, const std::vector<Bytes>& results) {
  ResultBatch batch{.type_id = type.id(),
                    .site = 1,
                    .rank = static_cast<Rank>(1 + first_unit % 7),
                    .host = "node-17.example.org",
                    .units = {first_unit, first_unit + results.size()}};
  Bytes payload;
  for (const Bytes& result : results) {
    payload.insert(payload.end(), result.begin(), result.end());
    if (!type.has_fixed_size()) batch.result_sizes.push_back(result.size());
  }
  batch.payload = std::move(payload);
  return EncodeResultBatch(batch);
}

// Generates values of any type. Each array is the outflow of a nonlinear reservoir with shared inflow, and
// two parameters that differ between results.
class ResultGenerator {
 public:
  explicit ResultGenerator(uint64_t seed) : random_(seed) {}

  Bytes MakeResult(const Type& type) {
    capacity_ = 20 + 80 * DrawFraction(random_);
    runoff_ratio_ = 0.3 + 0.6 * DrawFraction(random_);
    storage_ = 1;
    weather_.seed(1);
    ByteWriter writer;
    AppendValue(type, writer);
    return writer.TakeBytes();
  }

  Bytes MakeNoise(size_t size) {
    Bytes bytes(size);
    for (uint8_t& byte : bytes) byte = random_();
    return bytes;
  }

 private:
  static double DrawFraction(std::mt19937_64& random) {
    return static_cast<double>(random() >> 11) * 0x1p-53;
  }

  double AdvanceReservoir() {
    const double rainfall = DrawFraction(weather_);
    if (rainfall > 0.7) storage_ += runoff_ratio_ * 40 * (rainfall - 0.7);
    const double outflow = storage_ * storage_ / (storage_ + capacity_);
    storage_ -= outflow;
    return outflow;
  }

  void AppendScalar(ScalarFormat format, Bytes& output) {
    const double value = AdvanceReservoir();
    output.resize(output.size() + format.size);
    const auto store = [&](auto number, Encoding encoding) {
      const ScalarFormat native_format{encoding, sizeof number, kNativeByteOrder};
      METACOMM_CHECK(ConvertScalar(native_format, reinterpret_cast<const uint8_t*>(&number), format,
                                   &output[output.size() - format.size]));
    };
    if (format.encoding == Encoding::kBinary32) return store(static_cast<float>(value), Encoding::kBinary32);
    if (format.is_float()) return store(value, Encoding::kBinary64);
    store(static_cast<uint16_t>(value * (format.size == 1 ? 8 : 2000)), Encoding::kUnsigned);
  }

  void AppendValue(const Type& type, ByteWriter& writer) {
    uint64_t count = type.element_count();
    if (type.kind() == Type::Kind::kVariableArray) {
      count = random_() % 8 == 0 ? random_() % 3 : 100 + random_() % 50;
      writer.WriteFixed(static_cast<uint32_t>(count));
    }
    for (; count > 0; --count) AppendValue(*type.element(), writer);
    for (const Field& field : type.fields()) AppendValue(*field.type, writer);
    for (size_t index = 0; type.kind() == Type::Kind::kScalar && index < type.component_count(); ++index) {
      AppendScalar(type.format(), writer.bytes());
    }
  }

  std::mt19937_64 random_, weather_;
  double capacity_ = 0, runoff_ratio_ = 0, storage_ = 0;
};

// Has every kind of column.
inline TypePtr MakeMixedType(const Abi& abi) {
  const auto make_scalar = [&](CType c_type) { return Type::MakeScalar(c_type, abi); };
  const TypePtr sample =
      Type::MakeRecord({{"time", make_scalar(CType::kLong)}, {"stage", make_scalar(CType::kFloat)}});
  return Type::MakeRecord({{"id", make_scalar(CType::kLong)},
                           {"volume", make_scalar(CType::kLongDouble)},
                           {"flow", Type::MakeArray(make_scalar(CType::kDouble), {300})},
                           {"depth", Type::MakeArray(make_scalar(CType::kFloat), {12, 20})},
                           {"level", Type::MakeArray(make_scalar(CType::kShort), {100})},
                           {"spectrum", Type::MakeArray(make_scalar(CType::kFloatComplex), {40})},
                           {"totals", Type::MakeArray(make_scalar(CType::kLongDouble), {70})},
                           {"samples", Type::MakeVariableArray(sample)},
                           {"file", Type::MakeArray(make_scalar(CType::kByte), {600})},
                           {"report", Type::MakeVariableArray(make_scalar(CType::kChar))}});
}

}  // namespace metacomm
