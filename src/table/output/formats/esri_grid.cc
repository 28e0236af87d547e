// ESRI's grids: as text, and as bare numbers with a header file. Both have a header of keywords.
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
  const char* description = "its ESRI ASCII header";

  std::string GetWord(const std::string& keyword) const {
    return values.contains(keyword) ? ToLowerCase(values.at(keyword)) : "";
  }

  std::optional<double> FindNumber(const std::string& keyword) const {
    const auto entry = values.find(keyword);
    if (entry == values.end()) return std::nullopt;
    if (const auto number = ParseNumber<double>(entry->second)) return number;
    throw InvalidOutput(
        fmt::format("has {} {} in {}; expected a number", keyword, QuoteText(entry->second), description));
  }

  uint64_t GetLength(const std::string& keyword, uint64_t default_length = 0) const {
    if (!values.contains(keyword)) return default_length;
    const uint64_t length = ParseNumber<uint32_t>(values.at(keyword)).value_or(0);
    if (length > 0) return length;
    throw InvalidOutput(fmt::format("has {} {} in {}; expected a positive integer", keyword,
                                    QuoteText(values.at(keyword)), description));
  }
};

// A header file may have any keyword. In a grid, the first other line has values.
GridHeader ReadHeader(std::string_view contents, bool is_header_file = false) {
  constexpr size_t kMaxHeaderSize = 4096;
  constexpr std::string_view kKeywords[] = {"ncols",     "nrows",       "xllcorner", "yllcorner",
                                            "xllcenter", "yllcenter",   "cellsize",  "dx",
                                            "dy",        "nodata_value"};
  GridHeader header;
  std::string number;
  for (RecordReader reader(RemoveFileMarks(contents).substr(0, kMaxHeaderSize), kWhitespaceDelimiter);
       reader.ReadRecord();) {
    const std::string keyword = ToLowerCase(reader.cells()[0]);
    if (is_header_file && reader.cells().size() < 2) continue;
    if (!is_header_file && (reader.cells().size() != 2 || std::ranges::count(kKeywords, keyword) == 0)) break;
    // The header has no thousands separators, so a comma is the decimal mark.
    const std::string_view value = reader.cells()[1];
    const bool is_number =
        NormalizeNumber(value, value.find(',') != std::string_view::npos ? ',' : '.', number);
    header.values[keyword] = is_number ? number : value;
    header.line_count = reader.line_number();
  }
  return header;
}

struct GridAxis {
  std::vector<double> centers;  // Ascending.
  double cell_size = 0;
};

// `name` is "x" or "y".
std::optional<GridAxis> ReadAxis(const GridHeader& header, const std::string& name, uint64_t length) {
  std::optional<double> cell_size = header.FindNumber("cellsize");
  if (!cell_size) cell_size = header.FindNumber("d" + name);
  if (!cell_size) cell_size = header.FindNumber(name + "dim");
  if (!cell_size) return std::nullopt;
  const std::optional<double> corner = header.FindNumber(name + "llcorner");
  std::optional<double> center = header.FindNumber(name + "llcenter");
  if (const std::optional<double> first_center = header.FindNumber("ul" + name + "map"))
    center = *first_center - (name == "y" ? static_cast<double>(length - 1) * *cell_size : 0);
  if (!corner && !center) return std::nullopt;
  GridAxis axis{std::vector<double>(length), *cell_size};
  for (size_t index = 0; index < length; ++index)
    axis.centers[index] = corner ? *corner + (static_cast<double>(index) + 0.5) * *cell_size
                                 : *center + static_cast<double>(index) * *cell_size;
  return axis;
}

// The first row is the northernmost.
void ApplyHeader(const OutputDeclaration& declaration, const GridHeader& header, TypedArray& grid) {
  for (const char* keyword : {"nodata", "nodata_value"}) {
    if (header.values.contains(keyword))
      grid.SetNoDataValue(header.values.at(keyword), declaration.missing_value);
  }
  grid.UnifyMissingValues();
  std::optional<GridAxis> y = ReadAxis(header, "y", grid.shape.end()[-2]);
  const std::optional<GridAxis> x = ReadAxis(header, "x", grid.shape.back());
  if (y) std::ranges::reverse(y->centers);
  if (x && y && (x->centers.size() == 1 || y->centers.size() == 1)) {
    return grid.SetGridTransform({x->centers[0] - x->cell_size / 2, x->cell_size, 0,
                                  y->centers[0] + y->cell_size / 2, 0, -y->cell_size});
  }
  if (y) grid.AddCoordinate("y", y->centers);
  if (x) grid.AddCoordinate("x", x->centers);
}

