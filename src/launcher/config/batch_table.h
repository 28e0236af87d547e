#pragma once

#include "launcher/config/config.h"
#include "launcher/config/config_table.h"

namespace metacomm {

// The systems that `launcher` may name.
constexpr std::array kLauncherBatchSystems = {BatchSystemKind::kSlurm, BatchSystemKind::kPbs,
                                              BatchSystemKind::kGridEngine, BatchSystemKind::kHtCondor,
                                              BatchSystemKind::kLsf};

// Reads the table of the site's batch system into site.batch, and refuses the table of any other. The site
// must have its launcher, batch.system and workers.
void ParseBatchTable(const ConfigTable& site_table, SiteConfig& site);

}  // namespace metacomm
