#include "table/output/companion_files.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <regex>

#include "base/files/file_system.h"
#include "table/input/record_reader.h"
#include "table/input/text.h"
#include "table/output/formats/array_formats.h"
#include "table/output/formats/reference_system.h"

namespace metacomm {
namespace {

// Returns the text of each XML element `name`, which has no children.
std::vector<std::string> ListXmlTexts(std::string_view xml, const std::string& name) {
  constexpr std::pair<std::string_view, const char*> kEntities[] = {
      {"&quot;", "\""}, {"&apos;", "'"}, {"&lt;", "<"}, {"&gt;", ">"}, {"&amp;", "&"}};
  std::vector<std::string> texts;
  for (size_t offset = 0; (offset = xml.find('<' + name, offset)) != std::string_view::npos;) {
    offset += name.size() + 1;
    const size_t end = xml.find('>', offset);
    if (end == std::string_view::npos || (end != offset && xml[offset] != ' ')) continue;
    std::string text(TrimWhitespace(xml.substr(end + 1, xml.find('<', end) - end - 1)));
    for (const auto& [entity, character] : kEntities) {
      for (size_t index = 0; (index = text.find(entity, index)) != std::string::npos; ++index)
        text.replace(index, entity.size(), character);
    }
    if (!text.empty()) texts.push_back(std::move(text));
  }
  return texts;
}

std::optional<GridTransform> ParseSixNumbers(std::string text) {
  std::ranges::replace_if(text, [](char byte) { return byte == '\n' || byte == '\r' || byte == '\t'; }, ' ');
  std::vector<std::string_view> words = SplitText(text, ' ');
  std::erase(words, "");
  GridTransform values{};
  if (words.size() != values.size()) return std::nullopt;
  for (size_t index = 0; index < values.size(); ++index) {
    values[index] = ParseNumber<double>(words[index]).value_or(NAN);
    if (!std::isfinite(values[index])) return std::nullopt;
  }
  return values;
}

class GridCompleter {
 public:
  GridCompleter(const OutputDeclaration& declaration, bool is_tiff, const CompanionFiles& companions,
                TypedArray& grid)
      : declaration_(declaration),
        is_tiff_(is_tiff),
        companions_(companions),
        grid_(grid),
        extension_(companions.output_path.extension().string()),
        auxiliary_text_(companions.ReadCompanion(extension_ + ".aux.xml").value_or("")) {}

  void UnpackValues() {
    const double scale = TakeBandNumber("Scale", kScaleAttribute, 1),
                 offset = TakeBandNumber("Offset", kOffsetAttribute, 0);
    for (const std::string& text : ListXmlTexts(auxiliary_text_, "NoDataValue")) {
      if (!declaration_.missing_value.empty() || ParseElement(grid_.format, text) == grid_.missing_value)
        continue;
      throw InvalidOutput(
          fmt::format("has its NoDataValue in a .aux.xml file, which is not read; declare missing={}",
                      ParseNumber<double>(text).value_or(NAN) * scale + offset));
    }
    grid_.UnpackValues(scale, offset, CType::kDouble, &declaration_);
  }

  // GDAL's external mask is a TIFF file of bytes, with one band or one for each. Zero marks a missing value.
  void ApplyMask() {
    const std::optional<std::string> contents = companions_.ReadCompanion(extension_ + ".msk");
    if (!contents) return;
    declaration_.RequireReaderVersion(2, "a mask (.msk)");
    grid_.DeclareMissingValue(declaration_.missing_value);
    if (grid_.missing_value.empty())
      throw InvalidOutput(
          "has a mask (.msk) and no nodata value; declare missing=VALUE for its masked cells");
    const TypedArray mask = ReadGeotiffImage({.saves_coordinates = false, .reference_system = ""}, *contents);
    if (mask.format.size != 1 || mask.shape.size() > grid_.shape.size() ||
        !std::ranges::equal(mask.shape, std::span(grid_.shape).last(mask.shape.size())))
      throw InvalidOutput("has a mask (.msk) of another shape or type; remove that file");
    for (uint64_t index = 0; index < grid_.GetElementCount(); ++index) {
      if (mask.elements[index % mask.elements.size()] == 0)
        std::ranges::copy(grid_.missing_value, &grid_.elements[index * grid_.format.size]);
    }
  }

