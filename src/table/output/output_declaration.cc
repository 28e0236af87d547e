#include "table/output/output_declaration.h"

#include <fmt/format.h>

#include <algorithm>
#include <filesystem>
#include <ranges>
#include <set>

#include "datatype/precision.h"
#include "table/input/text.h"
#include "table/output/formats/reference_system.h"
#include "table/output/typed_array.h"

namespace metacomm {
namespace {

constexpr const char* kOptionNames[] = {"--output-file", "--output-array", "--output-column"};

std::vector<std::string_view> ListKeys(OutputKind kind) {
  if (kind == OutputKind::kFile) return {"size", "store"};
  if (kind == OutputKind::kArray)
    return {"format",      "variable", "type",    "shape",  "units",   "missing",    "precision",
            "coordinates", "crs",      "records", "offset", "trailer", "row_header", "store"};
  return {"column",  "type",         "shape",       "units",   "missing", "precision",
          "skip",    "footer",       "delimiter",   "decimal", "widths",  "ragged",
          "comment", "missing_text", "coordinates", "crs",     "store"};
}

// Splits at commas, except after a backslash, or in double quotes that enclose a whole part or its value.
std::vector<std::string> SplitDeclaration(std::string_view text) {
  std::vector<std::string> parts(1);
  for (size_t offset = 0; offset < text.size(); ++offset) {
    std::string& part = parts.back();
    size_t closing_offset = std::string_view::npos;
    if (text[offset] == '"' && (part.empty() || part.find('=') == part.size() - 1)) {
      closing_offset = text.find("\",", offset + 1);
      if (text.ends_with('"') && offset + 1 < text.size())
        closing_offset = std::min(closing_offset, text.size() - 1);
    }
    if (closing_offset != std::string_view::npos) {
      part += text.substr(offset + 1, closing_offset - offset - 1);
      offset = closing_offset;
    } else if (text[offset] == ',') {
      parts.emplace_back();
    } else {
      if (text.substr(offset).starts_with("\\,")) ++offset;
      part += text[offset];
    }
  }
  return parts;
}

class DeclarationParser {
 public:
  explicit DeclarationParser(const OutputOption& option) : option_(option) {}

  OutputDeclaration ParseDeclaration() {
    const std::vector<std::string> part_texts = SplitDeclaration(option_.text);
    const std::vector<std::string_view> parts(part_texts.begin(), part_texts.end());
    const size_t equals = parts[0].find('=');
    std::string_view file = parts[0].substr(equals + 1);
    if (file.size() > 1 && file.ends_with('/')) file.remove_suffix(1);
    declaration_.kind = option_.kind;
    declaration_.file = NormalizeScratchPath(file, GetOptionName());
    if (option_.kind == OutputKind::kColumn) declaration_.c_type = CType::kDouble;
    for (const std::string_view setting : std::span(parts).subspan(1)) ParseSetting(setting);
    CheckSettings();
    declaration_.name = equals != std::string_view::npos ? parts[0].substr(0, equals) : DeriveName();
    if (declaration_.name.empty() || std::isdigit(static_cast<unsigned char>(declaration_.name[0])) != 0 ||
        std::ranges::any_of(declaration_.name, IsInvalidInName)) {
      ThrowInvalidArgument(
          "expected NAME=FILE with a name of letters, digits and underscores that starts with a letter");
    }
    return declaration_;
  }

  [[noreturn]] void ThrowInvalidArgument(const std::string& problem) const {
    throw Error(ErrorCode::kInvalidArgument,
                fmt::format("{} {}: {}", GetOptionName(), option_.text, problem));
  }

 private:
  static bool IsInvalidInName(unsigned char byte) { return std::isalnum(byte) == 0 && byte != '_'; }
  const char* GetOptionName() const { return kOptionNames[static_cast<size_t>(option_.kind)]; }

