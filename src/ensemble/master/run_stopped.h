#pragma once

#include "base/error.h"
#include "status/job_status.h"

namespace metacomm {

// The run ends in the state `run_state`.
class RunStopped : public Error {
 public:
  RunStopped(JobState run_state, ErrorCode code, const std::string& message)
      : Error(code, message), run_state(run_state) {}
  JobState run_state;
};

// The master must start again, so that the program forgets the outcomes that it has handled.
class RestartRequired : public Error {
 public:
  explicit RestartRequired(const std::string& reason) : Error(ErrorCode::kSystem, reason) {}
};

[[noreturn]] inline void RefuseRun(const std::string& message) {
  throw RunStopped(JobState::kRefused, ErrorCode::kInvalidArgument, message);
}

}  // namespace metacomm
