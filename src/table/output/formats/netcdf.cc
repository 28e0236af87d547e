#include <fmt/format.h>
#include <netcdf.h>
#include <netcdf_mem.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <cstring>

#include "datatype/scalar.h"
#include "table/input/text.h"
#include "table/output/formats/array_formats.h"
#include "table/output/formats/reader_process.h"
#include "table/output/formats/reference_system.h"
#include "table/output/formats/shared_library.h"

namespace metacomm {
namespace {

constexpr std::string_view kHdf5Signature = "\x89HDF\r\n\x1a\n";
// The library reads a classic file in blocks, which may reach beyond its end.
constexpr size_t kPaddingSize = 16 << 10;
// Types repeat in memory and in the log, so a long attribute is left out.
constexpr size_t kMaxAttributeSize = 8 << 10;
constexpr uint64_t kMaxFloatVariablesSize = 256 << 20;

using Name = std::array<char, NC_MAX_NAME + 1>;

void CheckStatus(int status) {
  if (status == NC_NOERR) return;
  throw InvalidOutput(
      fmt::format("is an incomplete or damaged NetCDF file: {}", NETCDF_FUNCTION(nc_strerror)(status)));
}

std::optional<CType> FindElementType(nc_type type, bool is_unsigned) {
  const std::map<nc_type, CType> c_types = {{NC_BYTE, is_unsigned ? CType::kUint8 : CType::kInt8},
                                            {NC_SHORT, is_unsigned ? CType::kUint16 : CType::kInt16},
                                            {NC_INT, is_unsigned ? CType::kUint32 : CType::kInt32},
                                            {NC_UBYTE, CType::kUint8},
                                            {NC_USHORT, CType::kUint16},
                                            {NC_UINT, CType::kUint32},
                                            {NC_INT64, CType::kInt64},
                                            {NC_UINT64, CType::kUint64},
                                            {NC_FLOAT, CType::kFloat},
                                            {NC_DOUBLE, CType::kDouble},
                                            {NC_CHAR, CType::kChar},
                                            {NC_STRING, CType::kChar}};
  return c_types.contains(type) ? std::optional(c_types.at(type)) : std::nullopt;
}

struct Variable {
  int group_id = 0;
  int id = 0;

  nc_type GetType() const {
    nc_type type = NC_NAT;
    CheckStatus(NETCDF_FUNCTION(nc_inq_vartype)(group_id, id, &type));
    return type;
  }

  std::vector<int> ListDimensions() const {
    int count = 0;
    CheckStatus(NETCDF_FUNCTION(nc_inq_varndims)(group_id, id, &count));
    std::vector<int> ids(count);
    CheckStatus(NETCDF_FUNCTION(nc_inq_vardimid)(group_id, id, ids.data()));
    return ids;
  }

  // The type is NC_NAT if the attribute is absent.
  std::pair<nc_type, size_t> DescribeAttribute(const char* name) const {
    std::pair<nc_type, size_t> description;
    if (NETCDF_FUNCTION(nc_inq_att)(group_id, id, name, &description.first, &description.second) != NC_NOERR)
      return {NC_NAT, 0};
    return description;
  }

  std::string ReadText(const char* name) const {
    const auto [type, length] = DescribeAttribute(name);
    std::string text;
    if (type == NC_CHAR) {
      text.resize(length);
      CheckStatus(NETCDF_FUNCTION(nc_get_att_text)(group_id, id, name, text.data()));
    } else if (type == NC_STRING && length == 1) {
      char* value = nullptr;
      CheckStatus(NETCDF_FUNCTION(nc_get_att_string)(group_id, id, name, &value));
      text = value != nullptr ? value : "";
      NETCDF_FUNCTION(nc_free_string)(1, &value);
    }
    return text.size() > kMaxAttributeSize ? "" : text.substr(0, text.find('\0'));
  }

