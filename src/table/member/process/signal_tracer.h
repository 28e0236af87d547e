// Notices a signal that is sent to a model alone. A model that handles SIGTERM may exit with status 0 and
// partial output, and only a tracer is told of the signal (journal/member-isolation.md).
#pragma once

#include <sys/types.h>

#include <vector>

namespace metacomm {

// The signals with which an operator or a batch system ends a process.
bool IsTerminationSignal(int signal_number);

std::vector<pid_t> ListDescendants();

// Becomes the tracer of each descendant of this process that has a handler for SIGTERM, until that
// descendant calls exec. Does nothing where ptrace is forbidden.
void TraceSignalHandlers();

// Continues the tracee `pid`, for which waitpid has returned the stopped `wait_status`, as if it had no
// tracer. Returns the termination signal that it got from a process that is no descendant of this one, or 0.
int ResumeTracee(pid_t pid, int wait_status);

}  // namespace metacomm
