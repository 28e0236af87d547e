#include "export/georeference.h"

#include <algorithm>
#include <cmath>
#include <memory>
#include <set>

#include "datatype/field_attributes.h"
#include "datatype/scalar.h"
#include "table/input/text.h"
#include "table/output/formats/reference_system.h"
#include "table/output/formats/shared_library.h"

namespace metacomm {
namespace {

// A cell may lie this share of its size, besides the rounding of its coordinate, from its regular position.
constexpr double kMaxCellDisplacement = 0.01;

// One coordinate as a function of the row and the column.
struct CoordinateGrid {
  std::vector<double> values;
  uint64_t row_stride = 0, column_stride = 0;  // Zero along a dimension that it lacks.
  double relative_rounding = 0;
  double scale = 1;  // To the unit of the reference system.

  double GetValue(uint64_t row, uint64_t column) const {
    return scale * values[row * row_stride + column * column_stride];
  }
};

struct GridDimensions {
  std::string row_name, column_name;
  uint64_t row_count = 0, column_count = 0;
};

std::optional<GridDimensions> FindGridDimensions(const ResultVariable& variable, uint64_t ragged_length) {
  std::vector<uint64_t> shape = variable.shape;
  if (variable.is_ragged) shape.insert(shape.begin(), ragged_length);
  const std::string attribute = variable.GetAttribute(kDimensionsAttribute);
  const std::vector<std::string_view> names = SplitText(attribute, '/');
  if (shape.size() < 2 || names.size() < 2) return std::nullopt;
  return GridDimensions{std::string(names.end()[-2]), std::string(names.back()), shape.end()[-2],
                        shape.back()};
}

std::vector<double> ConvertToDoubles(const ResultVariable& variable, const std::vector<ByteView>& parts) {
  std::vector<double> values;
  for (const ByteView part : parts) {
    for (size_t offset = 0; offset < part.size(); offset += variable.format.size)
      values.push_back(ReadDouble(variable.format, &part[offset]).value_or(NAN));
  }
  return values;
}

std::optional<CoordinateGrid> ReadCoordinateGrid(const ResultVariable& coordinate,
                                                 const std::vector<ByteView>& parts,
                                                 const GridDimensions& grid) {
  const std::string names = coordinate.GetAttribute(kDimensionsAttribute);
  CoordinateGrid result;
  if (names == grid.row_name) {
    result.row_stride = 1;
  } else if (names == grid.column_name) {
    result.column_stride = 1;
  } else if (names == grid.row_name + '/' + grid.column_name) {
    result = {.row_stride = grid.column_count, .column_stride = 1};
  } else if (names == grid.column_name + '/' + grid.row_name) {
    result = {.row_stride = 1, .column_stride = grid.row_count};
  } else {
    return std::nullopt;
  }
  result.values = ConvertToDoubles(coordinate, parts);
  if (result.values.size() !=
      (result.row_stride > 0 ? grid.row_count : 1) * (result.column_stride > 0 ? grid.column_count : 1))
    return std::nullopt;
  if (coordinate.format.encoding == Encoding::kBinary32)
    result.relative_rounding = std::numeric_limits<float>::epsilon();
  return result;
}

std::optional<GridTransform> FitTransform(const CoordinateGrid& x, const CoordinateGrid& y,
                                          const GridDimensions& grid) {
  if (grid.row_count < 2 || grid.column_count < 2) return std::nullopt;
  const uint64_t last_row = grid.row_count - 1, last_column = grid.column_count - 1;
  GridTransform transform{};
  for (const auto& [coordinate, terms] : {std::pair(&x, &transform[0]), std::pair(&y, &transform[3])}) {
    const double first = coordinate->GetValue(0, 0);
    const double column_step =
        (coordinate->GetValue(0, last_column) - first) / static_cast<double>(last_column);
    const double row_step = (coordinate->GetValue(last_row, 0) - first) / static_cast<double>(last_row);
    const double cell_size = std::hypot(column_step, row_step);
    if (!(cell_size > 0)) return std::nullopt;
    for (uint64_t row = 0; row <= (coordinate->row_stride > 0 ? last_row : 0); ++row) {
      for (uint64_t column = 0; column <= (coordinate->column_stride > 0 ? last_column : 0); ++column) {
        const double expected =
            first + static_cast<double>(column) * column_step + static_cast<double>(row) * row_step;
        if (!(std::abs(coordinate->GetValue(row, column) - expected) <=
              kMaxCellDisplacement * cell_size + 2 * coordinate->relative_rounding * std::abs(expected)))
          return std::nullopt;
      }
    }
    std::ranges::copy(std::array{first - (column_step + row_step) / 2, column_step, row_step}, terms);
  }
  return transform;
}

std::optional<GridTransform> ParseGridTransform(std::string_view text) {
  const std::vector<std::string_view> words = SplitText(text, ' ');
  GridTransform transform{};
  if (words.size() != transform.size()) return std::nullopt;
  std::ranges::transform(words, transform.begin(),
                         [](std::string_view word) { return ParseNumber<double>(word).value_or(NAN); });
  return transform;
}

// A projected system takes no longitudes and latitudes, and a geographic one nothing else.
bool CanBelongToSystem(const ResultVariable& coordinate, const std::vector<double>& values,
                       const std::string& system) {
  constexpr double kMaxDegrees = 720;
  const std::optional<EpsgCodes> codes = ParseEpsgCodes(system);
  const bool is_projected =
      codes ? !IsGeographicCode(codes->horizontal) : system.find("PROJC") != std::string::npos;
  const bool may_be_angular =
      std::ranges::none_of(values, [](double value) { return std::abs(value) > kMaxDegrees; });
  if (!is_projected) return may_be_angular || (!codes && system.find("GEOGC") == std::string::npos);
  const std::set<std::string> angle_names = {"longitude", "latitude", "lon", "lat"};
  const bool is_named_angle = coordinate.units.empty()
                                  ? angle_names.contains(coordinate.GetAttribute("standard_name")) ||
                                        angle_names.contains(ToLowerCase(coordinate.GetLocalName()))
                                  : ToLowerCase(coordinate.units).starts_with("degree");
  return !may_be_angular || !is_named_angle;
}

}  // namespace

MapAxis ClassifyMapAxis(const ResultVariable& coordinate) {
  if (!coordinate.IsCoordinate() || coordinate.is_text) return MapAxis::kNone;
  using enum MapAxis;
  static const std::map<std::string, MapAxis> kAxes = {{"x", kX},
                                                       {"y", kY},
                                                       {"projection_x_coordinate", kX},
                                                       {"projection_y_coordinate", kY},
                                                       {"longitude", kX},
                                                       {"latitude", kY},
                                                       {"grid_longitude", kX},
                                                       {"grid_latitude", kY},
                                                       {"degrees_east", kX},
                                                       {"degrees_north", kY},
                                                       {"lon", kX},
                                                       {"lat", kY},
                                                       {"east", kX},
                                                       {"north", kY},
                                                       {"easting", kX},
                                                       {"northing", kY}};
  if (const std::string axis = ToLowerCase(coordinate.GetAttribute("axis")); !axis.empty())
    return kAxes.contains(axis) ? kAxes.at(axis) : kNone;
  for (const std::string& text :
       {coordinate.GetAttribute("standard_name"), coordinate.units, ToLowerCase(coordinate.GetLocalName())}) {
    if (kAxes.contains(text)) return kAxes.at(text);
  }
  return kNone;
}

std::string GetCommonAttribute(const RunResults& results, size_t variable_index, const std::string& key) {
  const std::string text = results.job_layout().variables()[variable_index].GetAttribute(key);
  const auto agrees = [&](const auto& entry) {
    return entry.second.variables()[variable_index].GetAttribute(key) == text;
  };
  return std::ranges::all_of(results.layouts(), agrees) ? text : "";
}

std::optional<std::string> LookUpWkt(const std::string& definition) {
  constexpr int kGdalWkt1 = 4;
  try {
    const auto create = reinterpret_cast<void* (*)(void*, const char*)>(FindProjFunction("proj_create"));
    const auto format_wkt = reinterpret_cast<const char* (*)(void*, void*, int, const char* const*)>(
        FindProjFunction("proj_as_wkt"));
    const std::unique_ptr<void, void* (*)(void*)> system(
        create(nullptr, definition.c_str()),
        reinterpret_cast<void* (*)(void*)>(FindProjFunction("proj_destroy")));
    constexpr const char* kOptions[] = {"MULTILINE=NO", nullptr};
    const char* wkt = system ? format_wkt(nullptr, system.get(), kGdalWkt1, kOptions) : nullptr;
    return wkt != nullptr ? std::optional<std::string>(wkt) : std::nullopt;
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kNotFound) throw;
    return std::nullopt;
  }
}

