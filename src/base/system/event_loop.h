#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <unordered_map>
#include <vector>

#include "base/event_scheduler.h"
#include "base/system/file_descriptor.h"

namespace metacomm {

// A level-triggered epoll loop with timers. Callbacks run with mutex() held and the loop releases it only
// to wait, so another thread may lock mutex() and use the loop's objects directly, without a thread switch.
// Except for Post, Wake and Stop, methods need mutex() unless only one thread uses the loop.
class EventLoop final : public EventScheduler {
 public:
  EventLoop();

  // Calls `handler` with the ready epoll events. A handler may unwatch any descriptor, its own included.
  void Watch(int descriptor, uint32_t events, std::function<void(uint32_t)> handler);
  void SetEvents(int descriptor, uint32_t events);
  void Unwatch(int descriptor);

  TimePoint GetTime() const override { return GetMonotonicTime(); }
  TimerId StartTimer(Duration delay, Callback callback) override;
  void CancelTimer(const TimerId& timer) override { timers_.erase(timer); }

  void Defer(Callback callback) override;
  // Runs the deferred callbacks now.
  void RunDeferred();
  // Runs `callback` and what it defers on the calling thread, without waking a thread that waits in the loop.
  void RunInline(const Callback& callback);

  // Thread-safe.
  void Post(Callback callback) override;
  void Wake();
  void Stop();

  // Locks mutex() and dispatches until Stop. An exception from a callback propagates.
  void Run();
  // Waits at most `timeout` and dispatches one round. `lock` holds mutex(). Returns whether a descriptor was
  // ready.
  bool RunOnce(std::unique_lock<std::mutex>& lock, Duration timeout);

  std::mutex& mutex() { return mutex_; }

 private:
  struct Watcher {
    uint32_t generation;
    std::function<void(uint32_t)> handler;
  };

  void UpdateEpoll(int operation, int descriptor, uint32_t events);
  void RunPosted();

  std::mutex mutex_;
  FileDescriptor epoll_;
  FileDescriptor wake_event_;
  std::unordered_map<int, std::shared_ptr<Watcher>> watchers_;
  std::map<TimerId, Callback> timers_;
  std::vector<Callback> deferred_;
  uint64_t next_id_ = 1;
  // The time until which a thread waits in epoll, or the minimum if none does.
  TimePoint wait_deadline_ = TimePoint::min();
  std::mutex posted_mutex_;
  std::vector<Callback> posted_;
  std::atomic<bool> is_stopped_ = false;
};

}  // namespace metacomm
