// Suspends a compression method that gains nothing, and samples it again at growing intervals.
#pragma once

#include "base/bytes.h"

namespace metacomm {

class MethodBackoff {
 public:
  // Returns true, and counts the payload, while the method is suspended.
  bool TrySkip(size_t payload_size);
  // The method is suspended if it saves under 1% of a sample, or does clearly worse than zstd on single
  // payloads.
  void RecordOutcome(ByteView payload, size_t compressed_size);

 private:
  size_t sample_size_ = 0, compressed_sample_size_ = 0, sample_batch_count_ = 0;
  uint64_t skip_factor_ = 0, remaining_skip_size_ = 0;
  uint32_t success_count_ = 0;
};

}  // namespace metacomm
