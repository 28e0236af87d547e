#include "mpi/runtime/operation_queue.h"

#include <utility>

#include "base/clock.h"
#include "base/system/background_thread.h"

namespace metacomm::mpi {
namespace {

// The thread polls, because waking it would cost more than a small operation whose caller waits at once.
constexpr Duration kPollInterval = 1ms;
// The thread ends after this many polls without a new operation.
constexpr int kMaxIdlePollCount = 20;

}  // namespace

uint64_t OperationQueue::Post(std::function<void()> operation) {
  const std::lock_guard lock(mutex_);
  if (!has_thread_) StartBackgroundThread([self = shared_from_this()] { self->RunThread(); }).detach();
  has_thread_ = true;
  operations_.push_back(std::move(operation));
  return ++posted_count_;
}

void OperationQueue::RunNext(std::unique_lock<std::mutex>& lock) {
  std::function<void()> operation = std::move(operations_.front());
  operations_.pop_front();
  is_running_ = true;
  lock.unlock();
  std::exchange(operation, nullptr)();
  lock.lock();
  is_running_ = false;
  ++ended_count_;
  ended_.notify_all();
}

void OperationQueue::RunThrough(uint64_t number) {
  std::unique_lock lock(mutex_);
  while (ended_count_ < number) is_running_ ? ended_.wait(lock) : RunNext(lock);
}

void OperationQueue::WakeThread() {
  const std::lock_guard lock(mutex_);
  if (!is_running_ && !operations_.empty()) needed_.notify_one();
}

void OperationQueue::RunThread() {
  std::unique_lock lock(mutex_);
  for (int idle_count = 0; idle_count < kMaxIdlePollCount || !operations_.empty();) {
    while (!operations_.empty()) is_running_ ? ended_.wait(lock) : RunNext(lock);
    const uint64_t posted_count = posted_count_;
    needed_.wait_for(lock, kPollInterval);
    idle_count = posted_count == posted_count_ ? idle_count + 1 : 0;
  }
  has_thread_ = false;
}

}  // namespace metacomm::mpi
