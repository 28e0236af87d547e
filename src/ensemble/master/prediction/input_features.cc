#include "ensemble/master/prediction/input_features.h"

#include <cmath>

#include "base/byte_stream.h"
#include "datatype/packed_value.h"
#include "datatype/scalar.h"

namespace metacomm {
namespace {

// The elements of a longer array are not features by themselves.
constexpr uint64_t kMaxElementCount = 24;
// A mean is taken over about this many.
constexpr uint64_t kMeanSampleCount = 64;

float ReadScalar(const Type& type, const uint8_t* source) {
  const double value = ReadDouble(type.format(), source).value_or(NAN);
  return std::abs(value) < 1e30 ? static_cast<float>(value) : NAN;
}

float ComputeMean(const Type& element, ByteView packed, uint64_t count) {
  if (element.kind() != Type::Kind::kScalar) return NAN;
  float sum = 0, sample_count = 0;
  for (uint64_t index = 0; index < count; index += 1 + count / kMeanSampleCount, ++sample_count)
    sum += ReadScalar(element, packed.data() + index * element.size());
  return sum / sample_count;
}

}  // namespace

float ParseFeature(std::string_view cell) {
  const std::string text(cell);
  char* end = nullptr;
  const float value = std::strtof(text.c_str(), &end);
  return end != text.c_str() && *end == 0 ? value : NAN;
}

void AppendFeatures(const Type& type, ByteView packed, Features& features) {
  const auto append_part = [&](const Type& part) {
    if (features.size() >= kMaxFeatureCount) return;
    AppendFeatures(part, packed, features);
    packed = packed.subspan(MeasureValue(part, packed));
  };
  if (type.kind() == Type::Kind::kScalar) {
    features.push_back(ReadScalar(type, packed.data()));
  } else if (type.kind() == Type::Kind::kRecord) {
    for (const Field& field : type.fields()) append_part(*field.type);
  } else if (type.kind() == Type::Kind::kVariableArray) {
    const auto count = ByteReader(packed).ReadFixed<uint32_t>();
    features.push_back(static_cast<float>(count));
    features.push_back(ComputeMean(*type.element(), packed.subspan(kArrayLengthSize), count));
  } else if (type.element_count() > kMaxElementCount) {
    features.push_back(ComputeMean(*type.element(), packed, type.element_count()));
  } else {
    for (uint64_t index = 0; index < type.element_count(); ++index) append_part(*type.element());
  }
  features.resize(std::min(features.size(), kMaxFeatureCount));
}

}  // namespace metacomm
