#pragma once

#include "wire/job_description.h"

namespace metacomm {

// Runs the study that is stored in the output directory. Returns the exit status, or throws.
int RunStudyMaster(const ProcessContext& context);

}  // namespace metacomm
