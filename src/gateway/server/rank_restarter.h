// Sees to it that each dead worker of a job with [mpi_reissue] gets a new process: from its own agent, from
// another agent of the site, or else at the master's site, whose ABI holds whatever rank 0 sends and accepts.
// No I/O.
#pragma once

#include <functional>

#include "gateway/server/rank_server.h"
#include "liveness/liveness_timing.h"
#include "wire/rank_restart.h"

namespace metacomm {

class RankRestarter {
 public:
  struct Actions {
    std::vector<std::pair<ClientId, ProcessId>> requests;  // For agents.
    std::vector<ProcessId> orphans;                        // For the gateways of the master's site.
  };

  RankRestarter(const JobDescription& job, SiteIndex site, TimePoint now)
      : job_(job), site_(site), timing_(job.reissue_timeout), reached_times_(job.sites.size(), now) {}

  // Returns false if a newer process of the rank is known.
  bool HandleConnection(ProcessId process);
  // An agent that has reported an exit restarts the rank by itself.
  void HandleDeath(ProcessId process, bool is_reported_by_agent, TimePoint now);
  // A rank of another site that has no agent there. May be repeated.
  void HandleOrphan(ProcessId process, TimePoint now);
  void SetAgent(ClientId agent, AgentRanks ranks) { agents_[agent] = std::move(ranks); }
  void RemoveAgent(ClientId agent) { agents_.erase(agent); }

  // At the master's site: takes over the ranks of a site that has long been unreachable.
  void CheckSites(const std::function<bool(SiteIndex)>& is_reachable, TimePoint now);
  // Only one gateway of a site should call it, or ranks may be started twice.
  Actions TakeActions(TimePoint now);

 private:
  struct MissingRank {
    Incarnation dead_incarnation = 0;
    ClientId agent = 0;  // The one that is starting it.
    TimePoint orphan_time;
  };

  // Both return 0 if there is none.
  ClientId FindOwner(Rank rank) const;
  ClientId ChooseNewOwner(Rank rank);

  const JobDescription& job_;
  const SiteIndex site_;
  const LivenessTiming timing_;
  std::map<Rank, Incarnation> latest_incarnations_;
  std::map<Rank, MissingRank> missing_ranks_;
  std::map<ClientId, AgentRanks> agents_;
  std::vector<TimePoint> reached_times_;  // By site.
};

}  // namespace metacomm
