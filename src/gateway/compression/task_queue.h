#pragma once

#include <deque>
#include <functional>
#include <memory>

namespace metacomm {

// Runs the tasks of one queue in order, on the threads that all queues of the process share. The codec's
// working memory belongs to a thread, so it does not grow with the number of sites.
class TaskQueue {
 public:
  static constexpr size_t kMaxThreadCount = 10;

  TaskQueue();
  // Drops the tasks that have not started, and waits for the one that has.
  ~TaskQueue();
  TaskQueue(const TaskQueue&) = delete;
  TaskQueue& operator=(const TaskQueue&) = delete;

  // `task` must not throw.
  void Submit(std::function<void()> task);

 private:
  class ThreadPool;

  std::shared_ptr<ThreadPool> pool_;
  // Guarded by the pool's mutex.
  std::deque<std::function<void()>> tasks_;
  bool is_running_ = false;
};

}  // namespace metacomm