std::string GetCommonReferenceSystem(const RunResults& results, size_t variable_index) {
  const std::string text = GetCommonAttribute(results, variable_index, kReferenceSystemAttribute);
  if (text.empty()) return "";
  if (const std::optional<std::string> system = ParseReferenceSystem(text)) return *system;
  return LookUpWkt(text.find("proj=") == std::string::npos ? text : text + " +type=crs").value_or(text);
}

Georeference ReadGeoreference(RunResults& results, uint64_t unit_id, size_t variable_index) {
  Georeference georeference{
      GetCommonReferenceSystem(results, variable_index),
      ParseGridTransform(GetCommonAttribute(results, variable_index, kGridTransformAttribute))};
  std::vector<size_t> coordinate_indices = results.job_layout().ListCoordinates(variable_index);
  std::set<MapAxis> classified_axes;
  for (const size_t index : coordinate_indices)
    classified_axes.insert(ClassifyMapAxis(results.job_layout().variables()[index]));
  classified_axes.erase(MapAxis::kNone);
  georeference.has_coordinates = classified_axes.size() == 2;
  if (!georeference.has_coordinates) return georeference;
  results.reader().ScanResults(RangeSet::Of(unit_id), [&](uint64_t, const StoredResult& result) {
    const ResultLayout& layout = results.GetLayout(result.type_id);
    VariableParts parts;
    layout.SplitResult(result.bytes, parts);
    const ResultVariable& variable = layout.variables()[variable_index];
    const auto grid = FindGridDimensions(variable, variable.GetRaggedLength(parts[variable_index]));
    if (!grid) return;
    // The coordinates of the dimensions come first. A projected grid may also have longitudes and latitudes.
    std::map<MapAxis, CoordinateGrid> axes;
    for (const size_t index : coordinate_indices) {
      const ResultVariable& coordinate = layout.variables()[index];
      const MapAxis axis = ClassifyMapAxis(coordinate);
      if (axis == MapAxis::kNone || axes.contains(axis)) continue;
      std::optional<CoordinateGrid> values = ReadCoordinateGrid(coordinate, parts[index], *grid);
      const std::string& system = georeference.reference_system;
      if (!values || !CanBelongToSystem(coordinate, values->values, system)) continue;
      if (coordinate.units == "km" && !system.empty() &&
          ToLowerCase(system).find("kilomet") == std::string::npos)
        values->scale = 1000;
      axes[axis] = std::move(*values);
    }
    if (axes.size() < 2) return;
    const CoordinateGrid &x = axes[MapAxis::kX], &y = axes[MapAxis::kY];
    georeference.has_axes = x.values.size() > 1 && y.values.size() > 1 &&
                            x.row_stride * x.column_stride == 0 && y.row_stride * y.column_stride == 0;
    if (!georeference.transform) georeference.transform = FitTransform(x, y, *grid);
  });
  return georeference;
}

}  // namespace metacomm
