// Where the holders of the log are, and what follows from that for their votes
// (docs/internals/replica-sites.md).
#pragma once

#include "result_log/state/holder_set.h"
#include "wire/job_description.h"

namespace metacomm {

class HolderSites {
 public:
  // All holders are at one site.
  HolderSites() = default;
  explicit HolderSites(std::map<HolderIndex, SiteIndex> sites) : sites_(std::move(sites)) {
    for (const auto& [index, site] : sites_) first_holders_.emplace(site, index);
  }
  explicit HolderSites(const JobDescription& job) : HolderSites(ListSites(job)) {}

  bool HasSeveralSites() const { return first_holders_.size() > 1; }
  // Each site has one vote, so that every majority spans two sites.
  bool HasVotePerSite() const { return first_holders_.size() >= kVoterCount; }
  // The voters are at the master's site, and the other site only follows.
  bool HasFollowingSite() const { return HasSeveralSites() && !HasVotePerSite(); }

  // A holder that has no host any more is at no site.
  std::optional<SiteIndex> FindSite(HolderIndex index) const {
    const auto entry = sites_.find(index);
    return entry != sites_.end() ? std::optional(entry->second) : std::nullopt;
  }
  bool AreAtSameSite(HolderIndex left, HolderIndex right) const { return FindSite(left) == FindSite(right); }
  // Whether the holder has the lowest index of its site.
  bool IsFirstOfSite(HolderIndex index) const {
    return sites_.contains(index) && first_holders_.at(sites_.at(index)) == index;
  }
  size_t CountSites(const HolderTokens& holders) const {
    std::set<std::optional<SiteIndex>> sites;
    for (const auto& [index, token] : holders) sites.insert(FindSite(index));
    return sites.size();
  }

 private:
  static std::map<HolderIndex, SiteIndex> ListSites(const JobDescription& job) {
    std::map<HolderIndex, SiteIndex> sites;
    for (HolderIndex index = 0; job.HasReplicaSites() && index < job.GetHolderCount(); ++index) {
      if (!job.IsRetiredHolder(index)) sites[index] = job.GetHolderSite(index);
    }
    return sites;
  }

  std::map<HolderIndex, SiteIndex> sites_;
  std::map<SiteIndex, HolderIndex> first_holders_;
};

}  // namespace metacomm
