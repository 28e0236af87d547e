// Loops over the values of an array, with the processor's own conversion where it has the format.
#pragma once

#include <cstring>

#include "datatype/scalar.h"
#include "table/output/typed_array.h"

namespace metacomm {

template <typename Number, typename Visitor>
void VisitNativeValues(ByteView elements, Visitor& visit) {
  for (size_t offset = 0; offset < elements.size(); offset += sizeof(Number)) {
    Number number;
    std::memcpy(&number, elements.data() + offset, sizeof number);
    visit(offset, std::optional(static_cast<double>(number)));
  }
}

// Calls visit(offset, value) for each element, with the result of ReadDouble. It may overwrite that element.
template <typename Visitor>
void VisitElementValues(const TypedArray& array, Visitor visit) {
  const ScalarFormat format = array.format;
  const ByteView elements = array.elements;
  if (format.byte_order == kNativeByteOrder) {
    const bool is_signed = format.encoding == Encoding::kSigned;
    const size_t integer_size = is_signed || format.encoding == Encoding::kUnsigned ? format.size : 0;
    if (format.encoding == Encoding::kBinary32) return VisitNativeValues<float>(elements, visit);
    if (format.encoding == Encoding::kBinary64) return VisitNativeValues<double>(elements, visit);
    if (integer_size == 1)
      return is_signed ? VisitNativeValues<int8_t>(elements, visit)
                       : VisitNativeValues<uint8_t>(elements, visit);
    if (integer_size == 2)
      return is_signed ? VisitNativeValues<int16_t>(elements, visit)
                       : VisitNativeValues<uint16_t>(elements, visit);
    if (integer_size == 4)
      return is_signed ? VisitNativeValues<int32_t>(elements, visit)
                       : VisitNativeValues<uint32_t>(elements, visit);
  }
  for (size_t offset = 0; offset < elements.size(); offset += format.size)
    visit(offset, ReadDouble(format, &elements[offset]));
}

}  // namespace metacomm
