#include <cmath>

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

// Whether one or more equal records are followed by the start of another.
bool EndsWithinLaterRecord(std::string_view contents, ScalarFormat marker_format) {
  const std::string_view marker = contents.substr(0, marker_format.size);
  const uint64_t size = ReadUint64(marker_format, AsBytes(contents).data()).value();
  if (size == 0 || size >= contents.size() || size + 2 * marker.size() >= contents.size()) return false;
  const size_t stride = size + 2 * marker.size();
  // Bare numbers that are all equal have that pattern too.
  if (contents.substr(marker.size(), size).starts_with(marker)) return false;
  for (size_t offset = stride; offset <= contents.size(); offset += stride) {
    if (contents.substr(offset - marker.size(), marker.size()) != marker ||
        !marker.starts_with(contents.substr(offset, marker.size())))
      return false;
  }
  return true;
}

// Whether one of the first floats is as near to zero as a marker or a misaligned value is.
bool HasTinyValue(std::string_view data, ScalarFormat format) {
  constexpr size_t kSampleCount = 64;
  const double limit = format.size == 4 ? 1e-30 : 1e-100;
  data = data.substr(0, kSampleCount * format.size);
  for (; data.size() >= format.size; data.remove_prefix(format.size)) {
    const double value = ReadDouble(format, AsBytes(data).data()).value_or(0);
    if (value != 0 && std::abs(value) < limit) return true;
  }
  return false;
}

// Whether the first 64 nonzero floats exist and have ordinary magnitudes. Fewer may have those by chance.
bool HasOrdinaryValues(std::string_view data, ScalarFormat format) {
  int remaining_count = 64;
  for (; remaining_count > 0 && data.size() >= format.size; data.remove_prefix(format.size)) {
    const double magnitude = std::abs(ReadDouble(format, AsBytes(data).data()).value_or(0));
    if (magnitude == 0) continue;
    if (std::isnan(magnitude) || magnitude < 1e-20 || magnitude > 1e31) return false;
    --remaining_count;
  }
  return remaining_count == 0;
}

// The first marker has no twin, so the evidence is that the floats are plausible only without it.
bool EndsWithinFirstRecord(std::string_view contents, uint8_t marker_size, ScalarFormat format) {
  const uint64_t size =
      ReadUint64({Encoding::kUnsigned, marker_size, format.byte_order}, AsBytes(contents).data()).value();
  return format.is_float() && size > 0 && size <= INT32_MAX && size % format.size == 0 &&
         size + uint64_t{2} * marker_size > contents.size() && HasTinyValue(contents, format) &&
         !HasTinyValue(contents.substr(marker_size, size), format);
}

}  // namespace

bool IsTruncatedFortranFile(std::string_view contents, ScalarFormat raw_format) {
  ScalarFormat swapped_format = raw_format;
  swapped_format.byte_order = raw_format.byte_order == ByteOrder::kBig ? ByteOrder::kLittle : ByteOrder::kBig;
  for (const uint8_t marker_size : {4, 8}) {
    if (contents.size() < marker_size) break;
    if (EndsWithinLaterRecord(contents, {Encoding::kUnsigned, marker_size, ByteOrder::kLittle}) ||
        EndsWithinLaterRecord(contents, {Encoding::kUnsigned, marker_size, ByteOrder::kBig}) ||
        EndsWithinFirstRecord(contents, marker_size, raw_format) ||
        (EndsWithinFirstRecord(contents, marker_size, swapped_format) && HasTinyValue(contents, raw_format) &&
         HasOrdinaryValues(contents.substr(marker_size), swapped_format)))
      return true;
  }
  return false;
}

std::vector<std::string_view> SplitFortranRecords(std::string_view contents, ByteOrder byte_order) {
  std::vector<std::string_view> records = SplitRecords(contents, {Encoding::kUnsigned, 8, byte_order});
  return records.empty() ? SplitRecords(contents, {Encoding::kUnsigned, 4, byte_order}) : records;
}

}  // namespace metacomm
