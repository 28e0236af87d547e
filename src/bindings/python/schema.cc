#include "bindings/python/schema.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "datatype/field_attributes.h"
#include "store/stored_field.h"

namespace metacomm::python {
namespace {

using Json = nlohmann::json;

// Marks the field of a record that exists only to hold the annotations of a result that is not a dict.
constexpr const char* kBareValueAttribute = "python_bare_value";

bool IsWrapper(const Json& schema) {
  return schema.is_array() && schema[0] != "array" && schema[0] != "vector" && schema[0] != "record";
}

// Apart from those in the fields of a record.
bool HasWrapper(const Json& schema) {
  return IsWrapper(schema) || (schema.is_array() && schema[0] == "vector" && HasWrapper(schema.at(1)));
}

Field ParseField(std::string name, const Json& schema) {
  Field field{std::move(name), ParseSchema(schema)};
  if (schema.is_array() && schema[0] == "annotated") {
    const Json annotations = Json::parse(schema.at(2).get<std::string>());
    field.units = annotations.at("units");
    field.missing_value = annotations.at("missing").get<Bytes>();
    field.attributes = annotations.at("attributes");
  } else if (HasWrapper(schema)) {
    field.attributes[kSchemaAttribute] = schema.dump();
  }
  return field;
}

// Removes the annotations that it applies from `options`.
TypePtr AnnotateFields(const TypePtr& type, const std::string& prefix, Json& options) {
  if (type->kind() != Type::Kind::kRecord) return type;
  std::vector<Field> fields = type->fields();
  for (size_t index = 0; index < fields.size(); ++index) {
    Field& field = fields[index];
    const std::string name = prefix + type->GetFieldName(index);
    field.type = AnnotateFields(field.type, name + '.', options);
    // The units of a time say what its integer counts.
    if (!field.attributes.contains(kTimeTypeAttribute)) {
      const std::string units = options["units"].value(name, field.units);
      if (!field.units.empty() && units != field.units) {
        throw Error(
            ErrorCode::kInvalidArgument,
            fmt::format("units has '{}' for the field '{}', whose attrs have '{}'; remove the field from "
                        "units, or convert it and set its attrs",
                        units, name, field.units));
      }
      field.units = units;
    }
    field.precision = options["precision"].value(name, 0.0);
    if (options.contains("store") && options["store"].contains(name)) {
      if (!prefix.empty()) {
        throw NestedStoreError(fmt::format(
            "store names '{}', but only an outermost field can stay at its site; name '{}', or return the "
            "field at the top of the result",
            name, prefix.substr(0, prefix.find('.'))));
      }
      DeclareStorePolicy(field, options["store"][name].get<std::string>());
      options["store"].erase(name);
    }
    options["units"].erase(name);
    options["precision"].erase(name);
  }
  return Type::MakeRecord(std::move(fields));
}

TypePtr ParseAnnotatedType(const Json& options) {
  const Json& schema = options.at("schema");
  Field value = ParseField("value", schema);
  TypePtr type = value.type;
  if (!HasWrapper(schema) && options.at("units").empty() && options.at("precision").empty() &&
      !options.contains("store"))
    return type;
  if (HasWrapper(schema) || type->kind() != Type::Kind::kRecord) {
    value.attributes[kBareValueAttribute] = "";
    type = Type::MakeRecord({std::move(value)});
  }
  Json unused_options = options;
  type = AnnotateFields(type, "", unused_options);
  for (const char* option : {"units", "precision", "store"}) {
    if (unused_options[option].empty()) continue;
    throw Error(ErrorCode::kInvalidArgument, std::string(option) + " names the field '" +
                                                 unused_options[option].begin().key() +
                                                 "', which the result " + DescribeType(*type) + " lacks");
  }
  return type;
}

}  // namespace

TypePtr ParseSchema(const Json& schema) {
  if (schema.is_string()) {
    const auto name = schema.get<std::string>();
    return Type::MakeScalar(FindCType(name).value(), GetNativeAbi());
  }
  if (IsWrapper(schema)) return ParseSchema(schema.at(1));
  if (schema.at(0) == "array") return Type::MakeArray(ParseSchema(schema.at(1)), schema.at(2));
  if (schema.at(0) == "vector") return Type::MakeVariableArray(ParseSchema(schema.at(1)));
  std::vector<Field> fields;
  for (const Json& field : schema.at(1)) fields.push_back(ParseField(field.at(0), field.at(1)));
  return Type::MakeRecord(std::move(fields));
}

TypePtr ParseResultType(const Json& options) {
  TypePtr type = ParseAnnotatedType(options);
  if (!options.contains("command_line")) return type;
  std::vector<Field> fields = type->fields();
  if (fields.empty()) {
    fields.push_back({"value", type});
    fields[0].attributes = {{kBareValueAttribute, ""}, {kPlainValueAttribute, ""}};
  }
  fields[0].attributes[kCommandLineAttribute] = options.at("command_line");
  return Type::MakeRecord(std::move(fields));
}

Json DescribeStoredFields(const TypePtr& type) {
  if (!HasStoredFields(*type)) return nullptr;
  Json names = Json::array();
  for (size_t index = 0; index < type->fields().size(); ++index)
    names.push_back(GetStorePolicy(type->fields()[index]) == StorePolicy::kMaster
                        ? Json()
                        : Json(type->GetFieldName(index)));
  return {{"names", names},
          {"is_bare", RestoreType(type)->fields()[0].attributes.contains(kBareValueAttribute)}};
}

Json FormatSchema(const Field& field) {
  // A schema has no fixed array of bytes, which the reference of a stored field is.
  if (GetStorePolicy(field) != StorePolicy::kMaster && field.type->kind() == Type::Kind::kArray &&
      field.type->element()->c_type() == CType::kByte)
    return Json::array({"array", "uint8_t", field.type->shape()});
  const auto schema = field.attributes.find(kSchemaAttribute);
  return schema == field.attributes.end() ? FormatSchema(*field.type) : Json::parse(schema->second);
}

Json FormatSchema(const Type& type) {
  if (type.fields().size() == 1 && type.fields()[0].attributes.contains(kBareValueAttribute))
    return FormatSchema(type.fields()[0]);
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
  for (const Field& field : type.fields()) fields.push_back(Json::array({field.name, FormatSchema(field)}));
  return Json::array({"record", fields});
}

}  // namespace metacomm::python
