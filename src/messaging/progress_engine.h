#pragma once

#include <condition_variable>
#include <thread>

#include "transport/transport.h"

namespace metacomm {

// Decides which thread drives a loop and its transport. One thread at a time is the poller, and other
// waiting threads sleep until it has handled something. A background thread polls only when no caller has
// done so for some milliseconds, so that a caller's message costs no thread switch.
// All methods except the destructor need the loop's mutex.
class ProgressEngine {
 public:
  using Lock = std::unique_lock<std::mutex>;

  // `on_error` receives the exceptions of the loop's and the transport's handlers.
  ProgressEngine(EventLoop& loop, Transport& transport, std::function<void(const std::exception&)> on_error)
      : loop_(loop), transport_(transport), on_error_(std::move(on_error)) {}
  ~ProgressEngine();

  void StartBackgroundPolling();
  void Progress(Lock& lock);
  void WaitUntil(Lock& lock, const std::function<bool()>& is_done);
  void NotifyWaiters();

 private:
  class PollerRole;

  bool PollOnce(Lock& lock, bool runs_loop);
  bool SpinForEvents(Lock& lock, const std::function<bool()>& is_done);
  bool YieldProcessor(Lock& lock, TimePoint now);
  void WaitForEvents(Lock& lock);
  void RunBackgroundThread();

  EventLoop& loop_;
  Transport& transport_;
  const std::function<void(const std::exception&)> on_error_;
  bool has_poller_ = false;
  bool is_caller_sleeping_ = false;  // The poller is a caller, and waits in the loop.
  int follower_count_ = 0;
  std::condition_variable round_finished_;
  uint32_t poll_count_ = 0;
  TimePoint progress_end_time_;
  TimePoint spin_resume_time_;
  Duration spin_suspension_{};
  uint32_t contended_yield_count_ = 0;  // In a row.

  // The background thread reads these without the mutex, so as not to contend with a busy caller.
  std::atomic<bool> is_caller_active_ = false;
  std::atomic<bool> is_loop_due_ = false;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<uint32_t> is_background_suspended_ = 0;
  std::thread thread_;
};

}  // namespace metacomm
