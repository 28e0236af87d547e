#pragma once

#include "base/system/task_thread.h"
#include "launcher/supervisor/job_monitor.h"
#include "status/job_events.h"
#include "status/status_history.h"
#include "wire/job_description.h"

namespace metacomm {

// Keeps processes.json, run_status.json and status_history.json of an output directory current, and notifies
// of events. Write errors are ignored, because a full disk must not stop the supervision.
class StatusWriter {
 public:
  explicit StatusWriter(Path output_directory);

  // Call often. It writes after a change, and spends at most a tenth of the time writing.
  void UpdateStatus(const JobMonitor& monitor);
  // Records the outcome. Call once every process has exited.
  void WriteFinalStatus(const JobMonitor& monitor);
  // A standby leaves the files to the mirror of the active supervisor's, and adds only the outcome.
  void SetStandby(bool is_standby);
  // Listed under "agents" in processes.json.
  void SetAgent(const AgentPlan& agent, pid_t pid);
  void RemoveAgent(const AgentPlan& agent) { agents_.erase(agent.name); }
  // The owner calls it before it kills its children.
  void WaitForNotifications() { notify_thread_.WaitForTasks(); }
  // Returns the job's status about once a second, unless this is a standby.
  std::optional<JobStatus> TakeObservedStatus() { return std::exchange(observed_status_, std::nullopt); }

 private:
  void LoadPreviousState();
  void WriteStatus(const JobMonitor& monitor, bool has_finished);
  RunStatus BuildRunStatus(const JobMonitor& monitor) const;
  JobStatus DeriveStatus(const RunStatus& run) const;
  void ObserveStatus(const JobMonitor& monitor);
  // Runs the `notify` command, after those of earlier events. A failure is only reported.
  void NotifyOfEvent(JobEvent event);
  void NotifyOfMissingMaster();
  void NotifyOfEnd(const RunStatus& run);
  void RecordHistory(const JobStatus& status);

  Path output_directory_;
  JobDescription job_;
  StatusHistory history_;
  const CommandLine notify_command_;
  NotifiedConditions notified_;
  TimePoint next_observation_time_;
  std::optional<JobStatus> observed_status_;
  double started_at_ = 0;
  std::map<std::string, AgentStatus> agents_;
  bool is_standby_ = false;
  // A standby's checks in a row, one a second. Empty once it has notified.
  std::optional<int64_t> missing_master_count_ = 0;
  uint64_t written_revision_ = 0;
  TimePoint next_write_time_;
  TaskThread notify_thread_;
};

}  // namespace metacomm
