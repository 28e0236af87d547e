#include "datatype/scalar.h"
#include "table/output/formats/array_formats.h"

namespace metacomm {
namespace {

std::vector<std::string_view> SplitRecords(std::string_view contents, ScalarFormat marker_format) {
  const size_t marker_size = marker_format.size;
  std::vector<std::string_view> records;
  while (!contents.empty()) {
    if (contents.size() < 2 * marker_size) return {};
    const uint64_t size = ReadUint64(marker_format, AsBytes(contents).data()).value();
    // Leading zeros are far more likely to be values than an empty record.
    if ((size == 0 && records.empty()) || size > contents.size() - 2 * marker_size ||
        contents.substr(marker_size + size, marker_size) != contents.substr(0, marker_size)) {
      return {};
    }
    records.push_back(contents.substr(marker_size, size));
    contents.remove_prefix(size + 2 * marker_size);
  }
  return records;
}

}  // namespace

std::vector<std::string_view> SplitFortranRecords(std::string_view contents, ByteOrder byte_order) {
  std::vector<std::string_view> records = SplitRecords(contents, {Encoding::kUnsigned, 8, byte_order});
  return records.empty() ? SplitRecords(contents, {Encoding::kUnsigned, 4, byte_order}) : records;
}

}  // namespace metacomm
