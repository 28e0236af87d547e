#include "table/output/output_declaration.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <filesystem>
#include <numeric>
#include <ranges>
#include <set>

#include "datatype/scalar.h"
#include "table/input/text.h"
#include "table/output/text_reader.h"

namespace metacomm {
namespace {

constexpr const char* kOptionNames[] = {"--output-file", "--output-array", "--output-column"};

class DeclarationParser {
 public:
  explicit DeclarationParser(const OutputOption& option) : option_(option) {}

  OutputDeclaration ParseDeclaration() {
    const std::vector<std::string_view> parts = SplitText(option_.text, ',');
    const size_t equals = parts[0].find('=');
    const std::string_view file = parts[0].substr(equals + 1);
    declaration_.kind = option_.kind;
    declaration_.file = NormalizeScratchPath(file, GetOptionName());
    if (option_.kind == OutputKind::kColumn) declaration_.c_type = CType::kDouble;
    for (const std::string_view setting : std::span(parts).subspan(1)) ParseSetting(setting);
    if (option_.kind == OutputKind::kArray && declaration_.c_type == CType::kByte) {
      Refuse("expected the element type, such as type=float");
    }
    declaration_.name = equals != std::string_view::npos ? parts[0].substr(0, equals) : DeriveName();
    if (declaration_.name.empty() || std::isdigit(static_cast<unsigned char>(declaration_.name[0])) != 0 ||
        std::ranges::any_of(declaration_.name, IsInvalidInName)) {
      Refuse("expected NAME=FILE with a name of letters, digits and underscores that starts with a letter");
    }
    return declaration_;
  }

  [[noreturn]] void Refuse(const std::string& problem) const {
    throw Error(ErrorCode::kInvalidArgument,
                fmt::format("{} {}: {}", GetOptionName(), option_.text, problem));
  }

 private:
  static bool IsInvalidInName(unsigned char byte) { return std::isalnum(byte) == 0 && byte != '_'; }
  const char* GetOptionName() const { return kOptionNames[static_cast<size_t>(option_.kind)]; }

  std::string DeriveName() const {
    const bool has_column_name = !declaration_.column.empty() && !ParseNumber<uint64_t>(declaration_.column);
    if (!has_column_name && declaration_.file == OutputDeclaration::kStandardOutputFile) return "values";
    std::string name = has_column_name ? declaration_.column : declaration_.file;
    std::ranges::replace_if(name, IsInvalidInName, '_');
    return std::isdigit(static_cast<unsigned char>(name[0])) != 0 ? "output_" + name : name;
  }

  uint64_t ParseCount(std::string_view text, uint64_t minimum) const {
    const auto count = ParseNumber<uint32_t>(text);
    if (!count || *count < minimum)
      Refuse(fmt::format("'{}' is not an integer from {} to {}", text, minimum, UINT32_MAX));
    return *count;
  }

  void ParseSetting(std::string_view setting) {
    const size_t equals = setting.find('=');
    const std::string_view key = setting.substr(0, equals);
    const std::string_view value = setting.substr(equals + 1);
    const std::vector<std::string_view> keys_by_kind[] = {
        {"size"},
        {"type", "shape", "units", "offset", "trailer"},
        {"column", "type", "shape", "units", "skip", "missing", "delimiter", "decimal", "widths", "ragged"}};
    const auto& keys = keys_by_kind[static_cast<size_t>(option_.kind)];
    if (equals == std::string_view::npos || value.empty() || std::ranges::count(keys, key) == 0) {
      Refuse(fmt::format("expected KEY=VALUE instead of '{}', with one of the keys {}", setting,
                         fmt::join(keys, ", ")));
    }
    if (key == "size" || key == "shape") ParseShape(value);
    if (key == "type") ParseElementType(value);
    if (key == "units") declaration_.units = value;
    if (key == "offset" || key == "skip") declaration_.header_size = ParseCount(value, 0);
    if (key == "trailer") declaration_.trailer_size = ParseCount(value, 0);
    if (key == "column") declaration_.column = value;
    if (key == "column" && ParseNumber<int64_t>(value)) ParseCount(value, 1);
    if (key == "missing") declaration_.missing_value = value;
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
    Refuse(fmt::format("unknown {} '{}'; expected one of {}", key, name,
                       fmt::join(std::views::keys(choices), ", ")));
  }

