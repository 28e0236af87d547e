#include "codec/stream/header_codec.h"

#include <utility>

#include "codec/array/numerics.h"

namespace metacomm {
namespace {

constexpr size_t kMaxSourceCount = 8192;

// The low bits of the first varint; the source index is above them.
constexpr uint64_t kHasDetails = 1;  // A field of Details is not empty.
constexpr uint64_t kHasUnitGap = 2;
constexpr int kFlagBitCount = 2;

// What most batches lack.
struct Details {
  RangeSet later_units;
  std::vector<uint32_t> result_sizes;
  std::optional<Fragment> fragment;
  uint32_t observation_size = 0;
  METACOMM_FIELDS(later_units, result_sizes, fragment, observation_size)
};

// The low bit of the memory says that the counts follow, which are rarely above 0.
void WriteCost(const BatchCost& cost, ByteWriter& writer) {
  const bool has_counts = cost.repeated_attempt_count > 0 || cost.restart_count > 0;
  WriteValue(writer, cost.duration_codes);
  writer.WriteVarint(uint64_t{cost.peak_memory_mebibytes} << 1 | (has_counts ? 1 : 0));
  if (!has_counts) return;
  writer.WriteVarint(cost.repeated_attempt_count);
  writer.WriteVarint(cost.restart_count);
}

BatchCost ReadCost(ByteReader& reader) {
  BatchCost cost;
  ReadValue(reader, {}, cost.duration_codes);
  const uint64_t memory = reader.ReadVarint();
  cost.peak_memory_mebibytes = memory >> 1;
  if ((memory & 1) == 0) return cost;
  ReadValue(reader, {}, cost.repeated_attempt_count);
  ReadValue(reader, {}, cost.restart_count);
  return cost;
}

}  // namespace

void HeaderCodec::ClearIfFull() {
  if (next_units_.size() == kMaxSourceCount) *this = {};
}

void HeaderCodec::Write(const ResultBatch& batch, ByteWriter& writer) {
  ClearIfFull();
  const auto [entry, is_new] = source_indices_.try_emplace(
      Source{batch.type_id, batch.site, batch.rank, batch.incarnation, batch.host, batch.generation,
             batch.context_id, !batch.cost.duration_codes.empty()},
      next_units_.size());
  if (is_new) next_units_.push_back(0);
  const auto [begin, end] = *batch.units.ranges().begin();
  const uint64_t gap = begin - std::exchange(next_units_[entry->second], batch.units.back() + 1);
  const bool has_details = batch.units.ranges().size() > 1 || !batch.result_sizes.empty() || batch.fragment ||
                           !batch.observation.empty();
  writer.WriteVarint(entry->second << kFlagBitCount | (gap != 0 ? kHasUnitGap : 0) |
                     (has_details ? kHasDetails : 0));
  if (is_new) WriteValue(writer, entry->first);
  if (gap != 0) writer.WriteVarint(FoldSign(gap));
  writer.WriteVarint(end - begin);
  if (has_details)
    WriteValue(writer, Details{batch.units.Subtract({begin, end}), batch.result_sizes, batch.fragment,
                               static_cast<uint32_t>(batch.observation.size())});
  if (entry->first.has_cost) WriteCost(batch.cost, writer);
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
    next_units_.push_back(0);
  }
  const Source& source = sources_[index];
  const uint64_t folded_gap = (flags & kHasUnitGap) != 0 ? reader.ReadVarint() : 0;
  const uint64_t begin = next_units_[index] + UnfoldSign(folded_gap);
  const uint64_t length = reader.ReadVarint(kMaxBatchPayloadSize);
  Details details;
  if ((flags & kHasDetails) != 0) ReadValue(reader, {}, details);
  BatchCost cost = source.has_cost ? ReadCost(reader) : BatchCost();
  if (length == 0 || begin > (uint64_t{1} << 63) - length ||
      details.later_units.size() > kMaxBatchPayloadSize || source.host.size() > kMaxHostSize) {
    throw Error(ErrorCode::kProtocol, "malformed frame: invalid unit range or host");
  }
  Bytes observation(std::min<size_t>(details.observation_size, kMaxObservationSize));
  if (!observation.empty()) observations_.Decompress(reader.ReadBlob(), observation);
  details.later_units.Insert(begin, begin + length);
  next_units_[index] = details.later_units.back() + 1;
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
