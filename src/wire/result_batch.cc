#include "wire/result_batch.h"

#include <algorithm>
#include <numeric>

#include "base/checksum.h"

namespace metacomm {
namespace {

constexpr size_t kChecksumSize = 8;

bool HasConsistentSizes(const ResultBatch& batch, uint64_t payload_size) {
  if (batch.units.empty() || batch.units.size() > kMaxBatchPayloadSize) return false;
  if (const auto& fragment = batch.fragment) {
    return batch.units.size() == 1 && batch.result_sizes.empty() && fragment->result_size <= kMaxResultSize &&
           fragment->offset < fragment->result_size && fragment->offset % kMaxBatchPayloadSize == 0 &&
           payload_size == std::min<uint64_t>(kMaxBatchPayloadSize, fragment->result_size - fragment->offset);
  }
  if (batch.result_sizes.empty()) return payload_size % batch.units.size() == 0;
  return batch.result_sizes.size() == batch.units.size() &&
         std::accumulate(batch.result_sizes.begin(), batch.result_sizes.end(), uint64_t{0}) == payload_size;
}

}  // namespace

void WriteBatchTrailer(const ResultBatch& batch, ByteWriter& writer) {
  const bool has_cost = !batch.cost.duration_codes.empty() || batch.fence_epoch != 0;
  const bool has_context = batch.context_id != 0 || has_cost;
  const bool has_observation = !batch.observation.empty() || has_context;
  if (batch.generation != 0 || has_observation) writer.WriteVarint(batch.generation);
  if (has_observation) writer.WriteBlob(batch.observation);
  if (has_context) writer.WriteVarint(batch.context_id);
  if (has_cost) WriteValue(writer, batch.cost);
  if (batch.fence_epoch != 0) writer.WriteVarint(batch.fence_epoch);
}

SharedBytes EncodeResultBatch(const ResultBatch& batch) {
  ByteWriter writer;
  writer.bytes().reserve(batch.payload.size() + batch.host.size() + 3 * batch.result_sizes.size() +
                         8 * batch.units.ranges().size() + batch.observation.size() +
                         2 * batch.cost.duration_codes.size() + 104);
  WriteValue(writer, batch);
  WriteBatchTrailer(batch, writer);
  writer.WriteFixed(ComputeChecksum(writer.bytes()));
  return writer.TakeBytes();
}

ResultBatch ParseResultBatch(const SharedBytes& encoded, std::optional<size_t> payload_size) {
  ByteReader reader(encoded);
  ResultBatch batch;
  ReadValue(reader, encoded, batch);
  if (reader.remaining().size() > kChecksumSize) batch.generation = reader.ReadVarint();
  if (reader.remaining().size() > kChecksumSize) ReadValue(reader, encoded, batch.observation);
  if (reader.remaining().size() > kChecksumSize) ReadValue(reader, encoded, batch.context_id);
  if (reader.remaining().size() > kChecksumSize) ReadValue(reader, encoded, batch.cost);
  if (reader.remaining().size() > kChecksumSize) ReadValue(reader, encoded, batch.fence_epoch);
  if (reader.remaining().size() != kChecksumSize ||
      !HasConsistentSizes(batch, payload_size.value_or(batch.payload.size()))) {
    throw Error(ErrorCode::kProtocol,
                "malformed result batch: the result sizes do not match the payload size");
  }
  return batch;
}

bool HasValidChecksum(ByteView encoded_batch) {
  if (encoded_batch.size() < kChecksumSize) return false;
  const size_t size = encoded_batch.size() - kChecksumSize;
  return ComputeChecksum(encoded_batch.first(size)) == LoadBigEndian<uint64_t>(&encoded_batch[size]);
}

ResultBatch SelectResults(const ResultBatch& batch, const RangeSet& units) {
  ResultBatch selection = batch;
  selection.units = units;
  selection.result_sizes.clear();
  const bool has_separate_durations = batch.cost.duration_codes.size() == batch.units.size();
  if (has_separate_durations) selection.cost.duration_codes.clear();
  Bytes payload;
  size_t next_index = 0;
  batch.ForEachResult([&](uint64_t unit_id, ByteView result) {
    const size_t index = next_index++;
    if (!units.Contains(unit_id)) return;
    if (has_separate_durations) selection.cost.duration_codes.push_back(batch.cost.duration_codes[index]);
    payload.insert(payload.end(), result.begin(), result.end());
    if (!batch.result_sizes.empty()) selection.result_sizes.push_back(result.size());
  });
  selection.payload = std::move(payload);
  return selection;
}

}  // namespace metacomm
