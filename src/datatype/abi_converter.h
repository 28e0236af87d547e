#pragma once

#include <optional>

#include "datatype/packing.h"

namespace metacomm {

// Keeps the annotations of the fields.
TypePtr ConvertType(const Type& type, const Abi& abi);

// Converts packed values of one type to another ABI.
class AbiConverter {
 public:
  AbiConverter(const TypePtr& source_type, const Abi& abi);

  const TypePtr& type() const { return type_; }
  // The result is `packed` itself, or is valid until the next call.
  ByteView Convert(ByteView packed);

 private:
  TypePtr type_;
  std::optional<Unpacker> unpacker_;  // Unset if the formats are the same.
  std::optional<Packer> packer_;
  std::vector<std::max_align_t> memory_;
  Bytes converted_;
};

}  // namespace metacomm
