#include "summary/field_summary.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <cstring>
#include <ranges>

#include "export/netcdf/netcdf_variable.h"
#include "export/netcdf/result_survey.h"
#include "summary/fold/fold.h"

namespace metacomm {
namespace {

// A result takes its packed form, a copy, and its converted values.
constexpr uint64_t kCopiesPerResult = 3;
constexpr uint64_t kOutcomeOverhead = 512;

// Stores the values of `units` in rows of `element_count`, with NaN for those that are missing or that a
// shorter array lacks. Returns the members' own numbers of elements.
template <typename Real, bool kIsExact = true>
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
        if (has_fill_value && value == fill_value) return std::numeric_limits<Real>::quiet_NaN();
        if constexpr (kIsExact && std::is_integral_v<Number> && sizeof(Number) == 8)
          RequireExactDouble(value);
        return static_cast<Real>(value);
      });
      std::fill(output + count, output + element_count, std::numeric_limits<Real>::quiet_NaN());
    }
  });
  return lengths;
}

// Stores the maximum of a group in `row`, and returns its length.
template <typename Real>
uint64_t ReadGroupMaximum(std::span<const uint64_t> unit_ids, std::span<Real> row,
                          const std::function<uint64_t(uint64_t unit_id, Real* row)>& read_unit) {
  std::ranges::fill(row, NAN);
  std::vector<Real> values(row.size());
  uint64_t length = 0;
  for (const uint64_t unit_id : unit_ids) {
    length = std::max(length, read_unit(unit_id, values.data()));
    std::ranges::transform(row, values, row.begin(),
                           [](Real left, Real right) { return std::fmax(left, right); });
  }
  return length;
}

// The annotations of other results do not apply.
const ResultVariable& GetSourceVariable(RunResults& results, const RangeSet& saved_units,
                                        size_t variable_index) {
  const ResultLayout& layout =
      saved_units.empty() ? results.job_layout()
                          : results.GetLayout(results.reader().ReadResult(saved_units.front()).type_id);
  return layout.variables()[variable_index];
}

// Returns those of `units` whose values are floats, although those of others are wider.
RangeSet ListWidenedFloatUnits(RunResults& results, const RangeSet& units, size_t variable_index) {
  RangeSet float_units;
  const auto is_float = [&](const ResultLayout& layout) {
    return layout.variables()[variable_index].format.encoding == Encoding::kBinary32;
  };
  if (std::ranges::none_of(results.layouts() | std::views::values, is_float)) return float_units;
  results.reader().ScanResults(units, [&](uint64_t unit_id, const StoredResult& result) {
    if (is_float(results.GetLayout(result.type_id))) float_units.Insert(unit_id);
  });
  return float_units;
}

template <typename Real>
SummaryMaps ComputeMaps(RunResults& results, const NetcdfVariable& variable, const SummaryMembers& members,
                        uint64_t element_count, double precision, const RangeSet& float_units,
                        const SummaryOptions& options) {
  const LogState& state = results.state();
  const uint64_t mean_size = state.saved_size / std::max<uint64_t>(state.saved_units.size(), 1);
  const uint64_t result_size = std::max(mean_size, element_count * sizeof(Real));
  const ResultReader& reader = results.reader();
  const auto read_unit = [&](uint64_t unit_id, Real* row) {
    return ReadRows(results, reader, variable, RangeSet::Of(unit_id), element_count, row).at(0);
  };
  const auto read_members = [&](uint64_t first_member, uint64_t member_count, Real* rows, uint64_t* lengths) {
    RangeSet units;  // Those that are members by themselves come first, and are read together.
    for (uint64_t row = 0; row < member_count; ++row) {
      const std::span<const uint64_t> unit_ids = members.GetUnits(first_member + row);
      if (members.has_groups() || unit_ids.empty()) {
        lengths[row] =
            ReadGroupMaximum<Real>(unit_ids, std::span(rows + row * element_count, element_count), read_unit);
      } else {
        units.Insert(unit_ids[0]);
      }
    }
    if (!units.empty())
      std::ranges::copy(ReadRows(results, reader, variable, units, element_count, rows), lengths);
  };
  const auto has_floats = [&](uint64_t member_index) {
    const std::span<const uint64_t> unit_ids = members.GetUnits(member_index);
    return !unit_ids.empty() &&
           std::ranges::all_of(unit_ids, [&](uint64_t unit_id) { return float_units.Contains(unit_id); });
  };
  return ComputeElementStatistics<Real>(
      {members.size(), element_count, kCopiesPerResult * result_size + kOutcomeOverhead, read_members,
       members.weights(), precision, has_floats},
      options.definition, options.resources);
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
  std::vector<double> values;
  // A result may be large, whatever the field.
  units.ForEach([&](uint64_t unit_id) {
    ReadRows<double, false>(results, results.reader(), variable, RangeSet::Of(unit_id), 1,
                            &values.emplace_back());
  });
  return values;
}