  // Some writers store numbers as text, with CDL's suffix for a float. Returns nullopt for other text.
  std::optional<std::vector<double>> ParseDoubles(const char* name) const {
    std::string text = ReadText(name);
    std::ranges::replace(text, ',', ' ');
    std::vector<double> values;
    for (std::string_view word : SplitText(text, ' ')) {
      if (word.empty()) continue;
      std::optional<double> value = ParseNumber<double>(word);
      if (!value && word.ends_with('f')) value = ParseNumber<double>(word.substr(0, word.size() - 1));
      if (!value) return std::nullopt;
      values.push_back(*value);
    }
    return values;
  }

  [[noreturn]] void RefuseAttribute(const char* name) const {
    throw InvalidOutput(fmt::format(
        "has a NetCDF attribute {} that is not one number; correct it, or save the file with --output-file",
        name));
  }

  // Returns one number, or none if the attribute is absent.
  std::vector<double> ReadNumber(const char* name) const {
    const std::optional<std::vector<double>> values = ReadDoubles(name);
    if (!values || values->size() > 1) RefuseAttribute(name);
    return *values;
  }

  std::optional<std::vector<double>> ReadDoubles(const char* name) const {
    const auto [type, length] = DescribeAttribute(name);
    if (FindElementType(type, false).value_or(CType::kChar) == CType::kChar) return ParseDoubles(name);
    std::vector<double> values(length);
    CheckStatus(NETCDF_FUNCTION(nc_get_att_double)(group_id, id, name, values.data()));
    return values;
  }

  // Returns the elements of `format` that the attribute denotes, whatever its own type.
  std::vector<Bytes> ReadMarkers(const char* name, ScalarFormat format) const {
    const auto [type, length] = DescribeAttribute(name);
    std::vector<Bytes> markers;
    if (type == GetType()) {
      Bytes values(length * format.size);
      CheckStatus(NETCDF_FUNCTION(nc_get_att)(group_id, id, name, values.data()));
      for (size_t offset = 0; offset < values.size(); offset += format.size)
        markers.emplace_back(&values[offset], &values[offset] + format.size);
      return markers;
    }
    const std::string own_text = ReadText(name);
    if (auto marker = ParseElement(format, TrimWhitespace(own_text))) return {std::move(*marker)};
    // A word such as "none" marks no number.
    if (!own_text.empty() && own_text.find_first_of("0123456789") == std::string::npos) return {};
    std::vector<std::string> texts;
    const std::optional<std::vector<double>> values = ReadDoubles(name);
    if (!values) RefuseAttribute(name);
    for (const double value : *values) texts.push_back(fmt::format("{}", value));
    for (const std::string& text : texts) {
      if (auto marker = ParseElement(format, TrimWhitespace(text))) markers.push_back(std::move(*marker));
    }
    return markers;
  }
};

class NetcdfReader {
 public:
  explicit NetcdfReader(std::string_view contents)
      : size_(contents.size()), is_classic_(contents.starts_with("CDF")) {
    if (is_classic_) {
      padded_image_ = ElementBuffer::AllocateInChild(size_ + kPaddingSize);
      padded_image_.Append(AsBytes(contents));
      padded_image_.Append(Bytes(kPaddingSize));
      contents = AsText(padded_image_);
    }
    // With NC_NOWRITE, the library only reads the memory.
    CheckStatus(NETCDF_FUNCTION(nc_open_mem)("output", NC_NOWRITE, contents.size(),
                                             const_cast<char*>(contents.data()), &file_id_));
  }
  NetcdfReader(const NetcdfReader&) = delete;
  NetcdfReader& operator=(const NetcdfReader&) = delete;
  ~NetcdfReader() { close_file_(file_id_); }

