// libtiff decodes the pixels. The tags are those of GeoTIFF 1.1 and of GDAL.
#include <fmt/format.h>
#include <tiffio.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <memory>
#include <utility>

#include "table/input/text.h"
#include "table/output/formats/array_formats.h"
#include "table/output/formats/reader_process.h"
#include "table/output/formats/reference_system.h"
#include "table/output/formats/shared_library.h"

namespace metacomm {
namespace {

using namespace geotiff;

thread_local std::array<char, 256> latest_error;

void RecordError(const char* /*module*/, const char* format, va_list arguments) {
  std::vsnprintf(latest_error.data(), latest_error.size(), format, arguments);
}

[[noreturn]] void RefuseDamagedFile() {
  throw InvalidOutput("is an incomplete, damaged or unsupported TIFF file: " +
                      EscapeUnprintable(latest_error.data()));
}

struct MemoryFile {
  std::string_view contents;
  uint64_t offset = 0;
  bool has_short_read = false;
};

TIFF* OpenTiff(MemoryFile& memory_file) {
  const auto read = [](thandle_t handle, void* buffer, tmsize_t size) -> tmsize_t {
    auto& file = *static_cast<MemoryFile*>(handle);
    const size_t count = file.offset < file.contents.size()
                             ? file.contents.copy(static_cast<char*>(buffer), size, file.offset)
                             : 0;
    file.offset += count;
    file.has_short_read |= std::cmp_less(count, size);
    return static_cast<tmsize_t>(count);
  };
  const auto seek = [](thandle_t handle, toff_t offset, int origin) -> toff_t {
    auto& file = *static_cast<MemoryFile*>(handle);
    return file.offset = offset + (origin == SEEK_CUR   ? file.offset
                                   : origin == SEEK_END ? file.contents.size()
                                                        : 0);
  };
  return TIFF_FUNCTION(TIFFClientOpen)(
      "output", "rm", &memory_file, read, [](thandle_t, void*, tmsize_t) -> tmsize_t { return -1; }, seek,
      [](thandle_t) { return 0; },
      [](thandle_t handle) -> toff_t { return static_cast<MemoryFile*>(handle)->contents.size(); }, nullptr,
      nullptr);
}

class GeotiffReader {
 public:
  explicit GeotiffReader(std::string_view contents)
      : memory_file_{contents}, file_(OpenTiff(memory_file_), TIFF_FUNCTION(TIFFClose)) {
    if (!file_) RefuseDamagedFile();
  }

  TypedArray ReadImage(const OutputDeclaration& declaration) {
    TypedArray image = MakeEmptyArray(GetElementType());
    image.shape = {GetTag<uint16_t>(TIFFTAG_SAMPLESPERPIXEL), GetTag<uint32_t>(TIFFTAG_IMAGELENGTH),
                   GetTag<uint32_t>(TIFFTAG_IMAGEWIDTH)};
    image.dimension_names = {"band", "y", "x"};
    if (const std::string_view marker = TrimWhitespace(GetText(kGdalNoDataTag)); !marker.empty())
      image.SetNoDataValue(marker, declaration.missing_value);
    ReadPixels(image);
    image.UnifyMissingValues();
    AddGeoreference(declaration, image);
    for (const auto& [role, key] :
         {std::pair("scale", kScaleAttribute), std::pair("offset", kOffsetAttribute)}) {
      if (std::string text = GetBandItem(role, image.shape[0]); !text.empty())
        image.attributes[key] = std::move(text);
    }
    image.units = GetBandItem("unittype", image.shape[0]);
    if (image.shape[0] == 1) {
      image.shape.erase(image.shape.begin());
      image.dimension_names.erase(image.dimension_names.begin());
    }
    while (TIFF_FUNCTION(TIFFReadDirectory)(file_.get()) != 0) {
      if ((GetTag<uint32_t>(TIFFTAG_SUBFILETYPE) & FILETYPE_REDUCEDIMAGE) == 0)
        throw InvalidOutput(
            "is a TIFF file with several images or a mask; expected one image, with its overviews");
    }
    // libtiff ignores a tag whose value lies beyond the end, such as the scale or the georeference.
    if (memory_file_.has_short_read)
      throw InvalidOutput("is an incomplete TIFF file: it ends within its tags");
    return image;
  }

