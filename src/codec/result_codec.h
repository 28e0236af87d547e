// Lossless compression of one ordered, reliable stream of result batches (docs/internals/compression.md).
//
// Both ends keep a history, so the decoder must get every frame exactly once, in order. When either end
// restarts, or after any exception from Decode, replace both objects. Each object is used by one thread at a
// time.
#pragma once

#include "datatype/type.h"

namespace metacomm {

// In order of increasing CPU cost and compression. The level may change with every batch.
enum class CompressionLevel : uint8_t {
  kNone,             // One copy.
  kZstd,             // zstd over the stream.
  kDelta,            // Byte planes of each field, differenced, then zstd.
  kFastPrediction,   // Arrays are predicted from a few similar earlier results.
  kArrayPrediction,  // The same with many.
  kPrediction,       // Other bytes get context mixing, and not zstd.
  kSlowPrediction,   // With twice as many results: up to 7% fewer bytes for up to four times the CPU.
};

// The memory for earlier results and model state, at each end of one stream. Other state adds up to 12 MiB.
constexpr size_t kDefaultHistorySize = size_t{16} << 20;
constexpr size_t kMaxHistorySize = size_t{128} << 20;

// The history size that keeps the decoders of `stream_count` streams within 364 MiB in all.
size_t ChooseHistorySize(size_t stream_count);

class StreamState;

class BatchEncoder {
 public:
  // The decoder learns `history_size` from the first frame.
  explicit BatchEncoder(size_t history_size = kDefaultHistorySize);
  BatchEncoder(BatchEncoder&&) noexcept;
  BatchEncoder& operator=(BatchEncoder&&) noexcept;
  ~BatchEncoder();

  // Idempotent. A batch whose type has not been added gets at most kZstd.
  void AddType(TypePtr type);
  // Returns the frame for a batch from EncodeResultBatch. Does not verify the batch's checksum.
  Bytes Encode(const SharedBytes& encoded_batch, CompressionLevel level);
  // As Encode for each, with one checksum for all.
  Bytes EncodeGroup(const std::vector<SharedBytes>& encoded_batches, CompressionLevel level);

 private:
  std::unique_ptr<StreamState> state_;
};

class BatchDecoder {
 public:
  BatchDecoder();
  BatchDecoder(BatchDecoder&&) noexcept;
  BatchDecoder& operator=(BatchDecoder&&) noexcept;
  ~BatchDecoder();

  // Idempotent. Must precede the first frame that was encoded after the encoder's AddType of this type.
  void AddType(TypePtr type);
  // Returns the exact batch, after verifying its checksum. Throws kProtocol otherwise.
  SharedBytes Decode(ByteView frame);
  std::vector<SharedBytes> DecodeGroup(ByteView group);

 private:
  std::unique_ptr<StreamState> state_;
};

}  // namespace metacomm