  TypedArray ReadVariable(const OutputDeclaration& declaration) {
    const Variable variable = SelectVariable(declaration.variable);
    if (FindElementType(variable.GetType(), false).value_or(CType::kChar) == CType::kChar)
      throw InvalidOutput(fmt::format("has a NetCDF variable {} that does not hold numbers",
                                      QuoteText(declaration.variable)));
    TypedArray array = ReadArray(variable, false, &declaration);
    if (declaration.saves_coordinates) AddCoordinates(variable, array);
    AddGridMapping(variable, array);
    return array;
  }

  std::vector<TypedArray> ReadFloatVariables() {
    int count = 0;
    CheckStatus(NETCDF_FUNCTION(nc_inq_nvars)(file_id_, &count));
    std::vector<TypedArray> arrays;
    uint64_t free_size = kMaxFloatVariablesSize;
    for (Variable variable{file_id_}; variable.id < count; ++variable.id) {
      const nc_type type = variable.GetType();
      const bool is_packed = variable.DescribeAttribute("scale_factor").first != NC_NAT &&
                             FindElementType(type, false).value_or(CType::kChar) != CType::kChar;
      if (type != NC_FLOAT && type != NC_DOUBLE && !is_packed) continue;
      double size = type == NC_FLOAT ? sizeof(float) : sizeof(double);
      for (const int dimension : variable.ListDimensions())
        size *= static_cast<double>(GetDimensionLength(file_id_, dimension));
      if (size > static_cast<double>(free_size)) continue;
      free_size -= static_cast<uint64_t>(size);
      Name name{};
      CheckStatus(NETCDF_FUNCTION(nc_inq_varname)(file_id_, variable.id, name.data()));
      arrays.emplace_back(ReadArray(variable)).name = name.data();
    }
    return arrays;
  }

 private:
  // Also searches the enclosing groups.
  static std::optional<Variable> FindVariable(int group_id, const std::string& name) {
    for (Variable variable{group_id}; !name.empty();) {
      if (NETCDF_FUNCTION(nc_inq_varid)(variable.group_id, name.c_str(), &variable.id) == NC_NOERR)
        return variable;
      if (NETCDF_FUNCTION(nc_inq_grp_parent)(variable.group_id, &variable.group_id) != NC_NOERR) break;
    }
    return std::nullopt;
  }

  static std::string GetDimensionName(int group_id, int dimension_id) {
    Name name{};
    CheckStatus(NETCDF_FUNCTION(nc_inq_dimname)(group_id, dimension_id, name.data()));
    return name.data();
  }

  static size_t GetDimensionLength(int group_id, int dimension_id) {
    size_t length = 0;
    CheckStatus(NETCDF_FUNCTION(nc_inq_dimlen)(group_id, dimension_id, &length));
    return length;
  }

  static bool IsUnlimited(int group_id, int dimension_id) {
    do {
      int count = 0;
      CheckStatus(NETCDF_FUNCTION(nc_inq_unlimdims)(group_id, &count, nullptr));
      std::vector<int> ids(count);
      CheckStatus(NETCDF_FUNCTION(nc_inq_unlimdims)(group_id, &count, ids.data()));
      if (std::ranges::count(ids, dimension_id) > 0) return true;
    } while (NETCDF_FUNCTION(nc_inq_grp_parent)(group_id, &group_id) == NC_NOERR);
    return false;
  }

  // Appends the paths of the variables of a group and of the groups in it.
  static void ListVariablePaths(int group_id, const std::string& prefix, std::vector<std::string>& paths) {
    int count = 0;
    Name name{};
    CheckStatus(NETCDF_FUNCTION(nc_inq_nvars)(group_id, &count));
    for (int id = 0; id < count; ++id) {
      CheckStatus(NETCDF_FUNCTION(nc_inq_varname)(group_id, id, name.data()));
      paths.push_back(QuoteSettingValue(prefix + name.data()));
    }
    CheckStatus(NETCDF_FUNCTION(nc_inq_grps)(group_id, &count, nullptr));
    std::vector<int> child_ids(count);
    CheckStatus(NETCDF_FUNCTION(nc_inq_grps)(group_id, &count, child_ids.data()));
    for (const int child_id : child_ids) {
      CheckStatus(NETCDF_FUNCTION(nc_inq_grpname)(child_id, name.data()));
      ListVariablePaths(child_id, prefix + name.data() + '/', paths);
    }
  }

