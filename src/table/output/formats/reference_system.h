// Translates the reference systems of GeoTIFF and CF into the text of the attribute
// kReferenceSystemAttribute: "EPSG:CODE", "EPSG:HORIZONTAL+VERTICAL", or WKT. It needs no database, which a
// worker's host may lack.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

namespace metacomm {

// The tags and keys of GeoTIFF 1.1 and of GDAL that both the reader and the writer use.
namespace geotiff {
constexpr uint32_t kPixelScaleTag = 33550, kTiePointTag = 33922, kTransformationTag = 34264,
                   kGeoKeyTag = 34735, kGeoDoubleTag = 34736, kGeoTextTag = 34737;
constexpr uint32_t kGdalMetadataTag = 42112, kGdalNoDataTag = 42113;
constexpr uint16_t kModelTypeKey = 1024, kRasterTypeKey = 1025, kGeographicSystemKey = 2048,
                   kProjectedSystemKey = 3072, kProjectedCitationKey = 3073, kVerticalSystemKey = 4096;
constexpr uint16_t kProjectedModel = 1, kGeographicModel = 2, kPixelIsArea = 1, kPixelIsPoint = 2,
                   kUserDefinedCode = 32767;
constexpr std::string_view kWktCitationPrefix = "ESRI PE String = ";
}  // namespace geotiff

struct GeoKeys {
  std::map<uint16_t, std::vector<double>> numbers;  // None is empty.
  std::map<uint16_t, std::string> texts;

  uint16_t GetCode(uint16_t key) const;  // Zero if the key is absent.
};

// Returns an empty string if `keys` name no system. Throws InvalidOutput if WKT cannot be derived from them.
std::string DescribeGeoKeys(const GeoKeys& keys);

// The attributes of a grid mapping variable of CF. Each function returns nothing for an absent attribute.
struct GridMapping {
  std::function<std::string(const char* name)> read_text;
  std::function<std::vector<double>(const char* name)> read_numbers;
  std::string axis_units;  // Of the projected coordinates.
};

// Returns an empty string if `mapping` names no known system.
std::string DescribeGridMapping(const GridMapping& mapping);

struct EpsgCodes {
  uint32_t horizontal = 0, vertical = 0;  // `vertical` is 0 unless the system is compound.
  bool operator==(const EpsgCodes&) const = default;
};

// Returns nullopt unless `text` is "EPSG:CODE" or "EPSG:HORIZONTAL+VERTICAL".
std::optional<EpsgCodes> ParseEpsgCodes(std::string_view text);
// Returns WKT as it is, and an EPSG code in any usual spelling as "EPSG:CODE". Otherwise returns nullopt.
std::optional<std::string> ParseReferenceSystem(std::string_view text);
// Like ParseEpsgCodes, but also takes WKT that states its own codes.
std::optional<EpsgCodes> FindEpsgCodes(std::string_view system);
// Whether the EPSG code is that of a geographic system, as opposed to a projected one.
bool IsGeographicCode(uint32_t code);

}  // namespace metacomm
