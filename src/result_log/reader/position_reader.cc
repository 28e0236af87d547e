#include "result_log/reader/position_reader.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/checksum.h"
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

void PositionReader::ThrowDamageError(uint64_t position) const {
  throw Error(ErrorCode::kCorruption, DescribeDamageAt(directory_, position));
}

SharedBytes PositionReader::ReadBytes(uint64_t position, size_t size) {
  size = std::min<uint64_t>(size, end_position_ - std::min(position, end_position_));
  const std::shared_ptr<uint8_t[]> buffer = AllocateBuffer(size);
  return {buffer, {buffer.get(), segments_.Read(position, {buffer.get(), size})}};
}

Record PositionReader::ReadRecord(uint64_t position, RecordType type) {
  // Neighbouring records tend to have similar sizes, so one read usually suffices.
  auto record = RecordScanner(segments_, position, end_position_, kAnyHash, read_size_).ReadRecord();
  if (!record || record->header.type != type) ThrowDamageError(position);
  read_size_ = record->GetEndPosition() - position + kRecordHeaderSize;
  return std::move(*record);
}

BatchHead PositionReader::ReadBatchHead(uint64_t position) {
  SharedBytes bytes = ReadBytes(position, read_size_);
  const std::optional<RecordHeader> header = RecordHeader::Parse(bytes, position);
  if (!header || !IsBatchRecord(header->type)) ThrowDamageError(position);
  size_t head_size = header->body_size;
  if (header->type == RecordType::kCompressedBatch)
    head_size = std::min(head_size, GetBatchHeadSize(bytes.view().subspan(kRecordHeaderSize)));
  read_size_ = head_size + 2 * kRecordHeaderSize;
  if (bytes.size() < kRecordHeaderSize + head_size)
    bytes = ReadBytes(position, kRecordHeaderSize + head_size);
  if (bytes.size() < kRecordHeaderSize + head_size) ThrowDamageError(position);
  const SharedBytes head = bytes.Slice(kRecordHeaderSize, head_size);
  const bool is_intact = header->type == RecordType::kBatch
                             ? ParseRecord(bytes, position, kAnyHash).has_value()
                             : ReadBatchHeadChecksum(head) == header->body_checksum;
  if (!is_intact) ThrowDamageError(position);
  return ParseBatchHead(header->type, head);
}

void PositionReader::ReadBlocks(uint64_t position, std::span<const LogBlock> blocks, uint8_t* output) {
  const size_t begin = blocks.front().body_offset;
  const size_t size = blocks.back().body_offset + blocks.back().stored_size - begin;
  const bool is_compressed =
      size < blocks.back().payload_offset + blocks.back().size - blocks.front().payload_offset;
  if (is_compressed && stored_blocks_.size() < size) stored_blocks_.resize(size);
  uint8_t* const stored = is_compressed ? stored_blocks_.data() : output;
  if (segments_.Read(position + kRecordHeaderSize + begin, {stored, size}) < size) ThrowDamageError(position);
  for (const LogBlock& block : blocks) {
    if (ComputeChecksum({stored + (block.body_offset - begin), block.stored_size}) != block.checksum)
      ThrowDamageError(position);
  }
  if (is_compressed) DecodeLogBlocks(blocks, stored, output);
}

void PositionReader::ReadPayload(uint64_t position, BatchHead& head) {
  if (head.blocks.empty()) return;
  const std::shared_ptr<uint8_t[]> buffer = AllocateBuffer(head.payload_size);
  ReadBlocks(position, head.blocks, buffer.get());
  head.batch.payload = SharedBytes(buffer, {buffer.get(), head.payload_size});
  head.blocks = {};
}

ResultBatch PositionReader::ReadBatch(uint64_t position) {
  BatchHead head = ReadBatchHead(position);
  ReadPayload(position, head);
  return std::move(head.batch);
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
    const BatchHead head = ReadBatchHead(positions[index]);
    const ResultBatch& batch = head.batch;
    if (!batch.fragment || batch.units.front() != unit_id) ThrowIndexError(unit_id);
    const Fragment& fragment = *batch.fragment;
    if (!buffer) {
      if (fragment.result_size > positions.size() * uint64_t{kMaxBatchPayloadSize}) ThrowIndexError(unit_id);
      buffer = AllocateBuffer(fragment.result_size);
      result = DescribeResult(batch);
      result.bytes = SharedBytes(buffer, {buffer.get(), static_cast<size_t>(fragment.result_size)});
    }
    if (fragment.result_size != result.bytes.size()) ThrowIndexError(unit_id);
    std::copy_n(batch.payload.data(), batch.payload.size(), buffer.get() + fragment.offset);
    if (!head.blocks.empty()) ReadBlocks(positions[index], head.blocks, buffer.get() + fragment.offset);
    copied_bytes.Insert(fragment.offset, fragment.offset + head.payload_size);
  }
  if (copied_bytes.size() != result.bytes.size()) ThrowIndexError(unit_id);
  return result;
}

}  // namespace metacomm