  // GDAL prefers the .aux.xml file to the tags of a TIFF file, but not to the header of an ESRI grid.
  void SetPosition() {
    const bool has_position =
        !grid_.coordinates.empty() || grid_.attributes.contains(kGridTransformAttribute);
    if (!declaration_.saves_coordinates || (has_position && !is_tiff_)) return;
    std::optional<GridTransform> transform = ReadAuxiliaryTransform();
    if (!transform && !has_position) transform = ReadWorldFile();
    if (!transform) return;
    grid_.coordinates.clear();
    grid_.attributes.erase(kGridTransformAttribute);
    grid_.SetGridTransform(*transform);
  }

  void SetReferenceSystem() {
    if (declaration_.reference_system) return;
    std::string system = grid_.attributes[kReferenceSystemAttribute];
    if (!is_tiff_) system = ReadProjectionFile();
    const std::vector<std::string> texts = ListXmlTexts(auxiliary_text_, "SRS");
    if (!texts.empty() && (is_tiff_ || system.empty())) {
      const std::string other = ParseSystem(texts[0], "an SRS in its .aux.xml file");
      if (other != system && (!FindEpsgCodes(other) || FindEpsgCodes(other) != FindEpsgCodes(system))) {
        declaration_.RequireReaderVersion(2, "an SRS in a .aux.xml file");
        system = other;
      }
    }
    if (is_tiff_ && system.empty()) system = ReadProjectionFile();
    grid_.attributes[kReferenceSystemAttribute] = system;
    if (system.empty()) grid_.attributes.erase(kReferenceSystemAttribute);
  }

 private:
  // Returns the number that the .aux.xml file has for all bands, or else the grid's `attribute`.
  double TakeBandNumber(const std::string& element_name, const char* attribute, double default_value) {
    const auto own_text = grid_.attributes.extract(attribute);
    std::vector<std::string> texts = ListXmlTexts(auxiliary_text_, element_name);
    if (texts.empty() && !own_text) return default_value;
    const uint64_t band_count = grid_.shape.size() > 2 ? grid_.shape[0] : 1;
    if (texts.empty()) texts.assign(band_count, own_text.mapped());
    if (texts.size() != band_count || std::ranges::count(texts, texts[0]) != std::ssize(texts))
      throw InvalidOutput(fmt::format("has bands that differ in their {}; save it with --output-file",
                                      ToLowerCase(element_name)));
    if (const auto number = ParseNumber<double>(TrimWhitespace(texts[0]))) {
      if (number != (own_text ? ParseNumber<double>(TrimWhitespace(own_text.mapped())) : default_value))
        declaration_.RequireReaderVersion(2, "a scale or an offset in a .aux.xml file");
      return *number;
    }
    throw InvalidOutput(fmt::format("has the {} {}, which is no number; save it with --output-file",
                                    ToLowerCase(element_name), QuoteText(texts[0])));
  }

  std::optional<GridTransform> ReadAuxiliaryTransform() const {
    if (auxiliary_text_.find("<GCPList") != std::string::npos) RefuseControlPoints();
    std::vector<std::string> texts = ListXmlTexts(auxiliary_text_, "GeoTransform");
    if (texts.empty()) return std::nullopt;
    declaration_.RequireReaderVersion(2, "a GeoTransform in a .aux.xml file");
    std::ranges::replace(texts[0], ',', ' ');
    if (const std::optional<GridTransform> transform = ParseSixNumbers(texts[0])) return transform;
    throw InvalidOutput(
        "has a GeoTransform in its .aux.xml file that is not six numbers; correct it, or declare "
        "coordinates=no");
  }

