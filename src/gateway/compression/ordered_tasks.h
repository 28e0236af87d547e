#pragma once

#include <atomic>

#include "base/event_scheduler.h"
#include "gateway/compression/task_queue.h"

namespace metacomm {

// Runs the tasks of each lane in order on other threads, and their completions on the scheduler's thread in
// the order of submission. Destroying it drops what is pending; a completion must not do that.
class OrderedTasks {
 public:
  using Completion = std::function<void()>;
  using Task = std::function<Completion()>;

  explicit OrderedTasks(EventScheduler& scheduler) : scheduler_(scheduler) {}

  // `task` must not throw. `size` counts as pending until its completion runs.
  void Submit(size_t lane_index, size_t size, Task task);
  // Runs `completion` after the earlier ones, which is at once if there are none.
  void Append(size_t size, Completion completion);

  size_t pending_size() const { return pending_size_; }
  bool empty() const { return entries_.empty(); }
  // The size of the lane's tasks that have not ended.
  size_t GetLaneLoad(size_t lane_index) const;

 private:
  struct Entry {
    size_t size = 0;
    Completion completion;  // Empty until the task has ended.
  };
  struct Lane {
    std::atomic<size_t> load = 0;
    TaskQueue queue;
  };

  void RunCompletions();

  EventScheduler& scheduler_;
  std::deque<Entry> entries_;
  size_t pending_size_ = 0;
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
  std::deque<Lane> lanes_;
};

}  // namespace metacomm
