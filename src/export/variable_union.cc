#include "export/variable_union.h"

#include <algorithm>

#include "table/output/output_collector.h"

namespace metacomm {
namespace {

void MakeRagged(ResultVariable& variable) {
  if (!variable.is_ragged && !variable.shape.empty()) variable.shape.erase(variable.shape.begin());
  variable.is_ragged = true;
}

void WidenVariable(ResultVariable other, ResultVariable& variable) {
  if (other.GetAttribute(kDimensionsAttribute) != variable.GetAttribute(kDimensionsAttribute))
    variable.attributes.erase(kDimensionsAttribute);
  if (variable.is_ragged == other.is_ragged && variable.shape == other.shape) return;
  if (variable.is_text) {
    // Missing strings are empty.
    variable.shape = {std::max(variable.GetElementCount(), other.GetElementCount())};
    variable.name_parts = {variable.name, ""};
    return;
  }
  MakeRagged(variable);
  MakeRagged(other);
  if (variable.shape == other.shape) return;
  variable.shape.clear();
  variable.attributes.erase(kDimensionsAttribute);
}

}  // namespace

TypePtr InheritAnnotations(const TypePtr& type, const Type& source) {
  if (source.kind() != Type::Kind::kRecord) return type;
  const bool is_record = type->kind() == Type::Kind::kRecord;
  std::vector<Field> fields = is_record ? type->fields() : std::vector<Field>{{"value", type}};
  for (size_t index = 0; index < fields.size(); ++index) {
    Field& field = fields[index];
    for (size_t source_index = 0; source_index < source.fields().size(); ++source_index) {
      if (source.GetFieldName(source_index) != (is_record ? type->GetFieldName(index) : field.name)) continue;
      const Field& other = source.fields()[source_index];
      field.type = InheritAnnotations(field.type, *other.type);
      const bool is_untyped_time = field.units.empty() && field.attributes.contains(kTimeTypeAttribute);
      if (field.units.empty()) field.units = other.units;
      const bool is_plain = field.attributes.size() == field.attributes.count(kCommandLineAttribute) ||
                            field.attributes.contains(kPlainValueAttribute);
      if (is_plain || is_untyped_time) field.attributes = other.attributes;
    }
  }
  return Type::MakeRecord(std::move(fields));
}

std::vector<ResultVariable> UniteVariables(std::span<const ResultLayout> layouts) {
  std::vector<ResultVariable> variables;
  std::vector<size_t> layout_counts;
  std::map<std::pair<std::string, bool>, size_t> indices;
  for (const ResultLayout& layout : layouts) {
    for (const ResultVariable& variable : layout.variables()) {
      const auto [entry, is_new] = indices.try_emplace({variable.name, variable.is_text}, variables.size());
      if (is_new) variables.push_back(variable);
      layout_counts.resize(variables.size());
      ++layout_counts[entry->second];
      WidenVariable(variable, variables[entry->second]);
    }
  }
  for (size_t index = 0; index < variables.size(); ++index) {
    if (layout_counts[index] < layouts.size() && !variables[index].is_text) MakeRagged(variables[index]);
  }
  return variables;
}

}  // namespace metacomm
