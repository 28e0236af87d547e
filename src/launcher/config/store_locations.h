// Where the sites of a configuration have their stores (docs/internals/store.md).
#pragma once

#include "launcher/config/config.h"
#include "launcher/config/host.h"

namespace metacomm {

// Returns a location for each gateway of the site with `index`, which both `site` and `job` describe.
std::vector<StoreLocation> DescribeSiteStores(const SiteConfig& site, const JobDescription& job,
                                              SiteIndex index);
// Returns those of `job`, which is the one in `job_directory`.
std::vector<StoreLocation> ListJobStores(const Path& job_directory, const JobDescription& job);

}  // namespace metacomm
