#pragma once

#include "launcher/config/config_table.h"
#include "wire/job_description.h"

namespace metacomm {

// In a list of MpiReissueRules.
constexpr int kAnyTag = -1;

// Reads the [mpi_reissue] table of the configuration `root`, if it has one.
MpiReissueRules ParseMpiReissueTable(const ConfigTable& root);

}  // namespace metacomm
