#include "store/blob_reference.h"

#include <fmt/format.h>

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "base/checksum.h"

namespace metacomm {
namespace {

// The seed makes a chunk of another blob, or from another offset, invalid.
uint64_t ComputeChunkChecksum(const BlobId& id, uint64_t index, ByteView contents) {
  return ComputeChecksum(contents, ComputeChecksum(Serialize(id.digest), index));
}

}  // namespace

BlobDigest ComputeBlobDigest(ByteView contents) {
  const XXH128_hash_t hash = XXH3_128bits(contents.data(), contents.size());
  return {hash.high64, hash.low64};
}

std::string FormatBlobDigest(const BlobDigest& digest) {
  return fmt::format("{:016x}{:016x}", digest.high, digest.low);
}

BlobChunk MakeBlobChunk(const BlobId& id, uint64_t index, SharedBytes contents) {
  return {ComputeChunkChecksum(id, index, contents), std::move(contents)};
}

bool IsValidChunk(const BlobId& id, uint64_t index, const BlobChunk& chunk) {
  return index < id.CountChunks() && chunk.contents.size() == id.GetChunkSize(index) &&
         chunk.checksum == ComputeChunkChecksum(id, index, chunk.contents);
}

void BlobReader::VisitChunkRange(
    const BlobId& id, uint64_t offset, uint64_t size, const std::function<void(ByteView)>& consume,
    const std::function<SharedBytes(uint64_t index, uint64_t end_index)>& read_chunk) {
  if (offset > id.size || size > id.size - offset) {
    throw Error(ErrorCode::kInvalidArgument,
                fmt::format("{} bytes at offset {} exceed a blob of {} bytes", size, offset, id.size));
  }
  const uint64_t end = offset + size, end_index = (end + kBlobChunkSize - 1) / kBlobChunkSize;
  while (offset < end) {
    const SharedBytes contents = read_chunk(offset / kBlobChunkSize, end_index);
    const ByteView rest = contents.view().subspan(offset % kBlobChunkSize);
    const ByteView block = rest.first(std::min<uint64_t>(rest.size(), end - offset));
    consume(block);
    offset += block.size();
  }
}

SharedBytes BlobReader::ReadBlob(const BlobReference& reference) {
  Bytes contents;
  contents.reserve(reference.id.size);
  ReadRange(reference, 0, reference.id.size,
            [&](ByteView block) { contents.insert(contents.end(), block.begin(), block.end()); });
  if (ComputeBlobDigest(contents) != reference.id.digest) {
    throw BlobUnavailable(ErrorCode::kNotFound, reference,
                          fmt::format("the stored field of unit {} does not have its digest {}",
                                      reference.id.unit_id, FormatBlobDigest(reference.id.digest)));
  }
  return contents;
}

}  // namespace metacomm
