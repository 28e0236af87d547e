// Where the cells of a result variable's last two dimensions lie, whichever format they came from.
#pragma once

#include "export/run_results.h"
#include "table/output/typed_array.h"

namespace metacomm {

enum class MapAxis : uint8_t { kNone, kX, kY };

// The horizontal axis that a coordinate gives, by its CF attributes or else by its name.
MapAxis ClassifyMapAxis(const ResultVariable& coordinate);

struct Georeference {
  std::string reference_system;            // As kReferenceSystemAttribute; may be empty.
  std::optional<GridTransform> transform;  // Absent unless the cells form a regular grid.
  bool has_coordinates = false;            // It has x and y, which may give no regular grid.
  bool has_axes = false;  // x and y are the coordinates of the two dimensions, with two or more values each.

  bool operator==(const Georeference&) const = default;
};

// The attribute `key` of a variable, if all layouts have the same; otherwise an empty string.
std::string GetCommonAttribute(const RunResults& results, size_t variable_index, const std::string& key);

// Returns nullopt if this host lacks PROJ, or if that does not know `definition`, such as "EPSG:26914".
std::optional<std::string> LookUpWkt(const std::string& definition);

// The reference system that all layouts have for a variable, as an EPSG code or WKT if it can be translated.
std::string GetCommonReferenceSystem(const RunResults& results, size_t variable_index);

// The georeference of a saved unit. It has no reference system, and no kGridTransformAttribute, about which
// the layouts disagree.
Georeference ReadGeoreference(RunResults& results, uint64_t unit_id, size_t variable_index);

}  // namespace metacomm
