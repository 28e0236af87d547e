// Sees to it that each dead worker of a job with [mpi_reissue] gets a new process: from its own agent, from
// another agent of the site, at the master's site, whose ABI holds whatever rank 0 sends and accepts, or else
// at a site that the master's site chooses. It acts only while it is in contact with rank 0, because a
// gateway that is cut off finds every other host silent. No I/O.
#pragma once

#include <functional>

#include "gateway/server/rank_server.h"
#include "liveness/liveness_timing.h"
#include "wire/membership.h"
#include "wire/rank_restart.h"

namespace metacomm {

// What a site tells the master's site about its hosts.
struct SiteCapacity {
  uint32_t spare_count = 0;  // How many ranks they may take over.
  uint8_t long_size = 0;
  METACOMM_FIELDS(spare_count, long_size)
};

class RankRestarter {
 public:
  struct Actions {
    std::vector<std::pair<ClientId, ProcessId>> requests;  // For agents.
    std::map<SiteIndex, std::vector<ProcessId>> orphans;   // For the gateways of other sites.
    std::optional<SiteCapacity> capacity;                  // For those of the master's site.
  };

  RankRestarter(const JobDescription& job, SiteIndex site, TimePoint now)
      : job_(job),
        site_(site),
        timing_(job.reissue_timeout),
        reached_times_(job.sites.size(), now),
        launch_time_(now) {}

  // Returns false if a newer process of the rank is known.
  bool HandleConnection(ProcessId process);
  // Of the restarted processes that have connected since the last call; for the other gateways.
  std::map<Rank, RankLocation> TakeNewLocations() { return std::exchange(new_locations_, {}); }
  void HandleLocation(Rank rank, const RankLocation& location);
  // At the master's site, rank 0 was heard at `time`. At the others, CheckSites calls this.
  void HandleMasterContact(TimePoint time);
  bool HasMaster(TimePoint now) const {
    return master_time_ && now - *master_time_ < timing_.rank_timeout / 2;
  }
  // An agent that has reported an exit restarts the rank by itself.
  void HandleDeath(ProcessId process, bool is_reported_by_agent, TimePoint now);
  // A rank for which the site `sender` has no agent. May be repeated.
  void HandleOrphan(ProcessId process, SiteIndex sender, TimePoint now);
  void SetCapacity(SiteIndex site, SiteCapacity capacity) { capacities_[site] = capacity; }
  void SetAgent(ClientId agent, AgentRanks ranks);
  void RemoveAgent(ClientId agent);
  // Finds the ranks of this site that have lost their host before they have joined the job.
  void CheckUnstartedRanks(const RangeSet& joined_ranks, TimePoint now);

  // At the master's site: takes over the ranks of a site that has long been unreachable.
  void CheckSites(const std::function<bool(SiteIndex)>& is_reachable, TimePoint now);
  // Only one gateway of a site should call it, or ranks may be started twice.
  Actions TakeActions(TimePoint now);

 private:
  struct MissingRank {
    Incarnation dead_incarnation = 0;
    ClientId agent = 0;  // The one that is starting it.
    TimePoint orphan_time;
    TimePoint request_time;         // When `agent` is asked again.
    std::optional<SiteIndex> site;  // The other site to which the master's site has given it.
  };

  SiteIndex GetCurrentSite(Rank rank) const;
  void AddMissingRank(Rank rank, ClientId agent, TimePoint now);
  // Both return 0 if there is none.
  ClientId FindOwner(Rank rank) const;
  ClientId ChooseNewOwner(Rank rank);
  std::optional<SiteIndex> ChooseOtherSite(Rank rank, TimePoint now);
  SiteCapacity GetOwnCapacity() const;

  const JobDescription& job_;
  const SiteIndex site_;
  const LivenessTiming timing_;
  std::map<Rank, Incarnation> latest_incarnations_;
  std::map<Rank, SiteIndex> current_sites_;  // Of the ranks that have been restarted.
  std::map<Rank, RankLocation> new_locations_;
  std::map<Rank, MissingRank> missing_ranks_;
  std::optional<TimePoint> master_time_;  // Of the latest contact.
  TimePoint first_action_time_;           // After a gap in that contact, the live ranks need time to connect.
  std::map<ClientId, AgentRanks> agents_;
  std::vector<TimePoint> reached_times_;  // By site.
  std::map<SiteIndex, SiteCapacity> capacities_;
  TimePoint capacity_time_;   // Of the next report.
  RangeSet agentless_ranks_;  // They have yet to be checked.
  // When the launch last made progress, until the ranks without an agent are taken for lost.
  std::optional<TimePoint> launch_time_;
  bool has_new_agent_ = false;
};

}  // namespace metacomm
