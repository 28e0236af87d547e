// How a restarted worker and the tracer that redirects its files (launcher/process/replay_tracer.h) talk to
// each other.
#pragma once

namespace metacomm::mpi {

// Set for a process that runs under that tracer. A value other than the empty one says why it does not.
constexpr const char* kReplayTracerVariable = "METACOMM_REPLAY_TRACER";

// The process ends the redirection by calling access(2) with one of these paths. Besides the files that are
// still open for writing, the tracer then applies:
constexpr const char* kReplayEndPath = "/proc/metacomm/end";  // Nothing.
// The files that do not exist, which an earlier process may have written on another host.
constexpr const char* kMovedReplayEndPath = "/proc/metacomm/end-after-move";
// All changes, since the log has no event.
constexpr const char* kEmptyReplayEndPath = "/proc/metacomm/end-without-events";

// The same call with this path precedes its first new output, and ends the RepeatedUpdateCheck.
constexpr const char* kNewOutputPath = "/proc/metacomm/new-output";

// Beside the copy of a file that is only updated in place, a link with this suffix leads to the original.
constexpr const char* kOriginalLinkSuffix = ".original-of-replay";

// Calls access(2) with `end_path`, and moves this process's descriptors from such copies to their originals.
// Throws a fatal MpiError.
void EndFileRedirection(const char* end_path);

}  // namespace metacomm::mpi