  std::string DeriveName() const {
    std::string name = declaration_.variable.empty() && !ParseNumber<uint64_t>(declaration_.column)
                           ? declaration_.column
                           : declaration_.variable;
    if (name.empty())
      name = declaration_.file == OutputDeclaration::kStandardOutputFile ? "values" : declaration_.file;
    std::ranges::replace_if(name, IsInvalidInName, '_');
    return std::isdigit(static_cast<unsigned char>(name[0])) != 0 ? "output_" + name : name;
  }

  uint64_t ParseCount(std::string_view text, uint64_t minimum) const {
    const auto count = ParseNumber<uint32_t>(text);
    if (!count || *count < minimum)
      ThrowInvalidArgument(fmt::format("'{}' is not an integer from {} to {}", text, minimum, UINT32_MAX));
    return *count;
  }

  void ParseSetting(std::string_view setting) {
    const size_t equals = setting.find('=');
    const std::string_view key = setting.substr(0, equals);
    const std::string_view value = setting.substr(equals + 1);
    const std::vector<std::string_view> keys = ListKeys(option_.kind);
    if (equals == std::string_view::npos || value.empty() || std::ranges::count(keys, key) == 0) {
      ThrowInvalidArgument(fmt::format(
          "expected KEY=VALUE instead of '{}', with one of the keys {}{}", setting, fmt::join(keys, ", "),
          equals == std::string_view::npos
              ? R"(; a value with a comma needs double quotes, as in column="Flow, cfs")"
              : ""));
    }
    if (key == "size" || key == "shape") ParseShape(value);
    if (key == "type") ParseElementType(value);
    if (key == "units") declaration_.units = value;
    if (key == "offset" || key == "skip") declaration_.header_size = ParseCount(value, 0);
    if (key == "trailer" || key == "footer") declaration_.trailer_size = ParseCount(value, 0);
    if (key == "missing") declaration_.missing_value = value;
    if (key == "store") {
      const std::optional<StorePolicy> policy = ParseStorePolicy(value);
      if (!policy)
        ThrowInvalidArgument(fmt::format("unknown store '{}'; expected master, site or temporary", value));
      declaration_.store = policy.value_or(StorePolicy::kMaster);
    }
    if (key == "precision") {
      declaration_.precision = ParseNumber<double>(value).value_or(0);
      if (!IsValidPrecision(declaration_.precision))
        ThrowInvalidArgument(fmt::format("precision={} is not a positive number such as 0.001", value));
    }
    if (key == "coordinates")
      declaration_.saves_coordinates = ParseChoice<bool>(key, value, {{"yes", true}, {"no", false}});
    if (key == "crs") {
      if (value != "none" && !ParseEpsgCodes(value))
        ThrowInvalidArgument(fmt::format("crs={} is not EPSG:CODE, EPSG:HORIZONTAL+VERTICAL or none", value));
      declaration_.reference_system = value == "none" ? "" : value;
    }
    option_.kind == OutputKind::kArray ? ParseArraySetting(key, value) : ParseTextSetting(key, value);
  }

  void ParseArraySetting(std::string_view key, std::string_view value) {
    using enum ArrayFormat;
    if (key == "format") {
      declaration_.format = ParseChoice<ArrayFormat>(key, value,
                                                     {{"raw", kRaw},
                                                      {"fortran", kFortran},
                                                      {"npy", kNpy},
                                                      {"netcdf", kNetcdf},
                                                      {"esri_ascii", kEsriAscii},
                                                      {"geotiff", kGeotiff},
                                                      {"modflow", kModflow}});
    }
    if (key == "variable") declaration_.variable = value;
    if (key == "row_header") declaration_.row_header_size = ParseCount(value, 1);
    if (key != "records") return;
    const std::vector<std::string_view> bounds = SplitText(value, ':');
    RecordSelection& records = declaration_.records;
    records.first = ParseCount(bounds[0], 1);
    if (bounds.size() == 1 || !bounds[1].empty())
      records.last = ParseCount(bounds[bounds.size() == 1 ? 0 : 1], records.first);
    if (bounds.size() > 2) records.step = ParseCount(bounds[2], 1);
    if (bounds.size() > 3) ThrowInvalidArgument("expected records=FIRST[:[LAST][:STEP]]");
    selects_records_ = true;
  }

