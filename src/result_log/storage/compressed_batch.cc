#include "result_log/storage/compressed_batch.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "base/checksum.h"

namespace metacomm {
namespace {

constexpr size_t kBlockTableOffset = 8;  // After the head's size and the block count.
constexpr size_t kBlockEntrySize = 12;
constexpr size_t kHeadChecksumSize = 8;
// The sample of a batch has its first blocks, and then those at a prime interval, so that it reaches each
// part of a repeated record.
constexpr size_t kLeadingSampleBlockCount = 4;
constexpr size_t kSampleBlockInterval = 13;

// A large result begins a block, so that reading it decodes no part of its neighbours.
std::vector<ByteView> SplitIntoBlocks(const ResultBatch& batch) {
  std::vector<ByteView> blocks;
  const auto split_bytes = [&](uint64_t, ByteView bytes) {
    for (; !bytes.empty(); bytes = bytes.subspan(blocks.back().size()))
      blocks.push_back(bytes.first(std::min(bytes.size(), kMaxLogBlockSize)));
  };
  if (batch.payload.size() / batch.units.size() > kMaxLogBlockSize) {
    batch.ForEachResult(split_bytes);
  } else {
    split_bytes(0, batch.payload);
  }
  return blocks;
}

// The log has the only copy of a result, so it does not rely on the encoder.
bool DecodesTo(ByteView encoded, ByteView block) {
  std::array<uint8_t, kMaxLogBlockSize> decoded;
  try {
    DecodeLogBlock(encoded, std::span(decoded).first(block.size()));
  } catch (const Error&) {
    return false;
  }
  return std::memcmp(decoded.data(), block.data(), block.size()) == 0;
}

// Leaves `reader` after the table.
std::vector<LogBlock> ReadBlockTable(ByteReader& reader) {
  uint64_t body_offset = reader.ReadFixed<uint32_t>(), payload_offset = 0;
  ByteReader table(reader.ReadRaw(uint64_t{reader.ReadFixed<uint32_t>()} * kBlockEntrySize));
  std::vector<LogBlock> blocks(table.remaining().size() / kBlockEntrySize);
  for (LogBlock& block : blocks) {
    block = {static_cast<uint32_t>(payload_offset), table.ReadFixed<uint16_t>(),
             static_cast<uint32_t>(body_offset), table.ReadFixed<uint16_t>(), table.ReadFixed<uint64_t>()};
    payload_offset += block.size;
    body_offset += block.stored_size;
    if (block.stored_size == 0 || block.stored_size > block.size || block.size > kMaxLogBlockSize ||
        std::max(payload_offset, body_offset) > kMaxRecordBodySize)
      throw Error(ErrorCode::kProtocol, "malformed compressed batch: a block has an invalid size");
  }
  if (blocks.empty()) throw Error(ErrorCode::kProtocol, "malformed compressed batch: it has no block");
  return blocks;
}

void WriteBlockEntry(uint8_t* head, size_t block_index, size_t block_size, ByteView stored) {
  uint8_t* const entry = head + kBlockTableOffset + block_index * kBlockEntrySize;
  StoreBigEndian<uint16_t>(entry, block_size);
  StoreBigEndian<uint16_t>(entry + 2, stored.size());
  StoreBigEndian(entry + 4, ComputeChecksum(stored));
}

SharedBytes EncodeLoggedFields(ResultBatch batch) {
  batch.payload = batch.observation = {};
  batch.fence_epoch = 0;
  return EncodeResultBatch(batch);
}

size_t ComputeHeadSize(size_t block_count, ByteView fields) {
  return kBlockTableOffset + block_count * kBlockEntrySize + fields.size() + kHeadChecksumSize;
}

// Writes the rest of a head that has its block entries.
void FinishHead(uint8_t* head, size_t block_count, ByteView fields) {
  const size_t head_size = ComputeHeadSize(block_count, fields);
  const size_t checksum_offset = head_size - kHeadChecksumSize;
  StoreBigEndian<uint32_t>(head, head_size);
  StoreBigEndian<uint32_t>(head + 4, block_count);
  std::memcpy(head + checksum_offset - fields.size(), fields.data(), fields.size());
  StoreBigEndian(head + checksum_offset, ComputeChecksum({head, checksum_offset}));
}

}  // namespace

SharedBytes MakeIncompressibleBatchHead(const ResultBatch& batch) {
  const std::vector<ByteView> blocks = SplitIntoBlocks(batch);
  std::array<uint8_t, kLogBlockBufferSize> encoded;
  for (size_t index = 0; index < blocks.size(); ++index) {
    const bool is_in_sample = index < kLeadingSampleBlockCount || index % kSampleBlockInterval == 0;
    if (is_in_sample && EncodeLogBlock(blocks[index], encoded) > 0) return {};
  }
  const SharedBytes fields = EncodeLoggedFields(batch);
  Bytes head(ComputeHeadSize(blocks.size(), fields));
  for (size_t index = 0; index < blocks.size(); ++index)
    WriteBlockEntry(head.data(), index, blocks[index].size(), blocks[index]);
  FinishHead(head.data(), blocks.size(), fields);
  return head;
}

SharedBytes CompressBatch(const ResultBatch& batch) {
  if (SharedBytes head = MakeIncompressibleBatchHead(batch); !head.empty()) return head;
  const SharedBytes fields = EncodeLoggedFields(batch);
  const std::vector<ByteView> blocks = SplitIntoBlocks(batch);
  const size_t head_size = ComputeHeadSize(blocks.size(), fields);
  const auto buffer =
      std::make_shared_for_overwrite<uint8_t[]>(head_size + batch.payload.size() + kLogBlockBufferSize);
  uint8_t* const body = buffer.get();
  uint8_t* stored = body + head_size;
  for (size_t index = 0; index < blocks.size(); ++index) {
    const ByteView block = blocks[index];
    size_t size = EncodeLogBlock(block, std::span<uint8_t, kLogBlockBufferSize>(stored, kLogBlockBufferSize));
    if (size == 0 || !DecodesTo({stored, size}, block))
      std::memcpy(stored, block.data(), size = block.size());
    WriteBlockEntry(body, index, block.size(), {stored, size});
    stored += size;
  }
  FinishHead(body, blocks.size(), fields);
  // The log bounds its memory by the sizes of the bodies.
  const ByteView view(body, stored);
  return view.size() < batch.payload.size() * 3 / 4 ? SharedBytes::Copy(view) : SharedBytes(buffer, view);
}

size_t GetBatchHeadSize(ByteView body) { return body.size() < 4 ? 0 : LoadBigEndian<uint32_t>(body.data()); }

std::optional<uint64_t> ReadBatchHeadChecksum(ByteView body) {
  const size_t head_size = GetBatchHeadSize(body);
  if (head_size > body.size() || !HasValidChecksum(body.first(head_size))) return std::nullopt;
  return LoadBigEndian<uint64_t>(&body[head_size - kHeadChecksumSize]);
}

BatchHead ParseBatchHead(RecordType type, const SharedBytes& body) {
  BatchHead head;
  if (type == RecordType::kBatch) {
    head.batch = ParseResultBatch(body);
    head.payload_size = head.batch.payload.size();
    return head;
  }
  ByteReader reader(ByteReader(body).ReadRaw(GetBatchHeadSize(body) - uint64_t{kHeadChecksumSize}));
  head.blocks = ReadBlockTable(reader);
  head.payload_size = head.blocks.back().payload_offset + head.blocks.back().size;
  head.batch = ParseResultBatch(body.Slice(reader.remaining()), head.payload_size);
  head.batch.payload = head.batch.observation = {};
  return head;
}

bool HasIntactBlocks(ByteView body) {
  try {
    ByteReader reader(body.first(GetBatchHeadSize(body)));
    const std::vector<LogBlock> blocks = ReadBlockTable(reader);
    return blocks.back().body_offset + blocks.back().stored_size == body.size() &&
           std::ranges::all_of(blocks, [&](const LogBlock& block) {
             return ComputeChecksum(body.subspan(block.body_offset, block.stored_size)) == block.checksum;
           });
  } catch (const Error&) {
    return false;
  }
}

void DecodeLogBlocks(std::span<const LogBlock> blocks, const uint8_t* stored, uint8_t* output) {
  for (const LogBlock& block : blocks) {
    if (block.stored_size == block.size) {
      std::memcpy(output, stored, block.size);
    } else {
      DecodeLogBlock({stored, block.stored_size}, {output, block.size});
    }
    stored += block.stored_size;
    output += block.size;
  }
}

ResultBatch DecodeBatch(BatchHead head, ByteView body) {
  if (!head.blocks.empty()) {
    const auto payload = std::make_shared_for_overwrite<uint8_t[]>(head.payload_size);
    DecodeLogBlocks(head.blocks, &body[head.blocks.front().body_offset], payload.get());
    head.batch.payload = SharedBytes(payload, {payload.get(), head.payload_size});
  }
  return std::move(head.batch);
}

}  // namespace metacomm
