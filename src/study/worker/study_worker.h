#pragma once

#include "wire/job_description.h"

namespace metacomm {

// Runs this process as a worker of a study, which takes units of any stage. It gets the stages from the
// master, and exits the process.
int RunStudyWorker(const ProcessContext& context);

}  // namespace metacomm
