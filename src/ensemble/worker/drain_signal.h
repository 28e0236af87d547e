// The signals of a batch system: SIGTERM, which drains a worker, and the warnings SIGUSR1 and SIGUSR2.
#pragma once

#include <csignal>
#include <cstdint>

// The C library's own sigaction; see signal_interposition.cc.
// NOLINTNEXTLINE(bugprone-reserved-identifier)
extern "C" int __sigaction(int signal_number, const struct sigaction* action,
                           struct sigaction* previous) noexcept;

namespace metacomm {

// Returns a descriptor that becomes readable at SIGTERM, or -1 if the program ignores that signal. A
// handler of the program is still called.
int InstallDrainHandler();

// Keeps the worker alive through a warning, unless the program handles that signal itself.
void InstallWarningHandlers();
// How many of the three signals have arrived.
uint32_t GetWarningCount();

// The observer has seen SIGTERM arrive. If a unit has replaced the drain handler, this takes its place.
void RecordObservedTermination();

// For a worker without the observer: from now on, the drain handler calls a handler that a unit installs.
void ChainUnitHandlers();
// After ChainUnitHandlers, this does the work of sigaction for SIGTERM. Otherwise it returns false.
bool ExchangeUnitAction(const struct sigaction* action, struct sigaction* previous);
// Chains a handler whose installation has bypassed ExchangeUnitAction, as Python's does.
void RestoreDrainHandler();

bool WasTerminated();
// The program's own handler has got SIGTERM, and may make any further unit return early.
bool HasProgramHandledTermination();
// Whether SIGTERM from outside the running unit may have cut that short: a batch system sends it to the
// worker's descendants too. That of this worker's agent counts only if the program has a handler.
bool WasTerminatedFromOutside();

}  // namespace metacomm
