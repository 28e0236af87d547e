#include "result_log/storage/thread_executor.h"

#include "base/background_thread.h"

namespace metacomm {

ThreadExecutor::ThreadExecutor(EventLoop& loop) : loop_(loop) {
  for (Worker& worker : workers_)
    worker.thread = StartBackgroundThread([this, &worker] { RunTasks(worker); });
}

void ThreadExecutor::Submit(Queue queue, std::function<void()> task, Completion completion) {
  Worker& worker = workers_[static_cast<size_t>(queue)];
  {
    const std::lock_guard lock(mutex_);
    worker.tasks.emplace_back(std::move(task), std::move(completion));
  }
  worker.changed.notify_all();
}

void ThreadExecutor::Drain(Queue queue) {
  Worker& worker = workers_[static_cast<size_t>(queue)];
  do {
    std::unique_lock lock(mutex_);
    worker.changed.wait(lock, [&] { return worker.tasks.empty(); });
  } while (RunCompletion(worker));
}

void ThreadExecutor::Stop() {
  {
    const std::lock_guard lock(mutex_);
    *is_stopped_ = true;
  }
  for (Worker& worker : workers_) {
    worker.changed.notify_all();
    if (worker.thread.joinable()) worker.thread.join();
  }
}

void ThreadExecutor::RunTasks(Worker& worker) {
  std::unique_lock lock(mutex_);
  while (true) {
    worker.changed.wait(lock, [&] { return *is_stopped_ || !worker.tasks.empty(); });
    if (*is_stopped_) return;
    auto [task, completion] = std::move(worker.tasks.front());
    lock.unlock();
    auto error = RunTask(task);
    task = nullptr;
    lock.lock();
    worker.tasks.pop_front();
    worker.completions.emplace_back(
        [completion = std::move(completion), error = std::move(error)] { completion(error); });
    worker.changed.notify_all();
    lock.unlock();
    loop_.Post([this, &worker, is_stopped = is_stopped_] {
      if (!*is_stopped) RunCompletion(worker);
    });
    lock.lock();
  }
}

bool ThreadExecutor::RunCompletion(Worker& worker) {
  std::unique_lock lock(mutex_);
  if (worker.completions.empty()) return false;
  const auto completion = std::move(worker.completions.front());
  worker.completions.pop_front();
  lock.unlock();
  completion();
  return true;
}

}  // namespace metacomm
