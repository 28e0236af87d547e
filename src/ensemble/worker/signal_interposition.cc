// Takes the program's calls that set a signal's action, so that a unit's handler is chained to the
// worker's and does not replace it. ThreadSanitizer needs its own sigaction.
#ifndef __SANITIZE_THREAD__
#include "ensemble/worker/drain_signal.h"

namespace {

sighandler_t SetHandler(int signal_number, sighandler_t handler, unsigned flags) {
  struct sigaction action{}, previous{};
  action.sa_handler = handler;
  action.sa_flags = static_cast<int>(flags);
  return sigaction(signal_number, &action, &previous) == 0 ? previous.sa_handler : SIG_ERR;
}

}  // namespace

// NOLINTBEGIN(bugprone-reserved-identifier,readability-inconsistent-declaration-parameter-name)
extern "C" {

[[gnu::weak, gnu::visibility("default")]] int sigaction(int signal_number, const struct sigaction* action,
                                                        struct sigaction* previous) noexcept {
  if (!metacomm::IsChainedSignal(signal_number)) return __sigaction(signal_number, action, previous);
  metacomm::ExchangeUnitAction(signal_number, action, previous);
  return 0;
}

[[gnu::weak, gnu::visibility("default")]] sighandler_t signal(int signal_number,
                                                              sighandler_t handler) noexcept {
  return metacomm::IsChainedSignal(signal_number) ? SetHandler(signal_number, handler, SA_RESTART)
                                                  : ssignal(signal_number, handler);
}

// This is `signal` in strict ISO C.
[[gnu::weak, gnu::visibility("default")]] sighandler_t __sysv_signal(int signal_number,
                                                                     sighandler_t handler) noexcept {
  return SetHandler(signal_number, handler, SA_RESETHAND | SA_NODEFER);
}
}
// NOLINTEND(bugprone-reserved-identifier,readability-inconsistent-declaration-parameter-name)
#endif
