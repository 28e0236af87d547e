#include "launcher/preflight/result_sample.h"

#include <algorithm>
#include <cmath>

#include "codec/result_codec.h"
#include "datatype/field_attributes.h"
#include "datatype/packed_value.h"
#include "datatype/precision.h"
#include "datatype/scalar.h"
#include "wire/result_batch.h"

namespace metacomm {
namespace {

constexpr int kDigitCount = 4;
// Above dry cells and noise, and below outliers.
constexpr double kLargeValueQuantile = 0.9;

double MeasureRatio(const TypePtr& type, const std::vector<SharedBytes>& results) {
  BatchEncoder encoder;
  encoder.AddType(type);
  double size = 0, compressed_size = 0;
  for (size_t unit_id = 0; unit_id < results.size(); ++unit_id) {
    Bytes rounded(results[unit_id].view().begin(), results[unit_id].view().end());
    RoundToPrecision(*type, rounded);
    const SharedBytes result = std::move(rounded);
    // The first half is the history of the second.
    if (unit_id == results.size() / 2) size = compressed_size = 0;
    for (size_t offset = 0; offset < result.size(); offset += kMaxBatchPayloadSize) {
      ResultBatch batch{
          .type_id = type->id(),
          .units = RangeSet::Of(unit_id),
          .payload = result.Slice(offset, std::min(kMaxBatchPayloadSize, result.size() - offset))};
      if (result.size() > kMaxBatchPayloadSize) batch.fragment = Fragment{0, offset, result.size()};
      size += static_cast<double>(batch.payload.size());
      compressed_size +=
          static_cast<double>(encoder.Encode(EncodeResultBatch(batch), CompressionLevel::kPrediction).size());
    }
  }
  // A run combines small results in batches, and so saves most of their headers.
  return size > compressed_size ? size / compressed_size : 1;
}

// Appends the magnitudes of the finite values of `field`, or of its elements of `type`, that are not zero or
// missing. Returns the bytes after the value.
ByteView CollectMagnitudes(const Field& field, const Type& type, ByteView packed,
                           std::vector<double>& magnitudes) {
  if (type.kind() == Type::Kind::kScalar || type.kind() == Type::Kind::kRecord) {
    const size_t size = MeasureValue(type, packed);
    if (type.kind() == Type::Kind::kScalar && CanHavePrecision(type.format()) &&
        !std::ranges::equal(packed.first(size), field.missing_value)) {
      const double value = ReadDouble(type.format(), packed.data()).value_or(0);
      if (std::isnormal(value)) magnitudes.push_back(std::abs(value));
    }
    return packed.subspan(size);
  }
  ByteReader reader(packed);
  const uint64_t count =
      type.kind() == Type::Kind::kArray ? type.element_count() : reader.ReadFixed<uint32_t>();
  packed = reader.remaining();
  for (uint64_t index = 0; index < count; ++index)
    packed = CollectMagnitudes(field, *type.element(), packed, magnitudes);
  return packed;
}

}  // namespace

CompressionEstimate EstimateCompression(const TypePtr& type, const std::vector<SharedBytes>& results) {
  std::vector<Field> fields =
      type->kind() == Type::Kind::kRecord ? type->fields() : std::vector{Field{"result", type}};
  const TypePtr record = Type::MakeRecord(fields);
  std::vector<std::vector<double>> magnitudes(fields.size());
  for (ByteView packed : results) {
    for (size_t index = 0; index < fields.size(); ++index)
      packed = CollectMagnitudes(fields[index], *fields[index].type, packed, magnitudes[index]);
  }
  CompressionEstimate estimate{.ratio = MeasureRatio(record, results)};
  for (size_t index = 0; index < fields.size(); ++index) {
    std::vector<double>& values = magnitudes[index];
    if (values.empty() || fields[index].precision != 0 ||
        fields[index].attributes.contains(kCoordinateOfAttribute))
      continue;
    const auto large_value =
        values.begin() + static_cast<ptrdiff_t>(kLargeValueQuantile * static_cast<double>(values.size()));
    std::ranges::nth_element(values, large_value);
    const double step = std::pow(10.0, std::floor(std::log10(*large_value)) - (kDigitCount - 1));
    if (IsValidPrecision(step))
      estimate.precisions[record->GetFieldName(index)] = fields[index].precision = step;
  }
  estimate.ratio_with_precisions =
      estimate.precisions.empty() ? estimate.ratio : MeasureRatio(Type::MakeRecord(fields), results);
  return estimate;
}

}  // namespace metacomm
