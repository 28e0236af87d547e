#include "study/worker/array_file_conversion.h"

#include <fmt/format.h>

#include <algorithm>
#include <filesystem>

#include "datatype/scalar.h"
#include "table/input/text.h"
#include "table/output/formats/array_formats.h"

namespace metacomm {
namespace {

// In a file, an x87 value is padded to 16 bytes, or to 12 on i386.
size_t GetElementStride(ScalarFormat format, uint8_t pointer_size) {
  return format.encoding != Encoding::kX87 ? format.size : pointer_size == 4 ? 12 : 16;
}

bool IsSelfDescribing(const OutputDeclaration& declaration, std::string_view contents) {
  if (declaration.format)
    return declaration.format != ArrayFormat::kRaw && declaration.format != ArrayFormat::kFortran;
  return !declaration.has_declared_type || IsNpyFile(contents) || IsNetcdfFile(contents) ||
         IsTiffFile(contents) || IsEsriAsciiGrid(contents) || IsModflowFile(contents);
}

void AppendConvertedElements(std::string_view data, ScalarFormat format, uint8_t pointer_size,
                             ScalarFormat reader_format, uint8_t reader_pointer_size, Bytes& output) {
  const size_t stride = GetElementStride(format, pointer_size);
  const size_t reader_stride = GetElementStride(reader_format, reader_pointer_size);
  if (data.size() % stride != 0)
    throw Error(ErrorCode::kConversion,
                fmt::format("its {} bytes are no multiple of {}", data.size(), stride));
  size_t offset = output.size();
  output.resize(offset + data.size() / stride * reader_stride);
  for (; !data.empty(); data.remove_prefix(stride), offset += reader_stride) {
    if (ConvertScalar(format, AsBytes(data).data(), reader_format, &output[offset])) continue;
    std::string text;
    AppendScalarText(format, AsBytes(data).data(), text);
    throw Error(ErrorCode::kConversion, fmt::format("the reader's type cannot hold the value {:.40}", text));
  }
}

}  // namespace

std::optional<Bytes> ConvertArrayFile(const OutputDeclaration& declaration, ScalarFormat format,
                                      uint8_t pointer_size, std::string_view contents,
                                      const std::function<Abi()>& get_reader_abi) {
  if (IsSelfDescribing(declaration, contents) ||
      (format.size == 1 && declaration.format != ArrayFormat::kFortran))
    return std::nullopt;
  const Abi abi = get_reader_abi();
  const ScalarFormat reader_format = GetScalarFormat(declaration.c_type, abi);
  if (format.size > 1 && reader_format == format &&
      GetElementStride(format, pointer_size) == GetElementStride(format, abi.pointer_size))
    return std::nullopt;
  if (const std::string extension = ToLowerCase(std::filesystem::path(declaration.file).extension().string());
      !declaration.format && (extension == ".flt" || extension == ".bil")) {
    throw Error(ErrorCode::kConversion,
                "a .hdr file may describe its bytes; remove type= if one does, and otherwise add format=raw");
  }
  // The markers have the byte order of the values, which a single byte does not show.
  if (format.size == 1 && !SplitFortranRecords(contents, abi.byte_order).empty()) return std::nullopt;
  const ByteOrder other_order = abi.byte_order == ByteOrder::kBig ? ByteOrder::kLittle : ByteOrder::kBig;
  const std::vector<std::string_view> records =
      declaration.format == ArrayFormat::kRaw
          ? std::vector<std::string_view>()
          : SplitFortranRecords(contents, format.size == 1 ? other_order : format.byte_order);
  const auto [first, last, step] = declaration.records;
  if (declaration.header_size + declaration.trailer_size + declaration.row_header_size > 0 || first != 1 ||
      step != 1 || (last && last != records.size())) {
    throw Error(
        ErrorCode::kConversion,
        "offset, trailer, row_header or records leave bytes of an unknown type; to pass the file as it "
        "is, declare it with output_file too, and name that field");
  }
  Bytes output;
  if (records.empty())
    AppendConvertedElements(contents, format, pointer_size, reader_format, abi.pointer_size, output);
  for (const std::string_view record : records) {
    const auto marker_size = static_cast<uint8_t>(records[0].data() - contents.data());
    Bytes elements;
    AppendConvertedElements(record, format, pointer_size, reader_format, abi.pointer_size, elements);
    std::array<uint8_t, sizeof(uint64_t)> size{};
    StoreBigEndian(size.data(), uint64_t{elements.size()});
    Bytes marker(size.end() - marker_size, size.end());
    if (abi.byte_order == ByteOrder::kLittle) std::ranges::reverse(marker);
    for (const Bytes* part : {&marker, &elements, &marker})
      output.insert(output.end(), part->begin(), part->end());
  }
  return output;
}

}  // namespace metacomm
