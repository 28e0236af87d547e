// Types as the Python client writes them (python/metacomm/_values.py).
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>

#include "datatype/abi_converter.h"

namespace metacomm::python {

// The schema of a field in JSON, if it has wrappers, which a Type cannot express.
constexpr const char* kSchemaAttribute = "python_schema";

// The option `store` names a field inside another one, so no result can be saved.
struct NestedStoreError : Error {
  explicit NestedStoreError(const std::string& message) : Error(ErrorCode::kInvalidArgument, message) {}
};

// Returns the type in the native ABI.
TypePtr ParseSchema(const nlohmann::json& schema);
// `options` has `schema`, and `units` and `precision` by field name. A result that is not a record becomes
// one with the field "value" if it has either. Throws kInvalidArgument if they name a field that it lacks.
TypePtr ParseResultType(const nlohmann::json& options);
nlohmann::json FormatSchema(const Type& type);
nlohmann::json FormatSchema(const Field& field);
// For a logged type: null without stored fields. Otherwise their `names`, with null for each other field, and
// whether the result `is_bare`, which means that it is the value of its one field.
nlohmann::json DescribeStoredFields(const TypePtr& type);

}  // namespace metacomm::python
