// Helpers for the datatype tests and fuzz target.
#pragma once

#include <array>
#include <string>

#include "datatype/packing.h"

namespace metacomm {

constexpr std::array<const char*, 5> kProfileNames{"ppc32", "x86_64", "aarch64", "s390x", "i686"};

inline Bytes ParseHex(const std::string& text) {
  Bytes bytes;
  for (size_t index = 0; index < text.size(); index += 2)
    bytes.push_back(std::stoi(text.substr(index, 2), nullptr, 16));
  return bytes;
}

// Returns the Error that `function` throws, if any.
template <typename Function>
std::optional<Error> CatchError(const Function& function) {
  try {
    function();
  } catch (const Error& error) {
    return error;
  }
  return std::nullopt;
}

// Returns a memory type without padding that has the structure of `type`.
inline MemoryTypePtr MakeMatchingMemoryType(const Type& type, const Abi& layout_abi) {
  switch (type.kind()) {
    case Type::Kind::kScalar:
      return MemoryType::MakeScalar(type.c_type(), layout_abi);
    case Type::Kind::kArray:
      return MemoryType::MakeArray(MakeMatchingMemoryType(*type.element(), layout_abi), type.shape());
    case Type::Kind::kVariableArray:
      return MemoryType::MakeVariableArray(MakeMatchingMemoryType(*type.element(), layout_abi));
    case Type::Kind::kRecord:
      break;
  }
  std::vector<MemoryField> fields;
  int64_t offset = 0;
  for (const Field& field : type.fields()) {
    fields.push_back({field.name, offset, MakeMatchingMemoryType(*field.type, layout_abi), field.units});
    offset += fields.back().type->extent();
  }
  return MemoryType::MakeRecord(offset, std::move(fields));
}

}  // namespace metacomm
