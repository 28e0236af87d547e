#pragma once

#include "ensemble/observer/observed_files.h"
#include "wire/job_description.h"

namespace metacomm {

// Returns this host's versions of the logged inputs and tested paths that differ. It omits a missing input.
std::vector<ObservedFile> ListChangedVersions(const ProcessContext& context,
                                              const std::vector<ObservedFile>& files);

}  // namespace metacomm
