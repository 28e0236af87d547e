#include "summary/summary_export.h"

#include <fmt/format.h>

#include <cmath>

#include "export/netcdf/netcdf_export.h"
#include "export/netcdf/netcdf_file.h"
#include "table/input/text.h"

namespace metacomm {
namespace {

struct Axis {
  int dimension_id = 0;
  size_t length = 0;
  std::string auxiliary_name;  // Set if the values are unsorted, which CF forbids a dimension's coordinate.
};

std::optional<Axis> DefineAxis(NetcdfFile& file, NameAllocator& names, const char* name,
                               const char* long_name, const std::vector<double>& values) {
  if (values.empty()) return std::nullopt;
  const std::string unique_name = names.AllocateName(name, "summary_");
  const bool is_monotonic = IsStrictlyMonotonic(values);
  const int dimension_id = file.DefineDimension(
      is_monotonic ? unique_name : names.AllocateName(unique_name + "_index", "summary_"), values.size());
  const int id = file.DefineVariable(unique_name, NC_DOUBLE, {dimension_id}, {});
  file.SetText(id, "long_name", long_name);
  file.WriteValues(id, {0}, {values.size()}, values.data());
  return Axis{dimension_id, values.size(), is_monotonic ? "" : unique_name};
}

}  // namespace

void ExportSummaries(RunResults& results, const RangeSet& units, const std::vector<size_t>& variable_indices,
                     const StatisticsOptions& options, const std::string& path) {
  NetcdfFile file(path);
  const ExportContents contents{units.Intersect(results.state().saved_units), variable_indices};
  NameAllocator names;
  const auto quantile_axis =
      DefineAxis(file, names, "quantile", "probability of the quantile", options.probabilities);
  const auto threshold_axis =
      DefineAxis(file, names, "threshold", "threshold of exceedance", options.thresholds);
  const uint64_t member_count = contents.units.size();
  file.SetAttribute(NC_GLOBAL, "member_count", NC_UINT64, 1, &member_count);

  for (const VariablePlan& plan : DefineSharedCoordinates(results, contents, file, names)) {
    const FieldSummary summary = SummarizeField(results, contents.units, plan.variable_index, options);
    const std::string& field_name = results.job_layout().variables()[plan.variable_index].name;
    const auto write_statistic = [&]<typename Number>(
                                     const std::string& name, const std::vector<Number>& values,
                                     const std::string& units_text, const std::optional<Axis>& axis = {}) {
      std::vector<int> dimension_ids = plan.dimension_ids;
      std::vector<size_t> shape(summary.shape.begin(), summary.shape.end());
      std::string coordinate_names = plan.coordinate_names;
      if (axis) {
        dimension_ids.insert(dimension_ids.begin(), axis->dimension_id);
        shape.insert(shape.begin(), axis->length);
        coordinate_names = TrimWhitespace(fmt::format("{} {}", coordinate_names, axis->auxiliary_name));
      }
      constexpr bool kIsCount = std::is_integral_v<Number>;
      const std::string variable_name = fmt::format("{}_{}", MakeCfName(field_name), name);
      const int id = file.DefineVariable(names.AllocateName(variable_name, "summary_"),
                                         kIsCount ? NC_INT64 : NC_DOUBLE, dimension_ids, {});
      file.SetText(id, "long_name", fmt::format("{} of {} over the members", name, field_name));
      if (!units_text.empty()) file.SetText(id, "units", units_text);
      for (const char* key : {"crs", "GeoTransform"}) {
        const std::string text = results.job_layout().variables()[plan.variable_index].GetAttribute(key);
        // With --by-position, the members may differ in it.
        const auto agrees = [&](const auto& entry) {
          return entry.second.variables()[plan.variable_index].GetAttribute(key) == text;
        };
        if (!text.empty() && std::ranges::all_of(results.layouts(), agrees))
          file.SetText(id, key, EscapeUnprintable(text));
      }
      if (!coordinate_names.empty()) file.SetText(id, "coordinates", coordinate_names);
      const double fill_value = NAN;
      if (!kIsCount) file.SetAttribute(id, "_FillValue", NC_DOUBLE, 1, &fill_value);
      if (!values.empty()) file.WriteValues(id, std::vector<size_t>(shape.size()), shape, values.data());
    };
    const ElementStatistics& statistics = summary.statistics;
    write_statistic("count", statistics.count, "1");
    write_statistic("mean", statistics.mean, summary.units);
    write_statistic("standard_deviation", statistics.standard_deviation, summary.units);
    write_statistic("minimum", statistics.minimum, summary.units);
    write_statistic("maximum", statistics.maximum, summary.units);
    if (quantile_axis) write_statistic("quantile", statistics.quantiles, summary.units, quantile_axis);
    if (!threshold_axis) continue;
    write_statistic("exceedance", summary.exceedance, "1", threshold_axis);
    write_statistic("exceedance_count", statistics.exceedance_counts, "1", threshold_axis);
  }
  file.Close();
}

}  // namespace metacomm
