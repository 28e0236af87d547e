// Runs the codec on the results between this gateway and one gateway of another site, off the loop's thread.
#pragma once

#include <atomic>

#include "base/event_scheduler.h"
#include "base/task_thread.h"
#include "ensemble/protocol/messages.h"
#include "gateway/server/compression_control.h"

namespace metacomm {

// Transforms messages in order on a thread, and delivers them on the loop. Destroying it drops what is
// pending.
class CompressionStage {
 public:
  using Output = std::function<void(Message)>;

  CompressionStage(EventScheduler& scheduler, Output output)
      : scheduler_(scheduler), output_(std::make_shared<Output>(std::move(output))) {}

  // The size of the submitted batches that have not been delivered.
  size_t GetPendingSize() const { return pending_size_; }

 protected:
  // Calls `transform` on the stage's thread and delivers the message, unless it returns false.
  void Submit(Message message, size_t size, std::function<bool(Message&)> transform);
  // Must be called by the destructor of the class whose members `transform` uses.
  void Stop();

 private:
  EventScheduler& scheduler_;
  std::shared_ptr<Output> output_;
  size_t pending_size_ = 0;
  std::atomic<bool> is_stopped_ = false;
  std::optional<TaskThread> thread_{std::in_place};
};

// Turns Results into CompressedResults.
class EncoderStage : public CompressionStage {
 public:
  EncoderStage(EventScheduler& scheduler, size_t history_size, Output output)
      : CompressionStage(scheduler, std::move(output)), encoder_(history_size) {}
  ~EncoderStage() { Stop(); }

  void Encode(Message message);
  // Call it about every 10 ms, with the state of the link.
  void AdjustLevel(size_t link_queue_size, double link_capacity, TimePoint now);
  // The size of the batches that were compressed since the previous call, before and after.
  std::pair<uint64_t, uint64_t> TakeSizes();

 private:
  BatchEncoder encoder_;
  CompressionControl control_;
  std::atomic<CompressionLevel> level_ = control_.level();
  std::atomic<uint64_t> output_size_ = 0;
  std::mutex sizes_mutex_;
  std::pair<uint64_t, uint64_t> untaken_sizes_;
};

// Turns CompressedResults into Results. After a frame that does not decode, it delivers one
// CompressionFailure and drops further CompressedResults.
class DecoderStage : public CompressionStage {
 public:
  using CompressionStage::CompressionStage;
  ~DecoderStage() { Stop(); }

  void Decode(Message message);

 private:
  BatchDecoder decoder_;
  bool has_failed_ = false;
};

}  // namespace metacomm
