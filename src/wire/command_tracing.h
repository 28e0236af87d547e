// How a rank leaves the tracer of its wrapper (docs/internals/observer.md).
#pragma once

namespace metacomm {

// Has the log of the paths that the rank's wrapper uses. It is set only if the agent has traced a wrapper.
constexpr const char* kWrapperLogVariable = "METACOMM_WRAPPER_LOG";
// The tracer of a command detaches from a process that tests this path.
constexpr const char* kCommandTracerExitPath = "/proc/metacomm/leave-command-tracer";

// Every program that is linked with the rank library calls this before main.
void LeaveCommandTracer();

}  // namespace metacomm
