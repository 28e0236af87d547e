#pragma once

#include "launcher/agent/agent_starter.h"

namespace metacomm {

// Only the output directory's host is known to have ssh access to every site. So while the master is at
// another site, that host starts the gateways' agents of the sites that the master does not hear, and those
// start the rest. SupervisorRole covers the sites that have a holder of the log.
class ReturningSiteStarter {
 public:
  // `plan` must outlive this object.
  ReturningSiteStarter(Path output_directory, const LaunchPlan& plan, AgentStarter::LogFunction log_message)
      : output_directory_(std::move(output_directory)), plan_(plan), log_message_(std::move(log_message)) {}

  // Call about once a second in the origin's standby supervisor.
  void StartSilentSites();
  // Call for each child that exits.
  void HandleChildExit(pid_t pid, ExitCode exit);

 private:
  const Path output_directory_;
  const LaunchPlan& plan_;
  const AgentStarter::LogFunction log_message_;
  std::map<std::string, AgentStarter> starters_;  // By site.
};

}  // namespace metacomm
