// Exact operations on one packed real scalar, or on one component of a complex scalar.
#pragma once

#include "datatype/abi.h"

namespace metacomm {

// True if every value has the same bits in both formats, apart from the byte order.
inline bool HaveSameBits(ScalarFormat left, ScalarFormat right) {
  return left.size == right.size && (left.encoding == right.encoding || left.is_byte() || right.is_byte());
}

// The conversion rule for one value. Returns false, and writes nothing, if the destination format cannot hold
// the value exactly. Integers and floats do not convert into each other.
bool ConvertScalar(ScalarFormat source_format, const uint8_t* source, ScalarFormat destination_format,
                   uint8_t* destination);

// Return nullopt unless the result is exactly the stored value. The first two accept integers, booleans and
// bytes; ReadDouble accepts every format.
std::optional<int64_t> ReadInt64(ScalarFormat format, const uint8_t* source);
std::optional<uint64_t> ReadUint64(ScalarFormat format, const uint8_t* source);
std::optional<double> ReadDouble(ScalarFormat format, const uint8_t* source);

// Appends text that identifies the value exactly. Integers, booleans and bytes are decimal; binary32 and
// binary64 are the shortest decimal that round-trips; wider floats are their complete decimal expansion.
// Others: "-0", "inf",
// "-inf", "nan", "-nan", "nan(0x<payload>)", "snan(0x<payload>)" and "invalid(0x<bytes>)".
void AppendScalarText(ScalarFormat format, const uint8_t* source, std::string& output);

}  // namespace metacomm
