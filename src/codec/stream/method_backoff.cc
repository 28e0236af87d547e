#include "codec/stream/method_backoff.h"

#include <zstd.h>

#include <algorithm>

namespace metacomm {
namespace {

// A sample has several batches, since a batch may be compressible only by reference to the one before.
constexpr size_t kMinSampleBatchCount = 3;
constexpr size_t kMinSampleSize = 32 << 10;
constexpr uint64_t kMaxSkipFactor = 256;
// A method that keeps succeeding is compared with zstd in one of this many samples.
constexpr uint32_t kComparisonInterval = 32;

bool IsWorseThanZstd(ByteView payload, size_t compressed_size) {
  Bytes output(ZSTD_compressBound(payload.size()));
  const size_t zstd_size = ZSTD_compress(output.data(), output.size(), payload.data(), payload.size(), 1);
  return ZSTD_isError(zstd_size) == 0 && compressed_size > zstd_size + zstd_size / 16;
}

}  // namespace

bool MethodBackoff::TrySkip(size_t payload_size) {
  if (remaining_skip_size_ == 0) return false;
  remaining_skip_size_ -= std::min<uint64_t>(remaining_skip_size_, payload_size);
  return true;
}

void MethodBackoff::RecordOutcome(ByteView payload, size_t compressed_size) {
  sample_size_ += payload.size();
  compressed_sample_size_ += compressed_size;
  if (++sample_batch_count_ < kMinSampleBatchCount || sample_size_ < kMinSampleSize) return;
  const bool has_failed =
      compressed_sample_size_ > sample_size_ - sample_size_ / 100 ||
      (success_count_ % kComparisonInterval == 0 && IsWorseThanZstd(payload, compressed_size));
  success_count_ = has_failed ? 0 : success_count_ + 1;
  skip_factor_ = has_failed ? std::min(8 * skip_factor_ + 1, kMaxSkipFactor) : 0;
  remaining_skip_size_ = skip_factor_ * sample_size_;
  sample_size_ = compressed_sample_size_ = sample_batch_count_ = 0;
}

}  // namespace metacomm
