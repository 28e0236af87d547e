#include "table/output/array_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "datatype/precision.h"
#include "datatype/scalar.h"
#include "table/input/text.h"
#include "table/output/element_values.h"
#include "table/output/formats/array_formats.h"
#include "table/output/text/text_reader.h"

namespace metacomm {
namespace {

using GetAbi = std::function<Abi()>;

struct DescribedFormat {
  ArrayFormat format;
  const char* description;
  bool (*is_format)(std::string_view contents);
  TypedArray (*read_array)(const OutputDeclaration& declaration, std::string_view contents);
};

constexpr DescribedFormat kDescribedFormats[] = {
    {ArrayFormat::kNpy, "a NumPy .npy file", IsNpyFile, ReadNpyArray},
    {ArrayFormat::kNetcdf, "a NetCDF file", IsNetcdfFile, ReadNetcdfVariable},
    {ArrayFormat::kGeotiff, "a TIFF file", IsTiffFile, ReadGeotiffImage},
    {ArrayFormat::kEsriAscii, "an ESRI ASCII grid", IsEsriAsciiGrid, ReadEsriAsciiGrid},
    {ArrayFormat::kModflow, "a binary array file of MODFLOW", IsModflowFile, ReadModflowArray}};

// Printable bytes alone do not show text: a few floats have them by chance.
bool IsText(std::string_view contents) {
  const std::string_view trimmed = TrimWhitespace(contents);
  const std::string_view last_line = trimmed.substr(trimmed.find_last_of("\r\n") + 1);
  const bool ends_with_numbers =
      last_line.find_first_not_of("0123456789+-.,;:eEdD \t") == std::string_view::npos &&
      last_line.size() >= std::min<size_t>(trimmed.size(), 4);
  return (contents.ends_with('\n') ? contents.size() >= 16 || ends_with_numbers
                                   : contents.size() >= 8 && ends_with_numbers) &&
         std::ranges::all_of(SplitText(contents, '\f'), IsPrintableText);
}

// Describes a file that is certainly not an array of raw numbers, although no reader supports it.
const char* DescribeOtherFormat(const OutputDeclaration& declaration, std::string_view contents) {
  using namespace std::string_view_literals;
  constexpr std::pair<std::string_view, const char*> kSignatures[] = {
      {"PK\3\4"sv, "a zip archive, such as .npz"},
      {"\x1f\x8b\x08\x00"sv, "compressed with gzip"},
      {"\x1f\x8b\x08\x08"sv, "compressed with gzip"},
      {"\xfd"
       "7zXZ"sv,
       "compressed with xz"},
      {"\x28\xb5\x2f\xfd"sv, "compressed with zstd"},
      {"GRIB"sv, "a GRIB file"},
      {"\x0e\x03\x13\x01"sv, "an HDF4 file"},
      {"MATLAB "sv, "a MATLAB file"},
      {"PAR1"sv, "a Parquet file"},
      {"\x89PNG\r\n"sv, "a PNG image"},
      {"SQLite format"sv, "an SQLite database"},
      {"RUU CROSS SYSTEM"sv, "a PCRaster map"}};
  for (const auto& [signature, description] : kSignatures) {
    if (contents.starts_with(signature)) return description;
  }
  if (GetScalarFormat(declaration.c_type, {}).size == 1) return nullptr;
  if (IsText(contents)) return "text, which --output-column reads";
  return HasModflowLabel(contents) ? "a budget file of MODFLOW, or another file with its record headers"
                                   : nullptr;
}

// Appends the elements of `data` without the padding that an x87 value has in memory and in files.
void AppendStoredElements(std::string_view data, const Abi& abi, TypedArray& array) {
  const size_t stride = array.format.encoding != Encoding::kX87 ? array.format.size
                        : abi.pointer_size == 4                 ? 12
                                                                : 16;
  if (data.size() % stride != 0)
    throw InvalidOutput(
        fmt::format("has {} bytes of values; expected a multiple of {}", data.size(), stride));
  if (stride == array.format.size) return array.AppendElements(data);
  for (size_t offset = 0; offset < data.size(); offset += stride)
    array.AppendElements(data.substr(offset, array.format.size));
}

std::string_view RemoveMargins(const OutputDeclaration& declaration, std::string_view data) {
  const uint64_t omitted_size = declaration.header_size + declaration.trailer_size;
  if (data.size() < omitted_size)
    throw InvalidOutput(
        fmt::format("has {} bytes; its offset and trailer are {}", data.size(), omitted_size));
  return data.substr(declaration.header_size, data.size() - omitted_size);
}

TypedArray MakeDeclaredArray(const OutputDeclaration& declaration, const Abi& abi) {
  if (!declaration.has_declared_type)
    throw InvalidOutput("does not describe the type of its numbers; declare it, as in type=float");
  return {.c_type = declaration.c_type,
          .format = GetScalarFormat(declaration.c_type, abi),
          .has_variable_length = true};
}

TypedArray ReadRawArray(const OutputDeclaration& declaration, std::string_view contents,
                        const GetAbi& get_abi) {
  const Abi abi = GetScalarFormat(declaration.c_type, {}).size > 1 ? get_abi() : Abi{};
  TypedArray array = MakeDeclaredArray(declaration, abi);
  std::string_view data = RemoveMargins(declaration, contents);
  if (const uint64_t header_size = declaration.row_header_size; header_size > 0) {
    const uint64_t row_size =
        header_size +
        CountElements(std::span(declaration.shape).subspan(declaration.has_variable_length ? 0 : 1)) *
            array.format.size;
    if (data.size() % row_size != 0)
      throw InvalidOutput(
          fmt::format("has {} bytes of rows; expected a multiple of {}", data.size(), row_size));
    for (; !data.empty(); data.remove_prefix(row_size))
      AppendStoredElements(data.substr(header_size, row_size - header_size), abi, array);
  }
  AppendStoredElements(data, abi, array);
  array.shape = {array.GetElementCount()};
  return array;
}

struct FortranFile {
  std::vector<std::string_view> records;
  ByteOrder byte_order = ByteOrder::kBig;
};

// The markers have the byte order of the values, also after gfortran's CONVERT=.
FortranFile SplitFortranFile(std::string_view contents, const GetAbi& get_abi) {
  FortranFile big{SplitFortranRecords(contents, ByteOrder::kBig), ByteOrder::kBig};
  FortranFile little{SplitFortranRecords(contents, ByteOrder::kLittle), ByteOrder::kLittle};
  const bool is_big =
      little.records.empty() || (!big.records.empty() && get_abi().byte_order == ByteOrder::kBig);
  return std::move(is_big ? big : little);
}

TypedArray ReadFortranArray(const OutputDeclaration& declaration, const FortranFile& file,
                            const GetAbi& get_abi) {
  if (file.records.empty())
    throw InvalidOutput(
        "is incomplete, or is not a sequential unformatted file of Fortran: its record markers do not match");
  Abi abi =
      declaration.c_type == CType::kLong || declaration.c_type == CType::kLongDouble ? get_abi() : Abi{};
  abi.byte_order = file.byte_order;
  TypedArray array = MakeDeclaredArray(declaration, abi);
  const auto [first, last, step] = declaration.records;
  if (last.value_or(first) > file.records.size())
    throw InvalidOutput(fmt::format("has {} Fortran records; expected at least {}", file.records.size(),
                                    last.value_or(first)));
  uint64_t record_count = 0;
  bool has_equal_records = true;
  for (uint64_t number = first; number <= last.value_or(file.records.size());
       number += step, ++record_count) {
    try {
      AppendStoredElements(RemoveMargins(declaration, file.records[number - 1]), abi, array);
    } catch (const InvalidOutput& problem) {
      throw InvalidOutput(fmt::format("has a Fortran record, number {}, that {}", number, problem.what()));
    }
    has_equal_records &= file.records[number - 1].size() == file.records[first - 1].size();
  }
  array.shape = {array.GetElementCount()};
  if (has_equal_records && record_count > 1 && array.shape[0] > record_count &&
      !declaration.has_declared_shape)
    array.shape = {record_count, array.shape[0] / record_count};
  return array;
}

// Refuses the remains of a file of another format, which are no bare numbers.
void CheckRawFile(const OutputDeclaration& declaration, std::string_view contents, const GetAbi& get_abi) {
  for (const std::string_view extension :
       {".nc", ".nc4", ".npy", ".tif", ".tiff", ".asc", ".hds", ".ddn", ".ucn", ".cbc"}) {
    if (ToLowerCase(declaration.file).ends_with(extension))
      throw InvalidOutput(
          fmt::format("lacks the header of a {} file; for bare numbers, declare format=raw", extension));
  }
  // A whole shape verifies the size.
  if (declaration.has_variable_length && declaration.row_header_size == 0 &&
      GetScalarFormat(declaration.c_type, {}).size > 1 &&
      IsTruncatedFortranFile(contents, GetScalarFormat(declaration.c_type, get_abi())))
    throw InvalidOutput("ends within a Fortran record; for bare numbers, declare format=raw");
}

// For a file that no reader recognizes by its start.
TypedArray ReadUndescribedArray(const OutputDeclaration& declaration, std::string_view contents,
                                const GetAbi& get_abi) {
  if (declaration.format == ArrayFormat::kRaw) return ReadRawArray(declaration, contents, get_abi);
  const FortranFile file = SplitFortranFile(contents, get_abi);
  if (declaration.format == ArrayFormat::kFortran) return ReadFortranArray(declaration, file, get_abi);
  const bool has_margins = declaration.header_size + declaration.trailer_size > 0;
  if (const char* description = DescribeOtherFormat(declaration, contents);
      description != nullptr && !has_margins)
    throw InvalidOutput(fmt::format("is {}; save it with --output-file, or declare format=raw", description));
  if (file.records.empty()) {
    if (!has_margins) CheckRawFile(declaration, contents, get_abi);
    return ReadRawArray(declaration, contents, get_abi);
  }
  const auto differs_from_first = [&](std::string_view record) {
    return record.size() != file.records[0].size();
  };
  if (!has_margins && std::ranges::any_of(file.records, differs_from_first))
    throw InvalidOutput(
        "has Fortran records of different sizes, which may be headers; select some with records, or all with "
        "format=fortran");
  // As a float, a marker would be a tiny number that equals the distance to its twin. As an integer, it may
  // be a value.
  if (!has_margins && !GetScalarFormat(declaration.c_type, {}).is_integer())
    return ReadFortranArray(declaration, file, get_abi);
  const std::string_view data = RemoveMargins(declaration, contents);
  const auto holds_data = [&](std::string_view record) {
    return record.begin() <= data.begin() && data.end() <= record.end();
  };
  if (std::ranges::any_of(file.records, holds_data)) {
    return ReadRawArray(declaration, contents, [&] {
      Abi abi = get_abi();
      abi.byte_order = file.byte_order;
      return abi;
    });
  }
  throw InvalidOutput(
      fmt::format("has the markers of {} Fortran records among its values; declare format=fortran without "
                  "offset and trailer, or format=raw",
                  file.records.size()));
}

TypedArray ApplyDeclaredType(const OutputDeclaration& declaration, const char* description,
                             TypedArray array) {
  if (!declaration.has_declared_type) return array;
  if (!HaveSameBits(array.format, GetScalarFormat(declaration.c_type, GetNativeAbi())))
    throw InvalidOutput(fmt::format("is {} with the type {}, not {}; remove type", description,
                                    GetCTypeName(array.c_type), GetCTypeName(declaration.c_type)));
  array.c_type = declaration.c_type;
  return array;
}

TypedArray ReadDescribedArray(const DescribedFormat& format, const OutputDeclaration& declaration,
                              std::string_view contents, const CompanionFiles& companions) {
  TypedArray array = format.read_array(declaration, contents);
  if (format.format == ArrayFormat::kGeotiff || format.format == ArrayFormat::kEsriAscii)
    ApplyCompanionFiles(declaration, format.format == ArrayFormat::kGeotiff, companions, array);
  // An offset that selects exactly the file's values does no harm.
  if (declaration.header_size + declaration.trailer_size > 0 && format.format != ArrayFormat::kEsriAscii) {
    if (RemoveMargins(declaration, contents) != AsText(array.elements))
      throw InvalidOutput(
          fmt::format("is {}, which is read by its header; remove offset and trailer, or declare format=raw",
                      format.description));
    array = {array.c_type, array.format, std::move(array.elements), {CountElements(array.shape)}, true};
  }
  return ApplyDeclaredType(declaration, format.description, std::move(array));
}

// Returns nullopt if no header file describes `contents`.
std::optional<TypedArray> ReadByHeaderFile(const OutputDeclaration& declaration, std::string_view contents,
                                           const CompanionFiles& companions) {
  const std::optional<std::string> header =
      declaration.format ? std::nullopt : companions.ReadCompanion(".hdr");
  if (!header) return std::nullopt;
  if (header->starts_with("ENVI")) {
    throw InvalidOutput(
        "has a header file (.hdr) of ENVI, which is not read; declare format=raw with type, shape and "
        "missing");
  }
  const std::string extension = ToLowerCase(companions.output_path.extension().string());
  if (std::ranges::count(std::array{".flt", ".bil", ".bip", ".bsq"}, extension) == 0) return std::nullopt;
  if (declaration.header_size + declaration.trailer_size > 0)
    throw InvalidOutput(
        "is read by its header file (.hdr); remove offset and trailer, or declare format=raw");
  TypedArray grid = ReadEsriBinaryGrid(declaration, contents, *header, extension == ".flt");
  ApplyCompanionFiles(declaration, false, companions, grid);
  return ApplyDeclaredType(declaration, "a grid with a header file (.hdr)", std::move(grid));
}

TypedArray ReadAnyFormat(const OutputDeclaration& declaration, std::string_view contents,
                         const GetAbi& get_abi, const CompanionFiles& companions) {
  if (declaration.kind == OutputKind::kColumn) {
    if (!declaration.column.empty() || !IsEsriAsciiGrid(contents))
      return ReadTextArray(declaration, contents);
    TypedArray grid = ReadEsriAsciiGrid(declaration, contents);
    ApplyCompanionFiles(declaration, false, companions, grid);
    return grid;
  }
  for (const DescribedFormat& format : kDescribedFormats) {
    if (declaration.format && declaration.format != format.format) continue;
    if (format.is_format(contents)) return ReadDescribedArray(format, declaration, contents, companions);
    if (declaration.format)
      throw InvalidOutput(contents.empty() ? "is empty" : fmt::format("is not {}", format.description));
  }
  if (contents.empty()) throw InvalidOutput("has no values");
  if (std::optional<TypedArray> grid = ReadByHeaderFile(declaration, contents, companions))
    return std::move(*grid);
  return ReadUndescribedArray(declaration, contents, get_abi);
}

// `shape` differs from that of `array` only in lengths of 1. The dimensions that both have keep their names
// and coordinates.
void MatchDimensions(const std::vector<uint64_t>& shape, TypedArray& array) {
  std::vector<std::string> names(shape.size());
  size_t own_count = array.shape.size();
  for (size_t index = shape.size(); index-- > 0;) {
    while (shape[index] != 1 && array.shape[own_count - 1] == 1) --own_count;
    const bool is_kept = own_count > 0 && array.shape[own_count - 1] == shape[index];
    names[index] = is_kept ? array.dimension_names[--own_count] : fmt::format("dimension_{}", index);
  }
  std::erase_if(array.coordinates, [&](const TypedArray& coordinate) {
    return !coordinate.dimension_names.empty() &&
           std::ranges::find_first_of(coordinate.dimension_names, names) == coordinate.dimension_names.end();
  });
  for (TypedArray& coordinate : array.coordinates) {
    for (auto index = std::ssize(coordinate.dimension_names); index-- > 0;) {
      if (std::ranges::count(names, coordinate.dimension_names[index]) > 0) continue;
      coordinate.dimension_names.erase(coordinate.dimension_names.begin() + index);
      coordinate.shape.erase(coordinate.shape.begin() + index);
      coordinate.has_variable_length &= index > 0;
    }
  }
  if (std::min(names.size(), array.shape.size()) < 2 ||
      !std::ranges::equal(std::span(names).last(2), std::span(array.dimension_names).last(2)))
    array.attributes.erase(kGridTransformAttribute);
  array.dimension_names = std::move(names);
}

void ApplyDeclaredShape(const OutputDeclaration& declaration, TypedArray& array) {
  const uint64_t count = array.GetElementCount(), row_size = CountElements(declaration.shape);
  if (declaration.has_variable_length ? count % row_size != 0 : count != row_size)
    throw InvalidOutput(fmt::format("has {} values; expected {}{}", count,
                                    declaration.has_variable_length ? "a multiple of " : "", row_size));
  std::vector<uint64_t> shape = declaration.shape;
  if (declaration.has_variable_length) shape.insert(shape.begin(), count / row_size);
  if (shape != array.shape) {
    std::vector<uint64_t> lengths = shape, own_lengths = array.shape;
    std::erase(lengths, 1);
    std::erase(own_lengths, 1);
    if (lengths.size() > 1 && own_lengths.size() > 1 && lengths != own_lengths)
      throw InvalidOutput(
          fmt::format("has the shape {}; expected {}", fmt::join(array.shape, "x"), fmt::join(shape, "x")));
    // All results of a run need the same dimensions.
    if (lengths == own_lengths && !declaration.shape.empty() && !array.dimension_names.empty() &&
        declaration.reader_version > kFirstReaderVersion) {
      MatchDimensions(shape, array);
    } else {
      array.dimension_names.clear();
      array.coordinates.clear();
      array.attributes.erase(kGridTransformAttribute);
    }
  }
  array.shape = std::move(shape);
  array.has_variable_length = declaration.has_variable_length;
}

}  // namespace

TypedArray ReadOutputArray(const OutputDeclaration& declaration, std::string_view contents,
                           const GetAbi& get_producer_abi, const CompanionFiles& companions) {
  TypedArray array = ReadAnyFormat(declaration, contents, get_producer_abi, companions);
  if (array.elements.empty()) throw InvalidOutput("has no values");
  if (declaration.reference_system)
    array.attributes[kReferenceSystemAttribute] = *declaration.reference_system;
  if (declaration.reference_system == "") array.attributes.erase(kReferenceSystemAttribute);
  if (declaration.has_declared_shape || declaration.kind == OutputKind::kColumn)
    ApplyDeclaredShape(declaration, array);
  if (array.shape.size() > kMaxDimensionCount)
    throw InvalidOutput(fmt::format("has more than {} dimensions", kMaxDimensionCount));
  if (!declaration.saves_coordinates) array.coordinates.clear();
  if (!declaration.units.empty()) array.units = declaration.units;
  array.DeclareMissingValue(declaration.missing_value);
  if (declaration.precision > 0 && !CanHavePrecision(array.format))
    throw InvalidOutput(
        fmt::format("has the type {}; precision needs float or double", GetCTypeName(array.c_type)));
  return array;
}

bool MayHaveValues(OutputDeclaration declaration, std::string_view contents) {
  // The last lines or bytes are not the last ones any more once the model has appended others.
  declaration.trailer_size = 0;
  declaration.reader_version = kReaderVersion;
  try {
    return !ReadAnyFormat(declaration, contents, GetNativeAbi, {}).elements.empty();
  } catch (const MissingHeader&) {
    return false;
  } catch (const InvalidOutput&) {
    return true;
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kNotFound) throw;
    return true;
  }
}

void CheckFiniteValues(const OutputDeclaration& declaration, const TypedArray& array) {
  const ScalarFormat format = array.format;
  const double marker = ParseNumber<double>(declaration.missing_value).value_or(0);
  if (!format.is_float()) return;
  const auto check_text = [&](size_t offset) {
    std::string text;
    AppendScalarText(format, &array.elements[offset], text);
    // Without "nan", "inf" or "invalid", it is only wider than double.
    if (text.find('n') == std::string::npos) return;
    throw InvalidOutput(
        fmt::format("has the value {} at index {}; expected finite values", text, offset / format.size));
  };
  VisitElementValues(array, [&](size_t offset, std::optional<double> value) {
    if (!value || !(std::isfinite(*value) || value == marker || (std::isnan(*value) && std::isnan(marker))))
      check_text(offset);
  });
}

}  // namespace metacomm
