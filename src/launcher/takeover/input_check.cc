#include "launcher/takeover/input_check.h"

#include <algorithm>

#include "base/background_thread.h"

namespace metacomm {
namespace {

constexpr Duration kMinCheckInterval = 2s;
// The interval is at least this multiple of a check's duration, which bounds the load on a file server.
constexpr int kIntervalFactor = 100;
// After a failure, takeover is unavailable until the next check.
constexpr Duration kMaxIntervalAfterFailure = 60s;

InputCheck::Function& GetRegisteredFunction() {
  static InputCheck::Function function;
  return function;
}

}  // namespace

InputCheck::Registration::Registration(Function function) { GetRegisteredFunction() = std::move(function); }

std::string InputCheck::PollObstacle() {
  if (!GetRegisteredFunction()) return "this build of metacomm has no table runs";
  const std::lock_guard lock(state_->mutex);
  if (GetMonotonicTime() < state_->next_check_time) return state_->obstacle;
  state_->next_check_time = TimePoint::max();
  StartBackgroundThread([state = state_, directory = directory_, check = GetRegisteredFunction()] {
    const TimePoint start_time = GetMonotonicTime();
    std::string obstacle;
    try {
      check(directory);
    } catch (const std::exception& error) {
      obstacle = error.what();
    }
    const TimePoint now = GetMonotonicTime();
    const std::lock_guard lock(state->mutex);
    state->next_check_time = now + std::clamp(kIntervalFactor * (now - start_time), kMinCheckInterval,
                                              obstacle.empty() ? Duration::max() : kMaxIntervalAfterFailure);
    state->obstacle = std::move(obstacle);
  }).detach();
  return state_->obstacle;
}

}  // namespace metacomm