// As in GDAL, a .flt file has floats of 32 bits, and any other unsigned bytes, unless the header differs.
TypedArray MakeBinaryGrid(const OutputDeclaration& declaration, const GridHeader& header,
                          bool is_float_file) {
  const std::string pixel_type = header.GetWord("pixeltype"), byte_order = header.GetWord("byteorder");
  const bool is_float = pixel_type.empty() ? is_float_file : pixel_type.starts_with("float");
  const bool is_signed =
      pixel_type.starts_with("signed") || (pixel_type.empty() && header.GetWord("nodata").starts_with('-'));
  if (!pixel_type.empty() && !is_float && !is_signed && !pixel_type.starts_with("unsigned")) {
    throw InvalidOutput(
        fmt::format("has the unknown pixeltype {} in {}; write FLOAT, SIGNEDINT or UNSIGNEDINT, or declare "
                    "format=raw with "
                    "type and missing",
                    QuoteText(pixel_type), header.description));
  }
  if (!pixel_type.empty() && (is_float || is_signed) && pixel_type != "float" && pixel_type != "signedint")
    declaration.RequireReaderVersion(2, "the pixeltype " + QuoteText(pixel_type));
  const uint64_t bit_count = header.GetLength("nbits", is_float ? 32 : 8);
  using enum CType;
  const auto types = is_float    ? std::map<uint64_t, CType>{{32, kFloat}, {64, kDouble}}
                     : is_signed ? std::map<uint64_t, CType>{{8, kInt8}, {16, kInt16}, {32, kInt32}}
                                 : std::map<uint64_t, CType>{{8, kUint8}, {16, kUint16}, {32, kUint32}};
  if (!types.contains(bit_count))
    throw InvalidOutput(
        fmt::format("has nbits {} in {}; save it with --output-file", bit_count, header.description));
  const bool is_little_endian = byte_order.starts_with('i') || byte_order.starts_with('l');
  if (bit_count > 8 && !is_little_endian && !byte_order.starts_with('m')) {
    throw InvalidOutput(fmt::format(
        "has no byteorder LSBFIRST or MSBFIRST in {}; add it, or declare format=raw with type and missing",
        header.description));
  }
  return MakeEmptyArray(types.at(bit_count), is_little_endian ? ByteOrder::kLittle : ByteOrder::kBig);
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
  ApplyHeader(declaration, header, grid);
  return grid;
}

TypedArray ReadEsriBinaryGrid(const OutputDeclaration& declaration, std::string_view contents,
                              std::string_view header_text, bool is_float_file) {
  GridHeader header = ReadHeader(header_text, true);
  header.description = "its header file (.hdr)";
  TypedArray grid = MakeBinaryGrid(declaration, header, is_float_file);
  const uint64_t band_count = header.GetLength("nbands", 1), row_count = header.GetLength("nrows"),
                 column_count = header.GetLength("ncols");
  grid.shape = {band_count, row_count, column_count};
  const size_t size = grid.format.size;
  contents.remove_prefix(
      std::min<size_t>(ParseNumber<uint32_t>(header.GetWord("skipbytes")).value_or(0), contents.size()));
  if (contents.size() != CountElements(grid.shape, size) * size) {
    throw InvalidOutput(fmt::format("has {} bytes of values, but {} describes {} values of {} bytes",
                                    contents.size(), header.description, fmt::join(grid.shape, "x"), size));
  }
  // The bands alternate after each run of elements.
  const std::string layout = header.GetWord("layout");
  const uint64_t run_length = band_count == 1 || layout == "bsq" ? row_count * column_count
                              : layout == "bip"                  ? 1
                                                                 : column_count;
  for (uint64_t band = 0; band < band_count; ++band) {
    for (uint64_t index = band * run_length; index * size < contents.size(); index += band_count * run_length)
      grid.AppendElements(contents.substr(index * size, run_length * size));
  }
  grid.dimension_names = {"band", "y", "x"};
  if (band_count == 1) {
    grid.shape.erase(grid.shape.begin());
    grid.dimension_names.erase(grid.dimension_names.begin());
  }
  ApplyHeader(declaration, header, grid);
  return grid;
}

}  // namespace metacomm
