// Takes the program's calls that set a signal's action or wait for a signal, so that the worker learns of the
// signal too. ThreadSanitizer needs its own sigaction.
#ifndef __SANITIZE_THREAD__
#include <pthread.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>

#include "ensemble/worker/drain_signal.h"

namespace {

sighandler_t SetHandler(int signal_number, sighandler_t handler, unsigned flags) {
  struct sigaction action{}, previous{};
  action.sa_handler = handler;
  action.sa_flags = static_cast<int>(flags);
  return sigaction(signal_number, &action, &previous) == 0 ? previous.sa_handler : SIG_ERR;
}

int WaitForSignal(const sigset_t* signals, siginfo_t* information, const timespec* timeout) {
  siginfo_t own_information{};
  if (information == nullptr) information = &own_information;
  // The call is a cancellation point.
  int cancel_type = 0;
  pthread_setcanceltype(PTHREAD_CANCEL_ASYNCHRONOUS, &cancel_type);  // NOLINT(cert-pos47-c)
  const auto number = static_cast<int>(syscall(SYS_rt_sigtimedwait, signals, information, timeout, NSIG / 8));
  pthread_setcanceltype(cancel_type, nullptr);
  if (number <= 0) return number;
  // As the C library does, since `raise` uses tgkill.
  if (information->si_code == SI_TKILL) information->si_code = SI_USER;
  metacomm::RecordAcceptedSignal(*information);
  return number;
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

[[gnu::weak, gnu::visibility("default")]] int sigtimedwait(const sigset_t* signals, siginfo_t* information,
                                                           const timespec* timeout) {
  return WaitForSignal(signals, information, timeout);
}

[[gnu::weak, gnu::visibility("default")]] int sigwaitinfo(const sigset_t* signals, siginfo_t* information) {
  return WaitForSignal(signals, information, nullptr);
}

[[gnu::weak, gnu::visibility("default")]] int sigwait(const sigset_t* signals, int* signal_number) {
  int number = 0;
  while ((number = WaitForSignal(signals, nullptr, nullptr)) < 0) {
    if (errno != EINTR) return errno;
  }
  *signal_number = number;
  return 0;
}
}
// NOLINTEND(bugprone-reserved-identifier,readability-inconsistent-declaration-parameter-name)
#endif
