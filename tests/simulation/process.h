// Simulated time, and processes that can be paused and killed.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <random>
#include <stdexcept>
#include <string>

#include "base/clock.h"
#include "wire/job_description.h"

namespace metacomm::simulation {

// A broken promise.
struct Violation : std::logic_error {
  using std::logic_error::logic_error;
};

class EventQueue {
 public:
  explicit EventQueue(uint64_t seed) : random_(seed) {}

  void ScheduleAt(TimePoint time, std::function<void()> action) {
    events_.emplace(std::pair(time, ++event_count_), std::move(action));
  }
  void Schedule(Duration delay, std::function<void()> action) { ScheduleAt(now_ + delay, std::move(action)); }
  void RunNext() {
    auto event = events_.extract(events_.begin());
    now_ = event.key().first;
    event.mapped()();
  }

  uint64_t Draw(uint64_t limit) { return random_() % limit; }
  Duration DrawDuration(Duration limit) { return Duration(Draw(limit.count())); }
  TimePoint now() const { return now_; }

 private:
  std::mt19937_64 random_;
  TimePoint now_ = TimePoint(1h);
  uint64_t event_count_ = 0;
  std::map<std::pair<TimePoint, uint64_t>, std::function<void()>> events_;
};

// One incarnation. Objects outlive the simulation's events, dead ones too.
class Process {
 public:
  Process(EventQueue& events, ProcessContext context) : context(std::move(context)), events_(events) {}
  virtual ~Process() = default;

  // Runs `action` and then Flush at `time`, or when the process resumes, unless it has died.
  void PostAt(TimePoint time, std::function<void()> action) {
    events_.ScheduleAt(time, [this, action = std::move(action)]() mutable {
      stalled_actions_.push_back(std::move(action));
      RunStalledActions();
    });
  }
  void Post(Duration delay, std::function<void()> action) {
    PostAt(events_.now() + delay, std::move(action));
  }
  void Repeat(Duration interval, const std::function<void()>& action) {
    Post(interval, [this, interval, action] {
      action();
      Repeat(interval, action);
    });
  }

  void Pause() {
    if (IsRunning()) stop_time_ = events_.now();
    is_paused_ = true;
  }
  void Resume() {
    is_paused_ = false;
    RunStalledActions();
  }
  // Without `closes_connections`, its peers notice only its silence.
  virtual void Kill(bool closes_connections) {
    if (IsRunning()) stop_time_ = events_.now();
    is_alive_ = false;
    has_closed_ = closes_connections;
  }

  bool is_alive() const { return is_alive_; }
  bool IsRunning() const { return is_alive_ && !is_paused_; }
  // Whether a peer that waits for `timeout` has given up on this process.
  bool IsLost(Duration timeout) const {
    return has_closed_ || (!IsRunning() && events_.now() - stop_time_ >= timeout);
  }

  const ProcessContext context;
  Duration cpu_time{};  // Real time spent in this process's actions.

 protected:
  virtual void Flush() = 0;
  TimePoint now() const { return events_.now(); }

 private:
  void RunStalledActions() {
    if (!is_alive_) stalled_actions_.clear();
    while (IsRunning() && !stalled_actions_.empty()) {
      const std::function<void()> action = std::move(stalled_actions_.front());
      stalled_actions_.pop_front();
      const TimePoint start_time = GetMonotonicTime();
      action();
      if (is_alive_) Flush();
      cpu_time += GetMonotonicTime() - start_time;
    }
  }

  EventQueue& events_;
  bool is_alive_ = true, is_paused_ = false, has_closed_ = false;
  TimePoint stop_time_;
  std::deque<std::function<void()>> stalled_actions_;
};

}  // namespace metacomm::simulation
