#pragma once

#include "launcher/process/background_command.h"

namespace metacomm {

// The time at which this host is lost: the earlier of --time-limit and the end of the enclosing Slurm job.
class HostDeadline {
 public:
  HostDeadline(EventLoop& loop, std::optional<TimePoint> declared_deadline, std::function<void()> on_change);
  HostDeadline(const HostDeadline&) = delete;
  ~HostDeadline() { loop_.CancelTimer(timer_); }

  std::optional<TimePoint> GetDeadline() const;
  // Call for each child that exits.
  void HandleChildExit(pid_t pid, ExitCode exit) { query_.HandleChildExit(pid, exit); }

 private:
  void QuerySlurm(const std::string& job_id);

  EventLoop& loop_;
  const std::optional<TimePoint> declared_deadline_;
  const std::function<void()> on_change_;
  std::optional<TimePoint> slurm_deadline_;
  BackgroundCommand query_;
  EventLoop::TimerId timer_;
};

}  // namespace metacomm
