#include "ensemble/master/result_type_selector.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "datatype/field_attributes.h"
#include "store/stored_field.h"
#include "upgrade/missing_records.h"

namespace metacomm {
namespace {

// With their names, and without coordinates. Any other type than a record is the one field "value".
std::vector<Field> ListDataFields(const TypePtr& type) {
  if (type->kind() != Type::Kind::kRecord) return {{"value", type}};
  std::vector<Field> fields;
  for (size_t index = 0; index < type->fields().size(); ++index) {
    if (!type->fields()[index].attributes.contains(kCoordinateOfAttribute))
      fields.emplace_back(type->fields()[index]).name = type->GetFieldName(index);
  }
  return fields;
}

std::string GetDimensionNames(const Field& field) {
  const auto names = field.attributes.find(kDimensionsAttribute);
  return names == field.attributes.end() ? "" : names->second;
}

bool IsRealNumber(const Type& type) {
  return type.component_count() == 1 && type.c_type() != CType::kChar && type.c_type() != CType::kByte &&
         (type.format().is_float() || type.format().is_integer());
}

bool HaveSameMeaning(const Field& left, const Field& right) {
  const std::string left_names = GetDimensionNames(left), right_names = GetDimensionNames(right);
  if (left.name != right.name || left.precision != right.precision ||
      (!left.units.empty() && !right.units.empty() && left.units != right.units) ||
      left.attributes.contains(kTimeTypeAttribute) != right.attributes.contains(kTimeTypeAttribute) ||
      (!left_names.empty() && !right_names.empty() && left_names != right_names))
    return false;
  const Type *first = left.type.get(), *second = right.type.get();
  for (; first->element() && first->kind() == second->kind() && first->shape() == second->shape();
       first = first->element().get())
    second = second->element().get();
  if (first->element() || first->kind() != second->kind()) return false;
  if (first->kind() == Type::Kind::kRecord)
    return first == left.type.get() ? HaveSameStructure(left.type, right.type)
                                    : HaveSameSignature(*first, *second);
  return first->c_type() == second->c_type() || (IsRealNumber(*first) && IsRealNumber(*second));
}

std::string DescribeResultType(const TypePtr& type) {
  std::string description = DescribeType(*type);
  for (const Field& field : ListDataFields(type)) {
    if (const std::string names = GetDimensionNames(field); !names.empty())
      description += fmt::format(", {} by {}", field.name, names);
    if (!field.units.empty()) description += fmt::format(", {} in {}", field.name, field.units);
  }
  return description;
}

}  // namespace

bool HaveSameStructure(const TypePtr& left, const TypePtr& right) {
  return std::ranges::equal(ListDataFields(left), ListDataFields(right), HaveSameMeaning);
}

TypePtr MakeUndeterminedType() { return Type::MakeRecord({}); }

ResultTypeSelector::ResultTypeSelector(ResultLog& log, const std::string& log_directory) : log_(log) {
  if (const auto type_id =
          upgrade::FindUnrecordedResultType(log.state(), log_directory, MakeUndeterminedType()->id()))
    SetType(*type_id);
}

void ResultTypeSelector::SetType(uint64_t type_id) {
  JobRecord job = log_.state().job.value();
  job.result_type = log_.state().types.at(type_id);
  log_.AppendJob(job);
  accepted_type_ids_ = {type_id};
}

std::optional<std::string> ResultTypeSelector::CheckBatch(const ResultBatch& batch) {
  const LogState& state = log_.state();
  if (state.saved_units.empty()) {
    if (!state.SelectAcceptedUnits(batch).empty()) SetType(batch.type_id);
    return std::nullopt;
  }
  if (accepted_type_ids_.contains(batch.type_id)) return std::nullopt;
  const TypePtr type = RestoreType(ParseType(state.types.at(batch.type_id))),
                job_type = RestoreType(ParseType(state.job->result_type));
  if (!HaveSameStructure(type, job_type)) {
    return fmt::format("the result has the type {}, but the first saved result has {}",
                       DescribeResultType(type), DescribeResultType(job_type));
  }
  accepted_type_ids_.insert(batch.type_id);
  return std::nullopt;
}

}  // namespace metacomm
