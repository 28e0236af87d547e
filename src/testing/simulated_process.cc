#include "testing/simulated_process.h"

#include <algorithm>
#include <utility>

namespace metacomm::simulation {

void EventQueue::ScheduleAt(TimePoint time, Action action) {
  heap_.push_back({time, ++event_count_, std::move(action)});
  std::push_heap(heap_.begin(), heap_.end());
}

void EventQueue::RunNext() {
  std::pop_heap(heap_.begin(), heap_.end());
  const Event event = std::move(heap_.back());
  heap_.pop_back();
  now_ = event.time;
  event.action();
}

void EventQueue::RunFor(Duration duration) {
  const TimePoint end_time = now_ + duration;
  while (!heap_.empty() && heap_.front().time <= end_time) RunNext();
  now_ = end_time;
}

void Process::PostAt(TimePoint time, Callback action) {
  events_.ScheduleAt(time, [this, action = std::move(action)]() mutable { RunAction(std::move(action)); });
}

// As with epoll, a wait is a whole number of milliseconds, and a round takes some time.
Process::TimerId Process::StartTimer(Duration delay, Callback callback) {
  timers_.emplace_hint(timers_.end(), ++timer_count_, std::move(callback));
  const Duration wait = std::max<Duration>(std::chrono::ceil<std::chrono::milliseconds>(delay), 10us);
  events_.Schedule(wait, [this, number = timer_count_] {
    if (!timers_.contains(number)) return;
    RunAction([this, number] {
      if (auto timer = timers_.extract(number)) timer.mapped()();
    });
  });
  return {GetTime() + delay, timer_count_};
}

void Process::Defer(Callback callback) {
  if (!is_in_action_) return Post(std::move(callback));
  deferred_actions_.push_back(std::move(callback));
}

void Process::Resume() {
  is_paused_ = false;
  RunStalledActions();
}

void Process::RunAction(Callback action) {
  if (is_alive_) stalled_actions_.push_back(std::move(action));
  RunStalledActions();
}

void Process::RunStalledActions() {
  while (IsRunning() && !stalled_actions_.empty()) {
    const Callback action = std::move(stalled_actions_.front());
    stalled_actions_.pop_front();
    const TimePoint start_time = GetMonotonicTime();
    is_in_action_ = true;
    action();
    if (is_alive_) Flush();
    while (!deferred_actions_.empty()) {
      for (const Callback& deferred : std::exchange(deferred_actions_, {})) {
        if (is_alive_) deferred();
      }
    }
    is_in_action_ = false;
    cpu_time += GetMonotonicTime() - start_time;
  }
}

}  // namespace metacomm::simulation
