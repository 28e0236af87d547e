#include "gateway/compression/task_queue.h"

#include <gtest/gtest.h>

#include <latch>
#include <mutex>
#include <numeric>
#include <set>
#include <thread>

namespace metacomm {
namespace {

TEST(TaskQueueTest, ManyQueuesKeepTheirOrderOnFewThreads) {
  constexpr int kQueueCount = 50, kTaskCount = 200;
  std::vector<std::vector<int>> orders(kQueueCount);
  std::mutex mutex;
  std::set<std::thread::id> thread_ids;
  std::latch remaining_tasks(std::ptrdiff_t{kQueueCount} * kTaskCount);
  std::vector<TaskQueue> queues(kQueueCount);
  for (int index = 0; index < kQueueCount * kTaskCount; ++index) {
    queues[index % kQueueCount].Submit([&, index] {
      orders[index % kQueueCount].push_back(index / kQueueCount);
      const std::lock_guard lock(mutex);
      thread_ids.insert(std::this_thread::get_id());
      remaining_tasks.count_down();
    });
  }
  remaining_tasks.wait();
  std::vector<int> expected(kTaskCount);
  std::iota(expected.begin(), expected.end(), 0);
  EXPECT_EQ(orders, std::vector(kQueueCount, expected));
  EXPECT_LE(thread_ids.size(), TaskQueue::kMaxThreadCount);
}

TEST(TaskQueueTest, QueuesRunAtTheSameTime) {
  std::latch remaining_tasks(TaskQueue::kMaxThreadCount);
  std::vector<TaskQueue> queues(TaskQueue::kMaxThreadCount);
  for (TaskQueue& queue : queues) queue.Submit([&] { remaining_tasks.arrive_and_wait(); });
  remaining_tasks.wait();
  EXPECT_TRUE(remaining_tasks.try_wait());
}

}  // namespace
}  // namespace metacomm
