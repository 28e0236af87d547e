#pragma once

#include "wire/job_description.h"

namespace metacomm {

constexpr size_t kMaxFullBackboneSiteCount = 9;

// For each site, whether its link with `own_site` is a backbone link: one that can carry detours. Up to
// kMaxFullBackboneSiteCount sites, every link is. With more, the others cost almost nothing while they are
// idle: they have one stream and exchange no routes (journal/idle-links.md). The relation is symmetric.
std::vector<bool> FindBackboneSites(const JobDescription& job, SiteIndex own_site);

}  // namespace metacomm
