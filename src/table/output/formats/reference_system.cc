#include "table/output/formats/reference_system.h"

#include <fmt/format.h>

#include <algorithm>
#include <regex>

#include "table/input/text.h"
#include "table/output/typed_array.h"

namespace metacomm {
namespace {

using namespace geotiff;

constexpr uint16_t kGeographicCitationKey = 2049, kDatumKey = 2050, kPrimeMeridianKey = 2051,
                   kEllipsoidKey = 2056, kSemiMajorAxisKey = 2057, kSemiMinorAxisKey = 2058,
                   kInverseFlatteningKey = 2059, kPrimeMeridianLongitudeKey = 2061, kDatumShiftKey = 2062,
                   kProjectionKey = 3074, kMethodKey = 3075, kLinearUnitKey = 3076, kLinearUnitSizeKey = 3077,
                   kVerticalCitationKey = 4097, kVerticalUnitKey = 4099;
constexpr uint16_t kMetre = 9001, kFoot = 9002, kSurveyFoot = 9003, kKilometre = 9036;

// From version 10 of the EPSG dataset. No projected or vertical system has a code within these ranges.
constexpr std::pair<uint32_t, uint32_t> kGeographicCodeRanges[] = {
    {3819, 3824},   {3888, 3889},  {3906, 3906}, {4001, 4025}, {4027, 4036}, {4040, 4047}, {4052, 4055},
    {4074, 4081},   {4120, 4216},  {4218, 4388}, {4463, 4466}, {4469, 4470}, {4472, 4472}, {4475, 4483},
    {4490, 4490},   {4555, 4558},  {4600, 4646}, {4657, 4765}, {4801, 4811}, {4813, 4821}, {4823, 4824},
    {4883, 5013},   {5132, 5132},  {5228, 5233}, {5245, 5246}, {5251, 5252}, {5263, 5264}, {5323, 5324},
    {5340, 5342},   {5353, 5354},  {5359, 5360}, {5364, 5365}, {5370, 5381}, {5392, 5393}, {5451, 5451},
    {5464, 5464},   {5467, 5467},  {5488, 5489}, {5524, 5527}, {5545, 5546}, {5560, 5561}, {5592, 5593},
    {5681, 5681},   {5830, 5830},  {5885, 5886}, {6134, 6135}, {6207, 6207}, {6310, 6311}, {6318, 6325},
    {6364, 6365},   {6667, 6668},  {6705, 6706}, {6782, 6783}, {6881, 6883}, {6892, 6894}, {6979, 6983},
    {6986, 6990},   {7034, 7042},  {7072, 7073}, {7084, 7088}, {7133, 7139}, {7372, 7373}, {7657, 7686},
    {7797, 7798},   {7816, 7816},  {7843, 7844}, {7880, 7881}, {7885, 7886}, {7900, 7931}, {8042, 8043},
    {8085, 8086},   {8231, 8255},  {8351, 8351}, {8399, 8431}, {8449, 8449}, {8542, 8545}, {8684, 8685},
    {8694, 8818},   {8860, 8860},  {8888, 8888}, {8899, 8902}, {8906, 8907}, {8916, 8949}, {8972, 9019},
    {9053, 9075},   {9139, 9140},  {9147, 9148}, {9152, 9153}, {9183, 9184}, {9248, 9248}, {9251, 9251},
    {9253, 9253},   {9267, 9267},  {9293, 9294}, {9299, 9299}, {9308, 9309}, {9332, 9333}, {9364, 9364},
    {9372, 9372},   {9379, 9384},  {9403, 9403}, {9453, 9453}, {9469, 9470}, {9474, 9475}, {9546, 9547},
    {9695, 9696},   {9701, 9702},  {9739, 9739}, {9754, 9758}, {9763, 9763}, {9776, 9784}, {9866, 9866},
    {9871, 9871},   {9893, 9893},  {9939, 9939}, {9964, 9964}, {9969, 9969}, {9974, 9974}, {9989, 9990},
    {20033, 20033}, {20040, 20041}};

// The parameters that a method has in WKT, besides its longitude, false easting and false northing.
enum MethodParameters : uint8_t {
  kHasLatitude = 1,
  kHasCenter = 2,  // The names end in "_of_center".
  kHasScale = 4,
  kHasFirstParallel = 8,
  kHasBothParallels = 8 | 16,
  kHasAzimuth = 32,
  kHasGridAngle = 64,
};

struct ProjectionMethod {
  uint16_t geotiff_code;
  std::string_view wkt_name, cf_name;
  int parameters;
};

constexpr uint16_t kTransverseMercator = 1, kMercator = 7, kPolarStereographic = 15;
constexpr int kHotineParameters = kHasLatitude | kHasCenter | kHasScale | kHasAzimuth | kHasGridAngle;
constexpr ProjectionMethod kProjectionMethods[] = {
    {kTransverseMercator, "Transverse_Mercator", "transverse_mercator", kHasLatitude | kHasScale},
    {3, "Hotine_Oblique_Mercator", "", kHotineParameters},
    {4, "Laborde_Oblique_Mercator", "", kHasLatitude | kHasCenter | kHasScale | kHasAzimuth},
    {kMercator, "Mercator_1SP", "mercator", kHasScale},
    {8, "Lambert_Conformal_Conic_2SP", "lambert_conformal_conic", kHasLatitude | kHasBothParallels},
    {9, "Lambert_Conformal_Conic_1SP", "", kHasLatitude | kHasScale},
    {10, "Lambert_Azimuthal_Equal_Area", "lambert_azimuthal_equal_area", kHasLatitude | kHasCenter},
    {11, "Albers_Conic_Equal_Area", "albers_conical_equal_area",
     kHasLatitude | kHasCenter | kHasBothParallels},
    {12, "Azimuthal_Equidistant", "azimuthal_equidistant", kHasLatitude | kHasCenter},
    {13, "Equidistant_Conic", "", kHasLatitude | kHasCenter | kHasBothParallels},
    {14, "Stereographic", "stereographic", kHasLatitude | kHasScale},
    {kPolarStereographic, "Polar_Stereographic", "polar_stereographic", kHasLatitude | kHasScale},
    {16, "Oblique_Stereographic", "", kHasLatitude | kHasScale},
    {17, "Equirectangular", "", kHasLatitude | kHasFirstParallel},
    {18, "Cassini_Soldner", "", kHasLatitude},
    {19, "Gnomonic", "", kHasLatitude},
    {20, "Miller_Cylindrical", "", kHasCenter},
    {21, "Orthographic", "orthographic", kHasLatitude},
    {22, "Polyconic", "", kHasLatitude},
    {23, "Robinson", "", kHasCenter},
    {24, "Sinusoidal", "sinusoidal", kHasCenter},
    {25, "VanDerGrinten", "", 0},
    {26, "New_Zealand_Map_Grid", "", kHasLatitude},
    {27, "Transverse_Mercator_South_Orientated", "", kHasLatitude | kHasScale},
    {28, "Cylindrical_Equal_Area", "lambert_cylindrical_equal_area", kHasFirstParallel},
    {9815, "Hotine_Oblique_Mercator_Azimuth_Center", "oblique_mercator", kHotineParameters}};

// Angles are in degrees, and lengths in the linear unit.
struct ProjectionParameters {
  double latitude = 0, longitude = 0, scale = 1, azimuth = 0, grid_angle = 0, easting = 0, northing = 0;
  std::vector<double> parallels;
};

struct LinearUnit {
  std::string_view name;
  double size = 1;  // In metres.
};

struct Ellipsoid {
  double semi_major_axis = 0, inverse_flattening = 0;
};
constexpr Ellipsoid kWgs84{6378137, 298.257223563}, kGrs80{6378137, 298.257222101},
    kClarke1866{6378206.4, 294.978698213898};

struct GeographicSystem {
  std::string name, datum_name;
  uint32_t code = 0, datum_code = 0;  // Zero without one.
  Ellipsoid ellipsoid;
  double prime_meridian = 0;
  std::vector<double> datum_shift;
};

[[noreturn]] void RefuseGeoKey(std::string_view subject, uint16_t code) {
  throw InvalidOutput(fmt::format(
      "has a custom reference system with the unsupported GeoTIFF {} {}; declare crs=EPSG:CODE, or crs=none",
      subject, code));
}

bool IsEpsgCode(uint32_t code) { return code != 0 && code != kUserDefinedCode; }

std::string QuoteWktName(std::string name) {
  std::erase(name, '"');
  return '"' + (name.empty() ? "unknown" : name) + '"';
}

std::string FormatAuthority(uint32_t code) {
  return IsEpsgCode(code) ? fmt::format(R"(,AUTHORITY["EPSG","{}"])", code) : "";
}

std::string FormatLinearUnit(LinearUnit unit) {
  return fmt::format(R"(UNIT["{}",{}])", unit.name, unit.size);
}

std::optional<LinearUnit> FindLinearUnit(uint16_t code) {
  const std::map<uint16_t, LinearUnit> units = {{0, {"metre", 1}},
                                                {kMetre, {"metre", 1}},
                                                {kFoot, {"foot", 0.3048}},
                                                {kSurveyFoot, {"US survey foot", 1200.0 / 3937}},
                                                {kKilometre, {"kilometre", 1000}}};
  return units.contains(code) ? std::optional(units.at(code)) : std::nullopt;
}

double ComputeInverseFlattening(double semi_major_axis, double semi_minor_axis) {
  return semi_major_axis == semi_minor_axis ? 0 : semi_major_axis / (semi_major_axis - semi_minor_axis);
}

std::string FormatGeographicSystem(GeographicSystem system) {
  // PROJ looks a datum up by its code if the name has an underscore.
  if (IsEpsgCode(system.datum_code)) system.datum_name = fmt::format("EPSG_{}", system.datum_code);
  std::string shift;
  if (!system.datum_shift.empty()) {
    system.datum_shift.resize(7);
    shift = fmt::format(",TOWGS84[{}]", fmt::join(system.datum_shift, ","));
  }
  return fmt::format(
      R"(GEOGCS[{},DATUM[{},SPHEROID["unknown",{},{}]{}{}],PRIMEM["{}",{}],UNIT["degree",0.0174532925199433]{}])",
      QuoteWktName(system.name), QuoteWktName(system.datum_name), system.ellipsoid.semi_major_axis,
      system.ellipsoid.inverse_flattening, shift, FormatAuthority(system.datum_code),
      system.prime_meridian == 0 ? "Greenwich" : "unknown", system.prime_meridian,
      FormatAuthority(system.code));
}

std::string FormatProjectedSystem(const GeographicSystem& base, ProjectionMethod method,
                                  const ProjectionParameters& values, LinearUnit unit) {
  if (method.geotiff_code == kMercator && !values.parallels.empty())
    method = {kMercator, "Mercator_2SP", "", kHasFirstParallel};
  std::string parameters;
  const auto add_parameter = [&](int flags, std::string_view name, double value) {
    if ((method.parameters & flags) == flags)
      parameters += fmt::format(R"(PARAMETER["{}",{}],)", name, value);
  };
  const bool has_center = (method.parameters & kHasCenter) != 0;
  add_parameter(kHasLatitude, has_center ? "latitude_of_center" : "latitude_of_origin", values.latitude);
  add_parameter(0, has_center ? "longitude_of_center" : "central_meridian", values.longitude);
  add_parameter(kHasFirstParallel, "standard_parallel_1",
                values.parallels.empty() ? 0 : values.parallels.front());
  add_parameter(kHasBothParallels, "standard_parallel_2",
                values.parallels.empty() ? 0 : values.parallels.back());
  add_parameter(kHasAzimuth, "azimuth", values.azimuth);
  add_parameter(kHasGridAngle, "rectified_grid_angle", values.grid_angle);
  add_parameter(kHasScale, "scale_factor", values.scale);
  add_parameter(0, "false_easting", values.easting);
  add_parameter(0, "false_northing", values.northing);
  return fmt::format(R"(PROJCS["unknown",{},PROJECTION["{}"],{}{}])", FormatGeographicSystem(base),
                     method.wkt_name, parameters, FormatLinearUnit(unit));
}

// The value of the first of `candidates` that is present.
std::optional<double> FindKeyValue(const GeoKeys& keys, std::initializer_list<uint16_t> candidates) {
  for (const uint16_t key : candidates) {
    if (keys.numbers.contains(key)) return keys.numbers.at(key).front();
  }
  return std::nullopt;
}

// A citation is a list with "|" after each item. Returns the rest of the first item that starts with
// `prefix`.
std::string FindCitationItem(const GeoKeys& keys, uint16_t key, std::string_view prefix) {
  if (!keys.texts.contains(key)) return "";
  for (const std::string_view item : SplitText(keys.texts.at(key), '|')) {
    if (item.starts_with(prefix)) return std::string(item.substr(prefix.size()));
  }
  return "";
}

uint32_t GetDatumCode(uint32_t geographic_code) {
  const std::map<uint32_t, uint32_t> irregular_codes = {{4490, 1043}, {4617, 6140}, {6318, 1116},
                                                        {6668, 1128}, {6783, 1133}, {7844, 1168}};
  if (irregular_codes.contains(geographic_code)) return irregular_codes.at(geographic_code);
  return geographic_code > 4000 && geographic_code < 5000 ? geographic_code + 2000 : 0;
}

Ellipsoid ReadEllipsoid(const GeoKeys& keys, uint32_t datum_code) {
  if (const std::optional<double> axis = FindKeyValue(keys, {kSemiMajorAxisKey})) {
    return {*axis, FindKeyValue(keys, {kInverseFlatteningKey})
                       .value_or(ComputeInverseFlattening(
                           *axis, FindKeyValue(keys, {kSemiMinorAxisKey}).value_or(*axis)))};
  }
  // By the code of the ellipsoid, or of a datum that has it.
  const std::map<uint32_t, Ellipsoid> ellipsoids = {
      {7030, kWgs84}, {6326, kWgs84}, {7019, kGrs80}, {6269, kGrs80},      {6258, kGrs80},
      {6283, kGrs80}, {1116, kGrs80}, {1168, kGrs80}, {7008, kClarke1866}, {6267, kClarke1866}};
  for (const uint32_t code : {uint32_t{keys.GetCode(kEllipsoidKey)}, datum_code}) {
    if (ellipsoids.contains(code)) return ellipsoids.at(code);
  }
  RefuseGeoKey("datum", datum_code);
}

GeographicSystem ReadGeographicSystem(const GeoKeys& keys) {
  GeographicSystem system{.name = FindCitationItem(keys, kGeographicCitationKey, "GCS Name = "),
                          .datum_name = FindCitationItem(keys, kGeographicCitationKey, "Datum = "),
                          .code = keys.GetCode(kGeographicSystemKey),
                          .datum_code = keys.GetCode(kDatumKey)};
  if (system.name.empty()) system.name = FindCitationItem(keys, kGeographicCitationKey, "");
  if (system.datum_code == 0) system.datum_code = GetDatumCode(system.code);
  system.ellipsoid = ReadEllipsoid(keys, system.datum_code);
  constexpr uint16_t kGreenwich = 8901;
  const uint16_t meridian_code = keys.GetCode(kPrimeMeridianKey);
  const std::optional<double> meridian = FindKeyValue(keys, {kPrimeMeridianLongitudeKey});
  if (!meridian && IsEpsgCode(meridian_code) && meridian_code != kGreenwich)
    RefuseGeoKey("prime meridian", meridian_code);
  system.prime_meridian = meridian.value_or(0);
  if (keys.numbers.contains(kDatumShiftKey)) system.datum_shift = keys.numbers.at(kDatumShiftKey);
  return system;
}

// Writers disagree about the keys of an origin: natural, false, or the center.
ProjectionParameters ReadProjectionParameters(const GeoKeys& keys) {
  ProjectionParameters values{.latitude = FindKeyValue(keys, {3081, 3085, 3089}).value_or(0),
                              .longitude = FindKeyValue(keys, {3095, 3080, 3084, 3088}).value_or(0),
                              .scale = FindKeyValue(keys, {3092, 3093}).value_or(1),
                              .azimuth = FindKeyValue(keys, {3094}).value_or(0),
                              .grid_angle = FindKeyValue(keys, {3096}).value_or(90),
                              .easting = FindKeyValue(keys, {3082, 3090, 3086}).value_or(0),
                              .northing = FindKeyValue(keys, {3083, 3091, 3087}).value_or(0)};
  for (const uint16_t key : {3078, 3079}) {
    if (const std::optional<double> parallel = FindKeyValue(keys, {key}))
      values.parallels.push_back(*parallel);
  }
  return values;
}

std::string DescribeCustomProjection(const GeoKeys& keys) {
  const uint16_t projection_code = keys.GetCode(kProjectionKey), unit_code = keys.GetCode(kLinearUnitKey);
  uint16_t method_code = keys.GetCode(kMethodKey);
  if (!IsEpsgCode(method_code) && !IsEpsgCode(projection_code)) return "";
  std::optional<LinearUnit> unit = FindLinearUnit(unit_code);
  if (const std::optional<double> size = FindKeyValue(keys, {kLinearUnitSizeKey}); size && !unit)
    unit = {"unknown", *size};
  if (!unit) RefuseGeoKey("linear unit", unit_code);
  ProjectionParameters values = ReadProjectionParameters(keys);
  if (!IsEpsgCode(method_code)) {
    // The UTM zones are 16001 to 16060 in the north, and 16101 to 16160 in the south.
    const int zone = projection_code % 100;
    const bool is_south = projection_code / 100 == 161;
    if ((projection_code / 100 != 160 && !is_south) || zone < 1 || zone > 60)
      RefuseGeoKey("projection", projection_code);
    method_code = kTransverseMercator;
    values = {.longitude = 6.0 * zone - 183,
              .scale = 0.9996,
              .easting = 500'000 / unit->size,
              .northing = is_south ? 10'000'000 / unit->size : 0};
  }
  const auto* method = std::ranges::find(kProjectionMethods, method_code, &ProjectionMethod::geotiff_code);
  if (method == std::end(kProjectionMethods)) RefuseGeoKey("projection method", method_code);
  return FormatProjectedSystem(ReadGeographicSystem(keys), *method, values, *unit);
}

// In a projected file, the geographic system is only the projection's base.
std::string DescribeHorizontalSystem(const GeoKeys& keys) {
  const uint16_t model = keys.GetCode(kModelTypeKey), projected_code = keys.GetCode(kProjectedSystemKey);
  const bool is_geographic = model == kGeographicModel || (model == 0 && projected_code == 0);
  const uint16_t code = is_geographic ? keys.GetCode(kGeographicSystemKey) : projected_code;
  if (IsEpsgCode(code)) return fmt::format("EPSG:{}", code);
  for (const auto& [key, text] : keys.texts) {
    if (std::string wkt = FindCitationItem(keys, key, kWktCitationPrefix); !wkt.empty()) return wkt;
  }
  if (!is_geographic) return DescribeCustomProjection(keys);
  const bool has_datum = FindKeyValue(keys, {kDatumKey, kEllipsoidKey, kSemiMajorAxisKey}).has_value();
  return has_datum ? FormatGeographicSystem(ReadGeographicSystem(keys)) : "";
}

constexpr uint16_t kNavd88 = 5703, kNavd88InFeet = 8228, kNavd88InSurveyFeet = 6360;

// GeoTIFF 1.0 also allowed the codes of ellipsoids, from 5001, and of datums, from 5101.
uint16_t ReadVerticalCode(const GeoKeys& keys) {
  uint16_t code = keys.GetCode(kVerticalSystemKey);
  if (code > 5100 && code <= 5106) code += 600;
  if (!IsEpsgCode(code) || (code > 5000 && code < 5100) || IsGeographicCode(code)) return 0;
  if (code == kNavd88 && keys.GetCode(kVerticalUnitKey) == kFoot) return kNavd88InFeet;
  return code == kNavd88 && keys.GetCode(kVerticalUnitKey) == kSurveyFoot ? kNavd88InSurveyFeet : code;
}

std::string FormatVerticalSystem(const GeoKeys& keys, uint16_t code) {
  const bool is_navd88 = code == kNavd88 || code == kNavd88InFeet || code == kNavd88InSurveyFeet;
  const uint16_t unit_code = code == kNavd88InFeet         ? kFoot
                             : code == kNavd88InSurveyFeet ? kSurveyFoot
                                                           : keys.GetCode(kVerticalUnitKey);
  std::string name = FindCitationItem(keys, kVerticalCitationKey, "");
  if (name.empty()) name = fmt::format("EPSG:{}", code);
  return fmt::format(R"(VERT_CS[{},VERT_DATUM[{},2005],{},AXIS["Up",UP]{}])", QuoteWktName(name),
                     QuoteWktName(is_navd88 ? "North American Vertical Datum 1988" : name),
                     FormatLinearUnit(FindLinearUnit(unit_code).value_or(LinearUnit{"metre"})),
                     FormatAuthority(code));
}

std::optional<double> FindMappingValue(const GridMapping& mapping, std::initializer_list<const char*> names) {
  for (const char* name : names) {
    if (const std::vector<double> values = mapping.read_numbers(name); !values.empty()) return values.front();
  }
  return std::nullopt;
}

// As in GDAL, a mapping without a figure of the Earth has that of WGS 84.
GeographicSystem ReadGeographicSystem(const GridMapping& mapping) {
  GeographicSystem system{
      .name = mapping.read_text("geographic_crs_name"),
      .datum_name = mapping.read_text("horizontal_datum_name"),
      .prime_meridian = FindMappingValue(mapping, {"longitude_of_prime_meridian"}).value_or(0),
      .datum_shift = mapping.read_numbers("towgs84")};
  const std::optional<double> axis = FindMappingValue(mapping, {"semi_major_axis", "earth_radius"});
  if (!axis) return {.name = "WGS 84", .code = 4326, .datum_code = 6326, .ellipsoid = kWgs84};
  system.ellipsoid = {*axis, FindMappingValue(mapping, {"inverse_flattening"})
                                 .value_or(ComputeInverseFlattening(
                                     *axis, FindMappingValue(mapping, {"semi_minor_axis"}).value_or(*axis)))};
  return system;
}

// Only WKT 2 has such a method.
std::string DescribeRotatedPole(const GridMapping& mapping) {
  constexpr std::string_view kDegree = R"(ANGLEUNIT["degree",0.0174532925199433])";
  const auto [axis, inverse_flattening] = ReadGeographicSystem(mapping).ellipsoid;
  const auto format_angle = [&](std::string_view name, const char* attribute) {
    return fmt::format(R"wkt(PARAMETER["{} (netCDF CF convention)",{},{}])wkt", name,
                       FindMappingValue(mapping, {attribute}).value_or(0), kDegree);
  };
  return fmt::format(
      R"wkt(GEOGCRS["unknown",BASEGEOGCRS["unknown",DATUM["unknown",ELLIPSOID["unknown",{0},{1}]],)wkt"
      R"wkt(PRIMEM["Greenwich",0,{2}]],DERIVINGCONVERSION["unknown",)wkt"
      R"wkt(METHOD["Pole rotation (netCDF CF convention)"],{3},{4},{5}],)wkt"
      R"wkt(CS[ellipsoidal,2],AXIS["longitude",east],AXIS["latitude",north],{2}])wkt",
      axis, inverse_flattening, kDegree, format_angle("Grid north pole latitude", "grid_north_pole_latitude"),
      format_angle("Grid north pole longitude", "grid_north_pole_longitude"),
      format_angle("North pole grid longitude", "north_pole_grid_longitude"));
}

// Takes a name of UDUNITS, in the singular or the plural.
std::optional<LinearUnit> ParseLinearUnit(std::string_view text) {
  std::string name = ToLowerCase(TrimWhitespace(text));
  std::ranges::replace(name, ' ', '_');
  if (name.ends_with("feet")) name.replace(name.size() - 4, 4, "foot");
  if (name.ends_with("ers") || name.ends_with("res")) name.pop_back();
  if (name.ends_with("meter")) name.replace(name.size() - 2, 2, "re");
  const std::map<std::string, uint16_t> codes = {{"", kMetre},
                                                 {"m", kMetre},
                                                 {"metre", kMetre},
                                                 {"km", kKilometre},
                                                 {"kilometre", kKilometre},
                                                 {"ft", kFoot},
                                                 {"foot", kFoot},
                                                 {"international_foot", kFoot},
                                                 {"us_survey_foot", kSurveyFoot},
                                                 {"us-ft", kSurveyFoot},
                                                 {"foot_us", kSurveyFoot}};
  return codes.contains(name) ? FindLinearUnit(codes.at(name)) : std::nullopt;
}

std::string DescribeMappingParameters(const GridMapping& mapping) {
  const std::string name = mapping.read_text("grid_mapping_name");
  if (name == "latitude_longitude") return FormatGeographicSystem(ReadGeographicSystem(mapping));
  if (name == "rotated_latitude_longitude") return DescribeRotatedPole(mapping);
  const auto* method = std::ranges::find(kProjectionMethods, name, &ProjectionMethod::cf_name);
  if (name.empty() || method == std::end(kProjectionMethods)) return "";
  const auto get_value = [&](std::initializer_list<const char*> names, double default_value = 0) {
    return FindMappingValue(mapping, names).value_or(default_value);
  };
  ProjectionParameters values{
      .latitude = get_value({"latitude_of_projection_origin"}),
      .longitude = get_value({"straight_vertical_longitude_from_pole", "longitude_of_central_meridian",
                              "longitude_of_projection_origin"}),
      .scale = get_value({"scale_factor_at_central_meridian", "scale_factor_at_projection_origin"}, 1),
      .azimuth = get_value({"azimuth_of_central_line"}),
      .grid_angle = get_value({"azimuth_of_central_line"}),
      .easting = get_value({"false_easting"}),
      .northing = get_value({"false_northing"}),
      .parallels = mapping.read_numbers("standard_parallel")};
  if (method->geotiff_code == kPolarStereographic && !values.parallels.empty())
    values.latitude = values.parallels.front();
  // A map without a reference system is better than one in the wrong position.
  const std::optional<LinearUnit> unit = ParseLinearUnit(mapping.axis_units);
  return unit ? FormatProjectedSystem(ReadGeographicSystem(mapping), *method, values, *unit) : "";
}

}  // namespace

uint16_t GeoKeys::GetCode(uint16_t key) const {
  const double value = FindKeyValue(*this, {key}).value_or(0);
  return value >= 0 && value <= UINT16_MAX ? static_cast<uint16_t>(value) : 0;
}

std::string DescribeGeoKeys(const GeoKeys& keys) {
  std::string horizontal = DescribeHorizontalSystem(keys);
  const uint16_t vertical_code = ReadVerticalCode(keys);
  if (vertical_code == 0 || horizontal.empty() || horizontal.find("VERT") != std::string::npos)
    return horizontal;
  if (ParseEpsgCodes(horizontal)) return fmt::format("{}+{}", horizontal, vertical_code);
  return fmt::format(R"(COMPD_CS["unknown",{},{}])", horizontal, FormatVerticalSystem(keys, vertical_code));
}

std::string DescribeGridMapping(const GridMapping& mapping) {
  for (const char* name : {"crs_wkt", "spatial_ref", "esri_pe_string"}) {
    if (std::string text = mapping.read_text(name); !text.empty()) return text;
  }
  // As SFINCS and Delft3D write it.
  for (const char* name : {"epsg_code", "EPSG_code", "epsg", "EPSG"}) {
    std::string text = mapping.read_text(name);
    if (const std::optional<double> code = FindMappingValue(mapping, {name}))
      text = fmt::format("EPSG:{}", *code);
    if (const std::optional<std::string> system = ParseReferenceSystem(text)) return *system;
  }
  return DescribeMappingParameters(mapping);
}

std::optional<EpsgCodes> ParseEpsgCodes(std::string_view text) {
  constexpr std::string_view kPrefix = "EPSG:";
  if (!text.starts_with(kPrefix)) return std::nullopt;
  const std::vector<std::string_view> parts = SplitText(text.substr(kPrefix.size()), '+');
  const uint32_t horizontal = ParseNumber<uint32_t>(parts.front()).value_or(0),
                 vertical = ParseNumber<uint32_t>(parts.back()).value_or(0);
  if (parts.size() > 2 || horizontal == 0 || vertical == 0) return std::nullopt;
  return EpsgCodes{horizontal, parts.size() == 2 ? vertical : 0};
}

std::optional<std::string> ParseReferenceSystem(std::string_view text) {
  text = TrimWhitespace(text);
  if (text.ends_with(']') && std::isalpha(static_cast<unsigned char>(text[0])) != 0) return std::string(text);
  constexpr size_t kMaxCodeSize = 100;
  static const std::regex kCode(
      R"((?:(?:\+init=)?epsg: ?|urn:ogc:def:crs:epsg:[\d.]*:)?(\d+(?:\+\d+)?)(?:\.0)?(?: \+no_defs| \+type=crs)*)",
      std::regex::icase);
  std::match_results<std::string_view::const_iterator> match;
  if (text.size() > kMaxCodeSize || !std::regex_match(text.begin(), text.end(), match, kCode))
    return std::nullopt;
  const std::string system = "EPSG:" + match.str(1);
  return ParseEpsgCodes(system) ? std::optional(system) : std::nullopt;
}

std::optional<EpsgCodes> FindEpsgCodes(std::string_view system) {
  if (!system.starts_with("PROJC") && !system.starts_with("GEOGC")) return ParseEpsgCodes(system);
  // An element has its own code last. In ESRI's form, a vertical system follows the horizontal one.
  constexpr size_t kTailSize = 40;
  static const std::regex kOwnCode(R"re(\["EPSG", ?"?(\d+)"?\]\s*\]$)re");
  std::vector<std::string> codes;
  int depth = 0;
  bool is_quoted = false;
  for (size_t end = 1; end <= system.size(); ++end) {
    const char byte = system[end - 1];
    is_quoted ^= byte == '"';
    if (!is_quoted && byte == '[') ++depth;
    if (is_quoted || byte != ']' || --depth > 0) continue;
    const std::string tail(system.substr(0, end).substr(end - std::min(end, kTailSize)));
    std::smatch match;
    if (!std::regex_search(tail, match, kOwnCode)) return std::nullopt;
    codes.push_back(match.str(1));
  }
  return ParseEpsgCodes(fmt::format("EPSG:{}", fmt::join(codes, "+")));
}

bool IsGeographicCode(uint32_t code) {
  return std::ranges::any_of(kGeographicCodeRanges,
                             [=](const auto& range) { return range.first <= code && code <= range.second; });
}

}  // namespace metacomm
