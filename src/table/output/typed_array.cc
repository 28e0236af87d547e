#include "table/output/typed_array.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "datatype/scalar.h"
#include "table/input/number_text.h"
#include "table/input/text.h"
#include "table/output/element_values.h"
#include "table/output/output_declaration.h"
#include "wire/result_batch.h"

namespace metacomm {
namespace {

// NetCDF's default fill value, which is finite and far from any unpacked value.
constexpr double kDefaultFloatFillValue = 9.9692099683868690e+36;

template <typename Number>
std::optional<Bytes> ConvertNumber(std::optional<Number> value, CType c_type, ScalarFormat format) {
  Bytes element(format.size);
  if (!value || !ConvertScalar(GetScalarFormat(c_type, GetNativeAbi()),
                               reinterpret_cast<const uint8_t*>(&*value), format, element.data())) {
    return std::nullopt;
  }
  return element;
}

template <typename Number>
void AddNumberCoordinate(const std::string& dimension_name, CType c_type, const std::vector<Number>& values,
                         TypedArray& array) {
  TypedArray& coordinate = array.coordinates.emplace_back(MakeEmptyArray(c_type));
  coordinate.name = dimension_name;
  coordinate.dimension_names = {dimension_name};
  coordinate.shape = {values.size()};
  coordinate.has_variable_length = array.has_variable_length && array.dimension_names[0] == dimension_name;
  for (const Number value : values) coordinate.AppendNumber(value);
}

double ReadRoundedValue(ScalarFormat format, const uint8_t* element) {
  if (const std::optional<double> value = ReadDouble(format, element)) return *value;
  std::string text;
  AppendScalarText(format, element, text);
  return ParseNumber<double>(text).value_or(NAN);
}

Bytes GetIntegerLimit(ScalarFormat format, bool is_maximum) {
  Bytes element(format.size, is_maximum ? 0xff : 0);
  if (format.encoding == Encoding::kSigned)
    (format.byte_order == ByteOrder::kBig ? element.front() : element.back()) ^= 0x80;
  return element;
}

// Most blocks have no match, which a loop without branches finds with vector instructions.
template <typename Word, typename Visitor>
void VisitEqualWords(ByteView elements, ByteView element, const Visitor& visit) {
  constexpr size_t kBlockLength = 256;
  const auto load_word = [](ByteView bytes, size_t index) {
    Word word;
    std::memcpy(&word, bytes.data() + index * sizeof word, sizeof word);
    return word;
  };
  const Word expected = load_word(element, 0);
  const size_t count = elements.size() / sizeof(Word);
  for (size_t begin = 0; begin < count; begin += kBlockLength) {
    const size_t end = std::min(begin + kBlockLength, count);
    unsigned match_count = 0;
    for (size_t index = begin; index < end; ++index)
      match_count += load_word(elements, index) == expected ? 1 : 0;
    for (size_t index = begin; match_count > 0 && index < end; ++index) {
      if (load_word(elements, index) == expected) visit(index);
    }
  }
}

// Calls `visit` with the index of each element that has the bytes of `element`.
template <typename Visitor>
void VisitMatches(ByteView elements, ByteView element, const Visitor& visit) {
  const size_t size = element.size();
  if (size == 2) return VisitEqualWords<uint16_t>(elements, element, visit);
  if (size == 4) return VisitEqualWords<uint32_t>(elements, element, visit);
  if (size == 8) return VisitEqualWords<uint64_t>(elements, element, visit);
  for (size_t index = 0; index < elements.size() / size; ++index) {
    if (std::equal(element.begin(), element.end(), &elements[index * size])) visit(index);
  }
}

template <typename Float>
TypedArray UnpackAs(const TypedArray& packed, Float scale, Float offset, CType c_type,
                    const OutputDeclaration* declaration) {
  constexpr auto kMarker = static_cast<Float>(kDefaultFloatFillValue);
  const Float declared_marker =
      declaration != nullptr ? ParseNumber<Float>(declaration->missing_value).value_or(NAN) : NAN;
  // The scale and the offset may have been rounded to floats. The next packed integer is still a value.
  const Float tolerance =
      std::min(2 * std::numeric_limits<float>::epsilon() * (std::abs(declared_marker) + std::abs(offset)),
               std::abs(scale) / 4);
  TypedArray array = MakeEmptyArray(c_type);
  if (!packed.missing_value.empty()) {
    array.missing_value.resize(sizeof kMarker);
    std::memcpy(array.missing_value.data(), &kMarker, sizeof kMarker);
  }
  array.elements.ResizeForOverwrite(packed.GetElementCount() * sizeof(Float));
  uint8_t* destination = array.elements.data();
  VisitElementValues(packed, [&](size_t, std::optional<double> value) {
    if (!value) throw InvalidOutput("has a scale factor for integers that a double cannot hold");
    Float number = static_cast<Float>(*value) * scale + offset;
    if (declaration != nullptr && std::abs(number - declared_marker) <= tolerance) {
      if (number != declared_marker) declaration->RequireReaderVersion(2, "a scaled `missing` value");
      number = declared_marker;
    }
    std::memcpy(destination, &number, sizeof number);
    destination += sizeof number;
  });
  if (!packed.missing_value.empty()) {
    VisitMatches(packed.elements, packed.missing_value, [&](size_t index) {
      std::memcpy(&array.elements[index * sizeof kMarker], &kMarker, sizeof kMarker);
    });
  }
  return array;
}

}  // namespace

bool TypedArray::ContainsElement(ByteView element) const {
  bool has_match = false;
  VisitMatches(elements, element, [&](size_t) { has_match = true; });
  return has_match;
}

TypePtr TypedArray::MakeType() const {
  TypePtr type = Type::MakeScalar(c_type, format);
  const auto fixed_shape = std::span(shape).subspan(has_variable_length ? 1 : 0);
  if (!fixed_shape.empty()) type = Type::MakeArray(type, {fixed_shape.begin(), fixed_shape.end()});
  return has_variable_length ? Type::MakeVariableArray(type) : type;
}

void TypedArray::AddCoordinate(const std::string& dimension_name, const std::vector<double>& values) {
  AddNumberCoordinate(dimension_name, CType::kDouble, values, *this);
}

void TypedArray::AddCoordinate(const std::string& dimension_name, const std::vector<int32_t>& values) {
  AddNumberCoordinate(dimension_name, CType::kInt32, values, *this);
}

void TypedArray::SetGridTransform(const GridTransform& transform) {
  const uint64_t row_count = shape.end()[-2], column_count = shape.back();
  const bool is_rotated = transform[2] != 0 || transform[4] != 0;
  // One coordinate does not give the size of a cell.
  if (is_rotated || row_count == 1 || column_count == 1)
    attributes[kGridTransformAttribute] = fmt::format("{}", fmt::join(transform, " "));
  if (is_rotated) return;
  const auto add_axis = [&](const char* axis_name, uint64_t length, double edge, double step) {
    std::vector<double> centers(length);
    for (size_t index = 0; index < length; ++index)
      centers[index] = edge + (static_cast<double>(index) + 0.5) * step;
    AddCoordinate(axis_name, centers);
  };
  add_axis("y", row_count, transform[3], transform[5]);
  add_axis("x", column_count, transform[0], transform[1]);
}

void TypedArray::AddMissingValue(const Bytes& marker) {
  const Bytes previous = std::exchange(missing_value, marker);
  if (previous.empty() || previous == marker || std::isnan(ReadDouble(format, previous.data()).value_or(0)))
    return;
  VisitMatches(elements, previous,
               [&](size_t index) { std::ranges::copy(marker, &elements[index * format.size]); });
}

void TypedArray::DeclareMissingValue(std::string_view text) {
  if (text.empty()) return;
  const std::optional<Bytes> marker = ParseElement(format, text);
  if (!marker)
    throw InvalidOutput(
        fmt::format("has the type {}, which cannot hold missing={}", GetCTypeName(c_type), text));
  AddMissingValue(*marker);
}

void TypedArray::SetNoDataValue(std::string_view text, std::string_view declared_value) {
  missing_value = ParseElement(format, text).value_or(Bytes());
  if (missing_value.empty() && declared_value.empty() && !ParseNumber<long double>(text)) {
    throw InvalidOutput(fmt::format(
        "has the nodata value {}, which is no number; declare missing=VALUE in its place", QuoteText(text)));
  }
}

void TypedArray::UnifyMissingValues() {
  // GIS programs mark cells with the lowest float, and print it with as few as six digits.
  constexpr double kMinMagnitude = 1e30, kTolerance = 1e-5;
  if (missing_value.empty() || !format.is_float()) return;
  const double marker = ReadDouble(format, missing_value.data()).value_or(0);
  if (marker == 0 || !std::isfinite(marker) || (format.size <= 4 && std::abs(marker) < kMinMagnitude)) return;
  // As in GDAL, a grid of 32-bit integers has not been rounded to floats.
  const auto is_int32 = [](double value) {
    return value == std::trunc(value) && value >= INT32_MIN && value <= INT32_MAX;
  };
  const double tolerance =
      std::abs(marker) >= kMinMagnitude ? kTolerance : std::numeric_limits<float>::epsilon() / 2;
  // The second comparison saves most divisions.
  const auto is_rounded_marker = [=](double value) {
    return value != marker && std::abs(value - marker) <= 2 * tolerance * std::abs(marker) &&
           std::abs(value / marker - 1) < tolerance;
  };
  bool has_rounded_marker = false;
  VisitElementValues(*this, [&](size_t, std::optional<double> value) {
    if (is_rounded_marker(value.value_or(0))) has_rounded_marker = true;
  });
  if (!has_rounded_marker) return;
  bool is_exact = is_int32(marker);
  VisitElementValues(*this, [&](size_t offset, std::optional<double> value) {
    is_exact = is_exact && is_int32(value ? *value : ReadRoundedValue(format, &elements[offset]));
  });
  if (is_exact) return;
  VisitElementValues(*this, [&](size_t offset, std::optional<double> value) {
    if (is_rounded_marker(value.value_or(0))) std::ranges::copy(missing_value, &elements[offset]);
  });
}

void TypedArray::MarkInvalidValues(double minimum, double maximum) {
  if (std::isinf(minimum) && std::isinf(maximum)) return;
  if (format.encoding == Encoding::kBinary32) {
    minimum = static_cast<float>(minimum);
    maximum = static_cast<float>(maximum);
  }
  VisitElementValues(*this, [&](size_t offset, std::optional<double> exact_value) {
    const double value = exact_value ? *exact_value : ReadRoundedValue(format, &elements[offset]);
    if (!(value < minimum || value > maximum)) return;
    if (missing_value.empty()) {
      missing_value = GetDefaultFillValue(format);
      // Within the valid range, any member may have that integer as data.
      const double marker = ReadRoundedValue(format, missing_value.data());
      if (format.is_integer() && minimum <= marker && marker <= maximum)
        missing_value = GetIntegerLimit(format, value > maximum);
    }
    std::ranges::copy(missing_value, &elements[offset]);
  });
}

void TypedArray::UnpackValues(double scale, double offset, CType unpacked_type,
                              const OutputDeclaration* declaration) {
  if (scale == 1 && offset == 0) return;
  TypedArray unpacked =
      unpacked_type == CType::kFloat
          ? UnpackAs(*this, static_cast<float>(scale), static_cast<float>(offset), unpacked_type, declaration)
          : UnpackAs(*this, scale, offset, unpacked_type, declaration);
  c_type = unpacked.c_type;
  format = unpacked.format;
  elements = std::move(unpacked.elements);
  missing_value = std::move(unpacked.missing_value);
}

TypedArray MakeEmptyArray(CType c_type, ByteOrder byte_order) {
  return {c_type, GetScalarFormat(c_type, {.byte_order = byte_order})};
}

std::optional<Bytes> ParseElement(ScalarFormat format, std::string_view text) {
  if (format.encoding == Encoding::kBinary32)
    return ConvertNumber(ParseNumber<float>(text), CType::kFloat, format);
  if (format.is_float()) return ConvertNumber(ParseNumber<double>(text), CType::kDouble, format);
  if (text.ends_with(".0")) text.remove_suffix(2);
  const std::optional<std::string> integer =
      ClassifyCell(text) == CellKind::kReal ? FormatAsInteger(text) : std::nullopt;
  if (integer) text = *integer;
  if (text.starts_with('-')) return ConvertNumber(ParseNumber<int64_t>(text), CType::kInt64, format);
  return ConvertNumber(ParseNumber<uint64_t>(text), CType::kUint64, format);
}

Bytes GetDefaultFillValue(ScalarFormat format) {
  if (format.is_float())
    return ConvertNumber(std::optional(kDefaultFloatFillValue), CType::kDouble, format).value();
  const int unused_bit_count = 64 - 8 * format.size, offset = format.size == 8 ? 1 : 0;
  if (format.encoding == Encoding::kSigned)
    return ConvertNumber(std::optional<int64_t>(offset - (INT64_MAX >> unused_bit_count)), CType::kInt64,
                         format)
        .value();
  return ConvertNumber(std::optional<uint64_t>((UINT64_MAX >> unused_bit_count) - offset), CType::kUint64,
                       format)
      .value();
}

uint64_t CountElements(std::span<const uint64_t> shape, size_t element_size) {
  uint64_t count = 1;
  for (const uint64_t length : shape) {
    if (length > kMaxResultSize / element_size / count)
      throw InvalidOutput(
          fmt::format("has the shape {}, which exceeds the limit of a result", fmt::join(shape, "x")));
    count *= std::max<uint64_t>(length, 1);
  }
  return std::ranges::count(shape, 0) > 0 ? 0 : count;
}

}  // namespace metacomm
