#include "datatype/precision.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cfenv>
#include <cmath>
#include <cstring>

#include "base/byte_stream.h"

namespace metacomm {
namespace {

template <typename Float>
Float RoundValue(Float value, double step) {
  constexpr double kFirstInteger = 0x1p52;  // No double from here on has a fraction.
  const double quotient = value / step;
  if (!(std::abs(quotient) < kFirstInteger)) return static_cast<Float>(value - std::remainder(value, step));
  double multiple = std::copysign(std::abs(quotient) + kFirstInteger - kFirstInteger, quotient);
  // The division may have rounded to a tie.
  if (std::abs(quotient - multiple) == 0.5) {
    if (const double excess = std::fma(-quotient, step, value); excess != 0)
      multiple = quotient + std::copysign(0.5, excess);
  }
  double product = multiple * step + 0.0;  // Never -0.
  // So may the product, to a tie between two floats, which all have 28 or more zeros at the end as a double.
  if (sizeof(Float) < sizeof(double) && std::countr_zero(std::bit_cast<uint64_t>(product)) >= 28 &&
      product != static_cast<Float>(product)) {
    if (const double excess = std::fma(multiple, step, -product); excess != 0)
      product = std::nextafter(product, std::copysign(HUGE_VAL, excess));
  }
  return static_cast<Float>(product);
}

template <typename Float>
void RoundValues(const Field& field, ByteOrder byte_order, std::span<uint8_t> packed) {
  using Element = std::array<uint8_t, sizeof(Float)>;
  const auto swap_order = [is_native = byte_order == kNativeByteOrder](Element element) {
    if (!is_native) std::ranges::reverse(element);
    return element;
  };
  const auto load_value = [&](const uint8_t* source) {
    Element element;
    std::memcpy(element.data(), source, sizeof element);
    return std::bit_cast<Float>(swap_order(element));
  };
  const Float missing_value = field.missing_value.empty() ? NAN : load_value(field.missing_value.data());
  for (size_t offset = 0; offset < packed.size(); offset += sizeof(Float)) {
    const Float value = load_value(&packed[offset]);
    if (!std::isfinite(value) || value == missing_value) continue;
    const Float rounded = RoundValue(value, field.precision);
    if (std::isfinite(rounded) && rounded != missing_value)
      std::ranges::copy(swap_order(std::bit_cast<Element>(rounded)), &packed[offset]);
  }
}

// Removes `count` values of `type` from `packed`. `field` is the innermost field that contains them.
void VisitValues(const Type& type, uint64_t count, const Field* field, std::span<uint8_t>& packed) {
  const bool is_rounded = field != nullptr && field->precision > 0;
  if (type.kind() == Type::Kind::kArray)
    return VisitValues(*type.element(), count * type.element_count(), field, packed);
  if (type.kind() == Type::Kind::kScalar || (type.has_fixed_size() && !type.has_annotations())) {
    const std::span<uint8_t> values = packed.first(count * type.size());
    packed = packed.subspan(values.size());
    if (is_rounded)
      (type.format().size == sizeof(float) ? RoundValues<float>
                                           : RoundValues<double>)(*field, type.format().byte_order, values);
    return;
  }
  for (; count > 0; --count) {
    for (const Field& member : type.fields()) VisitValues(*member.type, 1, &member, packed);
    if (type.kind() != Type::Kind::kVariableArray) continue;
    const auto length = LoadBigEndian<uint32_t>(packed.data());
    packed = packed.subspan(kArrayLengthSize);
    VisitValues(*type.element(), length, field, packed);
  }
}

}  // namespace

void RoundToPrecision(const Type& type, std::span<uint8_t> packed) {
  if (!type.has_annotations()) return;
  // A model may have changed the rounding mode, or may trap exceptions. glibc's fesetenv for PowerPC has an
  // instruction that qemu rejects.
  std::fenv_t environment;
  std::feholdexcept(&environment);
  std::fesetround(FE_TONEAREST);
  VisitValues(type, 1, nullptr, packed);
  std::feclearexcept(FE_ALL_EXCEPT);
  std::feupdateenv(&environment);
}

}  // namespace metacomm
