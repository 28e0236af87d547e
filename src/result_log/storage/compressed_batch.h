// The body of a kCompressedBatch record: a head, and then the payload in blocks that are compressed and
// checked separately (docs/internals/log-format.md#compressed-batches).
#pragma once

#include "result_log/storage/block_codec.h"
#include "result_log/storage/record.h"
#include "wire/result_batch.h"

namespace metacomm {

struct LogBlock {
  uint32_t payload_offset = 0, size = 0;
  uint32_t body_offset = 0, stored_size = 0;  // A block whose sizes are equal is not compressed.
  uint64_t checksum = 0;                      // Of the stored bytes.
};

// A batch record, apart from a payload that is in blocks.
struct BatchHead {
  ResultBatch batch;  // Its payload is empty unless `blocks` is.
  size_t payload_size = 0;
  std::vector<LogBlock> blocks;
};

inline bool IsBatchRecord(RecordType type) {
  return type == RecordType::kBatch || type == RecordType::kCompressedBatch;
}

// Whether the log stores `batch` in blocks.
inline bool ShouldCompressBatch(const ResultBatch& batch) { return batch.payload.size() > kMaxLogBlockSize; }

// Returns the body, without the members that are not logged: the observation and the fence epoch. It has
// decoded each block again. The payload must not be empty. If a sample of the blocks does not compress, it
// returns only the head, and the rest of the body is the unchanged payload.
SharedBytes CompressBatch(const ResultBatch& batch);
// Returns that head, or no bytes if a block of the sample compresses. It takes about as long as a checksum.
SharedBytes MakeIncompressibleBatchHead(const ResultBatch& batch);

// These take the body, or its start. Returns the head's size, or 0 if `body` is too short to state it.
size_t GetBatchHeadSize(ByteView body);
// Returns the checksum with which the head ends, or nullopt if the head is damaged or incomplete.
std::optional<uint64_t> ReadBatchHeadChecksum(ByteView body);
// Checks the structure but no checksum; throws kProtocol.
BatchHead ParseBatchHead(RecordType type, const SharedBytes& body);

// Whether the blocks fill `body`, which has an intact head, and match their checksums.
bool HasIntactBlocks(ByteView body);
// Decodes consecutive blocks from their stored bytes. Throws kProtocol if one is malformed.
void DecodeLogBlocks(std::span<const LogBlock> blocks, const uint8_t* stored, uint8_t* output);
// Returns `head`'s batch with its payload. `body` is intact.
ResultBatch DecodeBatch(BatchHead head, ByteView body);

}  // namespace metacomm