  void ImplyFormat(bool is_implied, ArrayFormat format, const char* problem) {
    if (is_implied && declaration_.format.value_or(format) != format) ThrowInvalidArgument(problem);
    if (is_implied) declaration_.format = format;
  }

  void CheckSettings() {
    OutputDeclaration& output = declaration_;
    ImplyFormat(!output.variable.empty(), ArrayFormat::kNetcdf, "variable needs format=netcdf");
    ImplyFormat(selects_records_, ArrayFormat::kFortran, "records needs format=fortran");
    ImplyFormat(output.row_header_size > 0, ArrayFormat::kRaw, "row_header needs format=raw");
    if ((output.format == ArrayFormat::kRaw || output.format == ArrayFormat::kFortran) &&
        !output.has_declared_type)
      ThrowInvalidArgument("expected the element type, such as type=float");
    if (output.row_header_size > 0 && (output.shape.empty() || output.c_type == CType::kLongDouble))
      ThrowInvalidArgument(
          "row_header needs a shape with rows, such as Nx40x50, and a type other than long_double");
    if (!output.field_widths.empty() && !output.column.empty() && !ParseNumber<uint64_t>(output.column))
      ThrowInvalidArgument("with widths, select the column by number, and omit the header with skip");
    const ScalarFormat format =
        GetScalarFormat(output.c_type == CType::kByte ? CType::kDouble : output.c_type, Abi{});
    if (!output.missing_value.empty() && !ParseElement(format, output.missing_value))
      ThrowInvalidArgument(
          fmt::format("missing={} is not a number of the output's type", output.missing_value));
    if (!output.missing_texts.empty() && output.missing_value.empty())
      ThrowInvalidArgument("missing_text needs the value to save; add missing=nan or missing=VALUE");
    if (output.store != StorePolicy::kMaster && !output.has_variable_length && output.shape.empty())
      ThrowInvalidArgument("a scalar is always saved at the master; remove store=");
    if (output.precision > 0 && !CanHavePrecision(format))
      ThrowInvalidArgument("precision needs the type float or double");
  }

  void ParseTextSetting(std::string_view key, std::string_view value) {
    if (key == "column") declaration_.column = value;
    if (key == "column" && ParseNumber<int64_t>(value)) ParseCount(value, 1);
    if (key == "comment") declaration_.comment_prefix = value;
    if (key == "missing_text") {
      for (const std::string_view text : SplitText(value, ':')) declaration_.missing_texts.emplace_back(text);
    }
    if (key == "ragged")
      declaration_.allows_ragged_rows = ParseChoice<bool>(key, value, {{"yes", true}, {"no", false}});
    if (key == "decimal")
      declaration_.decimal_mark = ParseChoice<char>(key, value, {{"point", '.'}, {"comma", ','}});
    if (key == "delimiter") {
      declaration_.delimiter = ParseChoice<char>(
          key, value, {{"comma", ','}, {"semicolon", ';'}, {"tab", '\t'}, {"space", ' '}, {"bar", '|'}});
    }
    if (key == "widths") {
      for (const std::string_view width : SplitText(value, ':'))
        declaration_.field_widths.push_back(ParseCount(width, 1));
    }
  }

  template <typename Value>
  Value ParseChoice(std::string_view key, std::string_view name,
                    const std::map<std::string_view, Value>& choices) const {
    if (const auto choice = choices.find(name); choice != choices.end()) return choice->second;
    ThrowInvalidArgument(fmt::format("unknown {} '{}'; expected one of {}", key, name,
                                     fmt::join(std::views::keys(choices), ", ")));
  }

  void ParseShape(std::string_view text) {
    const std::vector<std::string_view> lengths = SplitText(text, 'x');
    declaration_.has_variable_length = lengths[0] == "N";
    declaration_.shape.clear();
    declaration_.has_declared_shape = true;
    if (text == "scalar") return;
    for (const std::string_view length :
         std::span(lengths).subspan(declaration_.has_variable_length ? 1 : 0)) {
      declaration_.shape.push_back(ParseCount(length, 1));
    }
  }

