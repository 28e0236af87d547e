#include "table/output/typed_array.h"

#include <fmt/format.h>

#include <algorithm>

#include "datatype/scalar.h"
#include "table/input/text.h"
#include "wire/result_batch.h"

namespace metacomm {
namespace {

template <typename Number>
std::optional<Bytes> ConvertNumber(std::optional<Number> value, CType c_type, ScalarFormat format) {
  Bytes element(format.size);
  if (!value || !ConvertScalar(GetScalarFormat(c_type, GetNativeAbi()),
                               reinterpret_cast<const uint8_t*>(&*value), format, element.data())) {
    return std::nullopt;
  }
  return element;
}

}  // namespace

TypedArray MakeEmptyArray(CType c_type, ByteOrder byte_order) {
  return {c_type, GetScalarFormat(c_type, {.byte_order = byte_order})};
}

std::optional<Bytes> ParseElement(ScalarFormat format, std::string_view text) {
  if (format.encoding == Encoding::kBinary32)
    return ConvertNumber(ParseNumber<float>(text), CType::kFloat, format);
  if (format.is_float()) return ConvertNumber(ParseNumber<double>(text), CType::kDouble, format);
  if (text.ends_with(".0")) text.remove_suffix(2);
  if (text.starts_with('-')) return ConvertNumber(ParseNumber<int64_t>(text), CType::kInt64, format);
  return ConvertNumber(ParseNumber<uint64_t>(text), CType::kUint64, format);
}

uint64_t CountElements(std::span<const uint64_t> shape) {
  uint64_t count = 1;
  for (const uint64_t length : shape) {
    if (length > kMaxResultSize / count)
      throw InvalidOutput(
          fmt::format("has the shape {}, which exceeds the limit of a result", fmt::join(shape, "x")));
    count *= std::max<uint64_t>(length, 1);
  }
  return std::ranges::count(shape, 0) > 0 ? 0 : count;
}

}  // namespace metacomm
