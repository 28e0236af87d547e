#include "export/selection.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "datatype/missing_value.h"
#include "datatype/packed_value.h"
#include "export/comparison.h"
#include "table/input/text.h"

namespace metacomm {
namespace {

[[noreturn]] void RefuseOption(const std::string& message) {
  throw Error(ErrorCode::kInvalidArgument, message);
}

// Calls visit_value for each saved unit among `units`, with NaN where the result has no element at `path`.
void ScanField(RunResults& results, const RangeSet& units, const std::string& path,
               const std::function<void(uint64_t unit_id, const FieldNumber& number)>& visit_value) {
  results.IncludeStoredFields({path});
  results.FetchStoredFields(units);
  const bool is_record = results.job_layout().type()->kind() == Type::Kind::kRecord;
  const std::string type_path = !is_record && path.starts_with("value") ? path.substr(5) : path;
  std::optional<std::string> lookup_error;
  bool is_found = false;
  results.reader().ScanResults(units, [&](uint64_t unit_id, const StoredResult& result) {
    PackedValue field;
    try {
      field = LocateField(results.GetLayout(result.type_id).type(), result.bytes, type_path);
    } catch (const Error& error) {
      if (error.code() != ErrorCode::kNotFound) throw;
      lookup_error = error.what();
      return visit_value(unit_id, {NAN});
    }
    is_found = true;
    if (field.type->kind() != Type::Kind::kScalar || field.type->component_count() != 1) {
      RefuseOption(fmt::format("field '{0}' has the type {1}; expected one number, such as {0}[0]", path,
                               DescribeType(*field.type)));
    }
    const auto is_marker_of = [&](const ResultVariable& variable) {
      return variable.name == path.substr(0, path.find('[')) &&
             IsMissingValue(field.type->format(), field.bytes.data(), variable.missing_value);
    };
    visit_value(unit_id, {ReadComparedValue(field.type->format(), field.bytes.data()),
                          std::ranges::any_of(results.GetLayout(result.type_id).variables(), is_marker_of)});
  });
  if (lookup_error && !is_found) RefuseOption(*lookup_error);
}

// What a filter's name refers to: a table column, or else the result field at `path`.
struct Operand {
  std::optional<size_t> column_index;
  std::string path;
  double precision = 0;  // Of a double.
};

// The prefixes are those of the CSV export.
Operand ResolveName(const RunResults& results, const std::string& name) {
  const MemberTable* members = results.GetMembers();
  const auto& variables = results.job_layout().variables();
  const auto find_column = [&](const std::string& column) {
    return members ? NameIndex(members->column_names()).FindName(column) : std::nullopt;
  };
  const auto find_variable = [&](std::string path) {
    for (size_t begin = 0; (begin = path.find('[')) != std::string::npos;)
      path.erase(begin, std::min(path.find(']', begin), path.size()) - begin + 1);
    return std::ranges::find(variables, path, &ResultVariable::name);
  };
  constexpr std::string_view kColumnPrefix = "parameter.", kFieldPrefix = "result.";
  if (const auto column_index = find_column(name)) {
    if (find_variable(name) == variables.end()) return {column_index};
    RefuseOption(fmt::format("'{0}' is both a table column and a result field; write {1}{0} or {2}{0}", name,
                             kColumnPrefix, kFieldPrefix));
  }
  Operand operand{.path = name};
  if (find_variable(name) == variables.end()) {
    if (name.starts_with(kColumnPrefix))
      operand.column_index = find_column(name.substr(kColumnPrefix.size()));
    if (name.starts_with(kFieldPrefix)) operand.path.erase(0, kFieldPrefix.size());
  }
  const auto variable = find_variable(operand.path);
  if (variable != variables.end() && variable->format.size == sizeof(double))
    operand.precision = variable->precision;
  return operand;
}

RangeSet FilterUnits(RunResults& results, const RangeSet& units, const Comparison& comparison) {
  RangeSet matches;
  const Operand operand = ResolveName(results, comparison.name());
  if (operand.column_index) {
    const MemberTable& members = *results.GetMembers();
    comparison.CheckColumn(members, *operand.column_index);
    units.ForEach([&](uint64_t unit_id) {
      if (comparison.AcceptsCell(members, unit_id, *operand.column_index)) matches.Insert(unit_id);
    });
    return matches;
  }
  comparison.CheckNumber();
  ScanField(results, units, operand.path, [&](uint64_t unit_id, const FieldNumber& number) {
    if (comparison.AcceptsNumber(number, operand.precision)) matches.Insert(unit_id);
  });
  return matches;
}

// Ties go to the lower unit id. NaN is never selected.
RangeSet RankUnits(RunResults& results, const RangeSet& units, const UnitFilter& filter) {
  const uint64_t count = std::max(filter.highest_count, filter.lowest_count);
  if (count == 0) RefuseOption("--by needs --highest or --lowest");
  std::vector<std::pair<long double, uint64_t>> heap;
  const auto rank_value = [&](uint64_t unit_id, long double value) {
    if (std::isnan(value)) return;
    heap.emplace_back(filter.highest_count > 0 ? -value : value, unit_id);
    std::ranges::push_heap(heap);
    if (heap.size() <= count) return;
    std::ranges::pop_heap(heap);
    heap.pop_back();
  };
  if (const Operand operand = ResolveName(results, filter.ranking_field); operand.column_index) {
    units.ForEach([&](uint64_t unit_id) {
      const std::string_view cell = results.GetMembers()->GetCell(unit_id, *operand.column_index);
      const auto value = ParseIntegerOrDouble(cell);
      if (!value && !cell.empty())
        RefuseOption(fmt::format("--by {}: '{}' is not a number", filter.ranking_field, cell));
      rank_value(unit_id, value.value_or(NAN));
    });
  } else {
    ScanField(results, units, operand.path, [&](uint64_t unit_id, const FieldNumber& number) {
      if (!number.is_missing) rank_value(unit_id, number.value);
    });
  }
  RangeSet selected;
  for (const auto& [value, unit_id] : heap) selected.Insert(unit_id);
  return selected;
}

}  // namespace

RangeSet SelectUnits(RunResults& results, const UnitFilter& filter) {
  RangeSet units;
  if (filter.status.empty() || filter.status == "saved") units = results.state().saved_units;
  if (filter.status.empty()) units.Insert(results.ListUnitsWithoutResult());
  if (filter.status == "failed") units = results.state().failed_units;
  if (const auto& stage = results.stage()) {
    if (filter.status == "skipped") units = stage->skipped_units.Subtract(stage->provisional_units);
    if (filter.status == "blocked") units = stage->blocked_units;
    if (filter.status == "provisional") units = stage->provisional_units;
  }
  if (filter.includes_waiting_units) units = {0, results.unit_count()};
  if (!filter.unit_list.empty())
    units = units.Intersect(ParseUnitList(filter.unit_list, results.unit_count()));
  for (const std::string& condition : filter.conditions)
    units = FilterUnits(results, units, Comparison(condition));
  if (!filter.ranking_field.empty()) units = RankUnits(results, units, filter);
  return units;
}

Completeness AssessSelection(const RunResults& results, const UnitFilter& filter) {
  if (filter.unit_list.empty()) return AssessCompleteness(results.state());
  return AssessCompleteness(results.state(), ParseUnitList(filter.unit_list, results.unit_count()));
}

std::vector<size_t> SelectVariables(const RunResults& results, const std::vector<std::string>& field_names) {
  const std::vector<ResultVariable>& variables = results.job_layout().variables();
  std::vector<size_t> indices;
  std::vector<std::string> unmatched_names = field_names;
  std::vector<std::string_view> available_names;
  const std::optional<size_t> digest_index = FindExecutableDigestVariable(results);
  for (size_t index = 0; index < variables.size(); ++index) {
    if (index == digest_index || (results.stage() && variables[index].name.starts_with(kKeptFilePrefix)) ||
        (variables[index].IsCoordinate() && std::ranges::count(field_names, variables[index].name) == 0))
      continue;
    const std::string_view name = available_names.emplace_back(variables[index].name);
    const auto selects = [&](const std::string& field) {
      return name == field || name.starts_with(field + '.');
    };
    if (field_names.empty() || std::ranges::any_of(field_names, selects)) indices.push_back(index);
    std::erase_if(unmatched_names, selects);
  }
  if (!unmatched_names.empty()) {
    const std::map<std::string, StorePolicy> stored_fields = results.ListStoredFields();
    for (const auto& [name, policy] : stored_fields) {
      if (std::ranges::count(available_names, name) == 0) available_names.push_back(name);
    }
    RefuseOption(fmt::format("--fields: the results have no field '{}'; they have {}",
                             unmatched_names.front(), fmt::join(available_names, ", ")));
  }
  return indices;
}

std::optional<size_t> FindExecutableDigestVariable(const RunResults& results) {
  const std::vector<ResultVariable>& variables = results.job_layout().variables();
  const auto variable = std::ranges::find(variables, kExecutableDigestField, &ResultVariable::name);
  if (!results.table_job() || variable == variables.end()) return std::nullopt;
  return variable - variables.begin();
}

RangeSet ParseUnitList(std::string_view text, uint64_t unit_count) {
  RangeSet units;
  for (const std::string_view range : SplitText(text, ',')) {
    const std::vector<std::string_view> bounds = SplitText(range, '-');
    const auto first = ParseNumber<uint64_t>(TrimWhitespace(bounds.front()));
    const auto last = ParseNumber<uint64_t>(TrimWhitespace(bounds.back()));
    if (bounds.size() > 2 || !first || !last || *first > *last)
      RefuseOption(fmt::format("--units: '{}' is not a unit id or a range such as 0-99", range));
    if (*last >= unit_count)
      RefuseOption(
          fmt::format("--units: unit {} does not exist; the run has {} units, from id 0", *last, unit_count));
    units.Insert(*first, *last + 1);
  }
  return units;
}

std::string FormatUnitList(const RangeSet& units, size_t maximum_range_count) {
  std::vector<std::string> ranges;
  for (const auto& [begin, end] : units.ranges()) {
    if (ranges.size() == maximum_range_count) {
      ranges.emplace_back("...");
      break;
    }
    ranges.push_back(end - begin == 1 ? std::to_string(begin) : fmt::format("{}-{}", begin, end - 1));
  }
  return fmt::format("{}", fmt::join(ranges, ","));
}

}  // namespace metacomm
