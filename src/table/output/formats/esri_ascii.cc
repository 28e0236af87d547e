#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <cmath>

#include "table/input/number_text.h"
#include "table/input/record_reader.h"
#include "table/input/text.h"
#include "table/output/formats/array_formats.h"
#include "table/output/text/text_reader.h"

namespace metacomm {
namespace {

struct GridHeader {
  std::map<std::string, std::string> values;  // By keyword in lower case.
  size_t line_count = 0;

  std::optional<double> FindNumber(const std::string& keyword) const {
    const auto entry = values.find(keyword);
    if (entry == values.end()) return std::nullopt;
    if (const auto number = ParseNumber<double>(entry->second)) return number;
    throw InvalidOutput(fmt::format("has {} {} in its ESRI ASCII header; expected a number", keyword,
                                    QuoteText(entry->second)));
  }

  uint64_t GetLength(const std::string& keyword) const {
    const uint64_t length = ParseNumber<uint32_t>(values.at(keyword)).value_or(0);
    if (length > 0) return length;
    throw InvalidOutput(fmt::format("has {} {} in its ESRI ASCII header; expected a positive integer",
                                    keyword, QuoteText(values.at(keyword))));
  }
};

GridHeader ReadHeader(std::string_view contents) {
  constexpr size_t kMaxHeaderSize = 4096;
  constexpr std::string_view kKeywords[] = {"ncols",     "nrows",       "xllcorner", "yllcorner",
                                            "xllcenter", "yllcenter",   "cellsize",  "dx",
                                            "dy",        "nodata_value"};
  GridHeader header;
  std::string number;
  for (RecordReader reader(RemoveFileMarks(contents).substr(0, kMaxHeaderSize), kWhitespaceDelimiter);
       reader.ReadRecord();) {
    const std::string keyword = ToLowerCase(reader.cells()[0]);
    if (reader.cells().size() != 2 || std::ranges::count(kKeywords, keyword) == 0) break;
    // The header has no thousands separators, so a comma is the decimal mark.
    const std::string_view value = reader.cells()[1];
    const bool is_number =
        NormalizeNumber(value, value.find(',') != std::string_view::npos ? ',' : '.', number);
    header.values[keyword] = is_number ? number : value;
    header.line_count = reader.line_number();
  }
  return header;
}

// The centers of the cells along `axis`, which is "x" or "y". The first row is the northernmost.
void AddAxis(const GridHeader& header, const std::string& axis, uint64_t length, TypedArray& grid) {
  const auto cell_size =
      header.values.contains("cellsize") ? header.FindNumber("cellsize") : header.FindNumber("d" + axis);
  const auto corner = header.FindNumber(axis + "llcorner"), center = header.FindNumber(axis + "llcenter");
  if (!cell_size || (!corner && !center)) return;
  std::vector<double> positions(length);
  for (size_t index = 0; index < length; ++index)
    positions[index] = corner ? *corner + (static_cast<double>(index) + 0.5) * *cell_size
                              : *center + static_cast<double>(index) * *cell_size;
  if (axis == "y") std::ranges::reverse(positions);
  grid.AddCoordinate(axis, positions);
}

}  // namespace

bool IsEsriAsciiGrid(std::string_view contents) {
  const GridHeader header = ReadHeader(contents);
  return header.values.contains("ncols") && header.values.contains("nrows");
}

TypedArray ReadEsriAsciiGrid(const OutputDeclaration& declaration, std::string_view contents) {
  const GridHeader header = ReadHeader(contents);
  // Six lines are the usual header, which may lack its last.
  if (const uint64_t count = declaration.header_size;
      count != 0 && count != 6 && count != header.line_count) {
    throw InvalidOutput(fmt::format(
        "has an ESRI ASCII header of {} lines, which is read by its keywords; remove skip or offset",
        header.line_count));
  }
  OutputDeclaration body = declaration;
  if (!body.has_declared_type) body.c_type = CType::kDouble;
  if (std::ranges::count(
          std::array{CType::kFloat, CType::kDouble, CType::kLongDouble, CType::kInt32, CType::kInt64},
          body.c_type) == 0)
    throw InvalidOutput(
        "is an ESRI ASCII grid, whose type must be float, double, long_double, int32 or int64");
  body.header_size = header.line_count;
  body.delimiter = kWhitespaceDelimiter;
  body.has_variable_length = body.has_declared_shape = false;
  body.shape = {header.GetLength("nrows"), header.GetLength("ncols")};
  TypedArray grid = ReadTextArray(body, contents);
  if (grid.GetElementCount() != CountElements(body.shape)) {
    throw InvalidOutput(fmt::format("has {} values, but its ESRI ASCII header has nrows {} and ncols {}",
                                    grid.GetElementCount(), body.shape[0], body.shape[1]));
  }
  // The count of values cannot show a cut within the last one.
  if (!declaration.allows_ragged_rows && declaration.trailer_size == 0 &&
      std::isgraph(static_cast<unsigned char>(contents.back())) != 0) {
    throw InvalidOutput(
        "is an ESRI ASCII grid without a final line end, so its last number may be incomplete; if the model "
        "writes none, use --output-column with ragged=yes");
  }
  grid.shape = body.shape;
  grid.has_variable_length = false;
  grid.dimension_names = {"y", "x"};
  if (const auto marker = header.values.find("nodata_value"); marker != header.values.end())
    grid.SetNoDataValue(marker->second, declaration.missing_value);
  grid.UnifyMissingValues();
  AddAxis(header, "y", grid.shape[0], grid);
  AddAxis(header, "x", grid.shape[1], grid);
  return grid;
}

}  // namespace metacomm
