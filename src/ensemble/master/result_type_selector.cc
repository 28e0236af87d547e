#include "ensemble/master/result_type_selector.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "datatype/field_attributes.h"
#include "result_log/reader/result_reader.h"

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

bool HaveOneSignature(const std::map<uint64_t, SharedBytes>& types) {
  return types.size() <= 1 || std::ranges::all_of(types, [&](const auto& entry) {
           return HaveSameStructure(ParseType(entry.second), ParseType(types.begin()->second));
         });
}

ResultTypeSelector::ResultTypeSelector(const LogState& state, std::string log_directory)
    : log_directory_(std::move(log_directory)), earlier_units_(state.saved_units) {
  const TypePtr job_type = ParseType(state.job->result_type);
  if (job_type->id() != MakeUndeterminedType()->id()) type_ = job_type;
}

void ResultTypeSelector::AddResults(uint64_t type_id, const RangeSet& units) {
  // A unit that was retried may have had another type before.
  earlier_units_.Erase(units);
  for (auto& [other_id, other_units] : unchecked_units_) other_units.Erase(units);
  unchecked_units_[type_id].Insert(units);
}

void ResultTypeSelector::AddEarlierResults(const LogState& state) {
  const RangeSet units = std::exchange(earlier_units_, {});
  if (HaveOneSignature(state.types)) return AddResults(state.types.begin()->first, units);
  ResultReader(GetPosixFileSystem(), log_directory_)
      .ScanResults(units, [&](uint64_t unit_id, const StoredResult& result) {
        unchecked_units_[result.type_id].Insert(unit_id);
      });
}

const TypePtr& ResultTypeSelector::GetType(const LogState& state, uint64_t type_id) {
  TypePtr& type = parsed_types_[type_id];
  if (!type) type = ParseType(state.types.at(type_id));
  return type;
}

void ResultTypeSelector::DecideType(ResultLog& log) {
  const RangeSet candidates = RangeSet(0, log.state().job->unit_count).Subtract(log.state().failed_units);
  for (const auto& [type_id, units] : unchecked_units_) {
    if (!candidates.empty() && units.Contains(candidates.front())) type_ = GetType(log.state(), type_id);
  }
  if (!type_) return;
  JobRecord job = *log.state().job;
  job.result_type = SerializeType(*type_);
  log.AppendJob(job);
}

void ResultTypeSelector::CheckResults(ResultLog& log, MasterNode& node, TimePoint now) {
  if (!earlier_units_.empty()) AddEarlierResults(log.state());
  if (unchecked_units_.empty()) return;
  if (!type_) DecideType(log);
  if (!type_ || (now < next_check_time_ && !node.HasAllOutcomes(log.state().job->unit_count))) return;
  for (const auto& [type_id, units] : std::exchange(unchecked_units_, {})) {
    const TypePtr& type = GetType(log.state(), type_id);
    if (units.empty() || HaveSameStructure(type, type_)) continue;
    node.ReplaceByFailures(
        units.Intersect(log.state().saved_units),
        fmt::format("the result has the type {}, but the lowest unit that succeeded returned {}",
                    DescribeResultType(type), DescribeResultType(type_)));
    next_check_time_ = now + check_interval_;
    check_interval_ = std::min<Duration>(2 * check_interval_, 1h);
  }
}

}  // namespace metacomm