FieldSummary DescribeField(RunResults& results, const RangeSet& saved_units, size_t variable_index,
                           bool is_by_position) {
  const ResultVariable& source = GetSourceVariable(results, saved_units, variable_index);
  if (const auto difference = FindShapeDifference(results, saved_units, variable_index)) {
    throw Error(ErrorCode::kInvalidArgument,
                fmt::format("cannot summarize {}, even with --by-position: {}. Select members that agree",
                            source.name, *difference));
  }
  if (const auto misalignment =
          is_by_position ? std::nullopt : FindMisalignment(results, saved_units, variable_index)) {
    throw Error(ErrorCode::kInvalidArgument,
                fmt::format("cannot summarize {}: {}. Select members that agree, or combine the elements by "
                            "position with --by-position (by_position=True in Python)",
                            source.name, *misalignment));
  }
  FieldSummary summary{variable_index, saved_units.size(), source.shape, source.units,
                       saved_units.empty() ? 0 : saved_units.front()};
  // Statistics of values in different units have none.
  if (is_by_position && results.layouts().size() > 1) {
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
  return summary;
}

void RefuseMissingElement(const std::string& field_name, const std::vector<uint64_t>& shape, uint64_t index) {
  ResultVariable array{.name_parts = std::vector<std::string>(shape.size() + 1), .shape = shape};
  array.name_parts[0] = field_name;
  throw Error(
      ErrorCode::kInvalidArgument,
      fmt::format(
          "cannot summarize {}: {} is missing in some members, but not in all. If that means a dry "
          "cell, give --missing-as 0 (missing_as=0 in Python or a study file). To leave those members out of "
          "that element's statistics, give --missing-as omit",
          field_name, array.GetElementName(index)));
}

FieldSummary SummarizeField(RunResults& results, const SummaryUnits& units, size_t variable_index,
                            const SummaryOptions& options) {
  FieldSummary summary = DescribeField(results, units.saved, variable_index, options.is_by_position);
  CheckSummaryDefinition(options.definition, false);
  const SummaryMembers members(options.definition, results.GetMembers(), units);
  if (!options.accepts_zero_weight) members.CheckTotalWeight(options.definition);
  const ResultVariable& source = GetSourceVariable(results, units.saved, variable_index);
  const NetcdfVariable variable = DescribeNumericVariable(results, variable_index);
  const auto compute_maps = variable.type == NC_FLOAT ? ComputeMaps<float> : ComputeMaps<double>;
  const RangeSet float_units =
      variable.type == NC_FLOAT ? RangeSet() : ListWidenedFloatUnits(results, units.saved, variable_index);
  try {
    summary.maps = compute_maps(results, variable, members, summary.CountElements(), source.precision,
                                float_units, options);
  } catch (const RefusedElement& element) {
    RefuseMissingElement(source.name, summary.shape, element.index);
  }
  return summary;
}

}  // namespace metacomm
