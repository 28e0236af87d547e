#include "datatype/abi_converter.h"

#include <algorithm>

namespace metacomm {
namespace {

MemoryTypePtr MakeMemoryType(const Type& type) {
  switch (type.kind()) {
    case Type::Kind::kScalar:
      return MemoryType::MakeScalar(type.c_type());
    case Type::Kind::kArray:
      return MemoryType::MakeArray(MakeMemoryType(*type.element()), type.shape());
    case Type::Kind::kVariableArray:
      return MemoryType::MakeVariableArray(MakeMemoryType(*type.element()));
    case Type::Kind::kRecord:
      break;
  }
  std::vector<MemoryField> fields;
  int64_t offset = 0;
  for (const Field& field : type.fields()) {
    constexpr int64_t kAlignment = alignof(std::max_align_t);
    fields.push_back({field.name, offset, MakeMemoryType(*field.type)});
    offset += (fields.back().type->extent() + kAlignment - 1) / kAlignment * kAlignment;
  }
  return MemoryType::MakeStruct(std::move(fields));
}

}  // namespace

TypePtr ConvertType(const Type& type, const Abi& abi) {
  switch (type.kind()) {
    case Type::Kind::kScalar:
      return Type::MakeScalar(type.c_type(), abi);
    case Type::Kind::kArray:
      return Type::MakeArray(ConvertType(*type.element(), abi), type.shape());
    case Type::Kind::kVariableArray:
      return Type::MakeVariableArray(ConvertType(*type.element(), abi));
    case Type::Kind::kRecord:
      break;
  }
  std::vector<Field> fields = type.fields();
  for (Field& field : fields) {
    const Type* scalar = field.type.get();
    while (scalar->element()) scalar = scalar->element().get();
    if (!field.missing_value.empty() && scalar->format().byte_order != abi.byte_order)
      std::ranges::reverse(field.missing_value);
    field.type = ConvertType(*field.type, abi);
  }
  return Type::MakeRecord(std::move(fields));
}

AbiConverter::AbiConverter(const TypePtr& source_type, const Abi& abi)
    : type_(ConvertType(*source_type, abi)) {
  if (type_->id() == source_type->id()) return;
  const MemoryTypePtr memory_type = MakeMemoryType(*source_type);
  unpacker_.emplace(source_type, memory_type, GetNativeAbi());
  packer_.emplace(memory_type, abi);
  memory_.resize(memory_type->extent() / sizeof(std::max_align_t) + 1);
}

ByteView AbiConverter::Convert(ByteView packed) {
  if (!unpacker_) return packed;
  Arena arena;
  unpacker_->Unpack(packed, memory_.data(), 1, arena);
  converted_.clear();
  packer_->Pack(memory_.data(), 1, converted_);
  return converted_;
}

}  // namespace metacomm
