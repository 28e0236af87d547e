#include "gateway/link/link_topology.h"

namespace metacomm {
namespace {

// In the cyclic order of the sites, each has backbone links with this many on either side.
constexpr size_t kMaxBackboneDistance = kMaxFullBackboneSiteCount / 2;

}  // namespace

std::vector<bool> FindBackboneSites(const JobDescription& job, SiteIndex own_site) {
  const size_t site_count = job.sites.size();
  // A site without a link to the master's site depends on relays.
  std::vector<bool> is_linked_to_master(site_count);
  for (const LinkDescription& link : job.links) {
    if (link.dialing_site == job.master_site) is_linked_to_master[link.listening_site] = true;
    if (link.listening_site == job.master_site) is_linked_to_master[link.dialing_site] = true;
  }
  std::vector<bool> is_backbone(site_count);
  for (size_t site = 0; site < site_count; ++site) {
    const size_t distance = (site + site_count - own_site) % site_count;
    is_backbone[site] = std::min(distance, site_count - distance) <= kMaxBackboneDistance ||
                        !is_linked_to_master[site] || !is_linked_to_master[own_site];
  }
  return is_backbone;
}

}  // namespace metacomm
