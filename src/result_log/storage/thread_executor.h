#pragma once

#include <array>
#include <condition_variable>
#include <deque>
#include <thread>

#include "base/event_loop.h"
#include "result_log/storage/executor.h"

namespace metacomm {

// Has one thread per queue, and runs completions on an EventLoop.
class ThreadExecutor : public Executor {
 public:
  explicit ThreadExecutor(EventLoop& loop);
  ~ThreadExecutor() override { Stop(); }

  void Submit(Queue queue, std::function<void()> task, Completion completion) override;
  void Drain(Queue queue) override;
  // Waits for the running tasks, and discards the other tasks and all completions.
  void Stop();

 private:
  struct Worker {
    std::deque<std::pair<std::function<void()>, Completion>> tasks;  // The first one may be running.
    std::deque<std::function<void()>> completions;
    std::condition_variable changed;
    std::thread thread;
  };

  void RunTasks(Worker& worker);
  // Returns false if the worker has no completion.
  bool RunCompletion(Worker& worker);

  EventLoop& loop_;
  std::mutex mutex_;
  std::array<Worker, kQueueCount> workers_;
  // Shared with posted callbacks, which may outlive this object.
  std::shared_ptr<bool> is_stopped_ = std::make_shared<bool>(false);
};

}  // namespace metacomm
