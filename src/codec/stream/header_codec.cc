#include "codec/stream/header_codec.h"

#include <utility>

#include "codec/array/numerics.h"

namespace metacomm {
namespace {

constexpr size_t kMaxSourceCount = 8192;

// The low bits of the first varint; the source index is above them.
constexpr uint64_t kHasDetails = 1;  // A field of Details is not empty.
constexpr uint64_t kHasUnitGap = 2;
constexpr uint64_t kHasShape = 4;  // It differs from that of the source's previous batch.
constexpr int kFlagBitCount = 3;

// What most batches lack.
struct Details {
  RangeSet later_units;
  std::vector<uint32_t> result_sizes;
  std::optional<Fragment> fragment;
  uint32_t observation_size = 0;
  METACOMM_FIELDS(later_units, result_sizes, fragment, observation_size)
};

}  // namespace

void HeaderCodec::ClearIfFull() {
  if (states_.size() == kMaxSourceCount) *this = {};
}

void HeaderCodec::Write(const ResultBatch& batch, ByteWriter& writer) {
  ClearIfFull();
  const auto [entry, is_new] =
      source_indices_.try_emplace(Source{batch.type_id, batch.site, batch.rank, batch.incarnation, batch.host,
                                         batch.generation, batch.context_id},
                                  states_.size());
  if (is_new) states_.emplace_back();
  SourceState& state = states_[entry->second];
  const auto [begin, end] = *batch.units.ranges().begin();
  const uint64_t gap = begin - std::exchange(state.next_unit, batch.units.back() + 1);
  const bool has_details = batch.units.ranges().size() > 1 || !batch.result_sizes.empty() || batch.fragment ||
                           !batch.observation.empty();
  const BatchCost& cost = batch.cost;
  const Shape shape{static_cast<uint32_t>(end - begin), static_cast<uint32_t>(cost.duration_codes.size()),
                    cost.peak_memory_mebibytes, cost.repeated_attempt_count, cost.restart_count};
  const bool has_shape = std::exchange(state.shape, shape) != shape;
  writer.WriteVarint(entry->second << kFlagBitCount | (gap != 0 ? kHasUnitGap : 0) |
                     (has_details ? kHasDetails : 0) | (has_shape ? kHasShape : 0));
  if (is_new) WriteValue(writer, entry->first);
  if (gap != 0) writer.WriteVarint(FoldSign(gap));
  if (has_shape) WriteValue(writer, shape);
  if (has_details)
    WriteValue(writer, Details{batch.units.Subtract({begin, end}), batch.result_sizes, batch.fragment,
                               static_cast<uint32_t>(batch.observation.size())});
  for (const uint16_t code : cost.duration_codes) writer.WriteFixed(code);
  if (batch.observation.empty()) return;
  Bytes compressed;
  observations_.Compress(batch.observation, compressed);
  writer.WriteBlob(compressed);
}

ResultBatch HeaderCodec::Read(ByteReader& reader) {
  ClearIfFull();
  const uint64_t flags = reader.ReadVarint(((sources_.size() + 1) << kFlagBitCount) - 1);
  const size_t index = flags >> kFlagBitCount;
  if (index == sources_.size()) {
    ReadValue(reader, {}, sources_.emplace_back());
    states_.emplace_back();
  }
  const Source& source = sources_[index];
  auto& [next_unit, shape] = states_[index];
  const uint64_t folded_gap = (flags & kHasUnitGap) != 0 ? reader.ReadVarint() : 0;
  const uint64_t begin = next_unit + UnfoldSign(folded_gap);
  if ((flags & kHasShape) != 0) ReadValue(reader, {}, shape);
  const uint64_t length = shape.range_length;
  Details details;
  if ((flags & kHasDetails) != 0) ReadValue(reader, {}, details);
  BatchCost cost{{}, shape.peak_memory_mebibytes, shape.repeated_attempt_count, shape.restart_count};
  while (cost.duration_codes.size() < shape.duration_count)
    cost.duration_codes.push_back(reader.ReadFixed<uint16_t>());
  if (length == 0 || length > kMaxBatchPayloadSize || begin > (uint64_t{1} << 63) - length ||
      details.later_units.size() > kMaxBatchPayloadSize || source.host.size() > kMaxHostSize) {
    throw Error(ErrorCode::kProtocol, "malformed frame: invalid unit range or host");
  }
  Bytes observation(std::min<size_t>(details.observation_size, kMaxObservationSize));
  if (!observation.empty()) observations_.Decompress(reader.ReadBlob(), observation);
  details.later_units.Insert(begin, begin + length);
  next_unit = details.later_units.back() + 1;
  return {source.type_id,
          source.site,
          source.rank,
          source.incarnation,
          source.host,
          std::move(details.later_units),
          std::move(details.result_sizes),
          details.fragment,
          {},
          source.generation,
          std::move(observation),
          source.context_id,
          std::move(cost)};
}

}  // namespace metacomm
