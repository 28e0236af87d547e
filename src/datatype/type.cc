#include "datatype/type.h"

#include <algorithm>
#include <array>
#include <bit>
#include <charconv>
#include <set>

#include "base/byte_stream.h"
#include "base/checksum.h"
#include "datatype/precision.h"

namespace metacomm {
namespace {

// Version 2 adds the annotations of fields. A type without any has version 1, and so keeps its id.
constexpr uint8_t kPlainVersion = 1;
constexpr uint8_t kAnnotatedVersion = 2;

[[noreturn]] void ThrowInvalidType(const std::string& reason) {
  throw Error(ErrorCode::kInvalidArgument, "invalid type: " + reason);
}

uint64_t MultiplyWithinLimit(uint64_t left, uint64_t right) {
  if (left > kMaxPackedSize || right > kMaxPackedSize || (right != 0 && left > kMaxPackedSize / right)) {
    ThrowInvalidType("an array exceeds " + std::to_string(kMaxPackedSize) + " bytes or elements");
  }
  return left * right;
}

bool IsValidFormat(CType c_type, ScalarFormat format) {
  if (format.encoding > Encoding::kDoubleDouble || format.byte_order > ByteOrder::kLittle) return false;
  const ScalarFormat reference = GetScalarFormat(c_type, Abi{});
  if (reference.is_float()) return format.is_float() && format.size == GetFloatSize(format.encoding);
  if (reference.is_integer() ? !format.is_integer() : format.encoding != reference.encoding) return false;
  return std::has_single_bit(format.size) && format.size <= (format.is_byte() ? 1 : 8);
}

void CheckAnnotations(const Field& field) {
  const Type* scalar = field.type.get();
  while (scalar->element()) scalar = scalar->element().get();
  const bool is_scalar = scalar->kind() == Type::Kind::kScalar;
  if (std::bit_cast<uint64_t>(field.precision) != 0 &&
      !(IsValidPrecision(field.precision) && is_scalar && CanHavePrecision(scalar->format())))
    ThrowInvalidType("field '" + field.name +
                     "': a precision must be from 1e-200 to 1e200, and needs the type float or double");
  if (!field.missing_value.empty() && (!is_scalar || field.missing_value.size() != scalar->format().size))
    ThrowInvalidType("field '" + field.name + "': the missing value does not have the field's type");
}

void WriteAnnotations(const Field& field, ByteWriter& writer) {
  writer.WriteFixed(std::bit_cast<uint64_t>(field.precision));
  writer.WriteString(AsText(field.missing_value));
  writer.WriteVarint(field.attributes.size());
  for (const auto& [key, text] : field.attributes) {
    writer.WriteString(key);
    writer.WriteString(text);
  }
}

void ReadAnnotations(ByteReader& reader, Field& field) {
  field.precision = std::bit_cast<double>(reader.ReadFixed<uint64_t>());
  const std::string missing_value(reader.ReadString());
  field.missing_value.assign(missing_value.begin(), missing_value.end());
  for (uint64_t count = reader.ReadVarint(); count > 0; --count) {
    const std::string key(reader.ReadString());
    field.attributes[key] = reader.ReadString();
  }
}

void WriteType(const Type& type, uint8_t version, ByteWriter& writer) {
  if (writer.bytes().size() > kMaxTypeDescriptionSize) return;  // Type::Finish refuses this type.
  writer.WriteFixed(static_cast<uint8_t>(type.kind()));
  switch (type.kind()) {
    case Type::Kind::kScalar:
      writer.WriteFixed(static_cast<uint8_t>(type.c_type()));
      writer.WriteFixed(static_cast<uint8_t>(type.format().encoding));
      writer.WriteFixed(type.format().size);
      writer.WriteFixed(static_cast<uint8_t>(type.format().byte_order));
      break;
    case Type::Kind::kArray:
      writer.WriteVarint(type.shape().size());
      for (const uint64_t length : type.shape()) writer.WriteVarint(length);
      [[fallthrough]];
    case Type::Kind::kVariableArray:
      WriteType(*type.element(), version, writer);
      break;
    case Type::Kind::kRecord:
      writer.WriteVarint(type.fields().size());
      for (const Field& field : type.fields()) {
        writer.WriteString(field.name);
        writer.WriteString(field.units);
        if (version == kAnnotatedVersion) WriteAnnotations(field, writer);
        WriteType(*field.type, version, writer);
      }
      break;
  }
}

TypePtr ReadType(ByteReader& reader, uint8_t version, size_t depth) {
  if (depth > kMaxTypeDepth) ThrowInvalidType("nesting exceeds " + std::to_string(kMaxTypeDepth) + " levels");
  switch (static_cast<Type::Kind>(reader.ReadFixed<uint8_t>())) {
    case Type::Kind::kScalar: {
      const ByteView bytes = reader.ReadRaw(4);
      return Type::MakeScalar(
          static_cast<CType>(bytes[0]),
          ScalarFormat{static_cast<Encoding>(bytes[1]), bytes[2], static_cast<ByteOrder>(bytes[3])});
    }
    case Type::Kind::kArray: {
      std::vector<uint64_t> shape(reader.ReadVarint(kMaxDimensionCount));
      for (uint64_t& length : shape) length = reader.ReadVarint();
      return Type::MakeArray(ReadType(reader, version, depth + 1), std::move(shape));
    }
    case Type::Kind::kRecord: {
      std::vector<Field> fields;
      for (uint64_t count = reader.ReadVarint(); count > 0; --count) {
        Field& field = fields.emplace_back();
        field.name = reader.ReadString();
        field.units = reader.ReadString();
        if (version == kAnnotatedVersion) ReadAnnotations(reader, field);
        field.type = ReadType(reader, version, depth + 1);
      }
      return Type::MakeRecord(std::move(fields));
    }
    case Type::Kind::kVariableArray:
      return Type::MakeVariableArray(ReadType(reader, version, depth + 1));
  }
  ThrowInvalidType("unknown kind");
}

}  // namespace

TypePtr Type::Finish(Type&& type) {
  if (type.depth_ > kMaxTypeDepth)
    ThrowInvalidType("nesting exceeds " + std::to_string(kMaxTypeDepth) + " levels");
  if (type.element_) type.has_annotations_ = type.element_->has_annotations_;
  const Bytes description = SerializeType(type);
  if (description.size() > kMaxTypeDescriptionSize) {
    ThrowInvalidType("its description exceeds " + std::to_string(kMaxTypeDescriptionSize) + " bytes");
  }
  type.id_ = ComputeChecksum(description);
  return std::make_shared<const Type>(std::move(type));
}

TypePtr Type::MakeScalar(CType c_type, const Abi& abi) {
  return MakeScalar(c_type, GetScalarFormat(c_type, abi));
}

TypePtr Type::MakeScalar(CType c_type, ScalarFormat format) {
  if (static_cast<size_t>(c_type) >= kCTypeCount) ThrowInvalidType("unknown C type");
  if (!IsValidFormat(c_type, format)) {
    ThrowInvalidType("unsupported format of " + std::to_string(format.size) + " bytes for " +
                     std::string(GetCTypeName(c_type)));
  }
  if (format.size == 1) format.byte_order = ByteOrder::kBig;
  Type type(Kind::kScalar);
  type.c_type_ = c_type;
  type.format_ = format;
  type.size_ = format.size * GetComponentCount(c_type);
  type.scalar_count_ = 1;
  return Finish(std::move(type));
}

TypePtr Type::MakeArray(TypePtr element, std::vector<uint64_t> shape) {
  if (!element || shape.empty()) ThrowInvalidType("an array needs an element type and a shape");
  if (element->kind() == Kind::kArray) {
    shape.insert(shape.end(), element->shape().begin(), element->shape().end());
    element = TypePtr(element->element());
  }
  if (shape.size() > kMaxDimensionCount) {
    ThrowInvalidType("an array has more than " + std::to_string(kMaxDimensionCount) + " dimensions");
  }
  Type type(Kind::kArray);
  type.element_count_ = 1;
  // Innermost first, so that every row of the array is also within the limit.
  for (auto length = shape.rbegin(); length != shape.rend(); ++length) {
    type.element_count_ = MultiplyWithinLimit(type.element_count_, *length);
    type.size_ = MultiplyWithinLimit(type.element_count_, element->size());
  }
  type.scalar_count_ = type.element_count_ * element->scalar_count();
  type.has_fixed_size_ = element->has_fixed_size();
  type.depth_ = element->depth_ + 1;
  type.element_ = std::move(element);
  type.shape_ = std::move(shape);
  // Rules out arrays whose elements take time to visit but occupy no bytes.
  if (!type.has_fixed_size_ && type.size_ == 0)
    ThrowInvalidType("an array of variable-length elements has length 0");
  return Finish(std::move(type));
}

TypePtr Type::MakeRecord(std::vector<Field> fields) {
  Type type(Kind::kRecord);
  std::set<std::string_view> names;
  for (const Field& field : fields) {
    if (!field.type) ThrowInvalidType("field '" + field.name + "' has no type");
    if (!field.name.empty() && !names.insert(field.name).second) {
      ThrowInvalidType("duplicate field name '" + field.name + "'");
    }
    type.size_ += field.type->size();
    if (type.size_ > kMaxPackedSize)
      ThrowInvalidType("a record exceeds " + std::to_string(kMaxPackedSize) + " bytes");
    type.scalar_count_ += field.type->scalar_count();
    type.has_fixed_size_ &= field.type->has_fixed_size();
    CheckAnnotations(field);
    type.has_annotations_ |= field.type->has_annotations_ || field.precision > 0 ||
                             !field.missing_value.empty() || !field.attributes.empty();
    type.depth_ = std::max(type.depth_, field.type->depth_ + 1);
  }
  type.fields_ = std::move(fields);
  return Finish(std::move(type));
}

TypePtr Type::MakeVariableArray(TypePtr element) {
  if (!element || element->size() == 0)
    ThrowInvalidType("a variable-length array needs an element of nonzero size");
  Type type(Kind::kVariableArray);
  type.has_fixed_size_ = false;
  type.size_ = kArrayLengthSize;
  type.depth_ = element->depth_ + 1;
  type.element_ = std::move(element);
  return Finish(std::move(type));
}

std::string Type::GetFieldName(size_t index) const {
  return fields_[index].name.empty() ? "field_" + std::to_string(index) : fields_[index].name;
}

Bytes SerializeType(const Type& type) {
  ByteWriter writer;
  const uint8_t version = type.has_annotations() ? kAnnotatedVersion : kPlainVersion;
  writer.WriteFixed(version);
  WriteType(type, version, writer);
  return writer.TakeBytes();
}

TypePtr ParseType(ByteView description) {
  try {
    if (description.size() > kMaxTypeDescriptionSize) {
      ThrowInvalidType("its description exceeds " + std::to_string(kMaxTypeDescriptionSize) + " bytes");
    }
    ByteReader reader(description);
    const auto version = reader.ReadFixed<uint8_t>();
    if (version != kPlainVersion && version != kAnnotatedVersion)
      ThrowInvalidType("format version is " + std::to_string(version) + "; expected 1 or 2");
    TypePtr type = ReadType(reader, version, 1);
    if (type->id() != ComputeChecksum(description)) ThrowInvalidType("its description is not canonical");
    return type;
  } catch (const Error& error) {
    throw Error(ErrorCode::kProtocol, std::string("cannot parse type description: ") + error.what());
  }
}

bool HaveSameSignature(const Type& left, const Type& right) {
  if (left.kind() != right.kind() || left.c_type() != right.c_type() || left.shape() != right.shape())
    return false;
  if (left.element()) return HaveSameSignature(*left.element(), *right.element());
  return std::ranges::equal(left.fields(), right.fields(), [](const Field& first, const Field& second) {
    return first.name == second.name && first.precision == second.precision &&
           HaveSameSignature(*first.type, *second.type);
  });
}

std::string DescribeType(const Type& type) {
  constexpr size_t kMaxRecordTextSize = 1000;
  switch (type.kind()) {
    case Type::Kind::kScalar:
      return std::string(GetCTypeName(type.c_type()));
    case Type::Kind::kVariableArray:
      return DescribeType(*type.element()) + "[]";
    case Type::Kind::kArray: {
      std::string text = DescribeType(*type.element());
      for (const uint64_t length : type.shape()) text += "[" + std::to_string(length) + "]";
      return text;
    }
    case Type::Kind::kRecord:
      break;
  }
  std::string text = "{";
  for (const Field& field : type.fields()) {
    if (text.size() > kMaxRecordTextSize) return text + ", ...}";
    if (text.size() > 1) text += ", ";
    if (!field.name.empty()) text += field.name + ": ";
    text += DescribeType(*field.type);
    if (field.precision == 0) continue;
    std::array<char, 32> digits{};
    text.append(" with precision ")
        .append(digits.data(), std::to_chars(digits.begin(), digits.end(), field.precision).ptr);
  }
  return text + "}";
}

}  // namespace metacomm