  void ParseShape(std::string_view text) {
    const std::vector<std::string_view> lengths = SplitText(text, 'x');
    declaration_.has_variable_length = lengths[0] == "N";
    declaration_.shape.clear();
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
};

// Text is parsed by the worker, so its values have the worker's format.
ScalarFormat GetElementFormat(const OutputDeclaration& declaration, const Abi& abi) {
  return GetScalarFormat(declaration.c_type, declaration.kind == OutputKind::kArray ? abi : GetNativeAbi());
}

// Returns the elements without the padding that an x87 value has in memory and in files.
Bytes ReadBinaryElements(const OutputDeclaration& declaration, const Abi& abi, std::string_view contents) {
  const uint64_t omitted_size = declaration.header_size + declaration.trailer_size;
  const ScalarFormat format = GetElementFormat(declaration, abi);
  const size_t stride = format.encoding != Encoding::kX87 ? format.size : abi.pointer_size == 4 ? 12 : 16;
  if (contents.size() < omitted_size || (contents.size() - omitted_size) % stride != 0) {
    throw InvalidOutput(fmt::format("has {} bytes; expected {} plus a multiple of {}", contents.size(),
                                    omitted_size, stride));
  }
  const ByteView source = AsBytes(contents.substr(declaration.header_size, contents.size() - omitted_size));
  if (stride == format.size) return {source.begin(), source.end()};
  Bytes elements;
  for (size_t offset = 0; offset < source.size(); offset += stride) {
    elements.insert(elements.end(), &source[offset], &source[offset] + format.size);
  }
  return elements;
}

void CheckFiniteValues(ScalarFormat format, ByteView elements) {
  for (size_t offset = 0; format.is_float() && offset < elements.size(); offset += format.size) {
    const std::optional<double> value = ReadDouble(format, &elements[offset]);
    if (value && std::isfinite(*value)) continue;
    std::string text;
    AppendScalarText(format, &elements[offset], text);
    if (text.find('n') == std::string::npos)
      continue;  // Not "nan", "inf" or "invalid": only wider than double.
    throw InvalidOutput(
        fmt::format("has the value {} at index {}; expected finite values", text, offset / format.size));
  }
}

}  // namespace

TypePtr OutputDeclaration::MakeType(const Abi& abi) const {
  TypePtr type = Type::MakeScalar(c_type, GetElementFormat(*this, abi));
  if (kind == OutputKind::kFile) return Type::MakeVariableArray(type);
  if (!shape.empty()) type = Type::MakeArray(type, shape);
  return has_variable_length ? Type::MakeVariableArray(type) : type;
}

std::vector<OutputDeclaration> ParseOutputDeclarations(const std::vector<OutputOption>& options) {
  std::vector<OutputDeclaration> declarations;
  std::set<std::string> names = {std::string(kStandardOutputField), std::string(kExecutableDigestField)};
  for (const OutputOption& option : options) {
    DeclarationParser parser(option);
    const std::string& name = declarations.emplace_back(parser.ParseDeclaration()).name;
    if (!names.insert(name).second)
      parser.Refuse("the name " + name + " is taken; choose another with NAME=FILE");
  }
  return declarations;
}

std::string DescribeOutputOption(OutputKind kind) {
  constexpr const char* kDescriptions[] = {
      "Save this file as it is", "Save binary numbers; keys: type, shape, units, offset, trailer",
      "Save numbers from text (- is the standard output); keys: column, type, shape, units, skip"};
  return kDescriptions[static_cast<size_t>(kind)];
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

std::string PackOutput(const OutputDeclaration& declaration, const Abi& abi, bool requires_finite_values,
                       std::string_view contents, Bytes& output) {
  try {
    Bytes converted;
    if (declaration.kind == OutputKind::kArray) converted = ReadBinaryElements(declaration, abi, contents);
    if (declaration.kind == OutputKind::kColumn) converted = ReadTextArray(declaration, contents).elements;
    const bool is_file = declaration.kind == OutputKind::kFile;
    const ByteView elements = is_file ? AsBytes(contents) : converted;
    const ScalarFormat format = GetElementFormat(declaration, abi);
    const uint64_t count = elements.size() / format.size;
    const uint64_t row_size =
        std::accumulate(declaration.shape.begin(), declaration.shape.end(), uint64_t{1}, std::multiplies());
    if (declaration.has_variable_length ? count % row_size != 0 : count != row_size) {
      throw InvalidOutput(fmt::format("has {} {}; expected {}{}", count, is_file ? "bytes" : "values",
                                      declaration.has_variable_length ? "a multiple of " : "", row_size));
    }
    if (count == 0 && !is_file) throw InvalidOutput("has no values");
    if (requires_finite_values) CheckFiniteValues(format, elements);
    if (is_file || declaration.has_variable_length) {
      PackVariableArray(is_file ? count : count / row_size, elements, output);
    } else {
      output.insert(output.end(), elements.begin(), elements.end());
    }
    return "";
  } catch (const InvalidOutput& problem) {
    return problem.what();
  }
}

void PackVariableArray(uint64_t length, ByteView elements, Bytes& output) {
  output.resize(output.size() + kArrayLengthSize);
  StoreBigEndian(&output[output.size() - kArrayLengthSize], static_cast<uint32_t>(length));
  output.insert(output.end(), elements.begin(), elements.end());
}

}  // namespace metacomm
