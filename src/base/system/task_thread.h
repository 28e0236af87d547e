#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <future>
#include <mutex>

#include "base/system/background_thread.h"

namespace metacomm {

// A thread that runs tasks in the order of their submission. Tasks must not throw. The destructor waits for
// all of them.
class TaskThread {
 public:
  TaskThread() : thread_(StartBackgroundThread([this] { RunTasks(); })) {}
  ~TaskThread() {
    Submit({});
    thread_.join();
  }

  void Submit(std::function<void()> task) {
    {
      const std::lock_guard lock(mutex_);
      tasks_.push_back(std::move(task));
    }
    task_available_.notify_one();
  }

  // Returns once the tasks that were submitted before have run.
  void WaitForTasks() {
    const auto completion = std::make_shared<std::promise<void>>();
    Submit([completion] { completion->set_value(); });
    completion->get_future().wait();
  }

 private:
  void RunTasks() {
    while (true) {
      std::unique_lock lock(mutex_);
      task_available_.wait(lock, [&] { return !tasks_.empty(); });
      const std::function<void()> task = std::move(tasks_.front());
      tasks_.pop_front();
      lock.unlock();
      if (!task) return;
      task();
    }
  }

  std::mutex mutex_;
  std::condition_variable task_available_;
  std::deque<std::function<void()>> tasks_;
  std::thread thread_;
};

}  // namespace metacomm
