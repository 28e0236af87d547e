#pragma once

#include <string>

#include "base/serialization.h"

namespace metacomm {

// The exit statuses of `metacomm run`.
enum ExitStatus : uint8_t { kExitSuccess, kExitFailure, kExitInvalidUsage, kExitInterrupted };

constexpr const char* kInterruptionMessage = "interrupted";
constexpr const char* kMissingResultsMessage =
    "the run has ended on other hosts before this directory had all of its results";

struct JobOutcome {
  int exit_status = kExitSuccess;
  std::string message;
  // The exit status of the rank that aborted or failed first, or 128 plus its signal; otherwise 0.
  int rank_exit_status = 0;
  bool operator==(const JobOutcome&) const = default;
  METACOMM_FIELDS(exit_status, message, rank_exit_status)
};

}  // namespace metacomm
