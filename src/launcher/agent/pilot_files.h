#pragma once

#include "launcher/agent/pilot_protocol.h"
#include "launcher/batch/job_tracker.h"
#include "launcher/process/background_command.h"

namespace metacomm {

// The private directory with the ticket, the scripts and the output of one agent's pilots. For nodes without
// a shared file system, it also has archives of metacomm and of the user's files, as they were at the start.
class PilotFiles {
 public:
  // `directory` is the agent's. Removes the files of the plan's earlier agents.
  PilotFiles(EventLoop& loop, const Path& directory, const AgentPlan& agent, const BatchConfig& config,
             JobNames names);
  ~PilotFiles();

  // False while the archives are written.
  bool IsReady() const { return !archiver_.is_running(); }
  void HandleChildExit(pid_t pid, ExitCode exit) { archiver_.HandleChildExit(pid, exit); }
  // Call before PrepareJob. Both throw Error.
  void WriteTicket(const PilotTicket& ticket) const;
  // Writes the script, in which `metacomm_command` starts the pilot, and completes `job`.
  void PrepareJob(RequestId id, CommandLine metacomm_command, PilotJob& job) const;
  // What the job has printed, as far as the batch system has delivered it.
  std::string ReadOutput(RequestId id) const;
  void RemoveJobFiles(RequestId id) const;

 private:
  void WriteArchives(const std::string& working_directory, const std::vector<std::string>& files);

  const JobNames names_;
  const Path directory_;
  const bool has_shared_file_system_;
  BackgroundCommand archiver_;
  std::string failure_;
};

}  // namespace metacomm
