// Simulated time, and processes that can be paused and killed.
#pragma once

#include <deque>
#include <map>
#include <random>

#include "base/event_scheduler.h"
#include "wire/job_description.h"

namespace metacomm::simulation {

class EventQueue {
 public:
  using Action = std::function<void()>;

  explicit EventQueue(uint64_t seed) : random_(seed) {}

  void ScheduleAt(TimePoint time, Action action);
  void Schedule(Duration delay, Action action) { ScheduleAt(now_ + delay, std::move(action)); }
  void RunNext();
  void RunFor(Duration duration);

  uint64_t Draw(uint64_t limit) { return random_() % limit; }
  Duration DrawDuration(Duration limit) { return Duration(Draw(limit.count())); }
  TimePoint now() const { return now_; }

 private:
  struct Event {
    TimePoint time;
    uint64_t number;
    Action action;
    bool operator<(const Event& other) const {
      return std::pair(time, number) > std::pair(other.time, other.number);
    }
  };

  std::mt19937_64 random_;
  TimePoint now_ = TimePoint(1h);
  uint64_t event_count_ = 0;
  std::vector<Event> heap_;
};

// One incarnation. Objects outlive the simulation's events, dead ones too.
class Process : public EventScheduler {
 public:
  Process(EventQueue& events, ProcessContext context) : context(std::move(context)), events_(events) {}

  // These run `action` and then Flush when it is due, or when the process resumes, unless it has died.
  void PostAt(TimePoint time, Callback action);
  void Post(Duration delay, Callback action) { PostAt(events_.now() + delay, std::move(action)); }

  TimePoint GetTime() const override { return events_.now() + clock_offset; }
  TimerId StartTimer(Duration delay, Callback callback) override;
  void CancelTimer(const TimerId& timer) override { timers_.erase(timer.second); }
  void Defer(Callback callback) override;
  void Post(Callback callback) override { Post(0s, std::move(callback)); }

  void Pause() { is_paused_ = true; }
  void Resume();
  // Without `closes_connections`, its peers notice only its silence.
  virtual void Kill(bool /*closes_connections*/) { is_alive_ = false; }

  bool is_alive() const { return is_alive_; }
  bool IsRunning() const { return is_alive_ && !is_paused_; }

  const ProcessContext context;
  Duration clock_offset{};  // Of GetTime.
  Duration cpu_time{};      // Real time spent in this process's actions.

 protected:
  virtual void Flush() {}
  TimePoint now() const { return events_.now(); }

 private:
  void RunAction(Callback action);
  void RunStalledActions();

  EventQueue& events_;
  bool is_alive_ = true, is_paused_ = false, is_in_action_ = false;
  std::deque<Callback> stalled_actions_;
  std::vector<Callback> deferred_actions_;
  std::map<uint64_t, Callback> timers_;
  uint64_t timer_count_ = 0;
};

}  // namespace metacomm::simulation
