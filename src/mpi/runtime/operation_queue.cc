#include "mpi/runtime/operation_queue.h"

#include <utility>

#include "base/background_thread.h"
#include "base/clock.h"

namespace metacomm::mpi {
namespace {

// The thread ends after this long without an operation.
constexpr Duration kIdleTimeout = 1s;

}  // namespace

uint64_t OperationQueue::Post(std::function<void()> operation) {
  const std::lock_guard lock(mutex_);
  if (!has_thread_) StartBackgroundThread([self = shared_from_this()] { self->RunThread(); }).detach();
  has_thread_ = true;
  operations_.push_back(std::move(operation));
  changed_.notify_all();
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
  changed_.notify_all();
}

void OperationQueue::RunThrough(uint64_t number) {
  std::unique_lock lock(mutex_);
  while (ended_count_ < number) is_running_ ? changed_.wait(lock) : RunNext(lock);
}

void OperationQueue::RunThread() {
  std::unique_lock lock(mutex_);
  while (changed_.wait_for(lock, kIdleTimeout, [&] { return !operations_.empty() && !is_running_; }) ||
         !operations_.empty()) {
    if (!is_running_) RunNext(lock);
  }
  has_thread_ = false;
}

}  // namespace metacomm::mpi
