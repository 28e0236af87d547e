// The processes that remain after a rank has exited.
#pragma once

#include <sys/types.h>

#include <functional>
#include <set>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/system/process_pipes.h"

namespace metacomm {

// A *filter* is a process downstream of the rank's pipes: a reader of one, a descendant of a filter, or a
// reader of a pipe that a filter writes. Filters are awaited without a timeout. The rest of the rank's
// process group, and other writers of those pipes, are *background processes*.
//
// Requires AdoptOrphans, and that the rank has been reaped.
class RemainingProcesses {
 public:
  // Background processes that keep a filter from its end are killed this long after the rank's exit, and the
  // others this long after that of the last filter.
  static constexpr std::chrono::seconds kTimeout = 10s;

  // `output_pipes` are those that the program had open for writing.
  RemainingProcesses(pid_t group_id, std::set<PipeId> output_pipes, TimePoint now)
      : group_id_(group_id), output_pipes_(std::move(output_pipes)), exit_time_(now), filter_time_(now) {}

  // Returns whether any is still awaited, and adds the commands of those that it kills to `killed_commands`.
  // It ignores the children of this process for which `is_supervised` is true, and their descendants.
  bool UpdateProcesses(const std::function<bool(pid_t)>& is_supervised, TimePoint now,
                       std::set<std::string>& killed_commands);

 private:
  pid_t group_id_;
  std::set<PipeId> output_pipes_;
  std::set<pid_t> filters_;  // One stays a filter after it has closed its input.
  TimePoint exit_time_;
  TimePoint filter_time_;  // When a filter was last seen.
};

}  // namespace metacomm
