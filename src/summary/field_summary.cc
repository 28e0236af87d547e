#include "summary/field_summary.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <cstring>

#include "datatype/precision.h"
#include "export/netcdf/netcdf_variable.h"
#include "export/netcdf/result_survey.h"
#include "export/selection.h"
#include "table/input/text.h"

namespace metacomm {
namespace {

// A result takes its packed form, a copy, and its converted values.
constexpr uint64_t kCopiesPerResult = 3;
constexpr uint64_t kOutcomeOverhead = 512;

// Random access to the units of a set by their position in it.
class UnitIndex {
 public:
  explicit UnitIndex(const RangeSet& units) {
    for (const auto& [begin, end] : units.ranges()) {
      runs_.push_back({size_, begin, end});
      size_ += end - begin;
    }
  }

  RangeSet SelectUnits(uint64_t first_index, uint64_t count) const {
    RangeSet units;
    for (auto run = std::prev(std::ranges::upper_bound(runs_, first_index, {}, &Run::first_index)); count > 0;
         ++run) {
      const uint64_t begin = run->begin + (std::max(first_index, run->first_index) - run->first_index);
      const uint64_t length = std::min(count, run->end - begin);
      units.Insert(begin, begin + length);
      count -= length;
    }
    return units;
  }

 private:
  struct Run {
    uint64_t first_index, begin, end;
  };
  std::vector<Run> runs_;
  uint64_t size_ = 0;
};

// Stores the values of `units` in rows of `element_count`, with NaN for those that are missing or that a
// shorter array lacks. Returns the members' own numbers of elements.
template <typename Real>
std::vector<uint64_t> ReadRows(const RunResults& results, const ResultReader& shared_reader,
                               const NetcdfVariable& variable, const RangeSet& units, uint64_t element_count,
                               Real* output) {
  UnitBlock block;
  ResultReader(shared_reader).ScanResults(units, [&](uint64_t unit_id, const StoredResult& result) {
    const ByteView bytes = result.bytes;
    block.outcomes.push_back(
        {unit_id, &results.GetLayout(result.type_id), Bytes(bytes.begin(), bytes.end())});
  });
  const BlockRows rows(block);
  const Slab slab = variable.build_slab(rows);
  std::vector<uint64_t> lengths;
  VisitNumberType(variable.type, [&]<typename Number>(Number fill_value) {
    const bool has_fill_value = !variable.fill_value.empty();
    if (has_fill_value) std::memcpy(&fill_value, variable.fill_value.data(), sizeof fill_value);
    const size_t row_size = slab.numbers.size() / sizeof(Number) / block.outcomes.size();
    for (size_t row = 0; row < block.outcomes.size(); ++row, output += element_count) {
      const Number* values = reinterpret_cast<const Number*>(slab.numbers.data()) + row * row_size;
      const size_t count = lengths.emplace_back(CountElements(rows, row, variable));
      std::transform(values, values + count, output, [=](Number value) {
        return has_fill_value && value == fill_value ? std::numeric_limits<Real>::quiet_NaN()
                                                     : static_cast<Real>(value);
      });
      std::fill(output + count, output + element_count, std::numeric_limits<Real>::quiet_NaN());
    }
  });
  return lengths;
}

[[noreturn]] void RefuseMissingElement(const std::string& name, const std::vector<uint64_t>& shape,
                                       uint64_t index) {
  ResultVariable array{.name_parts = std::vector<std::string>(shape.size() + 1), .shape = shape};
  array.name_parts[0] = name;
  throw Error(
      ErrorCode::kInvalidArgument,
      fmt::format("cannot summarize {}: {} is missing in some members, but not in all. If that means a dry "
                  "cell, give --missing-as 0 (missing_as=0 in Python). To leave those members out of "
                  "that element's statistics, give --missing-as omit",
                  name, array.GetElementName(index)));
}

std::vector<double> ReadWeights(const RunResults& results, const RangeSet& units,
                                const std::string& column_name) {
  if (column_name.empty()) return {};
  const MemberTable* members = results.GetMembers();
  const std::vector<std::string> names =
      members != nullptr ? members->column_names() : std::vector<std::string>();
  const std::optional<size_t> column_index = NameIndex(names).FindName(column_name);
  if (!column_index) {
    throw Error(ErrorCode::kInvalidArgument,
                fmt::format("--weight: the run has no column '{}'; it has: {}", column_name,
                            names.empty() ? "none" : fmt::to_string(fmt::join(names, ", "))));
  }
  std::vector<double> weights;
  units.ForEach([&](uint64_t unit_id) {
    const std::string_view cell = members->GetCell(unit_id, *column_index);
    const double weight = weights.emplace_back(ParseNumber<double>(cell).value_or(NAN));
    if (std::isfinite(weight) && weight >= 0) return;
    throw Error(ErrorCode::kInvalidArgument,
                fmt::format("--weight {}: unit {} has {}; expected a number of at least 0", column_name,
                            unit_id, QuoteText(cell)));
  });
  if (!weights.empty() && std::ranges::max(weights) == 0)
    throw Error(ErrorCode::kInvalidArgument,
                fmt::format("--weight {}: all selected members have the weight 0", column_name));
  return weights;
}

template <typename Real>
ElementStatistics ComputeStatistics(RunResults& results, const NetcdfVariable& variable,
                                    const RangeSet& units, const FieldSummary& summary,
                                    const SummaryOptions& options) {
  const uint64_t element_count = ResultVariable{.shape = summary.shape}.GetElementCount();
  const UnitIndex index(units);
  const LogState& state = results.state();
  const uint64_t mean_size = state.saved_size / std::max<uint64_t>(state.saved_units.size(), 1);
  const uint64_t result_size = std::max(mean_size, element_count * sizeof(Real));
  const ResultReader& reader = results.reader();
  const std::vector<double> weights = ReadWeights(results, units, options.weight_column);
  MissingValueFilter filter(options.missing_values, element_count);
  const auto read_members = [&](uint64_t first_member, uint64_t member_count, Real* rows) {
    const std::vector<uint64_t> lengths = ReadRows(
        results, reader, variable, index.SelectUnits(first_member, member_count), element_count, rows);
    if (const std::optional<uint64_t> element = filter.FilterRows(rows, lengths))
      RefuseMissingElement(results.job_layout().variables()[summary.variable_index].name, summary.shape,
                           *element);
  };
  return ComputeElementStatistics<Real>(
      {units.size(), element_count, kCopiesPerResult * result_size + kOutcomeOverhead, read_members, weights},
      options.statistics);
}

}  // namespace

bool IsNumeric(const ResultVariable& variable) { return !variable.is_text && !variable.format.is_byte(); }

size_t FindNumericVariable(const RunResults& results, const std::string& name) {
  const std::vector<ResultVariable>& variables = results.job_layout().variables();
  std::vector<std::string_view> names;
  for (size_t index = 0; index < variables.size(); ++index) {
    if (!IsNumeric(variables[index])) continue;
    if (variables[index].name == name) return index;
    if (!variables[index].IsCoordinate()) names.push_back(variables[index].name);
  }
  throw Error(
      ErrorCode::kInvalidArgument,
      fmt::format("the results have no numeric field '{}'; they have: {}", name, fmt::join(names, ", ")));
}

std::vector<double> ReadScalarValues(RunResults& results, const RangeSet& units, size_t variable_index) {
  const NetcdfVariable variable = DescribeNumericVariable(results, variable_index);
  std::vector<double> values(units.size());
  const UnitIndex index(units);
  // A result may be large, whatever the field.
  for (size_t row = 0; row < values.size(); ++row)
    ReadRows(results, results.reader(), variable, index.SelectUnits(row, 1), 1, &values[row]);
  return values;
}

FieldSummary SummarizeField(RunResults& results, const RangeSet& units, size_t variable_index,
                            SummaryOptions options) {
  const RangeSet saved_units = units.Intersect(results.state().saved_units);
  // The annotations of other results do not apply.
  const ResultLayout& layout =
      saved_units.empty() ? results.job_layout()
                          : results.GetLayout(results.reader().ReadResult(saved_units.front()).type_id);
  const ResultVariable& source = layout.variables()[variable_index];
  if (const auto difference = FindShapeDifference(results, saved_units, variable_index)) {
    throw Error(ErrorCode::kInvalidArgument,
                fmt::format("cannot summarize {}, even with --by-position: {}. Select members that agree",
                            source.name, *difference));
  }
  if (const auto misalignment =
          options.is_by_position ? std::nullopt : FindMisalignment(results, saved_units, variable_index)) {
    throw Error(ErrorCode::kInvalidArgument,
                fmt::format("cannot summarize {}: {}. Select members that agree, or combine the elements by "
                            "position with --by-position (by_position=True in Python)",
                            source.name, *misalignment));
  }
  const std::vector<double>& periods = options.statistics.return_periods;
  if (!periods.empty() && (options.weight_column.empty() ||
                           !std::ranges::all_of(periods, [](double period) { return period > 0; }))) {
    throw Error(
        ErrorCode::kInvalidArgument,
        "--return-periods needs positive numbers of years, and --weight with each member's annual rate");
  }
  for (double& threshold : options.statistics.thresholds)
    threshold = MatchRoundedValue(threshold, source.precision);
  // The replacement must not exceed a threshold that equals it.
  options.missing_values.replacement =
      MatchRoundedValue(options.missing_values.replacement, source.precision);
  FieldSummary summary{variable_index, saved_units.size(), source.shape, source.units,
                       saved_units.empty() ? 0 : saved_units.front()};
  // Statistics of values in different units have none.
  if (options.is_by_position && results.layouts().size() > 1) {
    results.reader().ScanResults(saved_units, [&](uint64_t, const StoredResult& result) {
      if (results.GetLayout(result.type_id).variables()[variable_index].units != source.units)
        summary.units.clear();
    });
  }
  if (source.is_ragged) {
    const VariableSurvey survey =
        SurveyVariables(results, {saved_units, {variable_index}}).at(variable_index);
    summary.shape.insert(summary.shape.begin(), survey.maximum_length);
    summary.longest_unit_id = survey.longest_unit_id.value_or(summary.longest_unit_id);
  }
  const NetcdfVariable variable = DescribeNumericVariable(results, variable_index);
  summary.statistics = variable.type == NC_FLOAT
                           ? ComputeStatistics<float>(results, variable, saved_units, summary, options)
                           : ComputeStatistics<double>(results, variable, saved_units, summary, options);
  return summary;
}

std::vector<SummaryVariable> FieldSummary::ListVariables(const SummaryOptions& options) const {
  const std::vector<double>& thresholds = options.statistics.thresholds;
  std::vector<SummaryVariable> variables = {
      {"count", "1", "", {}, {}, statistics.count},
      {"mean", units, "", {}, statistics.mean},
      {"standard_deviation", units, "", {}, statistics.standard_deviation},
      {"minimum", units, "", {}, statistics.minimum},
      {"maximum", units, "", {}, statistics.maximum},
      {"quantile", units, "quantile", options.statistics.probabilities, statistics.quantiles},
      {"exceedance", "1", "threshold", thresholds, statistics.exceedance},
      {"exceedance_count", "1", "threshold", thresholds, {}, statistics.exceedance_counts}};
  if (options.weight_column.empty()) return variables;
  variables.push_back({"exceedance_weight", "", "threshold", thresholds, statistics.exceedance_weights});
  variables.push_back(
      {"return_level", units, "return_period", options.statistics.return_periods, statistics.return_levels});
  return variables;
}

}  // namespace metacomm
