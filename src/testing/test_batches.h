// Result batches with predictable contents, for tests, fuzz targets and benchmarks.
#pragma once

#include "result_log/replication/result_log.h"
#include "result_log/storage/compressed_batch.h"

namespace metacomm {

constexpr uint64_t kTestTypeId = 5;

// The contents depend on the execution, so that a replaced result is detected.
inline Bytes MakeTestResult(uint64_t unit_id, Incarnation execution, size_t size) {
  Bytes result(size);
  uint64_t state = unit_id * 0x9e3779b97f4a7c15 + execution;
  for (uint8_t& byte : result) {
    state = state * 6364136223846793005 + 1442695040888963407;
    byte = static_cast<uint8_t>(state >> 56);
  }
  return result;
}

// With `has_varying_sizes`, a unit's result has unit_id % 7 more bytes.
inline ResultBatch MakeTestBatch(const RangeSet& units, Incarnation execution, size_t result_size,
                                 bool has_varying_sizes = false) {
  ResultBatch batch{kTestTypeId, 1, 2, execution, "host", units};
  ByteWriter payload;
  units.ForEach([&](uint64_t unit_id) {
    const size_t size = result_size + (has_varying_sizes ? unit_id % 7 : 0);
    payload.WriteRaw(MakeTestResult(unit_id, execution, size));
    if (has_varying_sizes) batch.result_sizes.push_back(size);
  });
  batch.payload = payload.TakeBytes();
  return batch;
}

// Replaces the payload by a random walk of 16-bit values with runs of zeros, which compresses.
inline ResultBatch SmoothPayload(ResultBatch batch) {
  Bytes payload(batch.payload.size());
  uint16_t value = 0;
  for (size_t offset = 0; offset + 2 <= payload.size(); offset += 2) {
    value += batch.payload.data()[offset] % 8;
    if (offset / 64 % 3 != 2) StoreBigEndian(&payload[offset], value);
  }
  batch.payload = std::move(payload);
  return batch;
}

inline std::vector<ResultBatch> MakeTestFragments(uint64_t unit_id, Incarnation execution,
                                                  size_t result_size) {
  const ResultBatch whole = MakeTestBatch(RangeSet::Of(unit_id), execution, result_size);
  std::vector<ResultBatch> fragments;
  for (size_t offset = 0; offset < result_size; offset += kMaxBatchPayloadSize) {
    ResultBatch& fragment = fragments.emplace_back(whole);
    fragment.fragment = Fragment{execution, offset, result_size};
    fragment.payload = whole.payload.Slice(offset, std::min(kMaxBatchPayloadSize, result_size - offset));
  }
  return fragments;
}

// Appends `batch` in the log's current generation. `is_compressed` also gives a small batch blocks.
inline ResultLog::AppendOutcome AppendTestBatch(ResultLog& log, ResultBatch batch,
                                                bool is_compressed = false) {
  batch.generation = log.state().generations.GetGeneration();
  is_compressed = is_compressed ? !batch.payload.empty() : ShouldCompressBatch(batch);
  return log.AppendBatch(EncodeResultBatch(batch), batch,
                         is_compressed ? CompressBatch(batch) : SharedBytes());
}

inline void AppendTestJob(ResultLog& log, uint64_t unit_count) {
  log.AppendJob({.unit_count = unit_count, .attributes = "test"});
  log.AppendType(kTestTypeId, AsBytes("test type"));
}

}  // namespace metacomm