 private:
  // Zero if the tag is absent and has no default.
  template <typename Value>
  Value GetTag(uint32_t tag) const {
    Value value = 0;
    TIFF_FUNCTION(TIFFGetFieldDefaulted)(file_.get(), tag, &value);
    return value;
  }

  // How libtiff passes the count of a tag depends on whether its version knows that tag.
  template <typename Value>
  std::span<const Value> GetArray(uint32_t tag, TIFFDataType type) const {
    const TIFFField* field = TIFF_FUNCTION(TIFFFindField)(file_.get(), tag, type);
    if (field == nullptr) return {};
    const auto get_field = TIFF_FUNCTION(TIFFGetField);
    const Value* values = nullptr;
    uint32_t count = 0;
    uint16_t short_count = 0;
    if (TIFF_FUNCTION(TIFFFieldPassCount)(field) == 0) {
      if (type == TIFF_ASCII && get_field(file_.get(), tag, &values) != 0)
        count = std::strlen(reinterpret_cast<const char*>(values));
    } else if (TIFF_FUNCTION(TIFFFieldReadCount)(field) == TIFF_VARIABLE2) {
      get_field(file_.get(), tag, &count, &values);
    } else {
      get_field(file_.get(), tag, &short_count, &values);
    }
    return {values, values != nullptr ? count + short_count : 0};
  }

  std::string_view GetText(uint32_t tag) const {
    const std::span<const char> characters = GetArray<char>(tag, TIFF_ASCII);
    return {characters.begin(), std::ranges::find(characters, '\0')};
  }

  // Returns the text of GDAL's <Item ... role="ROLE">, which must be the same for all bands, or none.
  std::string GetBandItem(std::string_view role, uint64_t band_count) const {
    const std::string_view metadata = GetText(kGdalMetadataTag);
    const std::string prefix = fmt::format("role=\"{}\">", role);
    std::vector<std::string_view> values;
    for (size_t offset = 0; (offset = metadata.find(prefix, offset)) != std::string_view::npos;) {
      offset += prefix.size();
      values.push_back(metadata.substr(offset, metadata.find('<', offset) - offset));
    }
    if (values.empty()) return "";
    if (std::cmp_equal(std::ranges::count(values, values[0]), band_count)) return std::string(values[0]);
    if (role == "unittype") return "";
    throw InvalidOutput(fmt::format("is a GeoTIFF file whose bands differ in their {}", role));
  }

  CType GetElementType() const {
    const std::map<std::pair<int, int>, CType> c_types = {
        {{SAMPLEFORMAT_UINT, 8}, CType::kUint8},    {{SAMPLEFORMAT_UINT, 16}, CType::kUint16},
        {{SAMPLEFORMAT_UINT, 32}, CType::kUint32},  {{SAMPLEFORMAT_UINT, 64}, CType::kUint64},
        {{SAMPLEFORMAT_INT, 8}, CType::kInt8},      {{SAMPLEFORMAT_INT, 16}, CType::kInt16},
        {{SAMPLEFORMAT_INT, 32}, CType::kInt32},    {{SAMPLEFORMAT_INT, 64}, CType::kInt64},
        {{SAMPLEFORMAT_IEEEFP, 32}, CType::kFloat}, {{SAMPLEFORMAT_IEEEFP, 64}, CType::kDouble}};
    const std::pair<int, int> sample(GetTag<uint16_t>(TIFFTAG_SAMPLEFORMAT),
                                     GetTag<uint16_t>(TIFFTAG_BITSPERSAMPLE));
    if (!c_types.contains(sample) || GetTag<uint16_t>(TIFFTAG_PHOTOMETRIC) == PHOTOMETRIC_YCBCR) {
      throw InvalidOutput(
          fmt::format("has TIFF samples of format {} with {} bits, or YCbCr colors; expected integers of 8 "
                      "to 64 bits, or floats of 32 or 64",
                      sample.first, sample.second));
    }
    return c_types.at(sample);
  }

