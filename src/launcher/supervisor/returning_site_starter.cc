#include "launcher/supervisor/returning_site_starter.h"

#include <algorithm>

#include "launcher/supervisor/status_reader.h"
#include "wire/directory_layout.h"

namespace metacomm {

void ReturningSiteStarter::StartSilentSites() {
  JobDescription job;
  JobStatus status;
  try {
    job = ReadJobDescription(output_directory_ / kJobDirectory);
    if (!job.HasReplicaSites()) return;
    status = ReadJobStatus(output_directory_);
  } catch (const std::runtime_error&) {
    return;  // The next call reads them again.
  }
  const std::string& origin_site = job.sites[job.origin_site].name;
  if (!status.is_current || HasEnded(status.state) || status.master_site == origin_site) return;
  for (const SiteStatus& site : status.sites) {
    if (site.state == SiteState::kConnected || site.name == origin_site ||
        std::ranges::count(job.remote_replicas, site.name, &RemoteReplica::site) != 0)
      continue;
    if (!starters_.contains(site.name)) {
      const StartRequest request{
          .session = plan_.session, .run = plan_.run, .site_agents = ListSiteAgents(plan_.agents, site.name)};
      starters_.try_emplace(site.name, output_directory_ / kJobDirectory, request, log_message_);
    }
    AgentStarter& starter = starters_.at(site.name);
    starter.HandleSurvey({});
    starter.StartMissingAgents({});
  }
}

void ReturningSiteStarter::HandleChildExit(pid_t pid, ExitCode exit) {
  for (auto& [site, starter] : starters_) starter.HandleChildExit(pid, exit);
}

}  // namespace metacomm
