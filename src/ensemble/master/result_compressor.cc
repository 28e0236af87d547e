#include "ensemble/master/result_compressor.h"

#include "base/system/processor_count.h"
#include "result_log/storage/compressed_batch.h"

namespace metacomm {
namespace {

// At about 700 MB/s each, they are faster than the event loop and the disk.
constexpr uint32_t kMaxCompressionThreadCount = 6;
// Waking a thread and being woken by it take the event loop about as long as compressing this much.
constexpr size_t kMaxInlinePayloadSize = size_t{32} << 10;
// A thread gets consecutive batches up to this size, so that fewer threads are woken (journal/log-blocks.md).
constexpr size_t kMinAssignedSize = size_t{768} << 10;

std::optional<ResultBatch> ParseCompressibleBatch(const SharedBytes& encoded) {
  if (encoded.size() <= kMaxLogBlockSize) return std::nullopt;
  try {
    ResultBatch batch = ParseResultBatch(encoded);
    if (ShouldCompressBatch(batch)) return batch;
  } catch (const Error&) {
    return std::nullopt;  // The handler reports it.
  }
  return std::nullopt;
}

}  // namespace

void ResultCompressor::AddResults(uint16_t gateway_index, Results results) {
  std::optional<ResultBatch> batch = ParseCompressibleBatch(results.tail);
  if (batch) {
    results.compressed_body = batch->payload.size() <= kMaxInlinePayloadSize
                                  ? CompressBatch(*batch)
                                  : MakeIncompressibleBatchHead(*batch);
    if (!results.compressed_body.empty()) batch.reset();
  }
  if (!batch && entries_.empty()) return handle_results_(gateway_index, results);
  queued_size_ += results.tail.size();
  entries_.push_back(std::make_shared<Entry>(Entry{gateway_index, std::move(results), !batch}));
  if (!batch) return;
  // A master that keeps up with one thread starts no other.
  if (entries_.size() == 1) thread_index_ = assigned_size_ = 0;
  if (assigned_size_ >= kMinAssignedSize) {
    thread_index_ = (thread_index_ + 1) % std::min(GetProcessorCount(), kMaxCompressionThreadCount);
    assigned_size_ = 0;
  }
  assigned_size_ += batch->payload.size();
  if (thread_index_ == threads_.size()) threads_.emplace_back();
  threads_[thread_index_].Submit([this, entry = entries_.back(), batch = std::move(*batch)] {
    loop_.Post([this, entry, body = CompressBatch(batch)] {
      entry->results.compressed_body = body;
      entry->is_ready = true;
      DeliverReadyResults();
    });
  });
}

void ResultCompressor::HandleDisconnected(uint16_t gateway_index) {
  // The task of a dropped entry still delivers the ready ones that have waited for it.
  std::erase_if(entries_, [&](const std::shared_ptr<Entry>& entry) {
    if (entry->gateway_index == gateway_index) queued_size_ -= entry->results.tail.size();
    return entry->gateway_index == gateway_index;
  });
}

void ResultCompressor::DeliverReadyResults() {
  while (!entries_.empty() && entries_.front()->is_ready) {
    const std::shared_ptr<Entry> entry = std::move(entries_.front());
    entries_.pop_front();
    queued_size_ -= entry->results.tail.size();
    handle_results_(entry->gateway_index, entry->results);
  }
}

}  // namespace metacomm
