#include "bindings/python/schema.h"

#include <nlohmann/json.hpp>

namespace metacomm::python {
namespace {

using Json = nlohmann::json;

// Marks the field of a record that exists only to hold the annotations of a result that is not a dict.
constexpr const char* kBareValueAttribute = "python_bare_value";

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

// Keeps the annotations of the fields.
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
  for (Field& field : fields) field.type = ConvertType(*field.type, abi);
  return Type::MakeRecord(std::move(fields));
}

// Removes the annotations that it applies from `options`.
TypePtr AnnotateFields(const TypePtr& type, const std::string& prefix, Json& options) {
  if (type->kind() != Type::Kind::kRecord) return type;
  std::vector<Field> fields = type->fields();
  for (size_t index = 0; index < fields.size(); ++index) {
    Field& field = fields[index];
    const std::string name = prefix + type->GetFieldName(index);
    field.type = AnnotateFields(field.type, name + '.', options);
    field.units = options["units"].value(name, "");
    field.precision = options["precision"].value(name, 0.0);
    options["units"].erase(name);
    options["precision"].erase(name);
  }
  return Type::MakeRecord(std::move(fields));
}

}  // namespace

TypePtr ParseSchema(const Json& schema) {
  if (schema.is_string()) {
    const auto name = schema.get<std::string>();
    return Type::MakeScalar(FindCType(name).value(), GetNativeAbi());
  }
  if (schema.at(0) == "list" || schema.at(0) == "fortran") return ParseSchema(schema.at(1));
  if (schema.at(0) == "array") return Type::MakeArray(ParseSchema(schema.at(1)), schema.at(2));
  if (schema.at(0) == "vector") return Type::MakeVariableArray(ParseSchema(schema.at(1)));
  std::vector<Field> fields;
  for (const Json& field : schema.at(1)) fields.push_back({field.at(0), ParseSchema(field.at(1))});
  return Type::MakeRecord(std::move(fields));
}

TypePtr ParseResultType(const Json& options) {
  TypePtr type = ParseSchema(options.at("schema"));
  if (options.at("units").empty() && options.at("precision").empty()) return type;
  if (type->kind() != Type::Kind::kRecord)
    type = Type::MakeRecord({{"value", type, "", 0, {}, {{kBareValueAttribute, ""}}}});
  Json unused_options = options;
  type = AnnotateFields(type, "", unused_options);
  for (const char* option : {"units", "precision"}) {
    if (unused_options[option].empty()) continue;
    throw Error(ErrorCode::kInvalidArgument, std::string(option) + " names the field '" +
                                                 unused_options[option].begin().key() +
                                                 "', which the result " + DescribeType(*type) + " lacks");
  }
  return type;
}

Json FormatSchema(const Type& type) {
  if (type.fields().size() == 1 && type.fields()[0].attributes.contains(kBareValueAttribute))
    return FormatSchema(*type.fields()[0].type);
  switch (type.kind()) {
    case Type::Kind::kScalar:
      return GetCTypeName(type.c_type());
    case Type::Kind::kArray:
      return Json::array({"array", FormatSchema(*type.element()), type.shape()});
    case Type::Kind::kVariableArray:
      return Json::array({"vector", FormatSchema(*type.element())});
    case Type::Kind::kRecord:
      break;
  }
  Json fields = Json::array();
  for (const Field& field : type.fields())
    fields.push_back(Json::array({field.name, FormatSchema(*field.type)}));
  return Json::array({"record", fields});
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

}  // namespace metacomm::python
