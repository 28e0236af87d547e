// The signals of a batch system: SIGTERM, which drains a worker, and the warnings SIGUSR1 and SIGUSR2.
#pragma once

#include <csignal>
#include <cstdint>

// The C library's own sigaction; see signal_interposition.cc.
// NOLINTNEXTLINE(bugprone-reserved-identifier)
extern "C" int __sigaction(int signal_number, const struct sigaction* action,
                           struct sigaction* previous) noexcept;

namespace metacomm {

// Returns a descriptor that becomes readable at SIGTERM, unless the program ignores that, and when a handler
// of the program gets a chained signal from outside. That handler is still called.
int InstallDrainHandler();

// Keeps the worker alive through a warning, unless the program handles that signal itself.
void InstallWarningHandlers();
// How many of the three signals have arrived.
uint32_t GetWarningCount();

// The observer has seen SIGTERM arrive. If a unit has replaced the drain handler, this takes its place.
void RecordObservedTermination();

// The program has taken a signal with sigwait(3) or a relative, which counts as its handler's.
void RecordAcceptedSignal(const siginfo_t& information);

// Whether this is a worker, and the signal may ask the program to stop.
bool IsChainedSignal(int signal_number);
// Does the work of sigaction for such a signal.
void ExchangeUnitAction(int signal_number, const struct sigaction* action, struct sigaction* previous);
// Chains a handler whose installation has bypassed ExchangeUnitAction, as Python's does.
void RestoreDrainHandler();

bool WasTerminated();
// The program's own handler has got a chained signal, and may make any further unit return early.
bool HasProgramHandledTermination();
// Whether SIGTERM from outside the running unit may have cut that short: a batch system sends it to the
// worker's descendants too. That of this worker's agent counts only if the program has a handler.
bool WasTerminatedFromOutside();

}  // namespace metacomm
