#pragma once

#include <csignal>
#include <functional>
#include <thread>

namespace metacomm {

// Starts a thread with all signals blocked, so that the user's program keeps receiving its own.
inline std::thread StartBackgroundThread(std::function<void()> function) {
  struct SignalBlock {
    SignalBlock() {
      sigset_t all;
      sigfillset(&all);
      pthread_sigmask(SIG_SETMASK, &all, &previous);
    }
    ~SignalBlock() { pthread_sigmask(SIG_SETMASK, &previous, nullptr); }
    sigset_t previous;
  } block;
  return std::thread(std::move(function));
}

}  // namespace metacomm
