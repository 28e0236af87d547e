#pragma once

#include <array>
#include <deque>

#include "result_log/storage/executor.h"

namespace metacomm {

// Runs tasks and completions on the caller's thread, one step at a time, for simulators and tests. To
// simulate a crash, destroy it together with the log that uses it.
class ManualExecutor : public Executor {
 public:
  void Submit(Queue queue, std::function<void()> task, Completion completion) override {
    queues_[static_cast<size_t>(queue)].push_back({std::move(task), std::move(completion)});
  }

  void Drain(Queue queue) override {
    while (RunStep(queue)) {
    }
  }

  // Runs the queue's first task or, if that has run, its completion. Returns false if the queue is empty.
  bool RunStep(Queue queue) {
    auto& entries = queues_[static_cast<size_t>(queue)];
    if (entries.empty()) return false;
    if (entries.front().task) {
      entries.front().error = RunTask(entries.front().task);
      entries.front().task = nullptr;
      return true;
    }
    const Entry entry = std::move(entries.front());
    entries.pop_front();
    entry.completion(entry.error);
    return true;
  }

  bool HasStep(Queue queue) const { return !queues_[static_cast<size_t>(queue)].empty(); }

 private:
  struct Entry {
    std::function<void()> task;
    Completion completion;
    std::optional<Error> error;
  };

  std::array<std::deque<Entry>, kQueueCount> queues_;
};

}  // namespace metacomm
