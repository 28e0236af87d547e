// What the models share while they code one batch.
#pragma once

#include "codec/array/array_planner.h"
#include "codec/array/range_coder.h"

namespace metacomm {

// The limit for the contents of one batch's deflate streams.
constexpr size_t kMaxInflatedSize = size_t{8} << 20;

template <typename Coder>
struct BatchContext {
  Coder coder;
  uint64_t result_size = 0;  // Decides whether the lag filters of a result fit in the history.
  uint64_t unit_id = 0;
  PlanningEffort effort = PlanningEffort::kHigh;
  bool mixes_contexts = false;  // Whether byte strings go to the byte model, and not to zstd.
  size_t inflation_budget = kMaxInflatedSize;
  SiblingArrays siblings;
  // The bytes that bypass the models.
  ByteWriter zstd_input;
  ByteReader zstd_output{{}};

  void CodeBytes(std::span<uint8_t> bytes) {
    if constexpr (Coder::kIsEncoder) {
      zstd_input.WriteRaw(bytes);
    } else {
      std::copy_n(zstd_output.ReadRaw(bytes.size()).data(), bytes.size(), bytes.data());
    }
  }
};

}  // namespace metacomm
