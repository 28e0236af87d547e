#pragma once

#include <array>
#include <deque>
#include <mutex>

#include "base/system/event_loop.h"
#include "base/system/task_thread.h"
#include "result_log/storage/executor.h"

namespace metacomm {

// Has one thread per queue, and runs completions on an EventLoop.
class ThreadExecutor : public Executor {
 public:
  explicit ThreadExecutor(EventLoop& loop) : loop_(loop) {}
  ~ThreadExecutor() override { Stop(); }

  void Submit(Queue queue, std::function<void()> task, Completion completion) override;
  void Drain(Queue queue) override;
  // Waits for the running tasks, and discards the other tasks and all completions.
  void Stop();
  // The shortest of the three latest tasks of the commit queue, so that one stall does not count.
  Duration GetSyncDuration();

 private:
  struct Worker {
    std::deque<std::function<void()>> completions;  // Guarded by mutex_.
    std::optional<TaskThread> thread{std::in_place};
  };

  // Returns false if the worker has no completion.
  bool RunCompletion(Worker& worker);

  EventLoop& loop_;
  std::mutex mutex_;
  std::deque<Duration> sync_durations_{3};  // Guarded by mutex_.
  std::array<Worker, kQueueCount> workers_;
  // Shared with posted callbacks, which may outlive this object.
  std::shared_ptr<std::atomic<bool>> is_stopped_ = std::make_shared<std::atomic<bool>>(false);
};

}  // namespace metacomm