  // Lists the variables in and below the group `group_id`, those whose path has `name` first.
  [[noreturn]] static void RefuseVariable(const std::string& problem, int group_id, const std::string& prefix,
                                          const std::string& name) {
    constexpr size_t kMaxListedCount = 50;
    std::vector<std::string> paths;
    ListVariablePaths(group_id, prefix, paths);
    std::ranges::stable_partition(paths,
                                  [&](const std::string& path) { return path.find(name) != path.npos; });
    if (paths.size() > kMaxListedCount) {
      paths[kMaxListedCount] = fmt::format("and {} more", paths.size() - kMaxListedCount);
      paths.resize(kMaxListedCount + 1);
    }
    throw InvalidOutput(EscapeUnprintable(
        paths.empty()
            ? problem + ", and no other; save the file with --output-file"
            : fmt::format("{}; declare variable=NAME with one of: {}", problem, fmt::join(paths, ", "))));
  }

  // An empty `path` selects the only variable with dimensions that is not the coordinate of one.
  Variable SelectVariable(const std::string& path) const {
    Variable variable{file_id_};
    std::vector<std::string_view> parts = SplitText(path, '/');
    const std::string name(parts.back());
    std::string prefix;
    for (const std::string_view group : std::span(parts).first(parts.size() - 1)) {
      if (group.empty()) continue;
      const int parent_id = variable.group_id;
      if (NETCDF_FUNCTION(nc_inq_grp_ncid)(parent_id, std::string(group).c_str(), &variable.group_id) !=
          NC_NOERR)
        RefuseVariable("has no NetCDF group " + QuoteText(group), parent_id, prefix, name);
      prefix.append(group).append("/");
    }
    if (!name.empty() &&
        NETCDF_FUNCTION(nc_inq_varid)(variable.group_id, name.c_str(), &variable.id) == NC_NOERR)
      return variable;
    int count = 0;
    CheckStatus(NETCDF_FUNCTION(nc_inq_nvars)(variable.group_id, &count));
    std::vector<int> data_ids;
    for (variable.id = 0; variable.id < count; ++variable.id) {
      Name buffer{};
      CheckStatus(NETCDF_FUNCTION(nc_inq_varname)(variable.group_id, variable.id, buffer.data()));
      const std::vector<int> dimensions = variable.ListDimensions();
      const bool is_coordinate =
          dimensions.size() == 1 && GetDimensionName(variable.group_id, dimensions[0]) == buffer.data();
      if (!is_coordinate && variable.ReadText("grid_mapping_name").empty()) data_ids.push_back(variable.id);
    }
    if (name.empty() && data_ids.size() == 1) return {variable.group_id, data_ids[0]};
    RefuseVariable(name.empty() ? "is a NetCDF file with several variables"
                                : "has no NetCDF variable " + QuoteText(name),
                   variable.group_id, prefix, name);
  }

  // The library does not notice that a classic file is too short, so the values must not depend on the
  // padding. The last element has the highest offset.
  void ReadElements(const Variable& variable, TypedArray& array) {
    ElementBuffer& elements = array.elements;
    elements.PrefaultPages();
    // HDF5 does not write the elements that a variable without fill values lacks.
    if (!is_classic_) std::fill_n(elements.data(), elements.size(), 0);
    CheckStatus(NETCDF_FUNCTION(nc_get_var)(variable.group_id, variable.id, elements.data()));
    if (!is_classic_) return;
    for (uint8_t& byte : std::span(&padded_image_[size_], kPaddingSize)) byte = static_cast<uint8_t>(~byte);
    std::vector<size_t> last_indexes(std::max<size_t>(array.shape.size(), 1));
    std::ranges::transform(array.shape, last_indexes.begin(), [](uint64_t length) { return length - 1; });
    Bytes last_element(array.format.size);
    CheckStatus(NETCDF_FUNCTION(nc_get_var1)(variable.group_id, variable.id, last_indexes.data(),
                                             last_element.data()));
    if (!std::ranges::equal(last_element, elements.view().last(array.format.size)))
      throw InvalidOutput("is an incomplete NetCDF file: it ends within its values");
  }

