#include "mpi/datatype/portable_form.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "base/checksum.h"
#include "datatype/packed_value.h"
#include "datatype/scalar.h"

namespace metacomm::mpi {
namespace {

// Little-endian, with 64-bit long and pointers.
constexpr Abi kPortableAbi{};
constexpr size_t kTaggedComponentSize = 17;

bool IsTagged(const Type& scalar) {
  return scalar.format().encoding > Encoding::kBinary64 || scalar.c_type() == CType::kLongDouble ||
         scalar.c_type() == CType::kLongDoubleComplex;
}

size_t GetPortableComponentSize(const Type& scalar) {
  return IsTagged(scalar) ? kTaggedComponentSize : GetScalarFormat(scalar.c_type(), kPortableAbi).size;
}

// Calls visit(scalar, count) for the runs of equal scalars in `count` values, while it returns true.
template <typename Visitor>
bool VisitRuns(const Type& type, uint64_t count, const Visitor& visit) {
  if (count == 0 || type.size() == 0) return true;
  if (type.kind() == Type::Kind::kScalar) return visit(type, count);
  if (type.kind() == Type::Kind::kArray)
    return VisitRuns(*type.element(), count * type.element_count(), visit);
  if (type.fields().size() == 1) return VisitRuns(*type.fields()[0].type, count, visit);
  for (uint64_t index = 0; index < count; ++index) {
    for (const Field& field : type.fields()) {
      if (!VisitRuns(*field.type, 1, visit)) return false;
    }
  }
  return true;
}

ScalarFormat ParseTag(uint8_t tag) {
  const auto encoding = static_cast<Encoding>(tag);
  if (encoding < Encoding::kBinary64 || encoding > Encoding::kDoubleDouble) {
    throw Error(ErrorCode::kInvalidArgument, "the packed data has no long double at this position");
  }
  const uint8_t size = encoding == Encoding::kBinary64 ? 8 : encoding == Encoding::kX87 ? 10 : 16;
  return {encoding, size, ByteOrder::kLittle};
}

std::string DescribeRefusal(ScalarFormat source_format, const uint8_t* source, const Type& scalar) {
  std::string text = "value ";
  AppendScalarText(source_format, source, text);
  return text + " of type " + GetFormatName(source_format) + " does not fit " +
         std::string(GetCTypeName(scalar.c_type())) + " (" + GetFormatName(scalar.format()) + ")";
}

}  // namespace

uint64_t GetPortableSize(const Type& type) {
  if (type.kind() == Type::Kind::kScalar) return GetPortableComponentSize(type) * type.component_count();
  if (type.kind() == Type::Kind::kArray) return type.element_count() * GetPortableSize(*type.element());
  uint64_t size = 0;
  for (const Field& field : type.fields()) size += GetPortableSize(*field.type);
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

std::optional<uint64_t> CountScalars(const Type& type, uint64_t portable_size) {
  if (portable_size == 0) return 0;
  const uint64_t value_size = GetPortableSize(type);
  if (value_size == 0) return std::nullopt;
  uint64_t scalar_count = portable_size / value_size * type.scalar_count();
  uint64_t remaining_size = portable_size % value_size;
  VisitRuns(type, 1, [&](const Type& scalar, uint64_t count) {
    const uint64_t whole_count = std::min(count, remaining_size / GetPortableSize(scalar));
    scalar_count += whole_count;
    remaining_size -= whole_count * GetPortableSize(scalar);
    return whole_count == count;
  });
  return remaining_size == 0 ? std::optional(scalar_count) : std::nullopt;
}

void EncodePortable(const Type& type, ByteView packed, uint8_t* output) {
  if (packed.empty()) return;
  const uint8_t* source = packed.data();
  VisitRuns(type, packed.size() / type.size(), [&](const Type& scalar, uint64_t count) {
    const ScalarFormat format = scalar.format();
    const bool is_tagged = IsTagged(scalar);
    const ScalarFormat portable = is_tagged ? ParseTag(static_cast<uint8_t>(format.encoding))
                                            : GetScalarFormat(scalar.c_type(), kPortableAbi);
    if (!is_tagged && format == portable) {
      output = std::copy_n(source, count * scalar.size(), output);
      source += count * scalar.size();
      return true;
    }
    for (uint64_t index = 0; index < count * scalar.component_count(); ++index) {
      if (is_tagged) {
        std::memset(output, 0, kTaggedComponentSize);
        *output = static_cast<uint8_t>(format.encoding);
      }
      if (!ConvertScalar(format, source, portable, output + (is_tagged ? 1 : 0))) {
        throw Error(ErrorCode::kConversion,
                    DescribeRefusal(format, source, *Type::MakeScalar(scalar.c_type(), portable)));
      }
      source += format.size;
      output += is_tagged ? kTaggedComponentSize : portable.size;
    }
    return true;
  });
}

Bytes DecodePortable(const Type& type, ByteView portable) {
  if (portable.empty()) return {};
  const std::optional<uint64_t> scalar_count = CountScalars(type, portable.size());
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
    const bool is_tagged = IsTagged(scalar);
    ScalarFormat format = GetScalarFormat(scalar.c_type(), kPortableAbi);
    if (!is_tagged && format == scalar.format()) {
      output = std::copy_n(source, count * scalar.size(), output);
      source += count * scalar.size();
      return remaining_count > 0;
    }
    for (uint64_t index = 0; index < count * scalar.component_count(); ++index) {
      if (is_tagged) format = ParseTag(*source++);
      if (!ConvertScalar(format, source, scalar.format(), output)) {
        const uint64_t offset = output - packed.data();
        const std::string path = LocateOffset(type, packed, offset % type.size()).path;
        throw Error(ErrorCode::kConversion, "element " + std::to_string(offset / type.size()) +
                                                (path.empty() ? "" : ", field " + path) + ": " +
                                                DescribeRefusal(format, source, scalar));
      }
      source += is_tagged ? kTaggedComponentSize - 1 : format.size;
      output += scalar.format().size;
    }
    return remaining_count > 0;
  });
  return packed;
}

uint64_t ComputePortableChecksum(const Type* type, ByteView packed, uint64_t seed) {
  const auto is_portable = [](const Type& scalar, uint64_t) {
    return !IsTagged(scalar) && scalar.format() == GetScalarFormat(scalar.c_type(), kPortableAbi);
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
    for (; IsTagged(scalar) && position != end; position += kTaggedComponentSize) {
      std::array<uint8_t, kTaggedComponentSize> widest{kWidestTag};
      if (ConvertScalar(ParseTag(*position), position + 1, ParseTag(kWidestTag), &widest[1]))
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
