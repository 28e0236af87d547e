// How a worker of a job with [mpi_reissue] talks to the tracer of its files
// (launcher/process/replay_tracer.h).
#pragma once

#include <unistd.h>

#include <cstdlib>
#include <string>
#include <tuple>

namespace metacomm {

// Set for a process that runs under that tracer. A value other than the empty one says why it does not.
constexpr const char* kReplayTracerVariable = "METACOMM_REPLAY_TRACER";

// Also set if that tracer only records, because the rank was not known to have had a process.
constexpr const char* kFirstProcessVariable = "METACOMM_FIRST_PROCESS";

// A notice is a call of access(2) for this prefix, followed by its letter and a decimal number.
constexpr std::string_view kTracerNoticePrefix = "/proc/metacomm/notice-";
enum class TracerNotice : char {
  kFilter = 's',          // 0 precedes the installation of the seccomp filters, and 1 follows it.
  kReplayEnd = 'e',       // The number is 1 if an earlier process of the rank has run on another host.
  kFreshInput = 'f',      // The process has received an input that no earlier process can have had.
  kUnknownPast = 'u',     // The rank has had a process, although this one was started as its first.
  kInternalThread = 't',  // The calling thread runs no code of the program, so its calls need no stops.
};

inline void NotifyRankTracer(TracerNotice notice, uint64_t number = 0) {
  static const bool is_traced = std::getenv(kReplayTracerVariable) != nullptr;
  if (!is_traced) return;
  const std::string path =
      std::string(kTracerNoticePrefix) + static_cast<char>(notice) + std::to_string(number);
  std::ignore = access(path.c_str(), F_OK);
}

// After kReplayEnd, a link with this suffix beside an open private copy leads to the file that replaces it.
constexpr const char* kOriginalLinkSuffix = ".original-of-replay";

}  // namespace metacomm
