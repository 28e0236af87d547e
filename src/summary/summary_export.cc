#include "summary/summary_export.h"

#include <fmt/format.h>

#include <cmath>

#include "export/geotiff/geotiff_file.h"
#include "export/netcdf/grid_mapping.h"
#include "export/netcdf/netcdf_file.h"
#include "table/input/text.h"

namespace metacomm {
namespace {

struct SummaryAxis {
  int dimension_id = 0;
  std::string auxiliary_name;  // Set if the values are unsorted, which CF forbids a dimension's coordinate.
};

// By SummaryVariable::axis_name; without those that have no values.
std::map<std::string, SummaryAxis> DefineAxes(NetcdfFile& file, NameAllocator& names,
                                              const StatisticsOptions& options) {
  std::map<std::string, SummaryAxis> axes;
  const auto define_axis = [&](const char* name, const char* long_name, const std::vector<double>& values) {
    if (values.empty()) return;
    const std::string unique_name = names.AllocateName(name, "summary_");
    const bool is_monotonic = IsStrictlyMonotonic(values);
    const int dimension_id = file.DefineDimension(
        is_monotonic ? unique_name : names.AllocateName(unique_name + "_index", "summary_"), values.size());
    const int id = file.DefineVariable(unique_name, NC_DOUBLE, {dimension_id}, {});
    file.SetText(id, "long_name", long_name);
    file.WriteValues(id, {0}, {values.size()}, values.data());
    axes[name] = {dimension_id, is_monotonic ? "" : unique_name};
  };
  define_axis("quantile", "probability of the quantile", options.probabilities);
  define_axis("threshold", "threshold of exceedance", options.thresholds);
  define_axis("return_period", "return period in years", options.return_periods);
  return axes;
}

// The fields, with the units whose coordinates they have if these agree.
ExportContents ListCoordinateSources(const SummarySet& summaries) {
  ExportContents contents{summaries.options.is_by_position ? summaries.units : RangeSet()};
  for (const FieldSummary& field : summaries.fields) {
    contents.units.Insert(field.longest_unit_id);
    contents.variable_indices.push_back(field.variable_index);
  }
  return contents;
}

void WriteSummaryAttributes(const SummarySet& summaries, NetcdfFile& file) {
  const uint64_t member_count = summaries.units.size();
  file.SetAttribute(NC_GLOBAL, "member_count", NC_UINT64, 1, &member_count);
  const auto [kind, replacement] = summaries.options.missing_values;
  if (kind != MissingValueRule::Kind::kRefuse)
    file.SetText(NC_GLOBAL, "missing_as",
                 kind == MissingValueRule::Kind::kOmit ? "omit" : fmt::to_string(replacement));
  if (!summaries.options.weight_column.empty())
    file.SetText(NC_GLOBAL, "weight", EscapeUnprintable(summaries.options.weight_column));
}

// Returns the id of the new variable, which still lacks its description.
int WriteStatistic(const SummaryVariable& variable, const std::string& name, const FieldSummary& field,
                   const VariablePlan& plan, const SummaryAxis* axis, NetcdfFile& file) {
  std::vector<int> dimension_ids = plan.dimension_ids;
  std::vector<size_t> shape(field.shape.begin(), field.shape.end());
  std::string coordinate_names = plan.coordinate_names;
  if (axis != nullptr) {
    dimension_ids.insert(dimension_ids.begin(), axis->dimension_id);
    shape.insert(shape.begin(), variable.axis_values.size());
    coordinate_names = TrimWhitespace(fmt::format("{} {}", coordinate_names, axis->auxiliary_name));
  }
  const int id = file.DefineVariable(name, variable.counts ? NC_INT64 : NC_DOUBLE, dimension_ids, {});
  if (!variable.units.empty()) file.SetText(id, "units", variable.units);
  if (!coordinate_names.empty()) file.SetText(id, "coordinates", coordinate_names);
  const double fill_value = NAN;
  if (!variable.counts) file.SetAttribute(id, "_FillValue", NC_DOUBLE, 1, &fill_value);
  const void* values =
      variable.counts ? static_cast<const void*>(variable.counts->data()) : variable.values.data();
  if (!field.statistics.count.empty()) file.WriteValues(id, std::vector<size_t>(shape.size()), shape, values);
  return id;
}

Georeference FindSummaryGeoreference(RunResults& results, const SummarySet& summaries,
                                     const FieldSummary& field) {
  if (!summaries.options.is_by_position)
    return ReadGeoreference(results, field.longest_unit_id, field.variable_index);
  const auto surveys =
      SurveyVariables(results, {summaries.units, results.job_layout().ListCoordinates(field.variable_index)});
  return FindGeoreference(results, summaries.units, field.variable_index,
                          HasConstantMapAxes(results.job_layout(), field.variable_index, surveys));
}

}  // namespace

void WriteNetcdfSummaries(RunResults& results, const SummarySet& summaries,
                          const NetcdfOptions& netcdf_options, const std::string& path) {
  NetcdfFile file(path);
  NameAllocator names;
  const std::map<std::string, SummaryAxis> axes = DefineAxes(file, names, summaries.options.statistics);
  WriteSummaryAttributes(summaries, file);
  const std::vector<VariablePlan> plans =
      DefineSharedCoordinates(results, ListCoordinateSources(summaries), netcdf_options, file, names);
  GridMappingWriter mappings(file, names);
  for (size_t index = 0; index < plans.size(); ++index) {
    const FieldSummary& field = summaries.fields[index];
    const std::string& field_name = results.job_layout().variables()[field.variable_index].name;
    Georeference georeference = FindSummaryGeoreference(results, summaries, field);
    georeference.has_axes &= plans[index].has_constant_map_axes;
    for (const SummaryVariable& variable : field.ListVariables(summaries.options)) {
      if (!variable.axis_name.empty() && variable.axis_values.empty()) continue;
      const std::string name =
          names.AllocateName(fmt::format("{}_{}", MakeCfName(field_name), variable.name), "summary_");
      const int id =
          WriteStatistic(variable, name, field, plans[index],
                         variable.axis_name.empty() ? nullptr : &axes.at(variable.axis_name), file);
      file.SetText(id, "long_name", fmt::format("{} of {} over the members", variable.name, field_name));
      for (const char* key : {kReferenceSystemAttribute, kGridTransformAttribute}) {
        if (const std::string text = GetCommonAttribute(results, field.variable_index, key); !text.empty())
          file.SetText(id, key, EscapeUnprintable(text));
      }
      mappings.AttachMapping(id, georeference);
    }
  }
  file.Close();
}

void WriteGeotiffSummaries(RunResults& results, const SummarySet& summaries, const std::string& path) {
  GeotiffDescription description{.missing_value = GetFillValue(NC_DOUBLE)};
  std::vector<SummaryVariable> variables;
  for (const FieldSummary& field : summaries.fields) {
    const std::string field_name = MakeCfName(results.job_layout().variables()[field.variable_index].name);
    const Georeference georeference = FindSummaryGeoreference(results, summaries, field);
    for (const SummaryVariable& variable : field.ListVariables(summaries.options)) {
      const auto add_bands = [&](const std::string& suffix) {
        description.AddBands(field_name + '_' + variable.name, suffix,
                             variable.units == "1" ? "" : variable.units, field.shape, georeference);
      };
      if (variable.axis_name.empty()) add_bands("");
      for (const double value : variable.axis_values)
        add_bands(fmt::format(" {}={}", variable.axis_name, value));
      variables.push_back(variable);
    }
  }
  GeotiffFile file(path, description);
  for (const SummaryVariable& variable : variables) {
    std::vector<double> counts;
    if (variable.counts) counts.assign(variable.counts->begin(), variable.counts->end());
    const std::span<const double> values = variable.counts ? counts : variable.values;
    file.WriteBands({reinterpret_cast<const uint8_t*>(values.data()), values.size_bytes()});
  }
  file.Close();
}

}  // namespace metacomm
