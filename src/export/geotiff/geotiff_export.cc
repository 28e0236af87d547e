#include "export/geotiff/geotiff_export.h"

#include <fmt/format.h>

#include "export/geotiff/geotiff_file.h"
#include "export/netcdf/netcdf_variable.h"
#include "export/netcdf/result_survey.h"

namespace metacomm {
namespace {

size_t SelectMapVariable(const RunResults& results, const std::vector<size_t>& variable_indices) {
  std::vector<size_t> map_indices;
  std::vector<std::string_view> names;
  for (const size_t index : variable_indices) {
    const ResultVariable& variable = results.job_layout().variables()[index];
    const bool is_map = variable.shape.size() + (variable.is_ragged ? 1 : 0) >= 2 ||
                        variable.attributes.contains(kOwnShapeAttribute);
    if (!is_map || variable.is_text || variable.format.is_byte()) continue;
    map_indices.push_back(index);
    names.push_back(variable.name);
  }
  if (map_indices.size() == 1) return map_indices[0];
  throw Error(ErrorCode::kInvalidArgument,
              names.empty()
                  ? "GeoTIFF holds only maps, but no selected field is one; write a .nc or .csv file"
                  : fmt::format("a GeoTIFF export holds one field; give --fields with one of {}",
                                fmt::join(names, ", ")));
}

// The shape that all saved `units` have.
std::vector<uint64_t> FindCommonShape(RunResults& results, const RangeSet& units, size_t variable_index) {
  const ResultVariable& variable = results.job_layout().variables()[variable_index];
  std::optional<std::string> difference = FindShapeDifference(results, units, variable_index);
  if (!difference) difference = FindMisalignment(results, units, variable_index);
  std::vector<uint64_t> shape = variable.shape;
  if (variable.is_ragged) {
    const VariableSurvey survey = SurveyVariables(results, {units, {variable_index}}).at(variable_index);
    shape.insert(shape.begin(), survey.maximum_length);
    if (!difference && survey.total_length != survey.maximum_length * units.size())
      difference = "the members differ in its first length";
  }
  if (!difference) return shape;
  throw Error(ErrorCode::kInvalidArgument,
              fmt::format("cannot write {} as GeoTIFF: {}. Select members that agree, or write a .nc file",
                          variable.name, *difference));
}

}  // namespace

void ExportGeotiff(RunResults& results, const ExportContents& contents, const std::string& path) {
  const RangeSet units = contents.units.Intersect(results.state().saved_units);
  if (units.empty()) throw Error(ErrorCode::kNotFound, "no selected unit has a saved result");
  const size_t index = SelectMapVariable(results, contents.variable_indices);
  const ResultVariable& source = results.job_layout().variables()[index];
  const std::vector<uint64_t> shape = FindCommonShape(results, units, index);
  const NetcdfVariable variable = DescribeNumericVariable(results, index);
  const Georeference georeference = ReadGeoreference(results, units.front(), index);
  GeotiffDescription description{.type = variable.type, .missing_value = variable.fill_value};
  units.ForEach([&](uint64_t unit_id) {
    description.AddBands(source.name, fmt::format(" unit_id={}", unit_id), source.units, shape, georeference);
  });
  GeotiffFile file(path, description);
  ProcessUnitBlocks(results, units,
                    [&](const UnitBlock& block) {
                      return [&file, slab = variable.build_slab(BlockRows(block))] {
                        file.WriteBands(slab.numbers);
                      };
                    },
                    {results.job_layout(), {index}});
  file.Close();
}

}  // namespace metacomm
