// Types as the Python client writes them (python/metacomm/_values.py), and their conversion between ABIs.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>

#include "datatype/packing.h"

namespace metacomm::python {

// Returns the type in the native ABI.
TypePtr ParseSchema(const nlohmann::json& schema);
// `options` has `schema`, and `units` and `precision` by field name. A result that is not a record becomes
// one with the field "value" if it has either. Throws kInvalidArgument if they name a field that it lacks.
TypePtr ParseResultType(const nlohmann::json& options);
nlohmann::json FormatSchema(const Type& type);
nlohmann::json FormatSchema(const Field& field);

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

}  // namespace metacomm::python
