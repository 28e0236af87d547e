#include "result_log/storage/thread_executor.h"

#include <algorithm>
#include <utility>

namespace metacomm {

void ThreadExecutor::Submit(Queue queue, std::function<void()> task, Completion completion) {
  if (*is_stopped_) return;
  Worker& worker = workers_[static_cast<size_t>(queue)];
  worker.thread->Submit(
      [this, &worker, queue, task = std::move(task), completion = std::move(completion)]() mutable {
        if (*is_stopped_) return;
        const TimePoint start_time = GetMonotonicTime();
        std::optional<Error> error = RunTask(std::exchange(task, nullptr));
        {
          const std::lock_guard lock(mutex_);
          if (queue == Queue::kCommit) {
            sync_durations_.pop_front();
            sync_durations_.push_back(GetMonotonicTime() - start_time);
          }
          worker.completions.emplace_back(
              [completion = std::move(completion), error = std::move(error)] { completion(error); });
        }
        loop_.Post([this, &worker, is_stopped = is_stopped_] {
          if (!*is_stopped) RunCompletion(worker);
        });
      });
}

void ThreadExecutor::Drain(Queue queue) {
  Worker& worker = workers_[static_cast<size_t>(queue)];
  while (!*is_stopped_) {
    worker.thread->WaitForTasks();
    if (!RunCompletion(worker)) return;
  }
}

Duration ThreadExecutor::GetSyncDuration() {
  const std::lock_guard lock(mutex_);
  return std::ranges::min(sync_durations_);
}

void ThreadExecutor::Stop() {
  *is_stopped_ = true;
  for (Worker& worker : workers_) worker.thread.reset();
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
