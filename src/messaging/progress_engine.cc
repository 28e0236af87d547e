#include "messaging/progress_engine.h"

#include <sched.h>

#include "base/system/background_thread.h"
#include "wire/rank_tracing.h"

namespace metacomm {
namespace {

constexpr auto kRelaxed = std::memory_order_relaxed;

// How long a waiting caller polls before it sleeps. Several times the cost of a sleep and a wake-up.
constexpr Duration kSpinDuration = 250us;
constexpr Duration kYieldInterval = 10us;
// A yield that takes longer shows that another thread needs this processor.
constexpr Duration kContendedYieldDuration = 8us;
// Another rank contends for each yield, but a background thread only for one.
constexpr uint32_t kMovingYieldCount = 3;
constexpr Duration kMinSpinSuspension = 100us;
constexpr Duration kMaxSpinSuspension = 200ms;
// While memory is being polled, the clock and the loop's descriptors are checked less often.
constexpr uint32_t kPollsPerClockCheck = 128;
constexpr uint32_t kPollsPerLoopRound = 2048;
// A caller that calls Progress again this soon has nothing else to do, and can share its processor.
constexpr Duration kBusyWaitInterval = 2us;
constexpr Duration kBackgroundCheckInterval = 4ms;

// A wake-up through a socket tends to put the sleeper on the waker's processor, so ranks that have slept can
// all share one while others are idle.
void MoveToAnotherProcessor() {
  cpu_set_t allowed;
  const int current = sched_getcpu();
  if (current < 0 || sched_getaffinity(0, sizeof allowed, &allowed) != 0) return;
  cpu_set_t others = allowed;
  CPU_CLR(current, &others);
  if (sched_setaffinity(0, sizeof others, &others) == 0) sched_setaffinity(0, sizeof allowed, &allowed);
}

}  // namespace

class ProgressEngine::PollerRole {
 public:
  explicit PollerRole(ProgressEngine& engine) : engine_(engine) { engine_.has_poller_ = true; }
  ~PollerRole() {
    engine_.has_poller_ = false;
    engine_.NotifyWaiters();
  }

 private:
  ProgressEngine& engine_;
};

ProgressEngine::~ProgressEngine() {
  if (!thread_.joinable()) return;
  is_stopping_ = true;
  loop_.Wake();
  thread_.join();
}

void ProgressEngine::StartBackgroundPolling() {
  thread_ = StartBackgroundThread([this] {
    NotifyRankTracer(TracerNotice::kInternalThread);
    RunBackgroundThread();
  });
}

void ProgressEngine::NotifyWaiters() {
  if (follower_count_ > 0) round_finished_.notify_all();
  if (std::exchange(is_caller_sleeping_, false)) loop_.Wake();
}

// Returns whether the transport made progress.
bool ProgressEngine::PollOnce(Lock& lock, bool runs_loop) {
  bool has_progressed = false;
  try {
    has_progressed = transport_.Poll();
    if (runs_loop) {
      is_loop_due_.store(false, kRelaxed);
      has_progressed |= loop_.RunOnce(lock, 0s);
    }
  } catch (const std::exception& error) {
    on_error_(error);
  }
  if (has_progressed) NotifyWaiters();
  return has_progressed;
}

void ProgressEngine::Progress(Lock& lock) {
  is_caller_active_.store(true, kRelaxed);
  const bool is_busy_waiting = GetMonotonicTime() - progress_end_time_ < kBusyWaitInterval;
  bool has_progressed = false;
  if (!has_poller_) {
    const PollerRole role(*this);
    has_progressed = PollOnce(lock, true);
  }
  if (is_busy_waiting && !has_progressed) {
    lock.unlock();
    sched_yield();
    lock.lock();
  }
  progress_end_time_ = GetMonotonicTime();
}

// Returns false, and suspends spinning for a growing interval, if two processors in turn were contended.
bool ProgressEngine::YieldProcessor(Lock& lock, TimePoint now) {
  lock.unlock();
  sched_yield();
  const TimePoint end_time = GetMonotonicTime();
  const bool is_contended = end_time - now >= kContendedYieldDuration;
  contended_yield_count_ = is_contended ? contended_yield_count_ + 1 : 0;
  if (contended_yield_count_ == kMovingYieldCount) MoveToAnotherProcessor();
  lock.lock();
  if (!is_contended) spin_suspension_ /= 2;
  if (contended_yield_count_ <= kMovingYieldCount) return true;
  contended_yield_count_ = 0;
  spin_suspension_ = std::clamp(4 * spin_suspension_, kMinSpinSuspension, kMaxSpinSuspension);
  spin_resume_time_ = end_time + spin_suspension_;
  return false;
}

// Returns true when `is_done`, and false when it is time to sleep.
bool ProgressEngine::SpinForEvents(Lock& lock, const std::function<bool()>& is_done) {
  TimePoint sleep_time = TimePoint::max();
  TimePoint yield_time = TimePoint::max();
  for (uint32_t count = 1;; ++count) {
    const bool polls_memory = transport_.NeedsPolling();
    const bool runs_loop =
        !polls_memory || ++poll_count_ % kPollsPerLoopRound == 0 || is_loop_due_.load(kRelaxed);
    if (PollOnce(lock, runs_loop)) sleep_time = TimePoint::max();
    if (is_done()) return true;
    if (polls_memory && count % kPollsPerClockCheck != 0) continue;

    const TimePoint now = GetMonotonicTime();
    if (now < spin_resume_time_ || now >= sleep_time) return false;
    if (sleep_time == TimePoint::max()) {
      sleep_time = now + kSpinDuration;
      yield_time = now + kYieldInterval;
    } else if (now >= yield_time) {
      if (!YieldProcessor(lock, now)) return is_done();
      if (contended_yield_count_ > 0) sleep_time = TimePoint::max();
      yield_time = now + kYieldInterval;
    }
  }
}

void ProgressEngine::WaitForEvents(Lock& lock) {
  try {
    loop_.RunOnce(lock, transport_.PrepareToSleep());
    transport_.FinishSleep();
    transport_.Poll();
  } catch (const std::exception& error) {
    on_error_(error);
  }
}

void ProgressEngine::WaitUntil(Lock& lock, const std::function<bool()>& is_done) {
  while (!is_done()) {
    is_caller_active_.store(true, kRelaxed);
    if (has_poller_) {
      ++follower_count_;
      round_finished_.wait(lock);
      --follower_count_;
      continue;
    }
    const PollerRole role(*this);
    if (SpinForEvents(lock, is_done)) return;
    is_caller_sleeping_ = true;
    WaitForEvents(lock);
    is_caller_sleeping_ = false;
    is_caller_active_.store(true, kRelaxed);
    if (is_background_suspended_.exchange(0) != 0) is_background_suspended_.notify_one();
  }
}

void ProgressEngine::RunBackgroundThread() {
  while (!is_stopping_) {
    std::this_thread::sleep_for(kBackgroundCheckInterval);
    is_loop_due_.store(true, kRelaxed);
    if (is_caller_active_.exchange(false, kRelaxed)) continue;
    Lock lock(loop_.mutex());
    if (is_caller_sleeping_) {
      is_background_suspended_ = 1;
      lock.unlock();
      is_background_suspended_.wait(1);
      continue;
    }
    while (!has_poller_ && follower_count_ == 0 && !is_stopping_ && !is_caller_active_.load(kRelaxed)) {
      const PollerRole role(*this);
      WaitForEvents(lock);
    }
  }
}

}  // namespace metacomm
