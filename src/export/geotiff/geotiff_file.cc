#include "export/geotiff/geotiff_file.h"

#include <fmt/format.h>
#include <tiffio.h>

#include <cstring>

#include "export/netcdf/netcdf_variable.h"
#include "table/input/text.h"
#include "table/output/formats/reference_system.h"
#include "table/output/formats/shared_library.h"

namespace metacomm {
namespace {

using namespace geotiff;

constexpr int64_t kStripSize = 256 << 10;
// Deflate may expand data slightly, and a classic TIFF file has offsets of 32 bits.
constexpr uint64_t kMaxClassicSize = 4'000'000'000;
constexpr int kDeflateLevel = 1;

std::string EscapeXml(std::string_view text) {
  const std::map<char, std::string> entities = {{'&', "&amp;"}, {'<', "&lt;"}, {'>', "&gt;"}};
  std::string escaped;
  for (const char byte : EscapeUnprintable(text))
    escaped += entities.contains(byte) ? entities.at(byte) : std::string{byte};
  return escaped;
}

std::string FormatBandMetadata(const std::vector<GeotiffBand>& bands) {
  std::string text = "<GDALMetadata>\n";
  for (size_t index = 0; index < bands.size(); ++index) {
    const auto add_item = [&](const char* name, const std::string& value) {
      if (value.empty()) return;
      // GDAL unescapes a value twice.
      text += fmt::format("<Item name=\"{}\" sample=\"{}\" role=\"{}\">{}</Item>\n", name, index,
                          ToLowerCase(name), EscapeXml(EscapeXml(value)));
    };
    add_item("DESCRIPTION", bands[index].name);
    add_item("UNITTYPE", bands[index].units);
  }
  return text + "</GDALMetadata>";
}

// The codes of a system, if GeoTIFF's keys can hold them.
std::optional<EpsgCodes> FindGeotiffCodes(const std::string& system) {
  const std::optional<EpsgCodes> codes = FindEpsgCodes(system);
  return codes && std::max(codes->horizontal, codes->vertical) < kUserDefinedCode ? codes : std::nullopt;
}

void DefineGeotiffTags(TIFF* file) {
  const auto describe = [](uint32_t tag, TIFFDataType type) {
    return TIFFFieldInfo{tag,
                         TIFF_VARIABLE,
                         TIFF_VARIABLE,
                         type,
                         FIELD_CUSTOM,
                         1,
                         type != TIFF_ASCII,
                         const_cast<char*>("GeoTIFF")};
  };
  for (const TIFFFieldInfo& field :
       {describe(kPixelScaleTag, TIFF_DOUBLE), describe(kTiePointTag, TIFF_DOUBLE),
        describe(kTransformationTag, TIFF_DOUBLE), describe(kGeoKeyTag, TIFF_SHORT),
        describe(kGeoTextTag, TIFF_ASCII), describe(kGdalMetadataTag, TIFF_ASCII),
        describe(kGdalNoDataTag, TIFF_ASCII)})
    TIFF_FUNCTION(TIFFMergeFieldInfo)(file, &field, 1);
}

}  // namespace

void GeotiffDescription::AddBands(const std::string& name, const std::string& suffix,
                                  const std::string& units, std::span<const uint64_t> shape,
                                  const Georeference& array_georeference) {
  if (shape.size() < 2 || std::ranges::count(shape, 0) > 0) {
    throw Error(ErrorCode::kInvalidArgument,
                fmt::format("GeoTIFF holds only maps, but {} has the shape [{}]; write a .nc file, or select "
                            "fields and members with one grid",
                            name, fmt::join(shape, "x")));
  }
  if (bands.empty())
    std::tie(row_count, column_count, georeference) =
        std::tie(shape.end()[-2], shape.back(), array_georeference);
  if (row_count != shape.end()[-2] || column_count != shape.back() || georeference != array_georeference) {
    throw Error(ErrorCode::kInvalidArgument,
                fmt::format("{} and {} have different grids; write a GeoTIFF file for each field",
                            bands[0].name, name));
  }
  ResultVariable layers{.name_parts = std::vector<std::string>(shape.size() - 1),
                        .shape = {shape.begin(), shape.end() - 2}};
  layers.name_parts[0] = name;
  for (uint64_t index = 0; index < layers.GetElementCount(); ++index) {
    if (bands.size() == UINT16_MAX)
      throw Error(ErrorCode::kInvalidArgument,
                  "GeoTIFF holds at most 65,535 maps; select fewer, or write a .nc file");
    bands.push_back({layers.GetElementName(index) + suffix, units});
  }
}

template <typename... Values>
void GeotiffFile::SetTag(uint32_t tag, Values... values) {
  CheckSuccess(TIFF_FUNCTION(TIFFSetField)(file_.get(), tag, values...) != 0);
}

GeotiffFile::GeotiffFile(std::string path, const GeotiffDescription& description)
    : path_(std::move(path)),
      element_size_(GetFillValue(description.type).size()),
      height_(static_cast<int64_t>(description.row_count)),
      width_(static_cast<int64_t>(description.column_count)),
      row_step_(width_) {
  std::optional<GridTransform> transform = description.georeference.transform;
  if (!transform && description.georeference.has_coordinates) {
    throw Error(
        ErrorCode::kInvalidArgument,
        "GeoTIFF needs a regular grid in the last two dimensions, but x and y are uneven, give no "
        "cell size, lie along other dimensions, or lack the units of the reference system; write a .nc file");
  }
  if (const std::string& system = description.georeference.reference_system;
      transform && !system.empty() && !ParseReferenceSystem(system)) {
    throw Error(
        ErrorCode::kInvalidArgument,
        fmt::format("the reference system {} is neither WKT nor an EPSG code, and this host has no PROJ "
                    "that knows it; install libproj, or write a .nc file",
                    QuoteText(system)));
  }
  if (transform) {
    auto& [x, x_per_column, x_per_row, y, y_per_column, y_per_row] = *transform;
    if (x_per_column == 0 && y_per_row == 0) {
      std::swap(height_, width_);
      std::swap(row_step_, column_step_);
      std::swap(x_per_column, x_per_row);
      std::swap(y_per_column, y_per_row);
    }
    if (x_per_row == 0 && y_per_column == 0 && y_per_row > 0) {
      first_index_ = (height_ - 1) * row_step_;
      row_step_ = -row_step_;
      y += static_cast<double>(height_) * y_per_row;
      y_per_row = -y_per_row;
    }
  }
  const int64_t row_size = width_ * static_cast<int64_t>(element_size_);
  strip_height_ = std::clamp<int64_t>(kStripSize / row_size, 1, height_);
  const bool is_big = static_cast<uint64_t>(row_size * height_) * description.bands.size() > kMaxClassicSize;
  TIFF_FUNCTION(TIFFSetErrorHandler)(nullptr);
  file_ = {TIFF_FUNCTION(TIFFOpen)(path_.c_str(), is_big ? "w8" : "w"), TIFF_FUNCTION(TIFFClose)};
  CheckSuccess(file_ != nullptr);
  DefineGeotiffTags(file_.get());
  const auto band_count = static_cast<int>(description.bands.size());
  SetTag(TIFFTAG_IMAGEWIDTH, static_cast<uint32_t>(width_));
  SetTag(TIFFTAG_IMAGELENGTH, static_cast<uint32_t>(height_));
  SetTag(TIFFTAG_ROWSPERSTRIP, static_cast<uint32_t>(strip_height_));
  SetTag(TIFFTAG_SAMPLESPERPIXEL, band_count);
  const std::vector<uint16_t> extra_samples(band_count - 1, EXTRASAMPLE_UNSPECIFIED);
  if (band_count > 1) SetTag(TIFFTAG_EXTRASAMPLES, band_count - 1, extra_samples.data());
  SetTag(TIFFTAG_BITSPERSAMPLE, static_cast<int>(8 * element_size_));
  SetTag(TIFFTAG_PLANARCONFIG, band_count > 1 ? PLANARCONFIG_SEPARATE : PLANARCONFIG_CONTIG);
  SetTag(TIFFTAG_PHOTOMETRIC, PHOTOMETRIC_MINISBLACK);
  SetTag(TIFFTAG_COMPRESSION, COMPRESSION_ADOBE_DEFLATE);
  SetTag(TIFFTAG_ZIPQUALITY, kDeflateLevel);
  SetTag(kGdalMetadataTag, FormatBandMetadata(description.bands).c_str());
  VisitNumberType(description.type, [&]<typename Number>(Number marker) {
    SetTag(TIFFTAG_SAMPLEFORMAT, std::is_floating_point_v<Number> ? SAMPLEFORMAT_IEEEFP
                                 : std::is_signed_v<Number>       ? SAMPLEFORMAT_INT
                                                                  : SAMPLEFORMAT_UINT);
    if (description.missing_value.empty()) return;
    std::memcpy(&marker, description.missing_value.data(), sizeof marker);
    using Printed = std::conditional_t<std::is_floating_point_v<Number>, double, decltype(+marker)>;
    SetTag(kGdalNoDataTag, fmt::format("{}", static_cast<Printed>(marker)).c_str());
  });
  SetGeoreference(description.georeference.reference_system, transform);
}

void GeotiffFile::SetGeoreference(const std::string& reference_system,
                                  const std::optional<GridTransform>& transform) {
  if (!transform) return;
  const auto [x, x_per_column, x_per_row, y, y_per_column, y_per_row] = *transform;
  if (x_per_row == 0 && y_per_column == 0 && x_per_column > 0) {
    SetTag(kPixelScaleTag, 3, std::array{x_per_column, -y_per_row, 0.0}.data());
    SetTag(kTiePointTag, 6, std::array<double, 6>{0, 0, 0, x, y, 0}.data());
  } else {
    SetTag(kTransformationTag, 16,
           std::array<double, 16>{x_per_column, x_per_row, 0, x, y_per_column, y_per_row, 0, y, 0, 0, 0, 0, 0,
                                  0, 0, 1}
               .data());
  }
  if (reference_system.empty()) return;
  // Readers report a vertical system only from version 1.1 on. The last number counts the keys.
  std::vector<uint16_t> entries = {1, 1, 1, 0};
  const auto add_key = [&](uint16_t key, uint32_t value, uint16_t tag = 0, size_t count = 1) {
    entries.insert(entries.end(), {key, tag, static_cast<uint16_t>(count), static_cast<uint16_t>(value)});
    ++entries[3];
  };
  const std::optional<EpsgCodes> codes = FindGeotiffCodes(reference_system);
  const bool is_geographic = codes && IsGeographicCode(codes->horizontal);
  add_key(kModelTypeKey, !codes ? kUserDefinedCode : is_geographic ? kGeographicModel : kProjectedModel);
  add_key(kRasterTypeKey, kPixelIsArea);
  if (codes) {
    add_key(is_geographic ? kGeographicSystemKey : kProjectedSystemKey, codes->horizontal);
    if (codes->vertical != 0) add_key(kVerticalSystemKey, codes->vertical);
  } else {
    const std::string citation = fmt::format("{}{}|", kWktCitationPrefix, reference_system);
    add_key(kProjectedCitationKey, 0, kGeoTextTag, citation.size());
    SetTag(kGeoTextTag, citation.c_str());
  }
  SetTag(kGeoKeyTag, static_cast<int>(entries.size()), entries.data());
}

void GeotiffFile::WriteBands(ByteView values) {
  const size_t band_size = height_ * width_ * element_size_;
  METACOMM_CHECK(values.size() % band_size == 0);
  const size_t run_size = (column_step_ == 1 ? width_ : 1) * element_size_;
  Bytes strip;
  for (; !values.empty(); values = values.subspan(band_size)) {
    for (int64_t top = 0; top < height_; top += strip_height_) {
      strip.clear();
      for (int64_t row = top; row < std::min(top + strip_height_, height_); ++row) {
        for (int64_t column = 0; column < (column_step_ == 1 ? 1 : width_); ++column) {
          const ByteView run = values.subspan(
              (first_index_ + row * row_step_ + column * column_step_) * element_size_, run_size);
          strip.insert(strip.end(), run.begin(), run.end());
        }
      }
      CheckSuccess(TIFF_FUNCTION(TIFFWriteEncodedStrip)(file_.get(), strip_count_++, strip.data(),
                                                        static_cast<tmsize_t>(strip.size())) >= 0);
    }
  }
}

void GeotiffFile::Close() {
  CheckSuccess(TIFF_FUNCTION(TIFFFlush)(file_.get()) != 0);
  file_.reset();
}

void GeotiffFile::CheckSuccess(bool is_successful) const {
  if (!is_successful) ThrowSystemError("write the GeoTIFF file " + path_);
}

}  // namespace metacomm
