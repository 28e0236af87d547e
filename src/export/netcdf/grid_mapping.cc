#include "export/netcdf/grid_mapping.h"

#include <fmt/format.h>

#include <utility>

#include "table/input/text.h"
#include "table/output/formats/reference_system.h"

namespace metacomm {
namespace {

// GDAL reads an EPSG code only from `srid`, and only without WKT. It reads a transform only beside WKT.
std::map<std::string, std::string> ListMappingAttributes(const Georeference& georeference) {
  std::map<std::string, std::string> attributes;
  std::string wkt = ParseReferenceSystem(georeference.reference_system).value_or("");
  const std::optional<EpsgCodes> codes = ParseEpsgCodes(wkt);
  if (codes) {
    attributes["epsg_code"] = std::exchange(wkt, "");
    attributes["srid"] = codes->vertical == 0 ? fmt::format("urn:ogc:def:crs:EPSG::{}", codes->horizontal)
                                              : fmt::format("urn:ogc:def:crs,crs:EPSG::{},crs:EPSG::{}",
                                                            codes->horizontal, codes->vertical);
  }
  if (georeference.transform && !georeference.has_axes) {
    attributes[kGridTransformAttribute] = fmt::format("{}", fmt::join(*georeference.transform, " "));
    if (codes) wkt = LookUpWkt(georeference.reference_system).value_or("");
    if (codes && wkt.empty()) {
      fmt::print(
          stderr,
          "metacomm: warning: GDAL will not find {} in the NetCDF file of a rotated or one-cell-wide grid, "
          "because this host has no PROJ that knows it; install libproj, or write a .tif file\n",
          georeference.reference_system);
    }
    if (wkt.empty()) wkt = R"(LOCAL_CS["unknown",UNIT["unknown",1]])";
  }
  if (!wkt.empty()) attributes["crs_wkt"] = attributes["spatial_ref"] = wkt;
  return attributes;
}

}  // namespace

void GridMappingWriter::AttachMapping(int variable_id, const Georeference& georeference) {
  const Attributes attributes = ListMappingAttributes(georeference);
  if (attributes.empty()) return;
  std::string& name = mapping_names_[attributes];
  if (name.empty()) {
    name = names_.AllocateName("crs", "grid_");
    const int id = file_.DefineVariable(name, NC_INT, {}, {});
    file_.SetText(id, "long_name", "coordinate reference system");
    for (const auto& [key, text] : attributes) file_.SetText(id, key.c_str(), EscapeUnprintable(text));
    constexpr int32_t kValue = 0;
    file_.WriteValues(id, {}, {}, &kValue);
  }
  file_.SetText(variable_id, "grid_mapping", name);
  if (!attributes.contains(kGridTransformAttribute)) return;
  // rioxarray sees the mapping variable only with decode_coords="all", and otherwise reads this.
  const auto [x, x_per_column, x_per_row, y, y_per_column, y_per_row] = georeference.transform.value();
  const std::array affine = {x_per_column, x_per_row, x, y_per_column, y_per_row, y};
  file_.SetAttribute(variable_id, "transform", NC_DOUBLE, affine.size(), affine.data());
}

}  // namespace metacomm
