#include "gateway/compression/ordered_tasks.h"

namespace metacomm {

void OrderedTasks::Submit(size_t lane_index, size_t size, Task task) {
  while (lanes_.size() <= lane_index) lanes_.emplace_back();
  Lane& lane = lanes_[lane_index];
  Entry& entry = entries_.emplace_back(Entry{size});
  pending_size_ += size;
  lane.load += size;
  lane.queue.Submit([this, &lane, &entry, size, task = std::move(task), lifetime = std::weak_ptr(lifetime_)] {
    Completion completion = task();
    lane.load -= size;
    scheduler_.Post([this, &entry, completion = std::move(completion), lifetime]() mutable {
      if (lifetime.expired()) return;
      entry.completion = std::move(completion);
      RunCompletions();
    });
  });
}

void OrderedTasks::Append(size_t size, Completion completion) {
  if (entries_.empty()) return completion();
  entries_.push_back({size, std::move(completion)});
  pending_size_ += size;
}

size_t OrderedTasks::GetLaneLoad(size_t lane_index) const {
  return lane_index < lanes_.size() ? lanes_[lane_index].load.load() : 0;
}

void OrderedTasks::RunCompletions() {
  while (!entries_.empty() && entries_.front().completion) {
    const Entry entry = std::move(entries_.front());
    entries_.pop_front();
    pending_size_ -= entry.size;
    entry.completion();
  }
}

}  // namespace metacomm
