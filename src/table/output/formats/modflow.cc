// A file has a record for each layer at each saved time: KSTP, KPER, PERTIM, TOTIM, 16 characters of TEXT,
// NCOL, NROW and ILAY, then NROW * NCOL reals. MODFLOW 6 has reals of 8 bytes, and earlier versions mostly
// of 4. MT3D has NTRANS, KSTP, KPER and TIME before TEXT. ILAY is -1 in a cross section.
#include <fmt/format.h>

#include <algorithm>

#include "datatype/scalar.h"
#include "table/input/text.h"
#include "table/output/formats/array_formats.h"

namespace metacomm {
namespace {

constexpr size_t kTextSize = 16;

struct RecordHeader {
  std::string_view step;  // The bytes of KSTP, KPER, PERTIM and TOTIM.
  double total_time = 0;
  std::string_view text;
  uint64_t column_count = 0, row_count = 0, layer = 0;
};

struct RecordFormat {
  CType c_type;
  size_t text_offset;
  ByteOrder byte_order;

  size_t GetHeaderSize() const { return text_offset + kTextSize + 12; }
};

// Returns nullopt unless `contents` starts with a plausible header.
std::optional<RecordHeader> ReadRecordHeader(std::string_view contents, const RecordFormat& format) {
  if (contents.size() < format.GetHeaderSize()) return std::nullopt;
  const ScalarFormat real = MakeEmptyArray(format.c_type, format.byte_order).format;
  const uint8_t* bytes = AsBytes(contents).data();
  const auto read_integer = [&](size_t offset) {
    return ReadUint64({Encoding::kUnsigned, 4, real.byte_order}, bytes + offset).value();
  };
  const size_t text_offset = format.text_offset, grid_offset = text_offset + kTextSize;
  const RecordHeader header{contents.substr(0, text_offset),
                            ReadDouble(real, bytes + text_offset - real.size).value_or(0),
                            TrimWhitespace(contents.substr(text_offset, kTextSize)),
                            read_integer(grid_offset),
                            read_integer(grid_offset + 4),
                            read_integer(grid_offset + 8)};
  const bool has_text =
      header.text.size() >= 3 &&
      header.text.find_first_not_of("ABCDEFGHIJKLMNOPQRSTUVWXYZ -_") == std::string_view::npos;
  const bool has_counts = std::ranges::all_of(std::array{read_integer(0), read_integer(4), header.row_count,
                                                         header.layer == UINT32_MAX ? 1 : header.layer},
                                              [](uint64_t count) { return count > 0 && count < 1 << 24; });
  if (!has_text || !has_counts || header.column_count == 0 || header.column_count > INT32_MAX)
    return std::nullopt;
  return header;
}

std::optional<RecordFormat> DetectRecordFormat(std::string_view contents) {
  for (const ByteOrder order : {ByteOrder::kLittle, ByteOrder::kBig}) {
    for (const RecordFormat& format :
         {RecordFormat{CType::kDouble, 24, order}, {CType::kFloat, 16, order}, {CType::kDouble, 20, order}}) {
      if (ReadRecordHeader(contents, format)) return format;
    }
  }
  return std::nullopt;
}

}  // namespace

bool IsModflowFile(std::string_view contents) { return DetectRecordFormat(contents).has_value(); }

bool HasModflowLabel(std::string_view contents) {
  // The first integer is below 2^24 in one byte order.
  if (contents.size() < 8 + kTextSize || (contents[0] != 0 && contents[3] != 0)) return false;
  return std::ranges::any_of(std::array<size_t, 4>{8, 16, 20, 24}, [&](size_t offset) {
    const std::string_view text = contents.substr(offset, kTextSize);
    return text.size() == kTextSize &&
           text.find_first_not_of("ABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789 -_.") == std::string_view::npos &&
           std::ranges::count_if(text, [](char byte) { return byte >= 'A'; }) >= 2;
  });
}

TypedArray ReadModflowArray(const OutputDeclaration& /*declaration*/, std::string_view contents) {
  const RecordFormat format = DetectRecordFormat(contents).value();
  TypedArray array = MakeEmptyArray(format.c_type, format.byte_order);
  const RecordHeader first = ReadRecordHeader(contents, format).value();
  const size_t header_size = format.GetHeaderSize();
  const uint64_t data_size =
      CountElements(std::array{first.row_count, first.column_count}) * array.format.size;
  std::vector<RecordHeader> headers;
  for (; !contents.empty(); contents.remove_prefix(header_size + data_size)) {
    if (contents.size() < header_size + data_size)
      throw InvalidOutput(fmt::format("ends within MODFLOW record {}", headers.size() + 1));
    const auto header = ReadRecordHeader(contents, format);
    if (!header || header->text != first.text || header->row_count != first.row_count ||
        header->column_count != first.column_count) {
      throw InvalidOutput(
          fmt::format("has a MODFLOW record, number {}, that is not {} of {} x {} cells like the first",
                      headers.size() + 1, first.text, first.row_count, first.column_count));
    }
    headers.push_back(*header);
    array.AppendElements(contents.substr(header_size, data_size));
  }
  std::vector<double> times;
  std::vector<int32_t> layers;
  for (size_t index = 0; index < headers.size() && headers[index].step == first.step; ++index)
    layers.push_back(static_cast<int32_t>(headers[index].layer));
  for (size_t index = 0; index < headers.size(); ++index) {
    const size_t layer_index = index % layers.size();
    if (layer_index == 0) times.push_back(headers[index].total_time);
    if (headers[index].layer != headers[layer_index].layer ||
        headers[index].step != headers[index - layer_index].step || headers.size() % layers.size() != 0) {
      throw InvalidOutput(
          fmt::format("does not have the same {} MODFLOW layers at every time", layers.size()));
    }
  }
  array.shape = {times.size(), layers.size(), first.row_count, first.column_count};
  array.has_variable_length = true;
  array.dimension_names = {"time", "layer", "row", "column"};
  array.attributes["long_name"] = ToLowerCase(first.text);
  array.AddCoordinate("time", times);
  array.AddCoordinate("layer", layers);
  return array;
}

}  // namespace metacomm
