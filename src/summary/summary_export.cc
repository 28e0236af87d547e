#include "summary/summary_export.h"

#include <fmt/format.h>

#include <cmath>
#include <numeric>

#include "datatype/field_attributes.h"
#include "export/geotiff/geotiff_file.h"
#include "export/netcdf/grid_mapping.h"
#include "export/netcdf/netcdf_file.h"
#include "table/input/text.h"

namespace metacomm {
namespace {

constexpr uint64_t kMaxSlabValueCount = 1 << 20;

struct SummaryAxis {
  int dimension_id = 0;
  std::string auxiliary_name;  // Set if the values are unsorted, which CF forbids a dimension's coordinate.
};

// By SummaryVariable::axis_name; without those that have no values.
std::map<std::string, SummaryAxis> DefineAxes(NetcdfFile& file, NameAllocator& names,
                                              const SummaryDefinition& definition,
                                              const SummaryUnits& units) {
  std::map<std::string, SummaryAxis> axes;
  const auto define_axis = [&]<typename Number>(const char* name, const char* long_name,
                                                const std::vector<Number>& values) {
    if (values.empty()) return;
    const std::string unique_name = names.AllocateName(name, "summary_");
    const bool is_monotonic = IsStrictlyMonotonic(values);
    const int dimension_id = file.DefineDimension(
        is_monotonic ? unique_name : names.AllocateName(unique_name + "_index", "summary_"), values.size());
    const int id = file.DefineVariable(unique_name, std::is_integral_v<Number> ? NC_INT64 : NC_DOUBLE,
                                       {dimension_id}, {});
    file.SetText(id, "long_name", long_name);
    file.WriteValues(id, {0}, {values.size()}, values.data());
    axes[name] = {dimension_id, is_monotonic ? "" : unique_name};
  };
  define_axis("quantile", "probability of the quantile", definition.probabilities);
  define_axis("threshold", "threshold of exceedance", definition.thresholds);
  define_axis("return_period", "return period in years", definition.return_periods);
  define_axis("rank", "rank from the largest value",
              std::vector<int64_t>(definition.ranks.begin(), definition.ranks.end()));
  const auto list_rows = [](const RangeSet& unit_ids) {
    std::vector<int64_t> rows;
    unit_ids.ForEach([&](uint64_t unit_id) { rows.push_back(static_cast<int64_t>(unit_id)); });
    return rows;
  };
  define_axis("omitted_row", "failed or blocked row that the summary leaves out", list_rows(units.omitted));
  define_axis("incomplete_row", "row that derives from a group with omitted failed or blocked rows",
              list_rows(units.incomplete));
  return axes;
}

// The fields, with the units whose coordinates they have if these agree.
ExportContents ListCoordinateSources(const SummarySet& summaries) {
  ExportContents contents{summaries.options.is_by_position ? summaries.units.saved : RangeSet()};
  for (const FieldSummary& field : summaries.fields) {
    contents.units.Insert(field.longest_unit_id);
    contents.variable_indices.push_back(field.variable_index);
  }
  return contents;
}

void WriteSummaryAttributes(const SummarySet& summaries, NetcdfFile& file) {
  const uint64_t member_count = summaries.units.saved.size();
  file.SetAttribute(NC_GLOBAL, "member_count", NC_UINT64, 1, &member_count);
  const SummaryDefinition& definition = summaries.options.definition;
  const auto [kind, replacement] = definition.missing_as;
  if (kind != MissingAs::Kind::kRefuse)
    file.SetText(NC_GLOBAL, "missing_as",
                 kind == MissingAs::Kind::kOmit ? "omit" : fmt::to_string(replacement));
  if (definition.IsWeighted()) file.SetText(NC_GLOBAL, "weight", EscapeUnprintable(definition.weight_column));
  if (!definition.group_column.empty())
    file.SetText(NC_GLOBAL, "maximum_by", EscapeUnprintable(definition.group_column));
  if (definition.resolution > 0)
    file.SetAttribute(NC_GLOBAL, "resolution", NC_DOUBLE, 1, &definition.resolution);
}

// Returns the indices of the field's dimensions in the order of the file. GDAL takes the last two for y and
// x.
std::vector<size_t> OrderDimensions(const ResultLayout& layout, const FieldSummary& field) {
  std::vector<size_t> order(field.shape.size());
  std::iota(order.begin(), order.end(), 0);
  const std::string attribute = layout.variables()[field.variable_index].GetAttribute(kDimensionsAttribute);
  const std::vector<std::string_view> names = SplitText(attribute, '/');
  if (names.size() != order.size()) return order;
  std::map<MapAxis, size_t> map_dimensions;
  for (const size_t index : layout.ListCoordinates(field.variable_index)) {
    const ResultVariable& coordinate = layout.variables()[index];
    const auto name = std::ranges::find(names, coordinate.GetAttribute(kDimensionsAttribute));
    if (name != names.end() && ClassifyMapAxis(coordinate) != MapAxis::kNone)
      map_dimensions.try_emplace(ClassifyMapAxis(coordinate), name - names.begin());
  }
  if (map_dimensions.size() < 2 || map_dimensions[MapAxis::kX] == map_dimensions[MapAxis::kY]) return order;
  for (const MapAxis axis : {MapAxis::kY, MapAxis::kX}) {
    std::erase(order, map_dimensions[axis]);
    order.push_back(map_dimensions[axis]);
  }
  return order;
}

struct FileDimension {
  int id = 0;
  size_t length = 0, stride = 0;  // The stride is that in SummaryVariable::values.
};

template <typename Number>
void GatherValues(const double* values, std::span<const FileDimension> dimensions,
                  std::vector<Number>& output) {
  if (dimensions.empty()) return output.push_back(static_cast<Number>(*values));
  for (size_t index = 0; index < dimensions[0].length; ++index, values += dimensions[0].stride) {
    if (dimensions.size() > 1) {
      GatherValues(values, dimensions.subspan(1), output);
    } else {
      output.push_back(static_cast<Number>(*values));
    }
  }
}

// Writes the part of a variable that starts at `start`, in slabs of bounded size.
template <typename Number>
void WriteSlabs(NetcdfFile& file, int variable_id, const SummaryMaps& maps, const double* values,
                std::vector<FileDimension> dimensions, std::vector<size_t> start) {
  std::vector<size_t> shape;
  std::ranges::transform(dimensions, std::back_inserter(shape), &FileDimension::length);
  if (std::accumulate(shape.begin(), shape.end(), uint64_t{1}, std::multiplies()) <= kMaxSlabValueCount) {
    std::vector<Number> slab;
    GatherValues(values, dimensions, slab);
    if (!slab.empty()) file.WriteValues(variable_id, start, shape, slab.data());
    return maps.ReleasePages();
  }
  const size_t index = std::ranges::find_if(shape, [](size_t length) { return length > 1; }) - shape.begin();
  const size_t half_length = dimensions[index].length /= 2;
  WriteSlabs<Number>(file, variable_id, maps, values, dimensions, start);
  dimensions[index].length = shape[index] - half_length;
  start[index] += half_length;
  WriteSlabs<Number>(file, variable_id, maps, values + half_length * dimensions[index].stride, dimensions,
                     start);
}

// Returns the id of the new variable, which still lacks its description.
int WriteStatistic(const SummaryVariable& variable, const std::string& name, const FieldSummary& field,
                   const VariablePlan& plan, std::span<const size_t> order, const SummaryAxis* axis,
                   NetcdfFile& file) {
  std::vector<FileDimension> dimensions;
  std::string coordinate_names = plan.coordinate_names;
  if (axis != nullptr) {
    dimensions.push_back(
        {axis->dimension_id, variable.axis_values.size(), static_cast<size_t>(field.CountElements())});
    coordinate_names = TrimWhitespace(fmt::format("{} {}", coordinate_names, axis->auxiliary_name));
  }
  for (const size_t index : order) {
    const auto lengths = std::span(field.shape).subspan(index);
    dimensions.push_back({plan.dimension_ids[index], static_cast<size_t>(lengths[0]),
                          std::accumulate(lengths.begin() + 1, lengths.end(), size_t{1}, std::multiplies())});
  }
  std::vector<int> dimension_ids;
  std::ranges::transform(dimensions, std::back_inserter(dimension_ids), &FileDimension::id);
  const int id = file.DefineVariable(name, variable.IsCount() ? NC_INT64 : NC_DOUBLE, dimension_ids, {});
  if (const std::string units = variable.GetUnits(field.units); !units.empty())
    file.SetText(id, "units", units);
  if (!coordinate_names.empty()) file.SetText(id, "coordinates", coordinate_names);
  const double fill_value = NAN;
  if (!variable.IsCount()) file.SetAttribute(id, "_FillValue", NC_DOUBLE, 1, &fill_value);
  (variable.IsCount() ? WriteSlabs<int64_t> : WriteSlabs<double>)(file, id, field.maps,
                                                                  variable.values.data(), dimensions,
                                                                  std::vector<size_t>(dimensions.size()));
  return id;
}

Georeference FindSummaryGeoreference(RunResults& results, const SummarySet& summaries,
                                     const FieldSummary& field) {
  if (!summaries.options.is_by_position)
    return ReadGeoreference(results, field.longest_unit_id, field.variable_index);
  const auto surveys = SurveyVariables(
      results, {summaries.units.saved, results.job_layout().ListCoordinates(field.variable_index)});
  return FindGeoreference(results, summaries.units.saved, field.variable_index,
                          HasConstantMapAxes(results.job_layout(), field.variable_index, surveys));
}

}  // namespace

void WriteNetcdfSummaries(RunResults& results, const SummarySet& summaries,
                          const NetcdfOptions& netcdf_options, const std::string& path) {
  NetcdfFile file(path);
  NameAllocator names;
  const std::map<std::string, SummaryAxis> axes =
      DefineAxes(file, names, summaries.options.definition, summaries.units);
  WriteSummaryAttributes(summaries, file);
  const std::vector<VariablePlan> plans =
      DefineSharedCoordinates(results, ListCoordinateSources(summaries), netcdf_options, file, names);
  GridMappingWriter mappings(file, names);
  for (size_t index = 0; index < plans.size(); ++index) {
    const FieldSummary& field = summaries.fields[index];
    const std::string& field_name = results.job_layout().variables()[field.variable_index].name;
    Georeference georeference = FindSummaryGeoreference(results, summaries, field);
    const std::vector<size_t> order = OrderDimensions(results.job_layout(), field);
    georeference.has_axes &= plans[index].has_constant_map_axes;
    for (const SummaryVariable& variable : field.maps.variables()) {
      if (!variable.axis_name.empty() && variable.axis_values.empty()) continue;
      const std::string name =
          names.AllocateName(fmt::format("{}_{}", MakeCfName(field_name), variable.name), "summary_");
      const int id =
          WriteStatistic(variable, name, field, plans[index], order,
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
  for (const FieldSummary& field : summaries.fields) {
    const std::string field_name = MakeCfName(results.job_layout().variables()[field.variable_index].name);
    const Georeference georeference = FindSummaryGeoreference(results, summaries, field);
    for (const SummaryVariable& variable : field.maps.variables()) {
      const std::string units = variable.GetUnits(field.units);
      const auto add_bands = [&](const std::string& suffix) {
        description.AddBands(field_name + '_' + variable.name, suffix, units == "1" ? "" : units, field.shape,
                             georeference);
      };
      if (variable.axis_name.empty()) add_bands("");
      for (const double value : variable.axis_values)
        add_bands(fmt::format(" {}={}", variable.axis_name, value));
    }
  }
  GeotiffFile file(path, description);
  const uint64_t band_size = description.row_count * description.column_count;
  for (const FieldSummary& field : summaries.fields) {
    for (const SummaryVariable& variable : field.maps.variables()) {
      for (uint64_t first = 0; first < variable.values.size(); first += band_size) {
        file.WriteBands({reinterpret_cast<const uint8_t*>(&variable.values[first]),
                         static_cast<size_t>(band_size * sizeof(double))});
        field.maps.ReleasePages();
      }
    }
  }
  file.Close();
}

}  // namespace metacomm