  // As characters with a last dimension of the longest string's size.
  static void ReadStrings(const Variable& variable, TypedArray& array) {
    std::vector<char*> pointers(CountElements(array.shape));
    CheckStatus(NETCDF_FUNCTION(nc_get_var_string)(variable.group_id, variable.id, pointers.data()));
    std::vector<std::string> strings;
    size_t size = 1;
    for (const char* pointer : pointers)
      size = std::max(size, strings.emplace_back(pointer != nullptr ? pointer : "").size());
    NETCDF_FUNCTION(nc_free_string)(pointers.size(), pointers.data());
    array.shape.push_back(size);
    for (std::string& text : strings) array.AppendElements(text.append(size - text.size(), '\0'));
  }

  // CF allows no missing value in the coordinate of a dimension.
  TypedArray ReadArray(const Variable& variable, bool is_dimension_coordinate = false,
                       const OutputDeclaration* declaration = nullptr) {
    const nc_type type = variable.GetType();
    TypedArray array =
        MakeEmptyArray(FindElementType(type, ToLowerCase(variable.ReadText("_Unsigned")) == "true").value());
    const std::vector<int> dimensions = variable.ListDimensions();
    for (const int dimension : dimensions) {
      array.shape.push_back(GetDimensionLength(variable.group_id, dimension));
      array.dimension_names.push_back(GetDimensionName(variable.group_id, dimension));
    }
    array.units = variable.ReadText("units");
    for (const char* name : {"long_name", "standard_name", "calendar", "axis", "positive", "cell_methods"}) {
      if (const std::string text = variable.ReadText(name); !text.empty()) array.attributes[name] = text;
    }
    if (type == NC_STRING) {
      ReadStrings(variable, array);
      return array;
    }
    // A classic file has all its values, so a longer shape is a damaged header.
    const uint64_t size = CountElements(array.shape, array.format.size) * array.format.size;
    if (is_classic_ && size > size_)
      throw InvalidOutput("is an incomplete NetCDF file: it ends within its values");
    array.elements.ResizeForOverwrite(size);
    if (size > 0) ReadElements(variable, array);
    if (type == NC_CHAR) {
      if (!array.dimension_names.empty()) array.dimension_names.pop_back();
      return array;
    }
    array.has_variable_length = !dimensions.empty() && IsUnlimited(variable.group_id, dimensions[0]);
    DeclareMissingValues(variable, array);
    const std::vector<double> scale = variable.ReadNumber("scale_factor"),
                              offset = variable.ReadNumber("add_offset");
    const bool is_single =
        variable.DescribeAttribute(scale.empty() ? "add_offset" : "scale_factor").first == NC_FLOAT &&
        array.format.size < 4;
    const ValidRange range = is_dimension_coordinate ? ValidRange{} : ReadValidRange(variable, array.format);
    // Bounds are packed like the values, unless they are floats that bound packed integers.
    const bool is_unpacked =
        range.is_float && !array.format.is_float() && (!scale.empty() || !offset.empty());
    if (!is_unpacked) array.MarkInvalidValues(range.minimum, range.maximum);
    array.UnpackValues(scale.empty() ? 1 : scale[0], offset.empty() ? 0 : offset[0],
                       is_single ? CType::kFloat : CType::kDouble, declaration);
    if (is_unpacked) array.MarkInvalidValues(range.minimum, range.maximum);
    return array;
  }