  // A block is a tile or a strip. It has all bands, interleaved, or one.
  void ReadPixels(TypedArray& image) const {
    const uint64_t band_count = image.shape[0], height = image.shape[1], width = image.shape[2];
    const size_t size = image.format.size;
    const bool is_tiled = TIFF_FUNCTION(TIFFIsTiled)(file_.get()) != 0;
    const uint64_t block_width = is_tiled ? GetTag<uint32_t>(TIFFTAG_TILEWIDTH) : width;
    const uint64_t declared_height = GetTag<uint32_t>(is_tiled ? TIFFTAG_TILELENGTH : TIFFTAG_ROWSPERSTRIP);
    const uint64_t block_height = is_tiled ? declared_height : std::min(declared_height, height);
    const uint64_t block_band_count =
        GetTag<uint16_t>(TIFFTAG_PLANARCONFIG) == PLANARCONFIG_SEPARATE ? 1 : band_count;
    Bytes block(CountElements(std::array{block_height, block_width, block_band_count}, size) * size);
    image.elements.ResizeForOverwrite(CountElements(image.shape, size) * size);
    const std::span<uint8_t> elements(image.elements.data(), image.elements.size());
    if (block.empty() || GetTag<uint32_t>(TIFFTAG_IMAGEDEPTH) > 1) RefuseDamagedFile();
    image.elements.PrefaultPages();
    const bool is_compressed = GetTag<uint16_t>(TIFFTAG_COMPRESSION) != COMPRESSION_NONE;
    uint32_t block_index = 0;
    for (uint64_t band = 0; band < band_count; band += block_band_count) {
      for (uint64_t top = 0; top < height; top += block_height) {
        const uint64_t row_count = std::min(block_height, height - top);
        if (!is_tiled) SelectDeflateLibrary(row_count == declared_height);
        if (!is_tiled && block_band_count == 1) {
          const std::span<uint8_t> strip =
              elements.subspan((band * height + top) * width * size, row_count * width * size);
          // A codec may leave bytes of a damaged strip unwritten, and the buffer has those of another member.
          if (is_compressed) std::ranges::fill(strip, 0);
          ReadBlock(is_tiled, block_index++, image, strip);
          continue;
        }
        for (uint64_t left = 0; left < width; left += block_width) {
          ReadBlock(is_tiled, block_index++, image,
                    std::span(block).first((is_tiled ? block_height : row_count) * block_width *
                                           block_band_count * size));
          for (uint64_t line = 0; line < row_count * block_band_count; ++line) {
            const uint64_t row = line / block_band_count, sample = line % block_band_count;
            CopySamples(&block[(row * block_width * block_band_count + sample) * size], block_band_count,
                        size,
                        elements.subspan((((band + sample) * height + top + row) * width + left) * size,
                                         std::min(block_width, width - left) * size));
          }
        }
      }
    }
  }

  // A writer may pad the last strip to a whole one. libtiff accepts that with libdeflate too, which then
  // leaves the end of the last row unwritten.
  void SelectDeflateLibrary(bool is_whole_strip) const {
    constexpr uint32_t kSubcodecTag = 65570;  // TIFFTAG_DEFLATE_SUBCODEC of libtiff 4.2.
    constexpr int kZlib = 0, kLibdeflate = 1;
    // A libtiff without libdeflate keeps zlib.
    if (TIFF_FUNCTION(TIFFFindField)(file_.get(), kSubcodecTag, TIFF_ANY) != nullptr)
      TIFF_FUNCTION(TIFFSetField)(file_.get(), kSubcodecTag, is_whole_strip ? kLibdeflate : kZlib);
  }

  static void CopySamples(const uint8_t* source, size_t stride, size_t size, std::span<uint8_t> destination) {
    if (stride == 1) size = destination.size();
    for (size_t offset = 0; offset < destination.size(); offset += size)
      std::memcpy(&destination[offset], source + offset * stride, size);
  }

