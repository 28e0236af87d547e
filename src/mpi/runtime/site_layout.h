#pragma once

#include <vector>

#include "wire/job_description.h"

namespace metacomm::mpi {

// A partition of a communicator's ranks into teams, each within one site. Collective operations use trees
// inside a team, and only one rank of each team talks to other teams.
class SiteLayout {
 public:
  enum class Order : uint8_t {
    kBySite,  // One team per site.
    kByRank,  // One team per run of consecutive ranks in a site, as non-commutative operations need.
  };

  // `sites` has the site of each rank.
  SiteLayout(const std::vector<SiteIndex>& sites, Order order) {
    std::vector<SiteIndex> team_sites;
    for (const SiteIndex site : sites) {
      size_t team = order == Order::kByRank && !teams_.empty() ? teams_.size() - 1 : 0;
      while (team < teams_.size() && team_sites[team] != site) ++team;
      if (team == teams_.size()) {
        teams_.emplace_back();
        team_sites.push_back(site);
      }
      teams_[team].push_back(static_cast<int>(team_indices_.size()));
      team_indices_.push_back(team);
    }
  }

  // Each team has ascending ranks, and the teams have ascending first ranks.
  const std::vector<std::vector<int>>& teams() const { return teams_; }
  const std::vector<int>& GetTeam(int rank) const { return teams_[team_indices_[rank]]; }

 private:
  std::vector<std::vector<int>> teams_;
  std::vector<size_t> team_indices_;
};

}  // namespace metacomm::mpi
