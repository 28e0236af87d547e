// The names of blobs, and how their contents are read (docs/internals/store.md).
#pragma once

#include <functional>

#include "wire/job_description.h"

namespace metacomm {

// Blobs are checked, transferred and resumed in chunks of this size.
constexpr uint64_t kBlobChunkSize = 256 << 10;

// XXH3-128 of a blob's contents.
struct BlobDigest {
  uint64_t high = 0, low = 0;
  auto operator<=>(const BlobDigest&) const = default;
  METACOMM_FIELDS(high, low)
};
BlobDigest ComputeBlobDigest(ByteView contents);
// 32 hexadecimal digits.
std::string FormatBlobDigest(const BlobDigest& digest);

// A blob belongs to one field of one unit. Equal contents of two units, or of a unit before and after its
// outcome was discarded, are two blobs, so that the deletion of one never races with a write of the other.
// To compare data, compare only `digest`.
struct BlobId {
  uint64_t unit_id = 0;
  uint64_t generation = 0;   // In which the execution started.
  uint32_t field_index = 0;  // Among the stored fields of the result.
  BlobDigest digest;
  uint64_t size = 0;  // Not 0.
  auto operator<=>(const BlobId&) const = default;
  METACOMM_FIELDS(unit_id, generation, field_index, digest, size)

  uint64_t CountChunks() const { return (size + kBlobChunkSize - 1) / kBlobChunkSize; }
  size_t GetChunkSize(uint64_t index) const {
    return static_cast<size_t>(std::min(kBlobChunkSize, size - index * kBlobChunkSize));
  }
};

struct BlobReference {
  BlobId id;
  SiteIndex site = 0;  // Whose store has the synced original.
  auto operator<=>(const BlobReference&) const = default;
  METACOMM_FIELDS(id, site)
};

// A chunk's checksum is computed once, by the writer of the blob, and is checked wherever the chunk is read.
struct BlobChunk {
  uint64_t checksum = 0;
  SharedBytes contents;
};
BlobChunk MakeBlobChunk(const BlobId& id, uint64_t index, SharedBytes contents);
bool IsValidChunk(const BlobId& id, uint64_t index, const BlobChunk& chunk);

// The code is kNotFound if the blob is lost or damaged, and kSystem if its site is out of reach.
class BlobUnavailable : public Error {
 public:
  BlobUnavailable(ErrorCode code, const BlobReference& blob, const std::string& message)
      : Error(code, message), reference(blob) {}

  BlobReference reference;
};

// Reads blobs from any site. The methods block, throw BlobUnavailable, and never give other bytes than those
// that were stored.
//
// In a worker, let that exception leave compute_result: the unit is returned without an attempt being
// counted, and the master's MasterStore reports a loss.
class BlobReader {
 public:
  virtual ~BlobReader() = default;

  // Passes the bytes from `offset` to `offset + size` to `consume`, in blocks of at most kBlobChunkSize.
  virtual void ReadRange(const BlobReference& reference, uint64_t offset, uint64_t size,
                         const std::function<void(ByteView)>& consume) = 0;
  SharedBytes ReadBlob(const BlobReference& reference);
  // Announces that these blobs are read next, so that they need no round trip each. An empty list frees
  // the memory of the previous call.
  virtual void PrefetchBlobs(std::span<const BlobReference> /*references*/) {}

 protected:
  // Implements ReadRange with `read_chunk`, which is called for consecutive chunks below `end_index`.
  static void VisitChunkRange(
      const BlobId& id, uint64_t offset, uint64_t size, const std::function<void(ByteView)>& consume,
      const std::function<SharedBytes(uint64_t index, uint64_t end_index)>& read_chunk);
};

}  // namespace metacomm
