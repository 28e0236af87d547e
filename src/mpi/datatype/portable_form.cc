#include "mpi/datatype/portable_form.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "base/checksum.h"
#include "datatype/packed_value.h"
#include "datatype/scalar.h"
#include "mpi/datatype/byte_origin.h"
#include "mpi/datatype/scalar_runs.h"

namespace metacomm::mpi {
namespace {

// Little-endian, with 64-bit long and pointers.
constexpr Abi kPortableAbi{};
constexpr size_t kLongComponentSize = 17;
// Marks the tag of a number that is no long double.
constexpr uint8_t kShortTagBit = 0x80;

bool IsLongDouble(const Type& scalar) {
  return scalar.format().encoding > Encoding::kBinary64 || scalar.c_type() == CType::kLongDouble ||
         scalar.c_type() == CType::kLongDoubleComplex;
}

bool IsTagged(const Type& scalar, PortableForm form) {
  return IsLongDouble(scalar) || (form != PortableForm::kCompact &&
                                  scalar.format().encoding >= Encoding::kSigned && scalar.format().size > 1);
}

bool IsMarked(const Type& scalar, PortableForm form) {
  return form == PortableForm::kMarked && scalar.c_type() == CType::kByte;
}

size_t GetPortableComponentSize(const Type& scalar, PortableForm form) {
  if (IsMarked(scalar, form)) return 2;
  if (IsLongDouble(scalar)) return kLongComponentSize;
  return IsTagged(scalar, form) ? 1 + sizeof(uint64_t) : GetScalarFormat(scalar.c_type(), kPortableAbi).size;
}

uint8_t MakeTag(const Type& scalar) {
  const ScalarFormat format = scalar.format();
  if (IsLongDouble(scalar)) return static_cast<uint8_t>(format.encoding);
  return kShortTagBit | static_cast<uint8_t>(format.is_float() ? Encoding::kBinary64 : format.encoding);
}

// Throws unless `tag` is that of a value that matches `scalar`.
ScalarFormat ParseTag(uint8_t tag, const Type& scalar) {
  const bool is_long = IsLongDouble(scalar);
  const auto encoding = static_cast<Encoding>(is_long ? tag : tag ^ kShortTagBit);
  const bool is_match = is_long ? encoding >= Encoding::kBinary64 && encoding <= Encoding::kDoubleDouble
                        : scalar.format().is_float()
                            ? encoding == Encoding::kBinary64
                            : encoding == Encoding::kSigned || encoding == Encoding::kUnsigned;
  if (!is_match) {
    throw Error(ErrorCode::kInvalidArgument,
                "the packed data has no " + std::string(GetCTypeName(scalar.c_type())) + " at this position");
  }
  const uint8_t size = encoding <= Encoding::kBinary64 ? 8 : encoding == Encoding::kX87 ? 10 : 16;
  return {encoding, size, ByteOrder::kLittle};
}

std::string DescribeRefusal(ScalarFormat source_format, const uint8_t* source, const Type& scalar) {
  std::string text = "value ";
  AppendScalarText(source_format, source, text);
  return text + " of type " + GetFormatName(source_format) + " does not fit " +
         std::string(GetCTypeName(scalar.c_type())) + " (" + GetFormatName(scalar.format()) + ")";
}

}  // namespace

uint64_t GetPortableSize(const Type& type, PortableForm form) {
  if (type.kind() == Type::Kind::kScalar)
    return GetPortableComponentSize(type, form) * type.component_count();
  if (type.kind() == Type::Kind::kArray) return type.element_count() * GetPortableSize(*type.element(), form);
  uint64_t size = 0;
  for (const Field& field : type.fields()) size += GetPortableSize(*field.type, form);
  return size;
}

uint64_t GetPortableSize(const Type& type, uint64_t scalar_count) {
  if (type.scalar_count() == 0) return 0;
  uint64_t size = scalar_count / type.scalar_count() * GetPortableSize(type);
  uint64_t remaining_count = scalar_count % type.scalar_count();
  VisitRuns(type, 1, [&](const Type& scalar, uint64_t count) {
    count = std::min(count, remaining_count);
    size += count * GetPortableSize(scalar);
    remaining_count -= count;
    return remaining_count > 0;
  });
  return size;
}

std::optional<uint64_t> CountScalars(const Type& type, uint64_t portable_size, PortableForm form) {
  if (portable_size == 0) return 0;
  const uint64_t value_size = GetPortableSize(type, form);
  if (value_size == 0) return std::nullopt;
  uint64_t scalar_count = portable_size / value_size * type.scalar_count();
  uint64_t remaining_size = portable_size % value_size;
  VisitRuns(type, 1, [&](const Type& scalar, uint64_t count) {
    const uint64_t whole_count = std::min(count, remaining_size / GetPortableSize(scalar, form));
    scalar_count += whole_count;
    remaining_size -= whole_count * GetPortableSize(scalar, form);
    return whole_count == count;
  });
  return remaining_size == 0 ? std::optional(scalar_count) : std::nullopt;
}

void EncodePortable(const Type& type, ByteView packed, uint8_t* output, PortableForm form) {
  if (packed.empty()) return;
  const uint8_t* source = packed.data();
  VisitRuns(type, packed.size() / type.size(), [&](const Type& scalar, uint64_t count) {
    if (IsMarked(scalar, form)) {
      for (const uint8_t mark = GetOriginMark(); count > 0; --count) {
        *output++ = mark;
        *output++ = *source++;
      }
      return true;
    }
    const ScalarFormat format = scalar.format();
    const bool is_tagged = IsTagged(scalar, form);
    const size_t component_size = GetPortableComponentSize(scalar, form);
    const uint8_t tag = MakeTag(scalar);
    const ScalarFormat portable =
        is_tagged ? ParseTag(tag, scalar) : GetScalarFormat(scalar.c_type(), kPortableAbi);
    if (!is_tagged && format == portable) {
      output = std::copy_n(source, count * scalar.size(), output);
      source += count * scalar.size();
      return true;
    }
    for (uint64_t index = 0; index < count * scalar.component_count(); ++index) {
      if (is_tagged) {
        std::memset(output, 0, component_size);
        *output = tag;
      }
      if (!ConvertScalar(format, source, portable, output + (is_tagged ? 1 : 0))) {
        throw Error(ErrorCode::kConversion,
                    DescribeRefusal(format, source, *Type::MakeScalar(scalar.c_type(), portable)));
      }
      source += format.size;
      output += component_size;
    }
    return true;
  });
}

Bytes DecodePortable(const Type& type, ByteView portable, PortableForm form) {
  if (portable.empty()) return {};
  const std::optional<uint64_t> scalar_count = CountScalars(type, portable.size(), form);
  if (!scalar_count) {
    throw Error(
        ErrorCode::kInvalidArgument,
        std::to_string(portable.size()) + " packed bytes are not values of type " + DescribeType(type));
  }
  const uint64_t value_count = (*scalar_count + type.scalar_count() - 1) / type.scalar_count();
  Bytes packed(value_count * type.size());
  const uint8_t* source = portable.data();
  uint8_t* output = packed.data();
  uint64_t remaining_count = *scalar_count;
  VisitRuns(type, value_count, [&](const Type& scalar, uint64_t count) {
    count = std::min(count, remaining_count);
    remaining_count -= count;
    if (IsMarked(scalar, form)) {
      for (const uint8_t mark = GetOriginMark(); count > 0; --count) {
        if (*source++ != mark) ThrowForeignPackedByte();
        *output++ = *source++;
      }
      return remaining_count > 0;
    }
    const bool is_tagged = IsTagged(scalar, form);
    const size_t value_size = GetPortableComponentSize(scalar, form) - (is_tagged ? 1 : 0);
    ScalarFormat format = GetScalarFormat(scalar.c_type(), kPortableAbi);
    if (!is_tagged && format == scalar.format()) {
      output = std::copy_n(source, count * scalar.size(), output);
      source += count * scalar.size();
      return remaining_count > 0;
    }
    for (uint64_t index = 0; index < count * scalar.component_count(); ++index) {
      if (is_tagged) format = ParseTag(*source++, scalar);
      if (!ConvertScalar(format, source, scalar.format(), output)) {
        const uint64_t offset = output - packed.data();
        const std::string path = LocateOffset(type, packed, offset % type.size()).path;
        throw Error(ErrorCode::kConversion, "element " + std::to_string(offset / type.size()) +
                                                (path.empty() ? "" : ", field " + path) + ": " +
                                                DescribeRefusal(format, source, scalar));
      }
      source += value_size;
      output += scalar.format().size;
    }
    return remaining_count > 0;
  });
  return packed;
}

uint64_t ComputePortableChecksum(const Type* type, ByteView packed, uint64_t seed) {
  const auto is_portable = [](const Type& scalar, uint64_t) {
    return !IsLongDouble(scalar) && scalar.format() == GetScalarFormat(scalar.c_type(), kPortableAbi);
  };
  if (type == nullptr || packed.empty() || VisitRuns(*type, 1, is_portable))
    return ComputeChecksum(packed, seed);
  const uint64_t count = packed.size() / type->size();
  Bytes portable(count * GetPortableSize(*type));
  EncodePortable(*type, packed, portable.data());
  // binary128 holds every long double, except a double-double whose parts are far apart.
  constexpr auto kWidestTag = static_cast<uint8_t>(Encoding::kBinary128);
  uint8_t* position = portable.data();
  VisitRuns(*type, count, [&](const Type& scalar, uint64_t run_length) {
    uint8_t* const end = position + run_length * GetPortableSize(scalar);
    for (; IsLongDouble(scalar) && position != end; position += kLongComponentSize) {
      std::array<uint8_t, kLongComponentSize> widest{kWidestTag};
      if (ConvertScalar(ParseTag(*position, scalar), position + 1, ParseTag(kWidestTag, scalar), &widest[1]))
        std::ranges::copy(widest, position);
    }
    position = end;
    return true;
  });
  return ComputeChecksum(portable, seed);
}

bool HasFormatsOfAbi(const Type& type, const Abi& abi) {
  return VisitRuns(type, 1, [&](const Type& scalar, uint64_t) {
    return scalar.format() == GetScalarFormat(scalar.c_type(), abi);
  });
}

}  // namespace metacomm::mpi