  // A world file has the steps per column and per row, and then the center of the first cell.
  std::optional<GridTransform> ReadWorldFile() const {
    const std::string own = ToLowerCase(extension_.size() > 1 ? extension_ : ".tif");
    for (const std::string& extension : {own.substr(0, 2) + own.back() + 'w', own + 'w', std::string(".wld"),
                                         std::string(is_tiff_ ? ".tfw" : ".wld")}) {
      const std::optional<std::string> text = companions_.ReadCompanion(extension);
      if (!text) continue;
      if (extension != ".tfw") declaration_.RequireReaderVersion(2, "the world file " + extension);
      std::string first_words;
      for (RecordReader reader(*text, kWhitespaceDelimiter); reader.ReadRecord();)
        first_words.append(reader.cells()[0]).append(" ");
      const std::optional<GridTransform> values = ParseSixNumbers(first_words);
      if (!values) {
        throw InvalidOutput(fmt::format(
            "has a world file ({}) that is not six numbers; correct it, or declare coordinates=no",
            extension));
      }
      const auto [x_per_column, y_per_column, x_per_row, y_per_row, x, y] = *values;
      return GridTransform{x - (x_per_column + x_per_row) / 2, x_per_column, x_per_row,
                           y - (y_per_column + y_per_row) / 2, y_per_column, y_per_row};
    }
    return std::nullopt;
  }

  static std::string ParseSystem(const std::string& text, const char* description) {
    const std::optional<std::string> system = ParseReferenceSystem(text);
    if (system && (ParseEpsgCodes(*system) || system->find("UNIT[") != std::string::npos)) return *system;
    throw InvalidOutput(fmt::format(
        "has {} that is neither WKT nor an EPSG code; declare crs=EPSG:CODE, or crs=none", description));
  }

  // SWMM and HEC-RAS have project files with that extension. So it must start like a PROJ string, ArcInfo's
  // form, WKT or a code.
  std::string ReadProjectionFile() const {
    constexpr size_t kPrefixSize = 40;
    static const std::regex kSystemStart(R"(^(\+\w+=|proj=|projection\s|\w+ ?\[|urn:|([a-z]+:)?\d[\d+]*$))",
                                         std::regex::icase);
    const std::string text(TrimWhitespace(RemoveFileMarks(companions_.ReadCompanion(".prj").value_or(""))));
    if (!std::regex_search(text.substr(0, kPrefixSize), kSystemStart)) return "";
    std::string system = ParseSystem(text, "a projection file (.prj)");
    if (ParseEpsgCodes(system)) declaration_.RequireReaderVersion(2, "an EPSG code in a .prj file");
    return system;
  }

  const OutputDeclaration& declaration_;
  const bool is_tiff_;
  const CompanionFiles& companions_;
  TypedArray& grid_;
  const std::string extension_, auxiliary_text_;
};

}  // namespace

std::optional<std::string> CompanionFiles::ReadCompanion(std::string extension) const {
  for (int attempt = 0; attempt < 2 && !output_path.empty(); ++attempt) {
    const std::filesystem::path path = std::filesystem::path(output_path).replace_extension(extension);
    if (std::error_code is_absent; is_regular_file(path, is_absent)) return ReadFile(path);
    for (char& byte : extension) byte = static_cast<char>(std::toupper(byte));
  }
  return std::nullopt;
}

void ApplyCompanionFiles(const OutputDeclaration& declaration, bool is_tiff, const CompanionFiles& companions,
                         TypedArray& grid) {
  GridCompleter completer(declaration, is_tiff, companions, grid);
  completer.UnpackValues();
  completer.ApplyMask();
  completer.SetPosition();
  completer.SetReferenceSystem();
}

}  // namespace metacomm
