#pragma once

#include <deque>

#include "launcher/process/child_process.h"
#include "status/job_events.h"

namespace metacomm {

// Runs the `notify` command for each event, one at a time and in order. A command that fails or exceeds its
// timeout is reported on standard error, and does not affect the job.
class Notifier {
 public:
  // Does nothing if `command` is empty.
  Notifier(CommandLine command, std::string output_directory)
      : command_(std::move(command)), output_directory_(std::move(output_directory)) {}

  // Sets the event's time and output directory.
  void AddEvent(JobEvent event);
  // Call often.
  void DeliverEvents();
  // For an owner that reaps its children itself.
  void HandleChildExit(pid_t pid, ExitCode exit);
  // Returns once every event has been handled.
  void WaitForCommands();

 private:
  CommandLine command_;
  std::string output_directory_;
  std::deque<JobEvent> events_;  // The first is being handled if pid_ is set.
  std::optional<pid_t> pid_;
  TimePoint deadline_;
};

}  // namespace metacomm
