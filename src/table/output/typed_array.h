// An array as the readers of all output formats return it.
#pragma once

#include <algorithm>
#include <array>
#include <map>
#include <optional>
#include <stdexcept>

#include "datatype/type.h"
#include "table/output/element_buffer.h"

namespace metacomm {

// Attributes of a grid. Its reference system is in a form of formats/reference_system.h. It has a
// GridTransform, as six numbers between spaces, only if coordinates cannot describe its cells.
constexpr const char* kReferenceSystemAttribute = "crs";
constexpr const char* kGridTransformAttribute = "GeoTransform";

// As in GDAL, for x and then for y: the outer corner of the first cell, and the steps per column and per row.
using GridTransform = std::array<double, 6>;

// The fault of a member's output. The message continues a sentence whose subject is the file: "has 3 bytes".
struct InvalidOutput : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// No line names the declared column, so no line has one of its values.
struct MissingHeader : InvalidOutput {
  using InvalidOutput::InvalidOutput;
};

struct OutputDeclaration;

struct TypedArray {
  CType c_type = CType::kDouble;
  ScalarFormat format;
  ElementBuffer elements;            // Packed, in row-major order.
  std::vector<uint64_t> shape;       // Empty for a scalar.
  bool has_variable_length = false;  // shape[0] is likely to differ between members.
  Bytes missing_value;               // One element, or empty.
  std::string units;
  std::map<std::string, std::string> attributes;  // Such as "long_name" and "calendar".
  std::vector<std::string> dimension_names;       // None, or one for each dimension.
  std::vector<TypedArray> coordinates;            // Each has a name, and some of these dimensions.
  std::string name;

  uint64_t GetElementCount() const { return elements.size() / format.size; }
  bool ContainsElement(ByteView element) const;
  TypePtr MakeType() const;

  void AppendElements(std::string_view packed) { elements.Append(AsBytes(packed)); }
  // For an array in the native format of Number.
  template <typename Number>
  void AppendNumber(Number value) {
    const auto* bytes = reinterpret_cast<const uint8_t*>(&value);
    elements.Append({bytes, std::min<size_t>(format.size, sizeof value)});
    for (size_t size = sizeof value; size < format.size; ++size) elements.Append(std::array<uint8_t, 1>{});
  }
  // Adds the coordinate of one of dimension_names.
  void AddCoordinate(const std::string& dimension_name, const std::vector<double>& values);
  void AddCoordinate(const std::string& dimension_name, const std::vector<int32_t>& values);
  // Locates the last two dimensions, "y" and "x".
  void SetGridTransform(const GridTransform& transform);
  // Makes `marker` the missing value. It replaces the elements that have the previous one, unless that is
  // NaN.
  void AddMissingValue(const Bytes& marker);
  // The same for the text of `missing=`, unless it is empty.
  void DeclareMissingValue(std::string_view text);
  // Makes the number `text` of a grid's header the missing value, unless the type has no such value.
  // Other text is an error without a `declared_value`.
  void SetNoDataValue(std::string_view text, std::string_view declared_value);
  // Gives the missing value to the elements that differ from it only by a float's or a header's rounding.
  void UnifyMissingValues();
  // Replaces the values outside these bounds by the missing value, which it chooses if there is none.
  void MarkInvalidValues(double minimum, double maximum);
  // Unless that is the identity, replaces each value by value * scale + offset, computed in `unpacked_type`.
  // A value that differs from the `missing` of `declaration` only by that computation's rounding becomes it.
  void UnpackValues(double scale, double offset, CType unpacked_type,
                    const OutputDeclaration* declaration = nullptr);
};

// Returns an array without elements, of an integer type of fixed width, float or double.
TypedArray MakeEmptyArray(CType c_type, ByteOrder byte_order = kNativeByteOrder);

// Returns one element of `format`: the integer that `text` denotes, or the nearest float. Returns nullopt if
// `text` is no number in the range of `format`.
std::optional<Bytes> ParseElement(ScalarFormat format, std::string_view text);

// NetCDF's default fill value for an integer or IEEE `format` of up to 8 bytes.
Bytes GetDefaultFillValue(ScalarFormat format);

// The product of `shape`. Throws InvalidOutput if so many elements exceed the size of any result.
uint64_t CountElements(std::span<const uint64_t> shape, size_t element_size = 1);

}  // namespace metacomm