  void ReadBlock(bool is_tiled, uint32_t index, const TypedArray& image, std::span<uint8_t> block) const {
    const auto* byte_counts =
        GetTag<const uint64_t*>(is_tiled ? TIFFTAG_TILEBYTECOUNTS : TIFFTAG_STRIPBYTECOUNTS);
    const uint32_t block_count =
        (is_tiled ? TIFF_FUNCTION(TIFFNumberOfTiles) : TIFF_FUNCTION(TIFFNumberOfStrips))(file_.get());
    if (byte_counts == nullptr || index >= block_count) RefuseDamagedFile();
    // GDAL omits a block that has only the nodata value or, without one, only zeros.
    if (byte_counts[index] == 0) {
      std::ranges::fill(block, 0);
      for (size_t offset = 0; offset < block.size(); offset += image.format.size)
        std::ranges::copy(image.missing_value, &block[offset]);
      return;
    }
    const auto read_block =
        is_tiled ? TIFF_FUNCTION(TIFFReadEncodedTile) : TIFF_FUNCTION(TIFFReadEncodedStrip);
    if (!std::cmp_equal(read_block(file_.get(), index, block.data(), static_cast<tmsize_t>(block.size())),
                        block.size()))
      RefuseDamagedFile();
  }

  // An entry has the key, the tag that holds its values or else 0, their count, and their offset or the
  // value.
  GeoKeys ReadGeoKeys() const {
    const std::span<const uint16_t> entries = GetArray<uint16_t>(kGeoKeyTag, TIFF_SHORT);
    const std::span<const double> doubles = GetArray<double>(kGeoDoubleTag, TIFF_DOUBLE);
    const std::string_view text = GetText(kGeoTextTag);
    GeoKeys keys;
    for (size_t index = 4; index + 4 <= entries.size(); index += 4) {
      const uint16_t key = entries[index], tag = entries[index + 1];
      const size_t count = entries[index + 2], offset = entries[index + 3];
      if (tag == 0) keys.numbers[key] = {static_cast<double>(offset)};
      if (tag == kGeoDoubleTag && count > 0 && offset + count <= doubles.size())
        keys.numbers[key].assign(&doubles[offset], &doubles[offset] + count);
      if (tag == kGeoTextTag && offset < text.size()) keys.texts[key] = text.substr(offset, count);
    }
    return keys;
  }

  void AddGeoreference(const OutputDeclaration& declaration, TypedArray& image) const {
    const GeoKeys keys = ReadGeoKeys();
    if (std::string system = declaration.reference_system ? "" : DescribeGeoKeys(keys); !system.empty())
      image.attributes[kReferenceSystemAttribute] = std::move(system);
    const auto scale = GetArray<double>(kPixelScaleTag, TIFF_DOUBLE),
               point = GetArray<double>(kTiePointTag, TIFF_DOUBLE);
    const auto matrix = GetArray<double>(kTransformationTag, TIFF_DOUBLE);
    GridTransform transform{};
    if (scale.size() >= 2 && point.size() >= 6) {
      transform = {point[3] - point[0] * scale[0], scale[0], 0, point[4] + point[1] * scale[1], 0, -scale[1]};
    } else if (matrix.size() == 16) {
      transform = {matrix[3], matrix[0], matrix[1], matrix[7], matrix[4], matrix[5]};
    } else {
      if (point.size() > 6 && declaration.saves_coordinates) RefuseControlPoints();
      return;
    }
    if (keys.GetCode(kRasterTypeKey) == kPixelIsPoint) {
      transform[0] -= (transform[1] + transform[2]) / 2;
      transform[3] -= (transform[4] + transform[5]) / 2;
    }
    image.SetGridTransform(transform);
  }

  MemoryFile memory_file_;
  std::unique_ptr<TIFF, void (*)(TIFF*)> file_;
};

}  // namespace

bool IsTiffFile(std::string_view contents) {
  using namespace std::string_view_literals;
  return std::ranges::count(std::array{"II*\0"sv, "MM\0*"sv, "II+\0"sv, "MM\0+"sv}, contents.substr(0, 4)) >
         0;
}

TypedArray ReadGeotiffImage(const OutputDeclaration& declaration, std::string_view contents) {
  TIFF_FUNCTION(TIFFSetErrorHandler)(RecordError);
  TIFF_FUNCTION(TIFFSetWarningHandler)(nullptr);
  return ReadInChildProcess("TIFF", contents.size(),
                            [&] { return GeotiffReader(contents).ReadImage(declaration); });
}

}  // namespace metacomm
