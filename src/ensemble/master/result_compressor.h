#pragma once

#include <deque>

#include "base/system/event_loop.h"
#include "base/system/task_thread.h"
#include "ensemble/protocol/messages.h"

namespace metacomm {

// Makes the log's records of large batches. It compresses on several threads, so that the event loop does
// not. Used on the thread of `loop`, which must not run once this object is destroyed.
class ResultCompressor {
 public:
  using Handler = std::function<void(uint16_t gateway_index, const Results& results)>;

  ResultCompressor(EventLoop& loop, Handler handle_results)
      : loop_(loop), handle_results_(std::move(handle_results)) {}

  // Passes `results` to the handler, now or later, in the order of these calls.
  void AddResults(uint16_t gateway_index, Results results);
  // Drops the waiting results of a connection that has ended. The gateway sends them again.
  void HandleDisconnected(uint16_t gateway_index);

  // Of the batches that wait.
  size_t queued_size() const { return queued_size_; }

 private:
  struct Entry {
    uint16_t gateway_index = 0;
    Results results;
    bool is_ready = false;
  };

  void DeliverReadyResults();

  EventLoop& loop_;
  const Handler handle_results_;
  std::deque<std::shared_ptr<Entry>> entries_;
  size_t queued_size_ = 0;
  std::deque<TaskThread> threads_;
  size_t thread_index_ = 0;   // Of the thread that has got the latest batch.
  size_t assigned_size_ = 0;  // Of its consecutive batches.
};

}  // namespace metacomm
