// An array as the readers of all output formats return it.
#pragma once

#include <map>
#include <optional>
#include <stdexcept>

#include "datatype/type.h"

namespace metacomm {

// The fault of a member's output. The message continues a sentence whose subject is the file: "has 3 bytes".
struct InvalidOutput : std::runtime_error {
  using std::runtime_error::runtime_error;
};

struct TypedArray {
  CType c_type = CType::kDouble;
  ScalarFormat format;
  Bytes elements;                    // Packed, in row-major order.
  std::vector<uint64_t> shape;       // Empty for a scalar.
  bool has_variable_length = false;  // shape[0] is likely to differ between members.
  Bytes missing_value;               // One element, or empty.
  std::string units;

  uint64_t GetElementCount() const { return elements.size() / format.size; }
};

// Returns an array without elements, of an integer type of fixed width, float or double.
TypedArray MakeEmptyArray(CType c_type, ByteOrder byte_order = kNativeByteOrder);

// Returns one element of `format`: the integer that `text` denotes, or the nearest float. Returns nullopt if
// `text` is no number in the range of `format`.
std::optional<Bytes> ParseElement(ScalarFormat format, std::string_view text);

// The product of `shape`. Throws InvalidOutput if it exceeds the size of any result.
uint64_t CountElements(std::span<const uint64_t> shape);

}  // namespace metacomm
