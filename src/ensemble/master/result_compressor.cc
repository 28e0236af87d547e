#include "ensemble/master/result_compressor.h"

#include "base/system/processor_count.h"
#include "result_log/storage/compressed_batch.h"

namespace metacomm {
namespace {

// At about 700 MB/s each, they are faster than the event loop and the disk.
constexpr uint32_t kMaxCompressionThreadCount = 6;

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
  if (!batch && entries_.empty()) return handle_results_(gateway_index, results);
  queued_size_ += results.tail.size();
  entries_.push_back(std::make_shared<Entry>(Entry{gateway_index, std::move(results), !batch}));
  if (!batch) return;
  // A master that keeps up with one thread starts no other.
  if (entries_.size() == 1 || next_thread_index_ >= std::min(GetProcessorCount(), kMaxCompressionThreadCount))
    next_thread_index_ = 0;
  if (next_thread_index_ == threads_.size()) threads_.emplace_back();
  threads_[next_thread_index_++].Submit([this, entry = entries_.back(), batch = std::move(*batch)] {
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
