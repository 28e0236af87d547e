// Tells a member's own failure from an attempt that something else has damaged.
#pragma once

#include "ensemble/ensemble.h"
#include "table/member/process/command_runner.h"

namespace metacomm {

// Notices the kernel's kills for lack of memory, which look like any other SIGKILL.
class MemoryKillCounter {
 public:
  void BeginAttempt();
  // Whether the kernel has killed a process of this host since about the start of the attempt.
  bool HasKilledProcess() const;

 private:
  uint64_t initial_count_ = 0;
  std::optional<TimePoint> read_time_;
};

// Whether the command was ended by SIGKILL, or a descendant by one that the command has not sent.
bool WasKilled(const CommandOutcome& outcome);

// Returns the description of a signal from outside that the command got, or of a storage error that it
// reported, whatever its exit status.
std::optional<std::string> FindInterruption(const CommandOutcome& outcome);
// Returns the message of a write that has failed for lack of space, if the standard error `errors` has one.
std::optional<std::string> FindFailedWrite(std::string_view errors);
// A shell reports the signal that ended its child as 128 plus the number. Not positive if there was none.
int GetEndingSignal(const CommandOutcome& outcome);

// The outcome of an attempt whose command could not start with the errno value `error_number`.
ExecutionOutcome DescribeStartFailure(const std::string& executable, int error_number);

}  // namespace metacomm