  void ParseElementType(std::string_view name) {
    const std::map<std::string_view, CType> types = {
        {"float", CType::kFloat},           {"float32", CType::kFloat}, {"double", CType::kDouble},
        {"float64", CType::kDouble},        {"int32", CType::kInt32},   {"int64", CType::kInt64},
        {"long_double", CType::kLongDouble}};
    const std::map<std::string_view, CType> array_types = {
        {"int8", CType::kInt8},     {"uint8", CType::kUint8},   {"int16", CType::kInt16},
        {"uint16", CType::kUint16}, {"uint32", CType::kUint32}, {"uint64", CType::kUint64},
        {"short", CType::kShort},   {"int", CType::kInt},       {"long", CType::kLong}};
    auto accepted_types = types;
    if (option_.kind == OutputKind::kArray) accepted_types.insert(array_types.begin(), array_types.end());
    declaration_.c_type = ParseChoice("type", name, accepted_types);
    declaration_.has_declared_type = true;
  }

  const OutputOption& option_;
  OutputDeclaration declaration_;
  bool selects_records_ = false;
};

}  // namespace

Field OutputDeclaration::MakeField() const {
  const bool is_open = kind == OutputKind::kArray && !has_declared_type;
  TypePtr type = Type::MakeScalar(is_open ? CType::kDouble : c_type, GetNativeAbi());
  if (kind == OutputKind::kFile) return {name, Type::MakeVariableArray(type)};
  if (!shape.empty()) type = Type::MakeArray(type, shape);
  return {name, has_variable_length ? Type::MakeVariableArray(type) : type, units, precision};
}

void OutputDeclaration::RequireReaderVersion(uint32_t version, std::string_view feature) const {
  if (reader_version >= version) return;
  throw Error(
      ErrorCode::kInvalidArgument,
      fmt::format("has {}, which the version of metacomm that began this run has misread, so its saved "
                  "results may be wrong; add --recompute to compute them again",
                  feature));
}

std::vector<OutputDeclaration> ParseOutputDeclarations(const std::vector<OutputOption>& options) {
  std::vector<OutputDeclaration> declarations;
  std::set<std::string> names = {std::string(kStandardOutputField), std::string(kExecutableDigestField)};
  for (const OutputOption& option : options) {
    DeclarationParser parser(option);
    const std::string& name = declarations.emplace_back(parser.ParseDeclaration()).name;
    if (!names.insert(name).second)
      parser.ThrowInvalidArgument("the name " + name + " is taken; choose another with NAME=FILE");
  }
  return declarations;
}

std::string QuoteSettingValue(const std::string& value) {
  return value.find(',') == std::string::npos ? value : '"' + value + '"';
}

std::string DescribeOutputOption(OutputKind kind) {
  constexpr const char* kDescriptions[] = {
      "Save a file, a directory or the matches of a glob as they are",
      "Save an array from NetCDF, HDF5, .npy, ESRI grids, GeoTIFF, MODFLOW, Fortran records or raw numbers",
      "Save numbers from text (- is the standard output)"};
  return fmt::format("{}; keys: {}", kDescriptions[static_cast<size_t>(kind)],
                     fmt::join(ListKeys(kind), ", "));
}

std::string NormalizeScratchPath(std::string_view path, std::string_view option) {
  const std::filesystem::path normal_path = std::filesystem::path(path).lexically_normal();
  if (path.empty() || normal_path.is_absolute() || *normal_path.begin() == ".." || normal_path == "." ||
      !normal_path.has_filename()) {
    throw Error(
        ErrorCode::kInvalidArgument,
        fmt::format("{}: '{}' is not the relative path of a file in the scratch directory", option, path));
  }
  return normal_path;
}

void PackVariableArray(uint64_t length, ByteView elements, Bytes& output) {
  output.resize(output.size() + kArrayLengthSize);
  StoreBigEndian(&output[output.size() - kArrayLengthSize], static_cast<uint32_t>(length));
  output.insert(output.end(), elements.begin(), elements.end());
}

}  // namespace metacomm
