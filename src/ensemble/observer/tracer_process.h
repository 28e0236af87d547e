// What the observer of a rank and the tracer of a command have in common.
#pragma once

#include <sys/ptrace.h>
#include <sys/types.h>

#include <csignal>
#include <functional>
#include <string>

namespace metacomm {

// PTRACE_O_EXITKILL, PTRACE_EVENT_STOP and PTRACE_EVENT_SECCOMP, which glibc 2.17 lacks.
constexpr int kExitKillOption = 1 << 20, kGroupStopEvent = 128, kSeccompEvent = 7;
constexpr intptr_t kDescendantTraceOptions = PTRACE_O_TRACESYSGOOD | PTRACE_O_TRACEFORK |
                                             PTRACE_O_TRACEVFORK | PTRACE_O_TRACECLONE | PTRACE_O_TRACEEXEC |
                                             kExitKillOption;
constexpr int kSystemCallSignal = SIGTRAP | 0x80;

// Calls `run_tracer` in a new process that may trace this one, with all signals blocked and no other
// descriptors than the standard ones and its argument. On that socket, it must send an empty message once it
// has attached, or else the reason, which this returns. Throws kSystem if the process cannot be created.
std::string StartTracerProcess(const std::function<void(int socket)>& run_tracer);

bool IsThreadOf(pid_t process_id, pid_t thread_id);
// A tracee's exec grants no privileges.
bool IsPrivilegedProgram(const std::string& path);

}  // namespace metacomm
