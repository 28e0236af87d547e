// The format is that of numpy.lib.format, versions 1 to 3. It has no library outside Python.
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <cstring>
#include <utility>

#include "datatype/scalar.h"
#include "table/input/text.h"
#include "table/output/formats/array_formats.h"

namespace metacomm {
namespace {

constexpr std::string_view kMagic = "\x93NUMPY";

// Returns the text from the start of the value of `key`, in a Python dictionary, to the end of `header`.
std::string_view FindValue(std::string_view header, std::string_view key) {
  size_t offset = header.find(fmt::format("'{}'", key));
  if (offset == std::string_view::npos) offset = header.find(fmt::format("\"{}\"", key));
  offset = header.find(':', offset);
  if (offset == std::string_view::npos)
    throw InvalidOutput(fmt::format("has no '{}' in its .npy header", key));
  return TrimWhitespace(header.substr(offset + 1));
}

std::vector<uint64_t> ParseShape(std::string_view text) {
  const size_t end = text.find(')');
  if (!text.starts_with('(') || end == std::string_view::npos)
    throw InvalidOutput("has no shape in its .npy header");
  std::vector<uint64_t> shape;
  for (std::string_view part : SplitText(text.substr(1, end - 1), ',')) {
    part = TrimWhitespace(part);
    if (part.ends_with('L')) part.remove_suffix(1);  // Python 2.
    if (part.empty()) continue;
    const auto length = ParseNumber<uint64_t>(part);
    if (!length) throw InvalidOutput(fmt::format("has the length {} in its .npy header", QuoteText(part)));
    shape.push_back(*length);
  }
  return shape;
}

void TransposeToRowMajor(size_t element_size, TypedArray& array) {
  const std::vector<uint64_t>& shape = array.shape;
  std::vector<uint64_t> strides(shape.size(), element_size), indices(shape.size());
  for (size_t dimension = 1; dimension < shape.size(); ++dimension)
    strides[dimension] = strides[dimension - 1] * shape[dimension - 1];
  ElementBuffer transposed;
  transposed.ResizeForOverwrite(array.elements.size());
  for (size_t offset = 0, source_offset = 0; offset < transposed.size(); offset += element_size) {
    std::memcpy(&transposed[offset], &array.elements[source_offset], element_size);
    for (size_t dimension = shape.size(); dimension-- > 0;) {
      source_offset += strides[dimension];
      if (++indices[dimension] < shape[dimension]) break;
      source_offset -= strides[dimension] * std::exchange(indices[dimension], 0);
    }
  }
  array.elements = std::move(transposed);
}

// Every float16 is a float.
TypedArray WidenHalfFloats(const TypedArray& halves) {
  TypedArray array = MakeEmptyArray(CType::kFloat);
  array.shape = halves.shape;
  for (size_t offset = 0; offset < halves.elements.size(); offset += 2) {
    const auto bits = static_cast<int>(ReadUint64(halves.format, &halves.elements[offset]).value());
    const int exponent = bits >> 10 & 0x1f, fraction = bits & 0x3ff;
    float value =
        std::ldexp(static_cast<float>(fraction + (exponent > 0 ? 0x400 : 0)), std::max(exponent, 1) - 25);
    if (exponent == 0x1f) value = fraction == 0 ? INFINITY : NAN;
    array.AppendNumber(bits >> 15 != 0 ? -value : value);
  }
  return array;
}

}  // namespace

bool IsNpyFile(std::string_view contents) { return contents.starts_with(kMagic); }

TypedArray ReadNpyArray(const OutputDeclaration& /*declaration*/, std::string_view contents) {
  constexpr size_t kLengthOffset = 8;
  if (contents.size() < kLengthOffset + 4) throw InvalidOutput("ends within its .npy header");
  const ScalarFormat length_format{
      Encoding::kUnsigned, static_cast<uint8_t>(contents[kMagic.size()] == 1 ? 2 : 4), ByteOrder::kLittle};
  const uint64_t header_size = ReadUint64(length_format, &AsBytes(contents)[kLengthOffset]).value();
  contents.remove_prefix(kLengthOffset + length_format.size);
  if (header_size > contents.size()) throw InvalidOutput("ends within its .npy header");
  const std::string_view header = contents.substr(0, header_size);
  contents.remove_prefix(header_size);

  const std::map<std::string_view, CType> c_types = {
      {"b1", CType::kUint8},  {"i1", CType::kInt8},   {"u1", CType::kUint8},  {"i2", CType::kInt16},
      {"u2", CType::kUint16}, {"i4", CType::kInt32},  {"u4", CType::kUint32}, {"i8", CType::kInt64},
      {"u8", CType::kUint64}, {"f2", CType::kUint16}, {"f4", CType::kFloat},  {"f8", CType::kDouble},
      {"c8", CType::kFloat},  {"c16", CType::kDouble}};
  std::string_view dtype = FindValue(header, "descr");
  dtype = dtype.substr(0, dtype.find_first_of(dtype.starts_with('[') ? "]" : "'\"", 1));
  const std::string_view code = dtype.substr(std::min<size_t>(dtype.size(), 2));
  if (!c_types.contains(code) || std::string_view("<>|").find(dtype[1]) == std::string_view::npos) {
    throw InvalidOutput(fmt::format(
        "has the .npy dtype {}; expected an integer, a float of at most 64 bits or a complex number",
        QuoteText(dtype.substr(dtype.empty() ? 0 : 1))));
  }
  TypedArray array = MakeEmptyArray(c_types.at(code), dtype[1] == '>' ? ByteOrder::kBig : ByteOrder::kLittle);
  array.shape = ParseShape(FindValue(header, "shape"));
  const bool is_complex = code.starts_with('c');
  const size_t element_size = size_t{array.format.size} * (is_complex ? 2 : 1);
  if (const uint64_t size = CountElements(array.shape) * element_size; size != contents.size())
    throw InvalidOutput(
        fmt::format("has {} bytes after its .npy header, which describes {}", contents.size(), size));
  array.AppendElements(contents);
  if (FindValue(header, "fortran_order").starts_with("True")) TransposeToRowMajor(element_size, array);
  if (code == "f2") array = WidenHalfFloats(array);
  array.has_variable_length = array.shape.size() == 1;
  if (is_complex) array.shape.push_back(2);
  return array;
}

}  // namespace metacomm
