#include "summary/field_summary.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <cstring>

#include "datatype/precision.h"
#include "export/netcdf/netcdf_variable.h"
#include "export/netcdf/result_survey.h"
#include "export/selection.h"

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

// Stores the values of `units` in rows of `element_count`, with NaN for those that are missing.
template <typename Real>
void ReadRows(const RunResults& results, const ResultReader& shared_reader, const NetcdfVariable& variable,
              const RangeSet& units, uint64_t element_count, Real* output) {
  UnitBlock block;
  ResultReader(shared_reader).ScanResults(units, [&](uint64_t unit_id, const StoredResult& result) {
    const ByteView bytes = result.bytes;
    block.outcomes.push_back(
        {unit_id, &results.GetLayout(result.type_id), Bytes(bytes.begin(), bytes.end())});
  });
  const BlockRows rows(block);
  const Slab slab = variable.build_slab(rows);
  VisitNumberType(variable.type, [&]<typename Number>(Number fill_value) {
    const bool has_fill_value = !variable.fill_value.empty();
    if (has_fill_value) std::memcpy(&fill_value, variable.fill_value.data(), sizeof fill_value);
    const size_t row_size = slab.numbers.size() / sizeof(Number) / block.outcomes.size();
    for (size_t row = 0; row < block.outcomes.size(); ++row, output += element_count) {
      const Number* values = reinterpret_cast<const Number*>(slab.numbers.data()) + row * row_size;
      const size_t count = CountElements(rows, row, variable);
      std::transform(values, values + count, output, [=](Number value) {
        return has_fill_value && value == fill_value ? std::numeric_limits<Real>::quiet_NaN()
                                                     : static_cast<Real>(value);
      });
      std::fill(output + count, output + element_count, std::numeric_limits<Real>::quiet_NaN());
    }
  });
}

template <typename Real>
ElementStatistics ComputeStatistics(RunResults& results, const NetcdfVariable& variable,
                                    const RangeSet& units, uint64_t element_count,
                                    const StatisticsOptions& options) {
  const UnitIndex index(units);
  const LogState& state = results.state();
  const uint64_t mean_size = state.saved_size / std::max<uint64_t>(state.saved_units.size(), 1);
  const uint64_t result_size = std::max(mean_size, element_count * sizeof(Real));
  const ResultReader& reader = results.reader();
  return ComputeElementStatistics<Real>(
      {units.size(), element_count, kCopiesPerResult * result_size + kOutcomeOverhead,
       [&](uint64_t first_member, uint64_t member_count, Real* rows) {
         ReadRows(results, reader, variable, index.SelectUnits(first_member, member_count), element_count,
                  rows);
       }},
      options);
}

}  // namespace

std::vector<double> ConvertPercentiles(const std::vector<double>& percentiles) {
  const auto is_fraction = [](double value) { return value > 0 && value < 1; };
  const auto is_valid = [](double value) { return value >= 0 && value <= 100; };
  if (!std::ranges::all_of(percentiles, is_valid) ||
      (std::ranges::any_of(percentiles, is_fraction) && std::ranges::max(percentiles) <= 1)) {
    throw Error(ErrorCode::kInvalidArgument,
                fmt::format("the quantiles are {}; expected percentages such as 5,50,95, with one above 1",
                            fmt::join(percentiles, ",")));
  }
  std::vector<double> probabilities = percentiles;
  for (double& probability : probabilities) probability /= 100;
  return probabilities;
}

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

FieldSummary SummarizeField(RunResults& results, const RangeSet& units, size_t variable_index,
                            StatisticsOptions options) {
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
  for (double& threshold : options.thresholds) threshold = MatchRoundedValue(threshold, source.precision);
  FieldSummary summary{variable_index, saved_units.size(), source.shape, source.units};
  // Statistics of values in different units have none.
  if (options.is_by_position && results.layouts().size() > 1) {
    results.reader().ScanResults(saved_units, [&](uint64_t, const StoredResult& result) {
      if (results.GetLayout(result.type_id).variables()[variable_index].units != source.units)
        summary.units.clear();
    });
  }
  uint64_t element_count = source.GetElementCount();
  if (source.is_ragged) {
    const uint64_t length =
        SurveyVariables(results, {saved_units, {variable_index}}).at(variable_index).maximum_length;
    summary.shape.insert(summary.shape.begin(), length);
    element_count *= length;
  }
  // A float that is wider than double is first described as text, and then rounded.
  const std::vector<NetcdfVariable> variables = DescribeResultVariables(results, variable_index);
  const NetcdfVariable& variable = *std::ranges::find_if(variables, [](const NetcdfVariable& other) {
    return other.result_variable_index && other.type != NC_STRING && other.type != NC_CHAR;
  });
  summary.statistics =
      variable.type == NC_FLOAT
          ? ComputeStatistics<float>(results, variable, saved_units, element_count, options)
          : ComputeStatistics<double>(results, variable, saved_units, element_count, options);
  for (const uint64_t count : summary.statistics.exceedance_counts) {
    const uint64_t value_count = summary.statistics.count[summary.exceedance.size() % element_count];
    summary.exceedance.push_back(value_count > 0 ? static_cast<double>(count) / value_count : NAN);
  }
  return summary;
}

}  // namespace metacomm
