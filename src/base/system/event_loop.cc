#include "base/system/event_loop.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <array>
#include <iterator>
#include <utility>

#include "base/error.h"

namespace metacomm {
namespace {

// Further posted callbacks wait for the next round, so that heartbeats are not missed.
constexpr Duration kMaxPostedTime = 200ms;

}  // namespace

EventLoop::EventLoop()
    : epoll_(epoll_create1(EPOLL_CLOEXEC)), wake_event_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  if (!epoll_ || !wake_event_) ThrowSystemError("cannot create the event loop");
  Watch(wake_event_.get(), EPOLLIN, [this](uint32_t) { RunPosted(); });
}

void EventLoop::UpdateEpoll(int operation, int descriptor, uint32_t events) {
  epoll_event event{};
  event.events = events;
  // The generation identifies an event of a closed descriptor whose number was reused in the same round.
  event.data.u64 = uint64_t{watchers_.at(descriptor)->generation} << 32 | static_cast<uint32_t>(descriptor);
  if (epoll_ctl(epoll_.get(), operation, descriptor, &event) != 0) ThrowSystemError("epoll_ctl");
}

void EventLoop::Watch(int descriptor, uint32_t events, std::function<void(uint32_t)> handler) {
  watchers_[descriptor] =
      std::make_shared<Watcher>(Watcher{static_cast<uint32_t>(next_id_++), std::move(handler)});
  UpdateEpoll(EPOLL_CTL_ADD, descriptor, events);
}

void EventLoop::SetEvents(int descriptor, uint32_t events) { UpdateEpoll(EPOLL_CTL_MOD, descriptor, events); }

void EventLoop::Unwatch(int descriptor) {
  if (watchers_.erase(descriptor) != 0) epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, descriptor, nullptr);
}

EventLoop::TimerId EventLoop::StartTimer(Duration delay, Callback callback) {
  const TimerId timer{GetMonotonicTime() + delay, next_id_++};
  timers_.emplace(timer, std::move(callback));
  if (timer.first < wait_deadline_) Wake();
  return timer;
}

void EventLoop::Defer(Callback callback) {
  deferred_.push_back(std::move(callback));
  if (deferred_.size() == 1 && wait_deadline_ != TimePoint::min()) Wake();
}

void EventLoop::RunDeferred() {
  while (!deferred_.empty()) {
    for (const Callback& callback : std::exchange(deferred_, {})) callback();
  }
}

void EventLoop::RunInline(const Callback& callback) {
  const TimePoint deadline = std::exchange(wait_deadline_, TimePoint::min());
  callback();
  RunDeferred();
  wait_deadline_ = deadline;
  if (!timers_.empty() && timers_.begin()->first.first < deadline) Wake();
}

void EventLoop::Post(Callback callback) {
  const std::lock_guard lock(posted_mutex_);
  posted_.push_back(std::move(callback));
  if (posted_.size() == 1) Wake();
}

void EventLoop::RunPosted() {
  eventfd_t count = 0;
  eventfd_read(wake_event_.get(), &count);
  std::vector<Callback> callbacks;
  {
    const std::lock_guard lock(posted_mutex_);
    callbacks.swap(posted_);
  }
  const TimePoint deadline = GetMonotonicTime() + kMaxPostedTime;
  for (auto next = callbacks.begin(); next != callbacks.end(); ++next) {
    if (next != callbacks.begin() && GetMonotonicTime() > deadline) {
      const std::lock_guard lock(posted_mutex_);
      posted_.insert(posted_.begin(), std::make_move_iterator(next),
                     std::make_move_iterator(callbacks.end()));
      return Wake();
    }
    std::exchange(*next, nullptr)();
  }
}

void EventLoop::Wake() { eventfd_write(wake_event_.get(), 1); }

void EventLoop::Stop() {
  is_stopped_ = true;
  Wake();
}

void EventLoop::Run() {
  std::unique_lock lock(mutex_);
  while (!is_stopped_.exchange(false)) RunOnce(lock, 1h);
}

bool EventLoop::RunOnce(std::unique_lock<std::mutex>& lock, Duration timeout) {
  RunDeferred();
  TimePoint now = GetMonotonicTime();
  if (!timers_.empty()) timeout = std::clamp(timers_.begin()->first.first - now, Duration::zero(), timeout);
  const int timeout_ms = static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(timeout).count());

  std::array<epoll_event, 256> events;
  if (timeout_ms > 0) wait_deadline_ = now + timeout;
  lock.unlock();
  const int event_count = epoll_wait(epoll_.get(), events.data(), events.size(), timeout_ms);
  lock.lock();
  if (timeout_ms > 0) wait_deadline_ = TimePoint::min();

  for (int index = 0; index < event_count; ++index) {
    const uint64_t key = events[index].data.u64;
    const auto entry = watchers_.find(static_cast<int>(key & UINT32_MAX));
    if (entry == watchers_.end() || entry->second->generation != key >> 32) continue;
    const std::shared_ptr<Watcher> watcher = entry->second;
    watcher->handler(events[index].events);
  }
  now = GetMonotonicTime();
  while (!timers_.empty() && timers_.begin()->first.first <= now) timers_.extract(timers_.begin()).mapped()();
  RunDeferred();
  return event_count > 0;
}

}  // namespace metacomm