  struct ValidRange {
    double minimum = -HUGE_VAL, maximum = HUGE_VAL;
    bool is_float = false;
  };

  static ValidRange ReadValidRange(const Variable& variable, ScalarFormat format) {
    ValidRange range;
    const auto read_bounds = [&](const char* name, size_t count) {
      const nc_type type = variable.DescribeAttribute(name).first;
      // As in netCDF4, a description such as "0 to 100" sets no bound.
      std::vector<double> bounds = variable.ReadDoubles(name).value_or(std::vector<double>());
      if (bounds.size() < count) return std::vector<double>();
      range.is_float |=
          type == NC_FLOAT || type == NC_DOUBLE || variable.ReadText(name).find('.') != std::string::npos;
      for (double& bound : bounds) {
        // With _Unsigned, an attribute of the variable's type is unsigned too.
        if (bound < 0 && type == variable.GetType() && format.encoding == Encoding::kUnsigned)
          bound += std::ldexp(1, 8 * format.size);
      }
      return bounds;
    };
    if (const auto bounds = read_bounds("valid_min", 1); !bounds.empty()) range.minimum = bounds[0];
    if (const auto bounds = read_bounds("valid_max", 1); !bounds.empty()) range.maximum = bounds[0];
    if (const auto bounds = read_bounds("valid_range", 2); bounds.size() == 2)
      std::tie(range.minimum, range.maximum) = std::pair(bounds[0], bounds[1]);
    // No value can lie in such a range, as after an overflow of its maximum.
    return range.minimum <= range.maximum ? range : ValidRange{};
  }

  static void DeclareMissingValues(const Variable& variable, TypedArray& array) {
    std::vector<Bytes> markers = variable.ReadMarkers("_FillValue", array.format);
    const bool has_fill_value = !markers.empty();
    for (Bytes& marker : variable.ReadMarkers("missing_value", array.format))
      markers.push_back(std::move(marker));
    // Elements that were never written have the default fill value, which bytes do not reserve.
    const Bytes default_marker = GetDefaultFillValue(array.format);
    if (!has_fill_value && array.format.size > 1 &&
        variable.DescribeAttribute("_FillValue").first == NC_NAT && variable.ReadText("_Unsigned").empty() &&
        array.ContainsElement(default_marker))
      markers.push_back(default_marker);
    for (const Bytes& marker : markers) array.AddMissingValue(marker);
  }

  void AddCoordinates(const Variable& variable, TypedArray& array) {
    std::vector<std::string> names = array.dimension_names;
    const std::string auxiliary_names = variable.ReadText("coordinates");
    for (const std::string_view name : SplitText(auxiliary_names, ' ')) names.emplace_back(name);
    for (const std::string& name : names) {
      const auto source = FindVariable(variable.group_id, name);
      if (!source || !FindElementType(source->GetType(), false) ||
          std::ranges::count(array.coordinates, name, &TypedArray::name) > 0)
        continue;
      TypedArray coordinate = ReadArray(*source, std::ranges::count(array.dimension_names, name) > 0);
      coordinate.name = name;
      const bool has_same_dimensions =
          std::ranges::all_of(coordinate.dimension_names, [&](const std::string& dimension) {
            return std::ranges::count(array.dimension_names, dimension) > 0;
          });
      const bool is_text_list =
          coordinate.c_type == CType::kChar && (coordinate.shape.size() == 1 || coordinate.shape.size() == 2);
      if (has_same_dimensions && !coordinate.elements.empty() &&
          (coordinate.c_type != CType::kChar || is_text_list))
        array.coordinates.push_back(std::move(coordinate));
    }
  }

