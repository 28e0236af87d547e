#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <functional>
#include <memory>

namespace metacomm::mpi {

// Runs the non-blocking collective operations of one communicator in order: on a thread of its own, unless a
// caller that waits for them comes first. Thread-safe.
class OperationQueue : public std::enable_shared_from_this<OperationQueue> {
 public:
  // `operation` must not throw. Returns its number, from 1.
  uint64_t Post(std::function<void()> operation);
  // Returns when the operations up to `number` have ended.
  void RunThrough(uint64_t number);
  // Starts the posted operations now, not at the thread's next poll.
  void WakeThread();
  void RunAll() {
    if (ended_count_ != posted_count_) RunThrough(posted_count_);
  }

 private:
  void RunNext(std::unique_lock<std::mutex>& lock);
  void RunThread();

  std::mutex mutex_;
  std::condition_variable needed_;
  std::condition_variable ended_;
  std::deque<std::function<void()>> operations_;  // Those not yet started.
  std::atomic<uint64_t> posted_count_ = 0;
  std::atomic<uint64_t> ended_count_ = 0;
  bool is_running_ = false;
  bool has_thread_ = false;
};

}  // namespace metacomm::mpi
