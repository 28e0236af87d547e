#include "export/selection.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "datatype/packed_value.h"
#include "datatype/precision.h"
#include "datatype/scalar.h"
#include "table/input/text.h"

namespace metacomm {
namespace {

[[noreturn]] void RefuseOption(const std::string& message) {
  throw Error(ErrorCode::kInvalidArgument, message);
}

// A long double holds both 64-bit integers and doubles exactly.
std::optional<long double> ParseIntegerOrDouble(std::string_view text) {
  if (const auto value = ParseNumber<int64_t>(text)) return *value;
  if (const auto value = ParseNumber<uint64_t>(text)) return *value;
  return ParseNumber<double>(text);
}

// Calls visit_value for each saved unit among `units`, with NaN where the result has no element at `path`, or
// a missing value unless `keeps_markers`.
void ScanField(RunResults& results, const RangeSet& units, const std::string& path, bool keeps_markers,
               const std::function<void(uint64_t unit_id, long double value)>& visit_value) {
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
      return visit_value(unit_id, NAN);
    }
    is_found = true;
    if (field.type->kind() != Type::Kind::kScalar || field.type->component_count() != 1) {
      RefuseOption(fmt::format("field '{0}' has the type {1}; expected one number, such as {0}[0]", path,
                               DescribeType(*field.type)));
    }
    for (const ResultVariable& variable : results.GetLayout(result.type_id).variables()) {
      if (!keeps_markers && !variable.missing_value.empty() &&
          variable.name == path.substr(0, path.find('[')) &&
          std::ranges::equal(variable.missing_value, field.bytes))
        return visit_value(unit_id, NAN);
    }
    const ScalarFormat format = field.type->format();
    const bool is_single_precision = format.is_float() && format.size == sizeof(float);
    if (const auto value = ReadDouble(format, field.bytes.data()); value && !is_single_precision)
      return visit_value(unit_id, *value);
    std::string text;
    AppendScalarText(format, field.bytes.data(), text);
    // A float compares as its exported decimal. Widened, 0.7F would be less than an operand of 0.7.
    if (is_single_precision) return visit_value(unit_id, ParseNumber<double>(text).value_or(NAN));
    visit_value(unit_id, ParseNumber<long double>(text).value_or(NAN));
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

class Condition {
 public:
  explicit Condition(std::string_view text) : text_(text) {
    const size_t begin = text.find_first_of("<>=!");
    const size_t end = text.find_first_not_of("<>=!", begin);
    if (end != std::string_view::npos) operator_ = text.substr(begin, end - begin);
    constexpr std::string_view kOperators[] = {"<", "<=", ">", ">=", "=", "==", "!="};
    if (begin == 0 || std::ranges::count(kOperators, operator_) == 0) {
      RefuseOption(fmt::format("--where: '{}' is not a comparison such as 'nse>=0.6'", text));
    }
    name_ = TrimWhitespace(text.substr(0, begin));
    operand_ = TrimWhitespace(text.substr(end));
    number_ = ParseIntegerOrDouble(operand_);
  }

  RangeSet FilterUnits(RunResults& results, const RangeSet& units) const {
    RangeSet matches;
    const auto [column_index, path, precision] = ResolveName(results, name_);
    if (!number_ && (!column_index || operator_.find_first_of("<>") == 0)) {
      RefuseOption(fmt::format("--where '{}': '{}' is not a number", text_, operand_));
    }
    if (column_index) return FilterByColumn(*results.GetMembers(), *column_index, units);
    const long double number =
        precision > 0 ? MatchRoundedValue(static_cast<double>(*number_), precision) : *number_;
    // A missing value has no order, but equals the marker that the CSV export shows.
    const bool is_equality = operator_.find_first_of("<>") != 0;
    ScanField(results, units, path, is_equality, [&](uint64_t unit_id, long double value) {
      const bool is_nan_match = is_equality && std::isnan(value) && std::isnan(number);
      if (Accepts(is_nan_match ? std::partial_ordering::equivalent : value <=> number))
        matches.Insert(unit_id);
    });
    return matches;
  }

 private:
  RangeSet FilterByColumn(const MemberTable& members, size_t column_index, const RangeSet& units) const {
    const bool is_text = members.IsTextColumn(column_index) && operator_.find_first_of("<>") != 0;
    bool is_comparable = is_text;
    for (uint64_t row = 0; row < members.row_count() && !is_comparable; ++row)
      is_comparable =
          ParseIntegerOrDouble(members.GetCell(row, column_index)).has_value() == number_.has_value();
    if (!is_comparable) {
      RefuseOption(fmt::format("--where '{}': the column has {}, such as '{}'", text_,
                               number_ ? "no numbers, only text" : "only numbers",
                               members.GetCell(0, column_index)));
    }
    RangeSet matches;
    units.ForEach([&](uint64_t unit_id) {
      const std::string_view cell = members.GetCell(unit_id, column_index);
      const auto value = number_ && !is_text ? ParseIntegerOrDouble(cell) : std::nullopt;
      const auto text_order =
          cell == operand_ ? std::partial_ordering::equivalent : std::partial_ordering::unordered;
      if (Accepts(value ? *value <=> *number_ : text_order)) matches.Insert(unit_id);
    });
    return matches;
  }

  bool Accepts(std::partial_ordering order) const {
    if (operator_ == "!=") return !std::is_eq(order);
    if (std::is_eq(order)) return operator_.back() == '=';
    return operator_.front() == '<' ? std::is_lt(order) : operator_.front() == '>' && std::is_gt(order);
  }

  std::string text_, name_, operator_, operand_;
  std::optional<long double> number_;
};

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
    ScanField(results, units, operand.path, false, rank_value);
  }
  RangeSet selected;
  for (const auto& [value, unit_id] : heap) selected.Insert(unit_id);
  return selected;
}

}  // namespace

RangeSet SelectUnits(RunResults& results, const UnitFilter& filter) {
  RangeSet units;
  if (filter.status != "failed") units = results.state().saved_units;
  if (filter.status != "saved") units.Insert(results.state().failed_units);
  if (!filter.unit_list.empty())
    units = units.Intersect(ParseUnitList(filter.unit_list, results.unit_count()));
  for (const std::string& condition : filter.conditions)
    units = Condition(condition).FilterUnits(results, units);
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
    if (index == digest_index ||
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