  // SFINCS names the mapping only in the coordinates. CF's extended form is "NAME: COORDINATE...".
  static std::optional<Variable> FindGridMapping(const Variable& variable, const TypedArray& array) {
    std::string name = variable.ReadText("grid_mapping");
    for (const TypedArray& coordinate : array.coordinates) {
      if (name.empty())
        name = FindVariable(variable.group_id, coordinate.name).value().ReadText("grid_mapping");
    }
    std::map<std::string_view, std::string_view> mappings;  // By coordinate.
    std::string_view mapping;
    for (std::string_view word : SplitText(name, ' ')) {
      if (const size_t colon = word.find(':'); colon != std::string_view::npos) {
        mapping = word.substr(0, colon);
        word.remove_prefix(colon + 1);
      }
      if (!mapping.empty()) mappings.try_emplace(word, mapping);
    }
    // An export takes x and y from the last two dimensions, or else from the first auxiliary coordinates.
    std::vector<std::string> axis_names(array.dimension_names.rbegin(), array.dimension_names.rend());
    axis_names.resize(std::min<size_t>(axis_names.size(), 2));
    for (const TypedArray& coordinate : array.coordinates) {
      if (coordinate.dimension_names != std::vector{coordinate.name}) axis_names.push_back(coordinate.name);
    }
    for (const std::string& axis_name : axis_names) {
      if (mappings.contains(axis_name))
        return FindVariable(variable.group_id, std::string(mappings[axis_name]));
    }
    return FindVariable(variable.group_id, name.substr(0, name.find(':')));
  }

  static void AddGridMapping(const Variable& variable, TypedArray& array) {
    const std::optional<Variable> mapping = FindGridMapping(variable, array);
    const Variable source = mapping.value_or(variable);
    const auto x_axis = array.dimension_names.empty()
                            ? std::nullopt
                            : FindVariable(variable.group_id, array.dimension_names.back());
    const std::string system = DescribeGridMapping(
        {[&](const char* name) { return source.ReadText(name); },
         [&](const char* name) { return source.ReadDoubles(name).value_or(std::vector<double>()); },
         x_axis ? x_axis->ReadText("units") : ""});
    if (!system.empty()) array.attributes[kReferenceSystemAttribute] = system;
    // GDAL and rioxarray write it beside coordinates too, where it is out of date after any slicing.
    const auto transform = source.ReadDoubles(kGridTransformAttribute).value_or(std::vector<double>());
    if (transform.size() != std::tuple_size_v<GridTransform> || array.shape.size() < 2) return;
    if (!x_axis || transform[2] != 0 || transform[4] != 0)
      array.attributes[kGridTransformAttribute] = fmt::format("{}", fmt::join(transform, " "));
  }

  decltype(&nc_close) close_file_ = NETCDF_FUNCTION(nc_close);
  ElementBuffer padded_image_;  // Of a classic file.
  size_t size_;
  bool is_classic_;
  int file_id_ = -1;
};

}  // namespace

bool IsNetcdfFile(std::string_view contents) {
  return contents.starts_with(kHdf5Signature) || contents.starts_with("CDF\1") ||
         contents.starts_with("CDF\2") || contents.starts_with("CDF\5");
}

TypedArray ReadNetcdfVariable(const OutputDeclaration& declaration, std::string_view contents) {
  // Loads and initializes the library once, and not in each child.
  CheckStatus(NETCDF_FUNCTION(nc_initialize)());
  return ReadInChildProcess("NetCDF", contents.size(),
                            [&] { return NetcdfReader(contents).ReadVariable(declaration); });
}

std::vector<TypedArray> ReadNetcdfFloatVariables(std::string_view contents) {
  CheckStatus(NETCDF_FUNCTION(nc_initialize)());
  // The child returns one array, with any number of coordinates.
  const auto read_variables = [&] {
    TypedArray container = MakeEmptyArray(CType::kDouble);
    container.coordinates = NetcdfReader(contents).ReadFloatVariables();
    return container;
  };
  return ReadInChildProcess("NetCDF", contents.size(), read_variables).coordinates;
}

}  // namespace metacomm
