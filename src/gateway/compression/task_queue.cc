#include "gateway/compression/task_queue.h"

#include <condition_variable>
#include <mutex>
#include <vector>

#include "base/system/background_thread.h"

namespace metacomm {

// A thread is started only when none is idle.
class TaskQueue::ThreadPool {
 public:
  static std::shared_ptr<ThreadPool> GetInstance() {
    static std::mutex mutex;
    static std::weak_ptr<ThreadPool> instance;
    const std::lock_guard lock(mutex);
    std::shared_ptr<ThreadPool> pool = instance.lock();
    if (!pool) instance = pool = std::make_shared<ThreadPool>();
    return pool;
  }

  ~ThreadPool() {
    {
      const std::lock_guard lock(mutex_);
      is_stopped_ = true;
    }
    queue_ready_.notify_all();
    for (std::thread& thread : threads_) thread.join();
  }

  void AddTask(TaskQueue& queue, std::function<void()> task) {
    const std::lock_guard lock(mutex_);
    queue.tasks_.push_back(std::move(task));
    if (queue.is_running_ || queue.tasks_.size() > 1) return;
    ready_queues_.push_back(&queue);
    if (running_count_ + ready_queues_.size() > threads_.size() && threads_.size() < kMaxThreadCount)
      threads_.push_back(StartBackgroundThread([this] { RunTasks(); }));
    queue_ready_.notify_one();
  }

  void RemoveQueue(TaskQueue& queue) {
    std::unique_lock lock(mutex_);
    queue.tasks_.clear();
    std::erase(ready_queues_, &queue);
    task_ended_.wait(lock, [&] { return !queue.is_running_; });
  }

 private:
  void RunTasks() {
    for (std::unique_lock lock(mutex_);;) {
      queue_ready_.wait(lock, [&] { return is_stopped_ || !ready_queues_.empty(); });
      if (is_stopped_) return;
      TaskQueue& queue = *ready_queues_.front();
      ready_queues_.pop_front();
      std::function<void()> task = std::move(queue.tasks_.front());
      queue.tasks_.pop_front();
      queue.is_running_ = true;
      ++running_count_;
      lock.unlock();
      task();
      task = nullptr;
      lock.lock();
      --running_count_;
      queue.is_running_ = false;
      if (!queue.tasks_.empty()) ready_queues_.push_back(&queue);
      task_ended_.notify_all();
    }
  }

  std::mutex mutex_;
  std::condition_variable queue_ready_, task_ended_;
  std::deque<TaskQueue*> ready_queues_;  // They have tasks, of which none is running.
  size_t running_count_ = 0;
  bool is_stopped_ = false;
  std::vector<std::thread> threads_;
};

TaskQueue::TaskQueue() : pool_(ThreadPool::GetInstance()) {}

TaskQueue::~TaskQueue() { pool_->RemoveQueue(*this); }

void TaskQueue::Submit(std::function<void()> task) { pool_->AddTask(*this, std::move(task)); }

}  // namespace metacomm
