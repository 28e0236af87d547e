#include "result_log/reader/position_reader.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/system/large_buffer.h"
#include "result_log/reader/verification.h"

namespace metacomm {
namespace {

constexpr size_t kPrefetchFragmentCount = 32;
constexpr size_t kPageSize = 4096;

}  // namespace

StoredResult DescribeResult(const ResultBatch& batch) {
  return {
      batch.type_id, {}, batch.site, batch.rank, batch.incarnation, batch.host, batch.cost.GetResultCost(0)};
}

void PositionReader::ThrowIndexError(uint64_t unit_id) const {
  throw Error(ErrorCode::kCorruption,
              fmt::format("the index in {} does not match the log for unit {}; delete the file {} "
                          "to have it rebuilt",
                          directory_.path(), unit_id, directory_.GetSnapshotPath()));
}

Record PositionReader::ReadRecord(uint64_t position, RecordType type) {
  // Neighbouring records tend to have similar sizes, so one read usually suffices.
  auto record = RecordScanner(segments_, position, end_position_, kAnyHash, read_size_).ReadRecord();
  if (!record || record->header.type != type)
    throw Error(ErrorCode::kCorruption, DescribeDamageAt(directory_, position));
  read_size_ = record->GetEndPosition() - position + kRecordHeaderSize;
  return std::move(*record);
}

StoredResult PositionReader::ReadFragments(uint64_t unit_id, const std::vector<uint64_t>& positions) {
  StoredResult result;
  std::shared_ptr<uint8_t[]> buffer;
  RangeSet copied_bytes;
  size_t prefetched_count = 0;
  for (size_t index = 0; index < positions.size(); ++index) {
    for (; prefetched_count < std::min(positions.size(), index + kPrefetchFragmentCount);
         ++prefetched_count) {
      segments_.StartPrefetch(positions[prefetched_count], kMaxBatchPayloadSize + kPageSize);
    }
    const ResultBatch batch = ParseResultBatch(ReadRecord(positions[index], RecordType::kBatch).body);
    if (!batch.fragment || batch.units.front() != unit_id) ThrowIndexError(unit_id);
    const Fragment& fragment = *batch.fragment;
    if (!buffer) {
      if (fragment.result_size > positions.size() * uint64_t{kMaxBatchPayloadSize}) ThrowIndexError(unit_id);
      buffer = AllocateLargeBuffer(fragment.result_size);
      result = DescribeResult(batch);
      result.bytes = SharedBytes(buffer, {buffer.get(), static_cast<size_t>(fragment.result_size)});
    }
    if (fragment.result_size != result.bytes.size()) ThrowIndexError(unit_id);
    std::copy_n(batch.payload.data(), batch.payload.size(), buffer.get() + fragment.offset);
    copied_bytes.Insert(fragment.offset, fragment.offset + batch.payload.size());
  }
  if (copied_bytes.size() != result.bytes.size()) ThrowIndexError(unit_id);
  return result;
}

}  // namespace metacomm
